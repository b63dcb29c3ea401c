package io.signalbox.server.transfer;

import static java.util.Comparator.comparingLong;

import io.signalbox.server.schema.Nodes;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;

/**
 * Tells whether a backup shows a later state of the tree that an earlier one shows, and so may take
 * its place. It goes by the nodes themselves, which works for backups of any version, and across a
 * restore or a move to another store.
 *
 * <p>Two samples of the earlier backup are kept. Its oldest persistent nodes are the likeliest to
 * be there still, unless the store is empty or another. Its most lately changed nodes are those
 * that a store which has lost writes will have in an older state.
 */
public final class Lineage {
  private static final int SAMPLE_NODES = 10_000;

  /** A version that is further behind than this has more likely gone round. */
  private static final int MAX_LOST_SETS = 1 << 24;

  private static final Set<String> BUILT_IN = Set.copyOf(Nodes.builtInPaths());

  private record Mark(
      String path, long czxid, long ctime, long changed, int version, long childrenCreated) {
    static Mark of(Item.Node node) {
      long changed = Math.max(node.mzxid(), node.pzxid());
      return new Mark(
          node.path(), node.czxid(), node.ctime(), changed, node.version(), node.childrenCreated());
    }

    boolean isSameNodeAs(Mark other) {
      return czxid == other.czxid && ctime == other.ctime;
    }

    boolean isBehind(Mark other) {
      int lostSets = other.version - version;
      return changed < other.changed
          || childrenCreated < other.childrenCreated
          || (lostSets > 0 && lostSets < MAX_LOST_SETS);
    }
  }

  private final long earlierZxid;
  private final Map<String, Mark> oldest = new HashMap<>();
  private final Map<String, Mark> latest = new HashMap<>();
  private boolean hasSurvivor;
  private Optional<String> setBack = Optional.empty();

  /** Reads the earlier backup as far as it is sound. */
  public Lineage(BackupReader earlier) {
    earlierZxid = earlier.zxid();
    var byAge = new PriorityQueue<>(comparingLong(Mark::czxid).reversed());
    var byChange = new PriorityQueue<>(comparingLong(Mark::changed));
    try {
      while (earlier.hasNext()) {
        if (earlier.next() instanceof Item.Node node) {
          Mark mark = Mark.of(node);
          if (mark.changed > 0) {
            sample(mark, byChange);
          }
          if (node.owner() == 0 && !node.lifespan().isLimited() && !BUILT_IN.contains(mark.path)) {
            sample(mark, byAge);
          }
        }
      }
    } catch (TransferFailure _) {
      // A damaged backup of the same store should be replaced, and its sound part tells which.
    }
    byAge.forEach(mark -> oldest.put(mark.path, mark));
    byChange.forEach(mark -> latest.put(mark.path, mark));
  }

  /** Takes each item of the later backup. */
  public void add(Item item) {
    if (item instanceof Item.Node node) {
      Mark now = Mark.of(node);
      Mark old = oldest.get(now.path);
      hasSurvivor |= old != null && now.isSameNodeAs(old);
      Mark last = latest.get(now.path);
      if (last != null
          && (now.isSameNodeAs(last) ? now.isBehind(last) : now.czxid <= earlierZxid)) {
        setBack = Optional.of(now.path);
      }
    }
  }

  /** Why the later backup, of this zxid, does not follow from the earlier, unless it does. */
  public Optional<String> objection(long zxid) {
    if (!oldest.isEmpty() && !hasSurvivor) {
      return Optional.of("this store has none of its persistent nodes, so it is empty or another");
    } else if (!latest.isEmpty() && zxid < earlierZxid) {
      return Optional.of(
          "it is as of zxid 0x%x, and this store is only at 0x%x".formatted(earlierZxid, zxid));
    }
    return setBack.map(path -> "it has changes to %.200s that this store lacks".formatted(path));
  }

  private static void sample(Mark mark, PriorityQueue<Mark> kept) {
    kept.add(mark);
    if (kept.size() > SAMPLE_NODES) {
      kept.remove();
    }
  }
}
