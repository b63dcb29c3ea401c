package io.signalbox.store.order;

import io.signalbox.store.protocol.Report;
import java.util.HashMap;
import java.util.Map;

/**
 * How far essential transactions may take a heap past its high-water mark. Deletes leave their
 * events in the store for a while, and without a second mark those could run it out of memory.
 */
final class Headroom {
  /** The second mark is this fraction of the first above it: 54% of a heap, after 45%. */
  private static final int DIVISOR = 5;

  private final long ownMarkBytes;

  /** Of the nodes that are full. A smaller heap's mark shows in where it was first seen to be. */
  private final Map<Integer, Long> markBytes = new HashMap<>();

  Headroom(long ownMarkBytes) {
    this.ownMarkBytes = ownMarkBytes;
  }

  /** Takes the nodes' latest reports, and tells whether any is past its second mark. */
  boolean isUsedUp(Map<Integer, Report> reports) {
    boolean isUsedUp = false;
    for (Map.Entry<Integer, Report> each : reports.entrySet()) {
      Report.Data data = each.getValue().data();
      if (data.heapIsFull()) {
        long mark =
            markBytes.computeIfAbsent(each.getKey(), _ -> Math.min(ownMarkBytes, data.heapBytes()));
        isUsedUp |= data.heapBytes() - mark > mark / DIVISOR;
      } else {
        markBytes.remove(each.getKey());
      }
    }
    return isUsedUp;
  }
}
