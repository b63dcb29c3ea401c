package io.signalbox.server.txn;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.MeterRegistry;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Store;
import io.signalbox.runtime.Invariant;
import io.signalbox.runtime.Loop;
import io.signalbox.server.config.ServerTuning;
import io.signalbox.server.flow.CommitTime;
import io.signalbox.server.flow.Lane;
import io.signalbox.server.flow.Scheduler;
import io.signalbox.server.flow.Turn;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.tree.TreeTransaction;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one loop's transactions. It takes each {@link UnitOfWork} through one {@link GroupCommit}
 * after another, until it has happened. An attempt costs two trips to the store: one to read, and
 * one to commit.
 *
 * <p>Work that would only conflict with other work shares a <i>key</i>, and waits in that key's
 * queue. A queue has one transaction in flight, and commits all that has gathered meanwhile in the
 * next one. No outcome leaves a group before it commits, since later work may rest on earlier work.
 * Only a queue of sequential creates can have a second group in flight: see {@code
 * SequenceReservation}.
 *
 * <p>Work that is unlikely to conflict with anything is grouped too, only to share a transaction's
 * cost, and only with what comes in the same turn of the loop. So it waits for nothing.
 *
 * <p>A client's write has had its turn in the {@link Scheduler} before it comes here. Other work
 * waits for its turn in a {@link Lane}.
 */
public final class TransactionRunner {
  /**
   * After this many conflicts in a row a group stops depending on subscribers, and then shrinks.
   */
  private static final int MAX_CONFLICTS_IN_FULL = 2;

  /** Unrelated pieces of work in one transaction. One conflict costs each of them an attempt. */
  private static final int MAX_SHARING_WORKS = 32;

  private final Loop loop;
  private final GroupCommit.Context context;
  private final ServerTuning tuning;
  private final Map<String, CommitQueue> byKey = new HashMap<>();
  private final Counter attempts;
  private final Counter conflicted;
  private final Counter grouped;
  private final Counter decidedAhead;
  private final Counter pipelined;
  private final DistributionSummary committedBytes;

  /** The ready queue that unrelated work may still join, or null. */
  private @Nullable CommitQueue sharedQueue;

  private final CommitTime commitTime;
  private final Scheduler scheduler;
  private final List<CommitQueue> ready = new ArrayList<>();
  private final ChildHolder childHolder;

  TransactionRunner(
      Loop loop,
      TimedStore store,
      Tables tables,
      TailView tail,
      Scheduler scheduler,
      InstantSource wallClock,
      ServerTuning tuning,
      MeterRegistry meters) {
    this.loop = loop;
    this.context =
        new GroupCommit.Context(loop, store, tables, tail, wallClock, tuning.fanOutLimit());
    this.tuning = tuning;
    this.commitTime = store.commitTime();
    this.scheduler = scheduler;
    this.childHolder = new ChildHolder(context, commitTime);

    this.attempts = meters.counter("signalbox.commit.attempts");
    this.conflicted = meters.counter("signalbox.commit.conflicts");
    this.grouped = meters.counter("signalbox.commit.grouped");
    this.decidedAhead = meters.counter("signalbox.commit.ahead");
    this.pipelined = meters.counter("signalbox.commit.pipelined");
    this.committedBytes = meters.summary("signalbox.commit.bytes");
  }

  /** Gives the work a transaction of its own. No callback runs inside this call. */
  public void submit(UnitOfWork work) {
    submit(Lane.UPKEEP, "", work);
  }

  /** The same for work that has had its turn. */
  public void submitAlone(UnitOfWork work) {
    new CommitQueue(null, null).add(work);
  }

  /** The same in a lane, where the named client takes turns with others. */
  public void submit(Lane lane, String client, UnitOfWork work) {
    new CommitQueue(null, new Need(lane, client, 0, 0)).add(work);
  }

  /**
   * Gives the work a transaction of its own, once there is room for the most that it may read. It
   * is for work that reads whatever clients have left in the store, which no request's size bounds.
   */
  public void submitWithin(Lane lane, long rank, long maxBytes, UnitOfWork work) {
    new CommitQueue(null, new Need(lane, "", rank, maxBytes)).add(work);
  }

  public CommitTime commitTime() {
    return commitTime;
  }

  public ChildHolder childHolder() {
    return childHolder;
  }

  /** Puts the work at the end of the key's queue. No callback runs inside this call. */
  public void submit(String key, UnitOfWork work) {
    byKey.computeIfAbsent(key, it -> new CommitQueue(it, null)).add(work);
  }

  /** The same in a lane, where the named client takes turns with others. */
  public void submit(Lane lane, String client, String key, UnitOfWork work) {
    byKey.computeIfAbsent(key, _ -> new CommitQueue(key, new Need(lane, client, 0, 0))).add(work);
  }

  /** Lets the work share a transaction with any other. No callback runs inside this call. */
  public void submitShared(UnitOfWork work) {
    if (sharedQueue == null || sharedQueue.waiting.size() == MAX_SHARING_WORKS) {
      sharedQueue = new CommitQueue(null, null);
    }
    sharedQueue.add(work);
  }

  /** Whether the loop has so little to commit that pipelining will not cost it throughput. */
  public boolean hasSlack() {
    return scheduler.isSlack();
  }

  /**
   * Makes one attempt at the work while its predecessor is still under way. If that attempt does
   * not commit, for any reason, the work is {@linkplain UnitOfWork#dropped dropped}. If the
   * predecessor never lets it go, it hears nothing. No callback runs inside this call.
   *
   * <p>The attempt has a transaction to itself, so that its waiting holds up nobody else, and takes
   * no room under the concurrency limit, which its predecessor may be waiting for.
   */
  public void attemptAfter(Predecessor predecessor, UnitOfWork work) {
    long version = context.tail().startVersion(work.minVersion());
    GroupCommit group = new GroupCommit(context, List.of(work), version, null, false);
    Consumer<Outcome> ended =
        outcome -> {
          if (outcome instanceof Outcome.Committed committed) {
            pipelined.increment();
            group.report(committed);
          } else {
            work.dropped();
          }
        };
    group.decide(
        () -> {
          if (group.transaction() == null) {
            work.dropped();
          } else {
            predecessor.whenClear(earlier -> commit(group, earlier, ended));
          }
        },
        work::dropped);
  }

  private void commit(GroupCommit group, Store.@Nullable Pending earlier, Consumer<Outcome> done) {
    attempts.increment();
    group.commit(
        earlier,
        outcome -> {
          if (outcome instanceof Outcome.Committed) {
            childHolder.onCommitted(group.txn());
            committedBytes.record(group.builder().sizeBytes());
            grouped.increment(group.works().size() - 1);
          } else if (outcome == Outcome.Aborted.CONFLICT) {
            conflicted.increment();
          }
          done.accept(outcome);
        });
  }

  private void startReady() {
    List<CommitQueue> starting = List.copyOf(ready);
    ready.clear();
    starting.forEach(queue -> queue.start(null));
  }

  private record Need(Lane lane, String client, long rank, long bytes) {}

  /** Work that commits one group at a time. */
  private final class CommitQueue {
    /** Null if no later work can join it. */
    private final @Nullable String key;

    private final @Nullable Need need;

    /** Bounded by those who submit: a session, for one, has one piece of work here at a time. */
    private final Deque<UnitOfWork> waiting = new ArrayDeque<>(2);

    private @Nullable GroupCommit current;

    /** Decided while the current group commits, and then sent as a dependent commit. Or null. */
    private @Nullable GroupCommit ahead;

    /** The outcome of that group, if it has come before the current one's. */
    private @Nullable Outcome earlyOutcome;

    /** What the last group committed, if it did. */
    private @Nullable TreeTransaction committed;

    private @Nullable Turn turn;

    private final Holds holds = new Holds(context, childHolder);
    private boolean active;

    private int conflicts;
    private boolean foundStoreFull;
    private boolean foundStoreOverfull;

    /** From a conflict until a frugal attempt that no new watch could abort has been refused. */
    private boolean shunsConflicts;

    /** Halved when groups keep failing, since all that waits meanwhile would make them riskier. */
    private int maxWorks = Integer.MAX_VALUE;

    CommitQueue(@Nullable String key, @Nullable Need need) {
      this.key = key;
      this.need = need;
    }

    void add(UnitOfWork work) {
      waiting.add(work);
      if (!active) {
        active = true;
        awaitTurn();
      }
    }

    private void awaitTurn() {
      if (need != null) {
        scheduler.await(need.lane, need.client, need.rank, need.bytes, this::start);
        return;
      }
      if (ready.isEmpty()) {
        loop.execute(TransactionRunner.this::startReady);
      }
      ready.add(this);
    }

    private void start(@Nullable Turn begun) {
      turn = begun;
      sharedQueue = this == sharedQueue ? null : sharedQueue;

      current = nextGroup(committed, false);
    }

    private GroupCommit nextGroup(@Nullable TreeTransaction previous, boolean mustBeFresh) {
      List<UnitOfWork> works = new ArrayList<>(Math.min(waiting.size(), maxWorks));
      int maxSlots = context.store().versionstamps().maxSlots();
      int slots = 0;
      long bytes = 0;
      long minVersion = 0;
      while (!waiting.isEmpty() && works.size() < maxWorks) {
        UnitOfWork work = waiting.peek();
        slots += work.slots();
        bytes += work.weightBytes();
        if (!works.isEmpty() && (slots > maxSlots || bytes > tuning.groupCommitBytes())) {
          break;
        }
        works.add(waiting.remove());
        minVersion = Math.max(minVersion, work.minVersion());
      }
      long version = mustBeFresh ? ReadView.FRESH : context.tail().startVersion(minVersion);
      boolean shareAll = conflicts >= MAX_CONFLICTS_IN_FULL;
      GroupCommit group = new GroupCommit(context, works, version, previous, shareAll);
      if (foundStoreFull) {
        group.refuseGrowth();
      }
      if (foundStoreOverfull) {
        group.beFrugal(!shunsConflicts);
      }
      group.decide(() -> onDecided(group), () -> onReadFailed(group));
      return group;
    }

    private void onDecided(GroupCommit group) {
      if (turn != null && requireNonNull(need).bytes > 0) {
        turn.resize(group.heldBytes());
      }
      if (group == ahead && group.transaction() != null) {
        send(group, requireNonNull(current).pending());
      } else if (group != current) {
        return;
      } else if (group.builder().changeNothing()) {
        finish(group::reportUnchanged);
      } else if (group.transaction() == null) {
        split(group);
      } else if (!holds.givesWay(group, this::retry)) {
        holds.place(group);
        if (key == null && group.works().size() == 1) {
          group.works().getFirst().whenDue(() -> send(group, null));
        } else {
          send(group, null);
          lookAhead(group);
        }
      }
    }

    /** Outcomes come in either order. That of a group which has been put back counts no more. */
    private void send(GroupCommit group, Store.@Nullable Pending earlier) {
      commit(
          group,
          earlier,
          outcome -> {
            if (group == current) {
              onOutcome(group, outcome);
            } else if (group == ahead) {
              earlyOutcome = outcome;
            }
          });
    }

    /** In a later task, so that the commit leaves first. */
    private void lookAhead(GroupCommit group) {
      if (group.txn().isReserved()) {
        loop.execute(() -> decideAhead(group));
      }
    }

    private void onReadFailed(GroupCommit group) {
      if (group == current) {
        if (group.hasOutlastedVersion()) {
          group.works().forEach(UnitOfWork::outlastedVersion);
        }
        retry();
      } else if (group == ahead) {
        putBack(ahead);
        ahead = null;
      }
    }

    private void onOutcome(GroupCommit group, Outcome outcome) {
      Invariant.check(group == current, "outcomes are acted on in the order of their groups");
      committed = outcome instanceof Outcome.Committed ? group.txn() : null;
      if (outcome instanceof Outcome.Committed success) {
        finish(() -> group.report(success));
      } else if (outcome == Outcome.Aborted.CONFLICT) {
        onConflict();
      } else if (outcome == Outcome.Aborted.TOO_LARGE) {
        split(group);
      } else {
        if (outcome == Outcome.Aborted.FULL) {
          onFull(group);
        }
        retry();
      }
    }

    /** A deferrable group is tried frugally, and then in parts, to find the work at fault. */
    private void onFull(GroupCommit group) {
      if (foundStoreOverfull && shunsConflicts) {
        shunsConflicts = false;
      } else if (foundStoreOverfull) {
        maxWorks = Math.max(1, group.works().size() / 2);
        if (group.works().size() == 1) {
          group.works().getFirst().foundNoRoom();
        }
      }
      foundStoreFull = true;
      foundStoreOverfull |= requireNonNull(group.transaction()).deferrable();
    }

    private void decideAhead(GroupCommit group) {
      if (group == current
          && waiting.size() >= tuning.decideAheadWorks()
          && !scheduler.hasBacklog()) {
        decidedAhead.increment();
        ahead = nextGroup(group.txn(), false);
      }
    }

    private void finish(Runnable report) {
      conflicts = 0;
      foundStoreFull = false;
      foundStoreOverfull = false;
      shunsConflicts = false;
      maxWorks = (int) Math.min(Integer.MAX_VALUE, 2L * maxWorks);
      GroupCommit next = ahead;
      Outcome outcome = earlyOutcome;
      current = next;
      ahead = null;
      earlyOutcome = null;
      if (next == null) {
        report.run();
        makeRoom();
        return;
      }
      loop.execute(report);
      if (outcome != null) {
        onOutcome(next, outcome);
      } else if (next.pending() != null) {
        lookAhead(next);
      } else if (next.isDecided()) {
        onDecided(next);
      }
    }

    private void onConflict() {
      int size = requireNonNull(current).works().size();
      current.works().forEach(UnitOfWork::conflicted);
      boolean isHeld = holds.onConflict(current);
      shunsConflicts = true;
      ungroup();
      // Unrelated units of work are split up, so that only the one at fault is delayed again.
      while (key == null && waiting.size() > 1) {
        new CommitQueue(null, null).retryAlone(waiting.removeLast());
      }
      if (++conflicts > MAX_CONFLICTS_IN_FULL) {
        maxWorks = isHeld ? Integer.MAX_VALUE : Math.max(1, size / 2);
      }
      if (isHeld) {
        current = nextGroup(committed, true);
      } else {
        retry();
      }
    }

    private void retryAlone(UnitOfWork work) {
      active = true;

      conflicts = 1;
      waiting.add(work);
      retry();
    }

    private void split(GroupCommit group) {
      if (group.works().size() == 1) {
        group.works().getFirst().shrink();
      }
      maxWorks = Math.max(1, group.works().size() / 2);
      ungroup();
      current = nextGroup(committed, false);
    }

    /** A fresh version is sure to show whatever aborted the last attempt. */
    private void retry() {
      ungroup();
      List<UnitOfWork> givenUp = new ArrayList<>();
      waiting.removeIf(work -> !work.shouldRetry() && givenUp.add(work));
      givenUp.forEach(UnitOfWork::dropped);
      if (waiting.isEmpty()) {
        makeRoom();
      } else {
        current = nextGroup(committed, true);
      }
    }

    private void ungroup() {
      putBack(ahead);
      putBack(current);
      ahead = null;
      earlyOutcome = null;
      current = null;
    }

    private void putBack(@Nullable GroupCommit group) {
      if (group != null) {
        group.abandon();
        group.works().reversed().forEach(waiting::addFirst);
      }
    }

    /** With more to do, it goes to the back of the line. */
    private void makeRoom() {
      holds.release();
      if (turn != null) {
        turn.end();
      }
      if (waiting.isEmpty()) {
        byKey.remove(key);

      } else {
        awaitTurn();
      }
    }
  }
}
