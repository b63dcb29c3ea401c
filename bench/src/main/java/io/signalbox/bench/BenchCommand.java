package io.signalbox.bench;

import io.signalbox.bench.fleet.FleetCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** {@code signalbox bench}: one subcommand for each workload. */
@Command(
    name = "bench",
    description = "Loads Signalbox or ZooKeeper as real clients would, and checks every answer.",
    synopsisSubcommandLabel = "WORKLOAD",
    mixinStandardHelpOptions = true,
    subcommands = {
      FleetCommand.class,
    })
public final class BenchCommand {
  /** Where the worker processes of a large run begin. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BenchCommand()).execute(arguments));
  }
}
