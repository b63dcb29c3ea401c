package io.signalbox.data.snapshot;

import static java.util.Comparator.comparingLong;

import io.signalbox.data.item.Item;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.nodes.Nodes;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;

/**
 * Tells whether a backup shows a later state of the tree that an earlier one shows, and so may take
 * its place. Their {@link Timeline} decides that.
 *
 * <p>The nodes must agree, since a backup of 0.3 has no timeline, and a store that is put on an old
 * disk begins no branch. Three samples of the earlier backup are kept. Its oldest persistent nodes
 * are the likeliest to be there still, unless the store is empty or another. Its most lately
 * changed nodes are those that a store which has lost writes will have in an older state. The third
 * is of nodes whose ACL has been set, which leaves no zxid.
 */
public final class Lineage {
  private static final int SAMPLE_NODES = 10_000;

  /** A version that is further behind than this has more likely gone round. */
  private static final int MAX_LOST_SETS = 1 << 24;

  private static final Set<String> BUILT_IN = Set.copyOf(Nodes.builtInPaths());

  private record Mark(
      String path,
      long czxid,
      long ctime,
      long changed,
      int version,
      int aversion,
      long childrenCreated) {
    static Mark of(Item.Node node) {
      long changed = Math.max(node.mzxid(), node.pzxid());
      return new Mark(
          node.path(),
          node.czxid(),
          node.ctime(),
          changed,
          node.version(),
          node.aversion(),
          node.childrenCreated());
    }

    boolean isSameNodeAs(Mark other) {
      return czxid == other.czxid && ctime == other.ctime;
    }

    boolean isBehind(Mark other) {
      return changed < other.changed
          || childrenCreated < other.childrenCreated
          || isLoss(other.version - version)
          || isLoss(other.aversion - aversion);
    }

    private static boolean isLoss(int lostSets) {
      return lostSets > 0 && lostSets < MAX_LOST_SETS;
    }
  }

  private final long earlierZxid;
  private final Map<String, Mark> oldest = new HashMap<>();
  private final Map<String, Mark> latest = new HashMap<>();
  private final Optional<Timeline> earlierAncestry;
  private final long earlierMove;
  private long lastChange;
  private boolean hasSurvivor;
  private Optional<String> setBack = Optional.empty();

  /** Reads the earlier backup as far as it is sound. */
  public Lineage(BackupReader earlier) {
    earlierZxid = earlier.zxid();
    earlierMove =
        earlier.note().flatMap(BackupNote::source).map(BackupNote.Source::move).orElse(0L);
    earlierAncestry = earlier.note().map(BackupNote::timeline);
    var byAge = new PriorityQueue<>(comparingLong(Mark::czxid).reversed());
    var byChange = new PriorityQueue<>(comparingLong(Mark::changed));
    var byAcl = new PriorityQueue<>(comparingLong(Mark::czxid));
    try {
      while (earlier.hasNext()) {
        if (earlier.next() instanceof Item.Node node) {
          Mark mark = Mark.of(node);
          lastChange = Math.max(lastChange, mark.changed);
          if (mark.changed > 0) {
            sample(mark, byChange);
          }
          if (mark.aversion != 0) {
            sample(mark, byAcl);
          }
          if (node.owner() == 0 && !node.lifespan().isLimited() && !BUILT_IN.contains(mark.path)) {
            sample(mark, byAge);
          }
        }
      }
    } catch (TransferFailure _) {
      // A damaged backup of the same store should be replaced, and its sound part tells which.
      lastChange = earlierZxid;
    }
    byAge.forEach(mark -> oldest.put(mark.path, mark));
    byChange.forEach(mark -> latest.put(mark.path, mark));
    byAcl.forEach(mark -> latest.put(mark.path, mark));
  }

  /** Whether the earlier backup stopped its store under this id. */
  public boolean isOfMove(long move) {
    return earlierMove == move;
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

  /**
   * Why the later backup, of this branch and zxid, does not follow from the earlier, unless it
   * does.
   *
   * @param loadedZxid that of its store's last load
   */
  public Optional<String> objection(Timeline timeline, long zxid, long loadedZxid) {
    if (!oldest.isEmpty() && !hasSurvivor) {
      return Optional.of("this store has none of its persistent nodes, so it is empty or another");
    } else if (zxid < lastChange) {
      return Optional.of(
          "it is as of zxid 0x%x, and this store is only at 0x%x".formatted(earlierZxid, zxid));
    }
    return setBack
        .map(path -> "it has changes to %.200s that this store lacks".formatted(path))
        .or(
            () ->
                Optional.of(
                        "this store's history does not pass through it, as after the restore of an older backup")
                    .filter(_ -> lastChange > 0 && !descends(timeline, zxid, loadedZxid)));
  }

  private boolean descends(Timeline later, long zxid, long loadedZxid) {
    Timeline earlier = earlierAncestry.orElse(null);
    if (earlier == null) {
      // A restore skips from what it loads to where its branch begins.
      return earlierZxid <= loadedZxid || (earlierZxid > later.branch() && earlierZxid <= zxid);
    } else if (later.forks().isEmpty()
        && later.tree() == earlier.tree()
        && earlierZxid <= loadedZxid) {
      // Signalbox 0.4 restored it, and kept only that zxid.
      return true;
    }
    // The zxids of a store that was left behind go on rising, though nothing changes there.
    return later.descendsFrom(
        zxid, earlier, later.isOfTheSameCopyAs(earlier) ? earlierZxid : lastChange);
  }

  private static void sample(Mark mark, PriorityQueue<Mark> kept) {
    kept.add(mark);
    if (kept.size() > SAMPLE_NODES) {
      kept.remove();
    }
  }
}
