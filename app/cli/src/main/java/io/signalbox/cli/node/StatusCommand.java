package io.signalbox.cli.node;

import io.signalbox.cli.inspect.StoreSummary;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.store.StoreOperator;
import io.signalbox.store.StoreStatus;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code signalbox status}. */
@Command(
    name = "status",
    description = {
      "Shows the store's nodes, what is moving, and which failures it can survive.",
      "Exits with 0 if every node has caught up, 3 if it serves without some or a voter is out"
          + " of another's or the servers' reach, 1 if it does not serve, and 4 if too few nodes could be asked to tell."
    })
public final class StatusCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() {
    StoreStatus status = cluster.ask(StoreOperator::status);
    StoreSummary summary = StoreSummary.of(status);
    System.out.print(summary.text());
    return switch (summary.health()) {
      case UNAVAILABLE -> 1;
      case UNKNOWN, EXTERNAL -> 4;
      case REDUNDANT, FRAGILE -> status.allHaveCaughtUp() && status.allAreInReach() ? 0 : 3;
    };
  }
}
