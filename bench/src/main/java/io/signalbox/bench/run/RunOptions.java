package io.signalbox.bench.run;

import io.signalbox.runtime.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that every workload has. */
final class RunOptions extends CommonOptions {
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

  @Option(
      names = "--strict",
      description = "Count what only ZooKeeper allows, such as a stale read, as wrong.")
  boolean strict;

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

  /** Marks a process that another started, and says where the leader is. */
  @Option(names = "--worker", hidden = true, converter = ToAddress.class)
  Address worker;

  List<Address> servers() {
    return connect;
  }

  Duration sessionTimeout() {
    return Duration.ofMillis(timeoutMillis);
  }
}
