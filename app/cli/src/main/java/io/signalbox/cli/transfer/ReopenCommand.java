package io.signalbox.cli.transfer;

import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.server.transfer.Move;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code signalbox reopen}. */
@Command(
    name = "reopen",
    description = {
      "Lets servers use a store again that an export or a planned move has stopped.",
      "It is your word that the copy has served no client, and never will."
    })
public final class ReopenCommand implements Runnable {
  @Mixin private ClusterOptions cluster;

  @Override
  public void run() {
    Report report = new Report();
    try (Target target = new Target(cluster.configuration())) {
      report.say(
          Move.reopen(target.blocking())
              ? "The store is open again. Start its servers"
              : "The store was not stopped, and was left as it is");
    }
  }
}
