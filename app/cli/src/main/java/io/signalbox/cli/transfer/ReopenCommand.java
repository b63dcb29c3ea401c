package io.signalbox.cli.transfer;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.data.cutover.Move;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signalbox reopen}. */
@Command(
    name = "reopen",
    description = {
      "Lets servers use a store again that an export, a planned move or an unfinished promotion has stopped.",
      "It is your word that the copy has served no client, and never will."
    })
public final class ReopenCommand implements Runnable {
  @Mixin private ClusterOptions cluster;

  /**
   * Makes a store safe that was set back behind Signalbox's back. It is off because it ends every
   * session. Give it after fdbrestore, or on an old copy of a disk. Nothing was measured. See
   * journal/bugs/recovery/bug-a-session-outlives-lost-history.md.
   */
  @Option(
      names = "--set-back",
      description =
          "The store was put back to an earlier state, by fdbrestore or an old disk, and no server has run since. Ends the sessions, and jumps ahead as a restore does.")
  private boolean wasSetBack;

  @Override
  public void run() {
    TransferReport report = new TransferReport();
    try (Target target = new Target(cluster.configuration())) {
      if (wasSetBack) {
        if (target.watchForServers().getAsBoolean()) {
          throw new CommandFailure(
              "a server is running, and nothing was changed: stop every server first");
        }
        if (target.keyOfNeighbour().isPresent()) {
          TransferReport.warn(
              "others use this FoundationDB, so zxids are not raised. If its version has gone back too, back the tree up and restore it under a new prefix");
        }
        if (!target.foundSetBack()) {
          var _ = SetBack.settle(target, Long.MAX_VALUE);
        }
      }
      report.say(
          Move.reopen(target.blocking()) || wasSetBack
              ? "The store is open again. Start its servers"
              : "The store was not stopped, and was left as it is");
    }
  }
}
