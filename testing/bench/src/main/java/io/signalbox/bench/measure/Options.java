package io.signalbox.bench.measure;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What follows the system or the sides on the command line. usage.txt explains each. */
final class Options {
  /** What the main job takes here unless it is told otherwise, which is less than its defaults. */
  private static final List<String> BRIEF =
      List.of("--ramp-seconds 20", "--warmup-seconds 2", "--seconds 10");

  @Option(names = "--checkout")
  String checkout = Program.ROOT.toString();

  @Option(names = "--stores")
  int stores = 3;

  @Option(names = "--set")
  List<String> settings = new ArrayList<>();

  @Option(names = "--tenants")
  int tenants;

  @Option(names = "--tls")
  boolean tls;

  @Option(names = "--combined")
  boolean isCombined;

  @Option(names = "--sasl")
  boolean sasl;

  @Option(names = "--ledger")
  boolean ledger;

  /** Null for the system's default. */
  @Option(names = "--heap")
  String heap;

  @Option(names = "--port")
  int port = 12100;

  @Option(names = "--limit")
  long limitSeconds = 900;

  /** Null for a temporary one. */
  @Option(names = "--dir")
  Path dir;

  @Option(names = "--turns")
  int turns = 3;

  @Option(names = "--servers")
  Integer servers;

  @Option(names = "--fleet")
  private String fleet = "";

  @Parameters private List<String> runs = new ArrayList<>();

  private boolean isSearch = true;
  private String rates = "30000";

  /** Of an option that is given twice the last counts, so that a side can have its own. */
  static Options parse(List<String> arguments) {
    Options options = new Options();
    new CommandLine(options)
        .setOverwrittenOptionsAllowed(true)
        .setAllowOptionsAsOptionParameters(true)
        .setStopAtPositional(true)
        .setExpandAtFiles(false)
        .parseArgs(arguments.toArray(String[]::new));
    return options;
  }

  static List<String> wordsOf(String text) {
    return List.of(text.strip().split("\\s+", -1));
  }

  @Option(names = "--from")
  void searchFrom(String rate) {
    isSearch = true;
    rates = rate;
  }

  @Option(names = "--rates")
  void measureAt(String list) {
    isSearch = false;
    rates = list;
  }

  /** How many of the arguments, at their end, are runs. */
  int runsGiven() {
    return runs.size();
  }

  List<String> runs() {
    return runs.isEmpty() ? List.of(mainJob(isSearch ? "--search" : "--past-saturation")) : runs;
  }

  /** The run of the main job that chooses its rates in that way. */
  String mainJob(String way) {
    List<String> parts = new ArrayList<>(List.of("fleet", way, "--rate", rates, fleet));
    BRIEF.stream()
        .filter(option -> !(" " + fleet).contains(" " + wordsOf(option).getFirst()))
        .forEach(parts::add);
    return String.join(" ", wordsOf(String.join(" ", parts))) + " --keep";
  }

  /** With faults, the others must have room for the sessions of a server that is killed. */
  int servers(int usual) {
    if (servers != null) {
      return servers;
    }
    return runs.stream().anyMatch(run -> wordsOf(run).contains("faults")) ? 5 : usual;
  }
}
