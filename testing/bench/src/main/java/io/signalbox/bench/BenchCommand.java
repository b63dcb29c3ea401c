package io.signalbox.bench;

import io.signalbox.bench.fleet.FleetCommand;
import io.signalbox.bench.fleet.QueuesCommand;
import io.signalbox.bench.floor.FloorCommand;
import io.signalbox.bench.greedy.GreedyCommand;
import io.signalbox.bench.leader.LeaderCommand;
import io.signalbox.bench.quiet.IdleCommand;
import io.signalbox.bench.quiet.LoneCommand;
import io.signalbox.bench.store.StoreCommand;
import io.signalbox.bench.stress.CatchUpCommand;
import io.signalbox.bench.stress.HerdCommand;
import io.signalbox.bench.stress.HotKeysCommand;
import io.signalbox.bench.stress.PipelineCommand;
import io.signalbox.bench.stress.RackLossCommand;
import io.signalbox.bench.stress.StormCommand;
import io.signalbox.bench.summary.LedgerCommand;
import io.signalbox.bench.summary.RecoveryCommand;
import io.signalbox.bench.summary.SummaryCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** {@code signalbox bench}: one subcommand for each workload. */
@Command(
    name = "bench",
    description = "Loads Signalbox or ZooKeeper as real clients would, and checks every answer.",
    synopsisSubcommandLabel = "WORKLOAD",
    subcommands = {
      FleetCommand.class,
      QueuesCommand.class,
      RackLossCommand.class,
      HerdCommand.class,
      CatchUpCommand.class,
      StormCommand.class,
      HotKeysCommand.class,
      PipelineCommand.class,
      GreedyCommand.class,
      LoneCommand.class,
      IdleCommand.class,
      StoreCommand.class,
      LeaderCommand.class,
      FloorCommand.class,
      SummaryCommand.class,
      RecoveryCommand.class,
      LedgerCommand.class,
    })
public final class BenchCommand {
  /** Where the worker processes of a large run begin. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BenchCommand()).execute(arguments));
  }
}
