package io.signalbox.server.txn;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Outcome;
import io.signalbox.contract.Store;
import io.signalbox.server.flow.Lane;
import io.signalbox.server.flow.Turn;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.tree.SequenceReservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Work that commits in order, a group at a time. All that gathers while one group is under way goes
 * into the next. No outcome leaves a group before it commits, since later work may rest on earlier
 * work. What to do about an attempt that fails is up to {@link RetryPolicy}.
 *
 * <p>Only groups of sequential creates overlap: see {@link SequenceReservation}. Each then reads at
 * once, is decided as soon as the one before has been sent, and is sent as a dependent commit.
 */
final class CommitQueue implements GroupCommit.Listener {
  /** Enough that the loop always has one to decide while the others read and commit. */
  private static final int MAX_GROUPS = 24;

  /** A store that takes dependent commits one by one would carry less with more, smaller groups. */
  private static final int MAX_SERIAL_GROUPS = 3;

  /** With less work than is worth a group, so many begin in the time of a commit at most. */
  private static final int GROUPS_A_COMMIT = 4;

  /** And a store that commits within this time gets one after the other. */
  private static final long MIN_GAP_NANOS = Duration.ofMillis(10).toNanos();

  /** One of many groups has at most so many times the work that is worth a group. */
  private static final int MAX_GROUP_FACTOR = 4;

  /**
   * A backlog brings more conflicts, and must not pay a transaction for each bystander of each. So
   * then a shared transaction is first split into parts of this size.
   */
  private static final int WORKS_OF_A_PART = 8;

  /** What each group must get from the {@link Scheduler}. */
  record Need(Lane lane, String client, long rank, long bytes) {}

  private final TransactionRunner runner;

  /** Null if no work joins it once it has started. */
  private final @Nullable String key;

  /** Null if its work has had its turn. */
  private final @Nullable Need need;

  /** Bounded by those who submit: a session, for one, has one piece of work here at a time. */
  private final List<UnitOfWork> waiting = new ArrayList<>(0);

  /** The oldest of the groups under way, which the others follow. */
  private @Nullable GroupCommit first;

  /**
   * Those of the last transaction that was sent, unless it has failed. The next takes them over.
   */
  private Map<String, SequenceReservation> reservations = Map.of();

  private boolean mayBeFollowed;

  /** When the last group began. */
  private long begunNanos;

  private boolean isTimerSet;
  private boolean isActive;
  private @Nullable Turn turn;
  private @Nullable RetryPolicy retryPolicy;

  CommitQueue(TransactionRunner runner, @Nullable String key, @Nullable Need need) {
    this.runner = runner;
    this.key = key;
    this.need = need;
  }

  /** Begins with work that has asked the trip for its rows already. */
  GroupCommit adopt(List<UnitOfWork> works, ReadTrip trip) {
    first = new GroupCommit(runner, works, trip, null, this);
    return first;
  }

  void add(UnitOfWork work) {
    waiting.add(work);
    if (!isActive) {
      isActive = true;
      awaitTurn();
    } else if (first != null
        && need == null
        && waiting.size() == runner.tuning.decideAheadWorks()) {
      runner.loop.execute(this::runAhead);
    } else {
      runAheadInTime();
    }
  }

  /** Over a slow store, even a little work is worth a group once the last has had a start. */
  private void runAheadInTime() {
    if (mayBeFollowed && !isTimerSet && couldRunAhead()) {
      isTimerSet = true;
      runner.loop.schedule(
          Duration.ofNanos(Math.max(0, nanosUntilNextGroup())),
          () -> {
            isTimerSet = false;
            runAhead();
          });
    }
  }

  private boolean couldRunAhead() {
    return need == null && !waiting.isEmpty() && runner.store.overlapsDependentCommits();
  }

  private long nanosUntilNextGroup() {
    long gapNanos = Math.max(MIN_GAP_NANOS, runner.commitTime().nanos() / GROUPS_A_COMMIT);
    return begunNanos + gapNanos - runner.loop.nowNanos();
  }

  private void awaitTurn() {
    if (need == null) {
      runner.startSoon(() -> start(null));
    } else {
      runner.scheduler.await(need.lane, need.client, need.rank, need.bytes, this::start);
    }
  }

  private void start(@Nullable Turn begun) {
    turn = begun;
    beginFirst(false);
  }

  private void beginFirst(boolean mustBeFresh) {
    first = beginGroup(mustBeFresh, Integer.MAX_VALUE);
    endRun();
  }

  private void endRun() {
    reservations = Map.of();
    mayBeFollowed = false;
  }

  private GroupCommit beginGroup(boolean mustBeFresh, int maxWorks) {
    var next =
        new Gathering(
            runner, retryPolicy == null ? maxWorks : Math.min(maxWorks, retryPolicy.maxWorks()));
    begunNanos = key == null ? 0 : runner.loop.nowNanos();
    int count = 0;
    while (count < waiting.size() && next.add(waiting.get(count))) {
      count++;
    }
    waiting.subList(0, count).clear();
    ReadTrip trip =
        mustBeFresh
            ? new ReadTrip(runner, ReadView.FRESH, reservations)
            : isCleanup()
                ? runner.tripForCleanup(next.minVersion())
                : runner.tripFor(next.minVersion(), next.isLight(), reservations);
    var group = new GroupCommit(runner, next.works, trip, retryPolicy, this);
    runner.begin(group, trip);
    return group;
  }

  /** Begins more groups behind those under way, as far as that is likely to pay. */
  private void runAhead() {
    GroupCommit last = first;
    int groups = 1;
    for (; last != null && last.follower != null; last = last.follower) {
      groups++;
    }
    boolean overlaps = runner.store.overlapsDependentCommits();
    int enough = runner.tuning.decideAheadWorks();
    if (last != null
        && mayBeFollowed
        && groups < (overlaps ? MAX_GROUPS : MAX_SERIAL_GROUPS)
        && (waiting.size() >= enough || (couldRunAhead() && nanosUntilNextGroup() <= 0))) {
      runner.meters.ahead().increment();
      last.follower = beginGroup(false, overlaps ? MAX_GROUP_FACTOR * enough : Integer.MAX_VALUE);
      if (last.pending() == null) {
        last.follower.trip.hold();
      }
      runAhead();
    }
  }

  @Override
  public void decided(GroupCommit group) {
    if (turn != null && requireNonNull(need).bytes > 0) {
      turn.resize(group.heldBytes());
    }
    if (group == first) {
      advance();
    } else if (group.hasTransaction()) {
      GroupCommit before = requireNonNull(first);
      while (before.follower != group) {
        before = requireNonNull(before.follower);
      }
      send(group, before.pending());
    }
  }

  /** Outcomes come in any order, and are acted on in that of their groups. */
  @Override
  public void ended(GroupCommit group) {
    if (group == first) {
      advance();
    }
  }

  /** Takes the first group as far as it can go now. */
  private void advance() {
    GroupCommit group = requireNonNull(first);
    if (group.hasCommitted() || (group.isDecided() && group.txn().builder().changeNothing())) {
      finish(group);
    } else if (group.outcome() instanceof Outcome failure) {
      fail(group, failure);
    } else if (group.isDecided() && !group.hasTransaction()) {
      fail(group, Outcome.Aborted.TOO_LARGE);
    } else if (group.isDecided() && group.pending() == null && !givesWay(group)) {
      if (isCleanup()) {
        sendWhenDue(group, group.works().getFirst());
      } else {
        send(group, null);
      }
    }
  }

  /** If so, it has one unit of work and no key. */
  private boolean isCleanup() {
    return need != null && need.lane.isForCleanups();
  }

  private void sendWhenDue(GroupCommit group, UnitOfWork work) {
    work.whenDue(
        () -> {
          if (group == first) {
            new HedgedCommit(runner, group).send();
          }
        });
    if (retryPolicy != null && group.pending() == null) {
      // A rival that has committed ahead of its holds would abort it, and there is time to see
      // that.
      retryPolicy.whenHeld(
          () -> {
            if (group == first && group.pending() == null) {
              work.putOff();
              ungroup();
              beginFirst(false);
            }
          });
    }
  }

  /** A cleanup may meet a hold, or need one, before it has failed. */
  private boolean givesWay(GroupCommit group) {
    return (retryPolicy != null || group.txn().aclRaces() != null)
        && !retryPolicy().clearToSend(group, () -> retry(true, !isCleanup()));
  }

  private void send(GroupCommit group, Store.@Nullable Pending earlier) {
    group.commit(earlier);
    if (key != null) {
      reservations = group.txn().reservations();
      mayBeFollowed = group.txn().mayBeFollowed();
    }
    // First, so that the reads of new groups leave before the next is decided.
    runAheadSoon();
    if (mayBeFollowed && group.follower != null) {
      group.follower.trip.release(reservations);
    }
  }

  /** In a later task, so that what is ready leaves first. */
  private void runAheadSoon() {
    if (waiting.size() >= runner.tuning.decideAheadWorks()) {
      runner.loop.execute(this::runAhead);
    } else {
      runAheadInTime();
    }
  }

  private void finish(GroupCommit group) {
    retryPolicy = retryPolicy == null ? null : retryPolicy.afterSuccess(waiting.size());
    first = group.follower;
    group.follower = null;
    group.report();
    if (first != null && first.trip.isHeld()) {
      // It could not follow after all, and must see what that group has done.
      ungroup();
    }
    if (first == null) {
      makeRoom();
    } else {
      runAheadSoon();
      advance();
    }
  }

  private void fail(GroupCommit group, Outcome failure) {
    endRun();
    int partWorks = retryPolicy == null && runner.scheduler.hasBacklog() ? WORKS_OF_A_PART : 1;
    retryPolicy().note(group, failure);
    ungroup();
    if (failure == Outcome.Aborted.TOO_LARGE) {
      beginFirst(false);
      return;
    }
    // Unrelated units of work are split up, so that only the one at fault is delayed again.
    boolean hasCulprit =
        failure == Outcome.Aborted.CONFLICT
            || (!group.isDecided() && runner.store.hasUnreadableKeys());
    while (key == null && hasCulprit && waiting.size() > partWorks) {
      CommitQueue own = new CommitQueue(runner, null, null);
      own.retryPolicy = RetryPolicy.afterSharedConflict(runner);
      List<UnitOfWork> part = waiting.subList(waiting.size() - partWorks, waiting.size());
      own.waiting.addAll(part);
      part.clear();
      own.retry(true, true);
    }
    retry(
        failure != Outcome.Aborted.CONFLICT || !retryPolicy().isAboutToWin(),
        !isCleanup() || !retryPolicy().wasHeldOnlyAfter(group));
  }

  private RetryPolicy retryPolicy() {
    retryPolicy = retryPolicy == null ? new RetryPolicy(runner) : retryPolicy;
    return retryPolicy;
  }

  /** A fresh version is sure to show whatever aborted the last attempt, but may take a sync. */
  private void retry(boolean mayGiveUp, boolean mustBeFresh) {
    ungroup();
    if (mayGiveUp) {
      List<UnitOfWork> givenUp = new ArrayList<>();
      waiting.removeIf(work -> !work.shouldRetry() && givenUp.add(work));
      givenUp.forEach(UnitOfWork::dropped);
    }
    if (waiting.isEmpty()) {
      retryPolicy().release();
      makeRoom();
    } else {
      beginFirst(mustBeFresh);
    }
  }

  /** Puts the work of all groups under way back at the head of the queue. */
  private void ungroup() {
    for (int at = 0; first != null; first = first.follower) {
      first.abandon();
      waiting.addAll(at, first.works());
      at += first.works().size();
    }
  }

  /** With more to do, it goes to the back of the line. */
  private void makeRoom() {
    if (turn != null) {
      turn.end();
    }
    if (!waiting.isEmpty()) {
      awaitTurn();
    } else if (key != null) {
      runner.forget(key);
    }
  }
}
