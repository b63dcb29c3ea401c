package io.signalbox.store.lane;

import io.signalbox.store.protocol.View;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Gives a lane's leadership away when another replica would lead better. A stalled lane stalls the
 * whole store, so a leader goes if its disk is slow or its node lags. And with several lanes, each
 * returns to its first replica, which spreads the leaders out.
 */
final class Handover {
  /** Appends are held no longer than this for the successor to catch up. */
  private static final Duration MAX_HOLD = Duration.ofMillis(50);

  /** The least time between attempts, and so between changes that nothing forces. */
  private static final Duration URGENT_PAUSE = Duration.ofMillis(200);

  private static final Duration ROUTINE_PAUSE = Duration.ofSeconds(5);

  /** A successor must be this close to the end of the log before appends are held for it. */
  private static final int MAX_SUCCESSOR_LAG_ENTRIES = 64;

  /** Views come every tick from the loop that answers commits, so without them that has hung. */
  private static final int MAX_TICKS_WITHOUT_VIEW = 10;

  private static final int NOBODY = -1;

  private final Replica replica;
  private final Consensus consensus;
  private final Map<Integer, Replication> followers;
  private int successor = NOBODY;
  private long lastAttemptNanos;
  private int ticksWithoutView;

  Handover(Replica replica, Consensus consensus, Map<Integer, Replication> followers) {
    this.followers = followers;
    this.replica = replica;
    this.consensus = consensus;
    this.lastAttemptNanos = replica.loop().nowNanos();
  }

  void tick() {
    if (++ticksWithoutView > MAX_TICKS_WITHOUT_VIEW && hasPassed(URGENT_PAUSE)) {
      replica.peers().stream()
          .min(Comparator.comparingLong(this::lagEntries))
          .ifPresent(this::choose);
    }
  }

  void onView(View view) {
    ticksWithoutView = 0;
    boolean urgent = !isFit(view, replica.self());
    if (successor != NOBODY || !hasPassed(urgent ? URGENT_PAUSE : ROUTINE_PAUSE)) {
      return;
    }
    List<Integer> order = replica.layout().laneReplicas(replica.lane());
    replica.peers().stream()
        .filter(peer -> urgent || (replica.layout().lanes() > 1 && peer.equals(order.getFirst())))
        .filter(peer -> isFit(view, peer) && lagEntries(peer) <= MAX_SUCCESSOR_LAG_ENTRIES)
        .min(Comparator.comparingInt(order::indexOf))
        .ifPresent(this::choose);
  }

  /** Raft hands over only to a replica that has the whole log, so appends must pause first. */
  boolean holdsAppends() {
    if (successor == NOBODY) {
      return false;
    }
    if (lagEntries(successor) == 0 && replica.log().commitIndex() == replica.log().lastIndex()) {
      consensus.handOver(successor);
      successor = NOBODY;
    } else if (hasPassed(MAX_HOLD)) {
      successor = NOBODY;
    }
    return successor != NOBODY;
  }

  private void choose(int peer) {
    successor = peer;
    lastAttemptNanos = replica.loop().nowNanos();
  }

  private boolean isFit(View view, int node) {
    return view.isKeepingUp(node) && view.isSound(node, replica.lane());
  }

  private long lagEntries(int node) {
    return followers.get(node).lagEntries();
  }

  private boolean hasPassed(Duration duration) {
    return replica.loop().nowNanos() - lastAttemptNanos >= duration.toNanos();
  }
}
