package io.signalbox.server.tenants;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Request;
import io.signalbox.server.quota.SubtreeCount;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.serve.Connection;
import io.signalbox.server.txn.PacedCount;
import io.signalbox.server.txn.StoreContext;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;

/**
 * Counts the subtrees that a call is about to remove under a limit, so that each of their nodes can
 * be charged as a write. Its reply does not say how many went, and may come from another server.
 */
final class RemovalCount {
  /** No remove takes more, unless earlier steps of its multi have taken some. */
  private static final int MAX_NODES = 20_000;

  final Call call;
  final Map<String, Long> nodes = new HashMap<>();

  private final StoreContext context;
  private final Connection connection;
  private final Iterator<String> roots;

  /** A remove of more is refused, so it is not worth counting on. */
  private final int maxNodes;

  private boolean isDone;

  /** The connection is flushed once it is done. There is at least one root. */
  RemovalCount(StoreContext context, Connection connection, Call call, Set<String> roots) {
    this.context = context;
    this.connection = connection;
    this.call = call;
    this.roots = roots.iterator();
    this.maxNodes =
        call.request() instanceof Request.RemoveRecursive remove
            ? Math.min(remove.limit(), MAX_NODES)
            : MAX_NODES;
    countNext();
  }

  boolean isDone() {
    return isDone;
  }

  private void countNext() {
    String root = roots.next();
    var count = new SubtreeCount(root);
    new PacedCount(
            context,
            count,
            _ -> connection.isOpen() && count.total().nodes() <= maxNodes,
            _ -> {
              nodes.put(root, count.total().nodes());
              isDone = !roots.hasNext() || !count.isDone();
              if (isDone) {
                connection.flush();
              } else {
                countNext();
              }
            })
        .start(ReadView.FRESH);
  }
}
