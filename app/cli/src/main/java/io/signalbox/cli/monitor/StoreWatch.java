package io.signalbox.cli.monitor;

import io.signalbox.cli.inspect.StoreSummary;
import io.signalbox.server.ServerAdmin;
import io.signalbox.server.report.ServerStatus;
import io.signalbox.store.StoreOperator;
import java.util.OptionalInt;

/**
 * Counts the built-in store's nodes that are out, for {@code mntr}, which cannot wait for a dead
 * one. Only the server that calls itself the leader asks them, so their work does not grow with the
 * number of servers. Run it about once a second.
 */
public final class StoreWatch implements Runnable {
  private final ServerAdmin server;
  private final StoreOperator operator;
  private volatile boolean isAsking;
  private volatile OptionalInt nodesOut = OptionalInt.empty();

  public StoreWatch(ServerAdmin server, StoreOperator operator) {
    this.server = server;
    this.operator = operator;
  }

  /** Empty unless this server has lately asked. */
  OptionalInt nodesOut() {
    return nodesOut;
  }

  @Override
  public void run() {
    if (!isAsking) {
      isAsking = true;
      server.status(status -> operator.loop().execute(() -> ask(status)));
    }
  }

  private void ask(ServerStatus status) {
    if (status.isFirst() && status.isReady()) {
      operator.status(
          store -> {
            StoreSummary summary = StoreSummary.of(store);
            int out = summary.isWhole() ? 0 : Math.max(1, summary.nodesOut().size());
            nodesOut = OptionalInt.of(out);
            isAsking = false;
          });
    } else {
      nodesOut = OptionalInt.empty();
      isAsking = false;
    }
  }
}
