package io.signalbox.store.layout;

import java.util.List;

/**
 * The nodes that hold one partition. It moves in three steps, each an entry of the order log: the
 * incoming nodes start to copy it; they become its replicas; and the outgoing ones drop it.
 *
 * @param replicas the nodes of which a majority must log a write to it
 * @param incoming while it is being copied, all of its next replicas. Otherwise empty.
 * @param outgoing its former replicas, until most of the new ones have a checkpoint from {@code
 *     switchedRound} or later. Until then a former one may have the only other copy of a write.
 */
public record Placement(
    List<Integer> replicas, List<Integer> incoming, List<Integer> outgoing, long switchedRound) {
  public Placement {
    if (replicas.isEmpty() || !(incoming.isEmpty() || outgoing.isEmpty())) {
      throw new IllegalArgumentException("a partition has replicas, and one move at a time");
    }
  }

  public static Placement on(List<Integer> replicas) {
    return new Placement(replicas, List.of(), List.of(), 0);
  }

  public Placement copyingTo(List<Integer> next) {
    return new Placement(replicas, next, List.of(), 0);
  }

  public Placement switchedAt(long round) {
    return new Placement(
        /* replicas= */ incoming, /* incoming= */ List.of(), /* outgoing= */ replicas, round);
  }

  /** Its replicas once the move that has begun, if any, has ended. */
  List<Integer> destination() {
    return incoming.isEmpty() ? replicas : incoming;
  }

  public boolean isMoving() {
    return !incoming.isEmpty() || !outgoing.isEmpty();
  }

  public boolean includes(int node) {
    return replicas.contains(node) || incoming.contains(node) || outgoing.contains(node);
  }
}
