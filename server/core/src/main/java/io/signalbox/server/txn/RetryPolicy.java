package io.signalbox.server.txn;

import io.signalbox.contract.Outcome;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.nodes.Holds;
import io.signalbox.server.schema.nodes.Holds.Side;
import io.signalbox.server.schema.nodes.Quotas;
import io.signalbox.server.tree.AclRaces;
import io.signalbox.server.tree.DeleteEphemeral;
import io.signalbox.server.tree.StoreRoom;
import io.signalbox.server.tree.TreeTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The whole policy for attempts that fail. A {@link CommitQueue} has one only from a failure until
 * it has recovered.
 *
 * <ul>
 *   <li>A group that is too large is halved, and a lone unit of work must shrink. So is one whose
 *       decision throws.
 *   <li>A group that keeps conflicting stops depending on subscribers, and is then halved.
 *   <li>A group that a full store refuses asks for less and less {@link StoreRoom}, and is then
 *       halved to find the work at fault.
 *   <li>A request that has lost to a cleanup places {@link Holds}, and so does a cleanup that has
 *       lost to a request. A request that has lost to a change of a quota places one too.
 * </ul>
 */
final class RetryPolicy {
  private static final int MAX_CONFLICTS_IN_FULL = 2;

  private final TransactionRunner runner;
  private int maxWorks = Integer.MAX_VALUE;
  private int conflicts;
  private StoreRoom room = StoreRoom.AMPLE;

  /** At which the last attempt read, if a conflict has just aborted it. */
  private long abortedVersion = Long.MAX_VALUE;

  private long due = Holds.NEVER;
  private boolean hasGivenWay;
  private @Nullable Hold hold;

  RetryPolicy(TransactionRunner runner) {
    this.runner = runner;
  }

  /** For work that goes on alone, after a conflict that was probably another's. */
  static RetryPolicy afterSharedConflict(TransactionRunner runner) {
    RetryPolicy retryPolicy = new RetryPolicy(runner);
    retryPolicy.conflicts = 1;
    return retryPolicy;
  }

  int maxWorks() {
    return maxWorks;
  }

  StoreRoom room() {
    return room;
  }

  boolean ignoresSubscribers() {
    return conflicts >= MAX_CONFLICTS_IN_FULL;
  }

  /** Whether its rivals have been asked to wait, so that it should try again whole. */
  boolean isAboutToWin() {
    return hold != null && hold.side() == Side.REQUEST;
  }

  void note(GroupCommit group, Outcome failure) {
    if (hold != null && hold.mayBeGone()) {
      release();
    }
    List<UnitOfWork> works = group.works();
    works.forEach(work -> work.failed(failure));
    if (group.thrown instanceof RuntimeException thrown) {
      halve(works, work -> work.threw(thrown));
    } else if (failure == Outcome.Aborted.TOO_LARGE) {
      halve(works, UnitOfWork::shrink);
    } else if (failure == Outcome.Aborted.CONFLICT) {
      abortedVersion = group.version();
      room = room == StoreRoom.EXHAUSTED ? StoreRoom.OVERFULL : room;
      if (++conflicts > MAX_CONFLICTS_IN_FULL && !isAboutToWin()) {
        halve(works, _ -> {});
      }
    } else if (failure == Outcome.Aborted.FULL) {
      if (room == StoreRoom.EXHAUSTED) {
        halve(works, UnitOfWork::foundNoRoom);
      } else if (room != StoreRoom.OVERFULL && !isRefusedThoughEssential(group.txn().builder())) {
        room = StoreRoom.FULL;
      } else {
        room =
            room != StoreRoom.OVERFULL && conflicts > 0 ? StoreRoom.OVERFULL : StoreRoom.EXHAUSTED;
      }
    }
  }

  private static boolean isRefusedThoughEssential(TransactionBuilder refused) {
    return refused.isDeferrable() || refused.isLastResort();
  }

  private void halve(List<UnitOfWork> works, Consumer<UnitOfWork> ifAlone) {
    maxWorks = Math.max(1, works.size() / 2);
    if (works.size() == 1) {
      ifAlone.accept(works.getFirst());
    }
  }

  /**
   * Places the holds that a decided attempt needs, which does not wait for them. If it loses too,
   * they are there for the next.
   *
   * @return false if it is given up for another's hold. The task then runs later
   */
  boolean clearToSend(GroupCommit group, Runnable retry) {
    TreeTransaction txn = group.txn();
    if (!(txn.aclRaces() instanceof AclRaces races)) {
      List<String> contested = contestedPaths(txn);
      if (!contested.isEmpty()) {
        due = Math.min(due, group.version());
        hold(Side.REQUEST, contested, due);
      }
      abortedVersion = Long.MAX_VALUE;
      return true;
    }
    boolean hasTime = hasTime(group);
    due = hasTime ? Math.min(due, races.due()) : Holds.AT_ONCE;
    Optional<String> held =
        txn.parents()
            .filter(path -> DeleteEphemeral.earliestHold(path, txn.view()) < due)
            .findFirst();
    if (held.isPresent() && !hasGivenWay) {
      hasGivenWay = true;
      due = Math.min(due, group.version());
      group.works().forEach(UnitOfWork::putOff);
      Hold.await(
          runner,
          runner.tables.holds().earliest(Side.REQUEST, held.get()),
          due,
          () -> hasTime(group),
          _ -> retry.run());
      return false;
    }
    if (races.needsHolds()) {
      // Work that needs other paths at each run is being disturbed, and must count that.
      if (hold == null && !txn.changedNodes().isEmpty()) {
        group.works().forEach(UnitOfWork::putOff);
      }
      hold(Side.CLEANUP, txn.changedNodes(), races.holdsInAdvance() ? Holds.AT_ONCE : due);
    }
    return true;
  }

  /** Where a request's last attempt may have lost to work that would wait for its holds. */
  private List<String> contestedPaths(TreeTransaction txn) {
    List<String> paths = new ArrayList<>();
    // A multi may lose at another node each time, so a loss at one counts for all.
    if (txn.dependsOnChildrenOf().anyMatch(path -> pzxid(txn, path) > abortedVersion)) {
      txn.dependsOnChildrenOf().filter(path -> pzxid(txn, path) > 0).forEach(paths::add);
    }
    // To lose once to a new quota is usual, and worth no hold.
    if (conflicts > 1 && txn.mayHaveLostToQuota(abortedVersion)) {
      paths.add(Quotas.TREE);
    }
    return paths;
  }

  private static boolean hasTime(GroupCommit group) {
    return group.works().stream().allMatch(UnitOfWork::mayGiveWay);
  }

  private static long pzxid(TreeTransaction txn, String path) {
    return txn.stored(path).children().pzxid();
  }

  private void hold(Side side, List<String> paths, long dueFrom) {
    if (!paths.isEmpty() && (hold == null || !hold.covers(paths))) {
      hold = new Hold(runner, side, paths, dueFrom, hold);
    }
  }

  /** Runs the task when holds that are now on their way have been placed. */
  void whenHeld(Runnable task) {
    if (hold != null) {
      hold.whenPlaced(task);
    }
  }

  /** If so, the loop knows a version that shows all the rivals which its holds did not stop. */
  boolean wasHeldOnlyAfter(GroupCommit group) {
    return hold != null && group.isDecided() && hold.wasPlacedAfter(group.version());
  }

  void release() {
    if (hold != null) {
      hold.release();
      hold = null;
    }
  }

  /** What is left of it for the next group, with so much work waiting: groups grow by doubling. */
  @Nullable RetryPolicy afterSuccess(int waiting) {
    release();
    if (2L * maxWorks >= waiting) {
      return null;
    }
    RetryPolicy rest = new RetryPolicy(runner);
    rest.maxWorks = 2 * maxWorks;
    return rest;
  }
}
