package io.signalbox.store.order;

import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Report;
import java.util.HashMap;
import java.util.Map;

/**
 * How far essential transactions may take the data past its high-water mark. Deletes leave their
 * events in the store for a while, and without a second mark those could run it out of memory.
 */
final class Headroom {
  /** The second mark is this fraction of the first above it. */
  private static final int DIVISOR = 5;

  private final long ownMarkBytes;

  /** Of the nodes that are full: what each held when it was first seen to be. */
  private final Map<Integer, Long> fullAtBytes = new HashMap<>();

  Headroom(long ownMarkBytes) {
    this.ownMarkBytes = ownMarkBytes;
  }

  /** Whether any node is past its second mark. */
  boolean isUsedUp(GossipView view) {
    boolean isUsedUp = false;
    for (Map.Entry<Integer, Report> each : view.reports().entrySet()) {
      Report.Data data = each.getValue().data();
      if (view.hasFullMemory(each.getKey())) {
        long mark = markOf(each.getKey(), data, view);
        isUsedUp |= data.usedBytes() - mark > mark / DIVISOR;
      } else {
        fullAtBytes.remove(each.getKey());
      }
    }
    return isUsedUp;
  }

  /** Until a node has told its capacity, the mark is a low guess. */
  private long markOf(int node, Report.Data data, GossipView view) {
    long fullAt = fullAtBytes.computeIfAbsent(node, _ -> data.usedBytes());
    Message.Capacity told = view.capacities().byNode().get(node);
    return told == null ? Math.min(ownMarkBytes, fullAt) : told.dataBytes();
  }
}
