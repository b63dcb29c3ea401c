package io.signalbox.bench.run;

import io.signalbox.runtime.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options that every workload has. */
final class RunOptions {
  /** Options that may differ between the processes of one run. */
  static final Set<String> LOCAL =
      Set.of("--listen", "--join", "--worker", "--output", "--seed", "--tls", "--help");

  @Option(
      names = "--connect",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      converter = ToAddress.class,
      description = "The servers.")
  List<Address> connect;

  @Option(
      names = "--tls",
      paramLabel = "D",
      description = "Use TLS, with the tls.crt, tls.key and ca.crt in this directory.")
  Path tls;

  @Option(names = "--timeout-ms", description = "The session timeout to ask for.")
  int timeoutMillis = 18_000;

  @Option(names = "--seed", description = "Seeds data and choices. By default it is random.")
  Long seed;

  @Option(
      names = "--strict",
      description = "Count what only ZooKeeper allows, such as a stale read, as wrong.")
  boolean strict;

  @Option(names = "--keep", description = "Leave the run's nodes behind.")
  boolean keep;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Also write the JSON here, with a timeline.")
  Path output;

  @Option(
      names = "--processes",
      description = "Processes on each machine. By default, one for 15,000 sessions.")
  Integer processes;

  @Option(
      names = "--threads",
      description = "Threads in each process. By default, about eight a machine.")
  Integer threads;

  @Option(
      names = "--fan-out",
      paramLabel = "SERVERS",
      description = "How many servers the sessions of one process start on. By default, all.")
  int fanOut;

  @Option(
      names = "--machines",
      description = "Machines that share the run: one has --listen and the others --join.")
  int machines = 1;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      converter = ToAddress.class,
      description = "Where this machine waits for the others. It prints the results.")
  Address listen;

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT",
      converter = ToAddress.class,
      description = "The machine that has --listen. Give both the same other options.")
  Address join;

  /** Marks a process that another started, and says where the leader is. */
  @Option(names = "--worker", hidden = true, converter = ToAddress.class)
  Address worker;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  List<Address> servers() {
    return connect;
  }

  Duration sessionTimeout() {
    return Duration.ofMillis(timeoutMillis);
  }

  static final class ToAddress implements ITypeConverter<Address> {
    @Override
    public Address convert(String text) {
      return Address.parse(text.strip());
    }
  }
}
