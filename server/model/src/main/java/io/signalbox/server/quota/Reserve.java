package io.signalbox.server.quota;

import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.NodeCounts;
import io.signalbox.server.schema.nodes.Nodes;
import io.signalbox.server.schema.nodes.Quotas;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides what one server may still add to a store that is full, in the room between the store's
 * two marks. Any loop may use it. All that it admits is small, and is one of these.
 *
 * <ul>
 *   <li>An ephemeral of a session that has few, so that locks and elections go on.
 *   <li>Something that has a {@link Purse}: a lock's parent, an ACL or a quota, or any write
 *       outside the subtrees that grew. Each kind has its own, so that a flood of one spares the
 *       others.
 * </ul>
 *
 * <p>Past the second mark it admits no ordinary write, and only a few hundred others a second,
 * whose events stay in the store for a while
 * (journal/decisions/capacity/a-full-store-still-coordinates.md). An ephemeral must then be as
 * small as a lock's, and the whole cluster gets a bounded number of them beyond each session's
 * first two (journal/bugs/capacity/bug-ephemerals-outgrew-a-full-store.md). Past the third mark the
 * store takes none. A full {@link ArchiveBacklog} counts as a full store.
 */
public final class Reserve {
  /** Of a node's path, data and ACL. */
  private static final int MAX_SMALL_BYTES = 2048;

  /** A session that has so many gets no more. */
  private static final int MAX_EPHEMERALS = 128;

  /** The same in a subtree that grew, or past the second mark. */
  private static final int FEW_EPHEMERALS = 16;

  /** Past the second mark, of an ephemeral's path, data and ACL. A lock's take about 150. */
  private static final int MAX_LOCK_BYTES = 512;

  /** Any session may have so many of those, to join a group and take a lock, whatever others do. */
  private static final int ASSURED_EPHEMERALS = 2;

  /**
   * It gets more only until the cluster has gained so many, or half that in a subtree that grew.
   */
  private static final int MAX_NEW_EPHEMERALS = 4096;

  /** By how much each purse lets the tree grow. What is deleted goes back into it. */
  private static final long PURSE_BYTES = 1 << 20;

  /** Between two looks at whether the store is full. */
  private static final int MAX_LAST_RESORTS = 64;

  /** What each of those may leave in events. */
  private static final int LAST_RESORT_BYTES = 1024;

  private enum Purse {
    ACLS,
    QUOTAS,
    CONTAINERS,
    /** As kazoo makes for a lock's parents. */
    EMPTY_NODES,
    ORDINARY
  }

  private final Growth growth = new Growth();
  private final Map<Purse, Long> spent = new EnumMap<>(Purse.class);
  private volatile boolean isInUse;
  private volatile ArchiveBacklog backlog = ArchiveBacklog.NEGLIGIBLE;

  /** Empty if they are not known. Any subtree may then be one. */
  private volatile List<String> growers = List.of();

  private int lastResorts;

  /**
   * How many the cluster had when this server found it past the second mark, if it may still be.
   */
  private OptionalLong ephemeralsAtSecondMark = OptionalLong.empty();

  public Growth growth() {
    return growth;
  }

  /** Whether the store is known to be full. */
  public boolean isInUse() {
    return isInUse;
  }

  /** Takes the outcome of each look at whether the store is full. */
  public synchronized void setInUse(boolean isFull) {
    isInUse = isFull;
    lastResorts = 0;
    if (!isFull) {
      growers = List.of();
      noteBelowSecondMark();
    }
    if (!isFull && !backlog.isFull()) {
      spent.clear();
    }
  }

  public ArchiveBacklog backlog() {
    return backlog;
  }

  public void setBacklog(ArchiveBacklog seen) {
    backlog = seen;
  }

  public void setGrowers(List<String> paths) {
    growers = paths;
  }

  /** Begins one transaction's use of it. */
  public Draw draw(ReadView view, boolean isPastSecondMark) {
    if (!isInUse) {
      guessGrowers();
    }
    return new Draw(view, isPastSecondMark);
  }

  /** A commit has found the store full before any look has, and the servers have yet to agree. */
  private synchronized void guessGrowers() {
    if (!isInUse && growers.isEmpty()) {
      growers = growth.suspects().stream().map(Growth.Suspect::path).toList();
    }
  }

  private synchronized boolean has(Purse purse, long bytes) {
    return !isRationed() || spent.getOrDefault(purse, 0L) + bytes <= PURSE_BYTES;
  }

  /** In a store that has room, the backlog itself measures what was admitted. */
  private boolean isRationed() {
    return isInUse || backlog != ArchiveBacklog.PAST_LIMIT;
  }

  private synchronized boolean hasLastResorts(int count) {
    return backlog == ArchiveBacklog.NEGLIGIBLE && lastResorts + count <= MAX_LAST_RESORTS;
  }

  private synchronized void spend(Purse purse, long bytes) {
    spent.put(purse, isRationed() ? Math.max(0, spent.getOrDefault(purse, 0L) + bytes) : 0);
  }

  private synchronized void spendLastResorts(int count) {
    lastResorts += count;
  }

  /** Takes how many the cluster has. The store counts them, so no server's expiries are missed. */
  private synchronized long gainedPastSecondMark(long ephemerals) {
    ephemeralsAtSecondMark = OptionalLong.of(ephemeralsAtSecondMark.orElse(ephemerals));
    return ephemerals - ephemeralsAtSecondMark.getAsLong();
  }

  private synchronized void noteBelowSecondMark() {
    ephemeralsAtSecondMark = OptionalLong.empty();
  }

  /** If the root itself grew, that is only its children. */
  private boolean isInGrower(String path) {
    return growers.stream()
        .anyMatch(it -> Paths.isAtOrUnder(path, it) || Paths.parent(path).equals(it));
  }

  /** Null for an ephemeral that comes or goes. */
  private static @Nullable Purse purseFor(String path, Node before, Node after) {
    Node node = after.exists() ? after : before;
    if (before.isSameNodeAs(after) && before.sharesContentWith(after)) {
      return Purse.ACLS;
    } else if (Paths.isAtOrUnder(path, Quotas.TREE)) {
      return Purse.QUOTAS;
    } else if (before.isSameNodeAs(after)) {
      return Purse.ORDINARY;
    } else if (node.identity().owner() != 0) {
      return null;
    } else if (node.identity().lifespan().isContainer()) {
      return Purse.CONTAINERS;
    }
    return node.content().length() <= 0 ? Purse.EMPTY_NODES : Purse.ORDINARY;
  }

  /** What one transaction takes. */
  public final class Draw {
    private final ReadView view;
    private final boolean isLastResort;
    private final Map<Long, Integer> newEphemerals = new HashMap<>();
    private final Map<Purse, Long> drawn = new EnumMap<>(Purse.class);
    private int admitted;
    private long admittedBytes;
    private boolean isRefusedPastSecondMark;

    private Draw(ReadView view, boolean isLastResort) {
      this.view = view;
      this.isLastResort = isLastResort;
    }

    /** Whether there is room for a node that outgrows the one before it. It may miss. */
    public boolean admits(String path, Node before, Node after) {
      Purse purse = purseFor(path, before, after);
      long bytes = after.identity().acl().length;
      bytes += purse == Purse.ACLS ? 0 : path.length() + Math.max(0, after.content().length());
      boolean admits =
          bytes <= MAX_SMALL_BYTES
              && backlog != ArchiveBacklog.PAST_TWICE_THE_LIMIT
              && (!isLastResort || hasLastResorts(admitted + 1))
              && (purse == null
                  ? takeEphemeral(path, after.identity().owner(), bytes)
                  : isOpenTo(purse, path) && take(purse, Nodes.growthBytes(path, before, after)));
      admitted += admits ? 1 : 0;
      admittedBytes += admits ? bytes : 0;
      return admits;
    }

    /** Has a full store take the transaction, given that all its growth was admitted. */
    public void cover(TransactionBuilder builder) {
      builder.excuseGrowth();
      if (!newEphemerals.isEmpty() && admitted > 0) {
        builder.addForGood();
      }
      if (isLastResort) {
        builder.free((long) LAST_RESORT_BYTES * admitted);
      } else {
        builder.leave(admittedBytes);
        isRefusedPastSecondMark = builder.isDeferrable();
      }
    }

    /** The transaction has committed. */
    public void noteCommitted() {
      spendLastResorts(isLastResort ? admitted : 0);
      if (isRefusedPastSecondMark) {
        noteBelowSecondMark();
      }
    }

    /** And it made this change. */
    public void noteCommitted(String path, Node before, Node after) {
      if (purseFor(path, before, after) instanceof Purse purse
          && (after.exists() || !isInGrower(path))) {
        spend(purse, Nodes.growthBytes(path, before, after));
      }
    }

    private boolean isOpenTo(Purse purse, String path) {
      if (backlog.isFull() && (purse == Purse.ORDINARY || !isInUse)) {
        // A set takes room in the backlog though the tree does not grow.
        return purse != Purse.ORDINARY;
      }
      return switch (purse) {
        case ACLS, QUOTAS -> true;
        case CONTAINERS -> !isInGrower(path) || growers.contains(Paths.ROOT);
        case EMPTY_NODES ->
            (!growers.isEmpty() || backlog != ArchiveBacklog.NEGLIGIBLE) && !isInGrower(path);
        case ORDINARY -> !growers.isEmpty() && !isInGrower(path) && !isLastResort;
      };
    }

    private boolean take(Purse purse, long bytes) {
      long total = drawn.getOrDefault(purse, 0L) + Math.max(0, bytes);
      boolean hasRoom = bytes <= 0 || has(purse, total);
      if (hasRoom) {
        drawn.put(purse, total);
      }
      return hasRoom;
    }

    private boolean takeEphemeral(String path, long session, long bytes) {
      int most = isLastResort || isInGrower(path) ? FEW_EPHEMERALS : MAX_EPHEMERALS;
      int owned = view.get(view.tables().nodes().ephemerals(session, "", most)).size();
      int wanted = owned + newEphemerals.merge(session, 1, Integer::sum);
      if (!isLastResort) {
        return wanted <= most;
      }
      long misses = view.misses();
      long all = NodeCounts.in(view).ephemerals();
      long gained = view.misses() == misses ? gainedPastSecondMark(all) : 0;
      return bytes <= MAX_LOCK_BYTES
          && wanted <= most
          && (wanted <= ASSURED_EPHEMERALS
              || gained + admitted < MAX_NEW_EPHEMERALS / (isInGrower(path) ? 2 : 1));
    }
  }
}
