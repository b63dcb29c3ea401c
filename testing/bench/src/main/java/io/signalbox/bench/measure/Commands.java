package io.signalbox.bench.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The run {@code commands}: times the operator's commands on a tree with ten children to a znode.
 * The commands check each other, since a copy must equal its original and a removal leave nothing.
 */
record Commands(SignalboxCluster cluster, Path dir, Summary summary) {
  private static final int FAN_OUT = 10;

  /** A command, and how many lines it must print if that is known. */
  private record Step(String name, String words, long lines) {
    Step(String name, String words) {
      this(name, words, -1);
    }
  }

  /** The words are a number of znodes, and perhaps the only steps to take after the load. */
  int run(List<String> words) throws IOException {
    if (words.isEmpty() || !words.getFirst().matches("[1-9]\\d{1,8}")) {
      throw new Failure("'commands' needs a number of znodes, from 10.");
    }
    int znodes = Integer.parseInt(words.getFirst());
    List<String> only = words.subList(1, words.size());
    List<Step> steps = steps(znodes);
    if (!steps.stream().map(Step::name).toList().containsAll(only)) {
      throw new Failure("The commands are " + steps.stream().map(Step::name).toList() + ".");
    }
    writeDump(znodes);
    List<String> times = new ArrayList<>();
    int worst = 0;
    for (Step step : steps) {
      if (only.isEmpty() || only.contains(step.name) || step.name.equals("load")) {
        long beganNanos = System.nanoTime();
        boolean isRight = take(step);
        double seconds = (System.nanoTime() - beganNanos) / 1e9;
        times.add(
            String.format(Locale.ROOT, "%s %.1f%s", step.name, seconds, isRight ? "" : " FAILED"));
        worst = isRight ? worst : 1;
      }
    }
    summary.add("== %d znodes, in seconds: %s".formatted(znodes, String.join(", ", times)));
    for (String file : List.of("commands.jsonl", "commands.backup")) {
      Files.deleteIfExists(dir.resolve(file));
    }
    return worst;
  }

  private static List<Step> steps(int znodes) {
    String top = "/tree-" + znodes;
    return List.of(
        new Step("load", "tree load @commands.jsonl"),
        new Step("status", "status"),
        new Step("inspect", "inspect cluster"),
        new Step("sessions", "inspect sessions"),
        new Step("watchers", "inspect watchers " + top),
        new Step("get", "tree get " + top),
        new Step("ls", "tree ls " + top, Math.min(FAN_OUT, znodes - 1)),
        new Step("du", "du " + top),
        new Step("find", "tree find " + top, znodes),
        new Step("dump", "tree dump " + top, znodes),
        new Step("backup", "backup @commands.backup"),
        new Step("cp", "tree cp " + top + " /copy"),
        new Step("diff", "tree diff " + top + " /copy"),
        new Step("rm", "tree rm --recursive --yes /copy"),
        new Step("left", "tree find / --max-depth 1 --name copy", 0));
  }

  private boolean take(Step step) throws IOException {
    Program command = new Program(cluster.launcher());
    for (String word : Options.wordsOf(step.words)) {
      command.with(List.of(word.startsWith("@") ? dir.resolve(word.substring(1)) : word));
    }
    long[] lines = {0};
    int status =
        command
            .with(List.of("--dir", cluster.dir()))
            .follow(line -> lines[0] += isOfAZnode(line) ? 1 : 0);
    return status == 0 && (step.lines < 0 || lines[0] == step.lines);
  }

  /** A path, a line of a dump, or a child's name. Anything else is the command's news. */
  private static boolean isOfAZnode(String line) {
    return line.startsWith("/") || line.startsWith("{") || line.length() == 1;
  }

  /** The znodes are numbered as in a heap, so every level but the last is full. */
  private void writeDump(int znodes) throws IOException {
    try (var out = Files.newBufferedWriter(dir.resolve("commands.jsonl"))) {
      for (int number = 0; number < znodes; number++) {
        StringBuilder path = new StringBuilder();
        for (int at = number; at > 0; at = (at - 1) / FAN_OUT) {
          path.insert(0, "/" + (at - 1) % FAN_OUT);
        }
        out.write("{\"path\":\"/tree-" + znodes + path + "\",\"data\":\"" + "x".repeat(42));
        out.write((10_000_000 + number) + "\"}\n");
      }
    }
  }
}
