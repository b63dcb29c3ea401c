package io.signalbox.store.replica;

import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.Report;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * When each member was last heard. An operator who forces a node gives up what only the dead have,
 * and a peer that is paused, cut off or restarting must not be taken for one of those.
 */
final class Witnesses {
  /** A peer that was heard so lately is not dead, even if it is quiet just as the force comes. */
  private static final long RECENT_TICKS = Duration.ofSeconds(10).dividedBy(NodeContext.TICK);

  private final Map<Integer, Long> heardTicks = new TreeMap<>();
  private long ticks;
  private long forcedTicks;

  void tick(GossipView view) {
    ticks++;
    heardTicks.keySet().retainAll(view.layout().ids());
    view.reports().keySet().forEach(node -> heardTicks.put(node, ticks));
  }

  /** Each force renews the set, so that one which has died since the last can be given up too. */
  void onForce() {
    forcedTicks = ticks;
  }

  /** Whether each that was alive at the force, or has been since, now says what it has. */
  boolean areAllPresent(GossipView view) {
    long since = Math.min(forcedTicks, ticks - RECENT_TICKS);
    return heardTicks.entrySet().stream()
        .noneMatch(it -> it.getValue() >= since && view.data(it.getKey()).equals(Report.Data.NONE));
  }

  /** Whether the node is heard in this view, and was not in the one before. Ask before the tick. */
  boolean hasReturned(int node, GossipView view) {
    return !view.isSilent(node) && heardTicks.getOrDefault(node, -1L) < ticks;
  }
}
