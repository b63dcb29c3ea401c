package io.signalbox.server.lifecycle;

import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.contract.VersionstampFormat;
import io.signalbox.contract.derived.HedgedStore;
import io.signalbox.contract.derived.Hedging;
import io.signalbox.server.schema.cluster.Restarts;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import io.signalbox.server.serve.Deadlines;
import io.signalbox.server.serve.Lease;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Renews one loop's leases: all that are due in one transaction, a <i>batch</i>. One that a reply
 * will need goes in this turn. Any other may wait for company, unless the loop has been quiet.
 *
 * <p>A batch depends on no session, so that one's expiry cannot abort the others' heartbeats. It
 * counts once the loop's watermark has passed it. If the session had already expired, its fence
 * arrives first and closes the connection. An expiry that comes after the heartbeat conflicts with
 * it.
 *
 * <p>A heartbeat carries its date, so that one which is held up keeps no dead client's locks. An
 * earlier one that landed after it would put back an older date. So batches belong to numbered
 * <i>periods</i>, and a batch aborts those periods in which one of its leases has a heartbeat that
 * may yet land. On a sound store there are none.
 *
 * <p>Each attempt needs a frame that {@link PauseDetector} finds fresh. Without one the lease waits
 * for the client to speak again.
 */
final class Heartbeats {
  /** Keeps a batch under 250 kB. */
  private static final int MAX_BATCH = 2000;

  /** A transaction costs about as much as this many heartbeats in it. */
  private static final int BATCH_WEIGHT = 10;

  /** Shorter than a lease's heartbeats are apart. */
  private static final long PERIOD_NANOS = Deadlines.renewAfter(0) / 2;

  private static final long MAX_SHARED_WAIT_NANOS = Duration.ofMillis(100).toNanos();

  private final StoreContext context;
  private final ExpiryIndex expiry;
  private final PauseDetector pauseDetector;
  private final HangUpRule hangUpRule;
  private final ConnectionSweep sweep;
  private final Hedging hedging;
  private List<LeaseRenewal> due = new ArrayList<>();
  private boolean isHurrying;
  private boolean isGathering;
  private int batchesUnderWay;
  private long sentNanos;
  private long period;
  private long periodNanos;

  Heartbeats(
      StoreContext context,
      PauseDetector pauseDetector,
      HangUpRule hangUpRule,
      RandomGenerator random) {
    this.context = context;
    this.expiry = context.tables().expiry();
    this.pauseDetector = pauseDetector;
    this.hangUpRule = hangUpRule;
    this.sweep = new ConnectionSweep(context.loop());
    this.hedging = new Hedging(context.loop(), 2 * MAX_BATCH);
    this.sentNanos = nowNanos();
    // A server's loops number their periods far apart, and so leave each other's alone.
    this.period = random.nextLong(Long.MAX_VALUE / 2);
    this.periodNanos = sentNanos;
  }

  PauseDetector pauseDetector() {
    return pauseDetector;
  }

  HangUpRule hangUpRule() {
    return hangUpRule;
  }

  ConnectionSweep sweep() {
    return sweep;
  }

  long nowNanos() {
    return context.loop().nowNanos();
  }

  VersionstampFormat versionstamps() {
    return context.store().versionstamps();
  }

  /** No frame that this loop sends has a later zxid. */
  long watermark() {
    return context.tail().watermark();
  }

  Restarts restarts() {
    return context.tail().restarts();
  }

  /** Keeps trying until the lease is renewed or no longer wanted. */
  void add(LeaseRenewal lease) {
    due.add(lease);
    if (isHurrying || isGathering) {
      return;
    }
    long waitNanos = sentNanos + ConnectionSweep.GRAIN_NANOS - nowNanos();
    if (waitNanos <= 0) {
      hurry();
    } else {
      gather(waitNanos);
    }
  }

  /** Sends what has gathered at the end of this turn. */
  void hurry() {
    if (isHurrying || due.isEmpty()) {
      return;
    } else if (context.store().hasDearReads() && batchesUnderWay > 0) {
      // Each batch costs a poll of the tail. These go when that one has ended, or soon anyway.
      gather(MAX_SHARED_WAIT_NANOS);
    } else {
      isHurrying = true;
      context.loop().execute(this::sendDue);
    }
  }

  private void gather(long nanos) {
    if (!isGathering) {
      isGathering = true;
      context.loop().schedule(Duration.ofNanos(nanos), this::endGathering);
    }
  }

  private void endBatch() {
    batchesUnderWay--;
    if (context.store().hasDearReads()) {
      hurry();
    }
  }

  private void endGathering() {
    isGathering = false;
    sendDue();
  }

  private void sendDue() {
    isHurrying = false;
    long nowNanos = nowNanos();
    List<LeaseRenewal> gathered = due;
    due = new ArrayList<>();
    List<LeaseRenewal> fresh = new ArrayList<>(gathered.size());
    List<LeaseRenewal> doubtful = new ArrayList<>();
    for (LeaseRenewal lease : gathered) {
      if (lease.wantsHeartbeat(nowNanos)) {
        (lease.hasFreshFrame(nowNanos) ? fresh : doubtful).add(lease);
      }
    }
    retryAfterContact(doubtful);
    for (int from = 0; from < fresh.size(); from += MAX_BATCH) {
      send(fresh.subList(from, Math.min(fresh.size(), from + MAX_BATCH)), nowNanos);
    }
  }

  private void retryAfterContact(List<LeaseRenewal> leases) {
    if (!leases.isEmpty()) {
      pauseDetector.afterContact(() -> leases.forEach(LeaseRenewal::queueHeartbeat));
    }
  }

  private record Batch(
      List<LeaseRenewal> leases, long[] datesNanos, long period, boolean hasCopies) {}

  private void send(List<LeaseRenewal> leases, long nowNanos) {
    sentNanos = nowNanos;
    batchesUnderWay++;
    TransactionBuilder builder = new TransactionBuilder();
    enterPeriod(leases, builder);
    Batch batch = new Batch(leases, new long[leases.size()], period, hedging.isWary());
    for (int i = 0; i < leases.size(); i++) {
      batch.datesNanos[i] = leases.get(i).beat(period, nowNanos);
      write(leases.get(i), batch.datesNanos[i], builder);
    }
    Transaction transaction =
        builder.toTransaction(Math.max(pauseDetector.version(), watermark()), 1);
    Hedging.Call<Outcome> commit =
        hedging.call(
            answer -> context.store().commit(transaction, answer),
            HedgedStore::isFailure,
            outcome -> onOutcome(batch, outcome));
    if (batch.hasCopies) {
      commit.hedge(BATCH_WEIGHT + leases.size());
    }
  }

  /** Puts a batch into a period after all in which its leases are open, and aborts those. */
  private void enterPeriod(List<LeaseRenewal> leases, TransactionBuilder into) {
    long from = Long.MAX_VALUE;
    long until = 0;
    for (LeaseRenewal lease : leases) {
      if (lease.openFrom < lease.openUntil) {
        from = Math.min(from, lease.openFrom);
        until = Math.max(until, lease.openUntil);
      }
    }
    if (until > period || sentNanos - periodNanos >= PERIOD_NANOS) {
      period++;
      periodNanos = sentNanos;
    }
    long server = pauseDetector.server();
    pauseDetector.guard(into);
    expiry.dependOnPeriod(server, period, into);
    expiry.abortPeriods(server, from, until, into);
  }

  /** The first heartbeat in a connection's own row makes the session's other rows needless. */
  private void write(Lease lease, long dateNanos, TransactionBuilder into) {
    var date = pauseDetector.date(dateNanos, lease.epoch(), 0);
    expiry.writeHeartbeat(
        lease.session(), lease.row(), lease.timeoutMillis(), lease.received(), date, into);
    if (lease.heartbeatVersion() == 0 && lease.row() != ExpiryIndex.SHARED_ROW) {
      expiry.forget(lease.session(), ExpiryIndex.SHARED_ROW, into);
      expiry.forget(lease.session(), lease.previousEpoch(), into);
    }
  }

  private void onOutcome(Batch batch, Outcome outcome) {
    endBatch();
    if (outcome instanceof Outcome.Committed committed) {
      context.tail().whenReached(committed.version(), () -> count(batch, committed));
      return;
    }
    List<LeaseRenewal> failed = new ArrayList<>();
    for (LeaseRenewal lease : batch.leases) {
      if (lease.beatFailed(batch.period)) {
        failed.add(lease);
      }
    }
    retryAfterContact(failed);
  }

  private static void count(Batch batch, Outcome.Committed committed) {
    for (int i = 0; i < batch.leases.size(); i++) {
      LeaseRenewal lease = batch.leases.get(i);
      lease.renew(batch.datesNanos[i], committed.firstVersionstamp(), committed.version());
      lease.beatCounted(batch.period, batch.hasCopies);
    }
  }
}
