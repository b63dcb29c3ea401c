package io.signalbox.importer;

import io.signalbox.importer.Probes.Status;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Optional;

/**
 * Compares the number of nodes in a replayed tree with that in the running ZooKeeper's, at the same
 * zxids. That shows a missing log which {@link EpochEnds} cannot, unless it created as many nodes
 * as it deleted.
 *
 * <p>ZooKeeper does not take its zxid and its count at one instant. So only a difference counts
 * that two thirds of the last answers have had.
 */
final class NodeCounts {
  /** More than a round of the import applies. */
  private static final int ZXIDS = 1 << 19;

  private static final int ANSWERS = 50;
  private static final int FEWEST_ANSWERS = 5;

  private final long[] zxids = new long[ZXIDS];
  private final int[] counts = new int[ZXIDS];
  private final boolean isConfigNodeOurs;

  /** Those whose zxids the replay has yet to reach. */
  private final Deque<Status> waiting = new ArrayDeque<>();

  private final Deque<Integer> differences = new ArrayDeque<>();

  /**
   * @param isConfigNodeOurs whether the files lack that, so that ZooKeeper's tree may too
   */
  NodeCounts(boolean isConfigNodeOurs) {
    this.isConfigNodeOurs = isConfigNodeOurs;
  }

  void onReplayed(long zxid, int nodes) {
    zxids[slotOf(zxid)] = zxid;
    counts[slotOf(zxid)] = nodes;
    while (!waiting.isEmpty() && waiting.getFirst().zxid() <= zxid) {
      var _ = compare(waiting.removeFirst());
    }
  }

  void onAnswer(Status leader) {
    if (leader.nodes() > 0 && !compare(leader)) {
      keep(leader, waiting);
    }
  }

  Optional<String> mismatch() {
    return differences.stream()
        .filter(
            it ->
                it != 0
                    && Collections.frequency(differences, it)
                        >= Math.max(FEWEST_ANSWERS, differences.size() * 2 / 3))
        .findAny()
        .map(
            it ->
                "ZooKeeper has %,d %s nodes than these files, so a log is missing"
                    .formatted(Math.abs(it), it > 0 ? "more" : "fewer"));
  }

  private boolean compare(Status leader) {
    if (zxids[slotOf(leader.zxid())] != leader.zxid()) {
      return false;
    }
    int difference = leader.nodes() - counts[slotOf(leader.zxid())];
    boolean lacksConfigNode = isConfigNodeOurs && (difference == -1 || !leader.knowsConfigNode());
    keep(lacksConfigNode ? difference + 1 : difference, differences);
    return true;
  }

  private static <T> void keep(T latest, Deque<T> last) {
    last.add(latest);
    if (last.size() > ANSWERS) {
      last.removeFirst();
    }
  }

  private static int slotOf(long zxid) {
    return (int) (zxid % ZXIDS);
  }
}
