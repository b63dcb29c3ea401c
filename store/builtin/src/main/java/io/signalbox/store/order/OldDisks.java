package io.signalbox.store.order;

import io.signalbox.store.layout.Layout;
import io.signalbox.store.protocol.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * The nodes of a {@link Rejoin} whose disks may have gone back, and how far each one's log may once
 * have reached. A majority synced whatever was committed, so fewer than that can have lost nothing.
 */
final class OldDisks {
  /** The reach of a copy whose original may have gone on for any time. */
  static final Position UNKNOWN_REACH = new Position(Integer.MAX_VALUE, Long.MAX_VALUE);

  private final Map<Integer, Position> reaches = new HashMap<>();

  /** Without a reach, the node has no sign that its disk went back, or has made that good. */
  void note(int node, Optional<Position> reach) {
    reach.ifPresentOrElse(it -> reaches.put(node, it), () -> reaches.remove(node));
  }

  Optional<Position> reachOf(int node) {
    return Optional.ofNullable(reaches.get(node));
  }

  /**
   * Whether these voters may have committed more than their best log has.
   *
   * @param hasLostLog such a voter may have had anything. If they are most, an operator decides.
   */
  boolean mayHaveCommittedAfter(Position best, List<Integer> voters, IntPredicate hasLostLog) {
    return voters.stream().anyMatch(it -> reachedPast(best, it))
        && voters.stream().filter(it -> reachedPast(best, it) || hasLostLog.test(it)).count()
            >= Layout.majority(voters);
  }

  /** After a loss there are two histories, and the one with the later term may be the shorter. */
  static boolean fallsShort(Position end, Position reach) {
    return end.isBefore(reach) || end.round() < reach.round();
  }

  private boolean reachedPast(Position end, int node) {
    return reachOf(node).filter(it -> fallsShort(end, it)).isPresent();
  }
}
