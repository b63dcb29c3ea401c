package io.signalbox.server.txn;

import io.micrometer.core.instrument.MeterRegistry;
import io.signalbox.runtime.Loop;
import io.signalbox.server.config.ServerTuning;
import io.signalbox.server.flow.CommitTime;
import io.signalbox.server.flow.Lane;
import io.signalbox.server.flow.Scheduler;
import io.signalbox.server.quota.GrowthSampler;
import io.signalbox.server.quota.Reserve;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.tree.SequenceReservation;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Runs one loop's transactions. It puts each {@link UnitOfWork} in a {@link CommitQueue}, which
 * takes it through one {@link GroupCommit} after another until it has happened. An attempt costs
 * two trips to the store: one to read, and one to commit.
 *
 * <p>Work that would only conflict with other work shares a <i>key</i>, and waits in that key's
 * queue. Work that is unlikely to conflict is grouped too, only to share a transaction's cost, and
 * only with what comes in the same turn of the loop. So it waits for nothing.
 *
 * <p>A client's write has had its turn in the {@link Scheduler} before it comes here. Other work
 * waits for its turn in a {@link Lane}. No callback runs inside a call that submits work.
 */
public final class TransactionRunner {
  /** It is taken from the 5 s that a version lasts, and adds to the risk of a conflict. */
  private static final Duration SHARED_FOR = Duration.ofMillis(500);

  final Loop loop;
  final TimedStore store;
  final Tables tables;
  final TailView tail;
  final Scheduler scheduler;
  final InstantSource wallClock;
  final ServerTuning tuning;
  final CommitMeters meters;
  final int maxSlots;
  final GrowthSampler growth;
  private final Reserve reserve;

  private final Map<String, CommitQueue> byKey = new HashMap<>();

  // What begins at the end of this turn.
  private final Queue<UnitOfWork> shared = new ArrayDeque<>();
  private final Queue<Runnable> ready = new ArrayDeque<>();

  private final Runnable startReady = this::startReady;
  private boolean isStarting;

  /** Those that its {@link HedgedCommit}s have added. */
  int copiesUnderWay;

  /** At which the last cleanup began to read, and since when they have. */
  private long cleanupVersion = ReadView.FRESH;

  private long cleanupVersionNanos;

  /** The one that small attempts may join while those are being started. */
  private @Nullable ReadTrip open;

  TransactionRunner(
      Loop loop,
      TimedStore store,
      Tables tables,
      TailView tail,
      Scheduler scheduler,
      InstantSource wallClock,
      ServerTuning tuning,
      Reserve reserve,
      MeterRegistry meters) {
    this.loop = loop;
    this.store = store;
    this.tables = tables;
    this.tail = tail;
    this.scheduler = scheduler;
    this.wallClock = wallClock;
    this.tuning = tuning;
    this.reserve = reserve;
    this.growth = new GrowthSampler(reserve.growth());
    this.meters = CommitMeters.of(meters);
    this.maxSlots = store.versionstamps().maxSlots();
  }

  /** The server's, which all its loops share. */
  public Reserve reserve() {
    return reserve;
  }

  /** Gives background work a transaction of its own. */
  public void submit(UnitOfWork work) {
    submit(Lane.UPKEEP, "", work);
  }

  /** The same for work that has had its turn. */
  public void submitAlone(UnitOfWork work) {
    new CommitQueue(this, null, null).add(work);
  }

  /** The same in a lane, where the named client takes turns with others. */
  public void submit(Lane lane, String client, UnitOfWork work) {
    new CommitQueue(this, null, new CommitQueue.Need(lane, client, 0, 0)).add(work);
  }

  /**
   * Gives the work a transaction of its own, once there is room for the most that it may read. It
   * is for work that reads whatever clients have left in the store, which no request's size bounds.
   */
  public void submitWithin(Lane lane, long rank, long maxBytes, UnitOfWork work) {
    new CommitQueue(this, null, new CommitQueue.Need(lane, "", rank, maxBytes)).add(work);
  }

  /** Puts the work at the end of the key's queue. */
  public void submit(String key, UnitOfWork work) {
    queueOf(key, null).add(work);
  }

  /** The same in a lane, where the named client takes turns with others. */
  public void submit(Lane lane, String client, String key, UnitOfWork work) {
    queueOf(key, new CommitQueue.Need(lane, client, 0, 0)).add(work);
  }

  /** Lets work that hardly ever conflicts share a transaction with any other. */
  public void submitShared(UnitOfWork work) {
    expectWork();
    shared.add(work);
  }

  /**
   * Makes one attempt at the work while its predecessor is still under way. If that attempt does
   * not commit, for any reason, the work is {@linkplain UnitOfWork#dropped dropped}. If the
   * predecessor never lets it go, it hears nothing. It has a transaction to itself, so that its
   * waiting holds up nobody else.
   */
  public void attemptAfter(Predecessor predecessor, UnitOfWork work) {
    var once =
        new GroupCommit.Listener() {
          @Override
          public void decided(GroupCommit group) {
            if (group.hasTransaction()) {
              predecessor.whenClear(group::commit);
            } else {
              work.dropped();
            }
          }

          @Override
          public void ended(GroupCommit group) {
            if (group.hasCommitted()) {
              meters.pipelined().increment();
              group.report();
            } else {
              work.dropped();
            }
          }
        };
    startSoon(
        () -> {
          var alone = new Gathering(this, 1);
          alone.add(work);
          ReadTrip trip = tripFor(alone.minVersion(), alone.isLight(), Map.of());
          begin(new GroupCommit(this, alone.works, trip, null, once), trip);
        });
  }

  public boolean isBusy(String key) {
    return byKey.containsKey(key);
  }

  public CommitTime commitTime() {
    return store.commitTime();
  }

  /** Whether the loop has so little to commit that pipelining will not cost it throughput. */
  public boolean hasSlack() {
    return scheduler.isSlack();
  }

  private CommitQueue queueOf(String key, CommitQueue.@Nullable Need need) {
    CommitQueue queue = byKey.get(key);
    if (queue == null) {
      queue = new CommitQueue(this, key, need);
      byKey.put(key, queue);
    }
    return queue;
  }

  void forget(String key) {
    byKey.remove(key);
  }

  /** Runs, at the end of this turn, a task that begins an attempt. */
  void startSoon(Runnable start) {
    expectWork();
    ready.add(start);
  }

  private void expectWork() {
    if (ready.isEmpty() && shared.isEmpty()) {
      loop.execute(startReady);
    }
  }

  private void startReady() {
    isStarting = true;
    while (shared.poll() instanceof UnitOfWork work) {
      tripFor(work.minVersion(), true, Map.of()).addUngrouped(work);
    }
    while (ready.poll() instanceof Runnable start) {
      start.run();
    }
    isStarting = false;
    sendOpen();
  }

  /** For an attempt that need not be fresh. */
  ReadTrip tripFor(
      long minVersion, boolean isLight, Map<String, SequenceReservation> reservations) {
    if (!isStarting || !isLight || !reservations.isEmpty()) {
      return new ReadTrip(this, startVersion(minVersion), reservations);
    }
    if (open == null || !open.hasRoomFor(minVersion)) {
      sendOpen();
      open = new ReadTrip(this, startVersion(minVersion), Map.of());
    }
    return open;
  }

  /**
   * On slow disks a fresh version waits for a sync, and a large cleanup needs many in a row. Over
   * dear reads, cleanups stay with one version for a while, for the sake of {@link SharedScans}.
   */
  ReadTrip tripForCleanup(long minVersion) {
    long nowNanos = loop.nowNanos();
    if (!store.hasDearReads()
        || cleanupVersion < Math.max(1, minVersion)
        || nowNanos - cleanupVersionNanos >= SHARED_FOR.toNanos()) {
      long recentNanos =
          Math.max(commitTime().nanos(), store.hasDearReads() ? SHARED_FOR.toNanos() : 0);
      cleanupVersion = tail.startVersion(minVersion, recentNanos);
      cleanupVersionNanos = nowNanos;
    }
    return new ReadTrip(this, cleanupVersion, Map.of());
  }

  private long startVersion(long minVersion) {
    return scheduler.hasWaitingQueries() ? ReadView.FRESH : tail.startVersion(minVersion, 0);
  }

  void begin(GroupCommit group, ReadTrip trip) {
    trip.add(group);
    if (trip != open) {
      trip.send();
    }
  }

  private void sendOpen() {
    if (open != null) {
      open.send();
      open = null;
    }
  }
}
