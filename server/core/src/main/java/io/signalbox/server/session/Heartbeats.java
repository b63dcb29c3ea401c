package io.signalbox.server.session;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.contract.VersionstampFormat;
import io.signalbox.runtime.Loop;
import io.signalbox.server.schema.ExpiryIndex;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Renews one loop's leases, in batches.
 *
 * <p>A batch depends on no session, so that one's expiry cannot abort the others' heartbeats. It
 * counts once the loop's watermark has passed it. If the session had already expired, its fence
 * arrives first and closes the connection. An expiry that comes after the heartbeat conflicts with
 * it.
 *
 * <p>A heartbeat carries its date, so that one which is held up keeps no dead client's locks. An
 * earlier one that landed after it would put back an older date. So a batch aborts those that are
 * under way for any of its leases, and those of unknown outcome, unless they commit first.
 *
 * <p>A store may fail calls at random, and be slow to say so, while sessions go on aging. So for a
 * while after a failure a batch is sent again and again without waiting for its outcome, as a tick
 * is. The first copy that commits aborts the others.
 *
 * <p>Each attempt needs a frame that {@link PauseDetector} finds fresh. Without one the lease waits
 * for the client to speak again.
 */
final class Heartbeats {
  /** How long a batch gathers, unless a reply is waiting for it. */
  private static final Duration GATHER = Duration.ofMillis(2);

  /** Keeps a batch under 250 kB. */
  private static final int MAX_BATCH = 2000;

  /** More batches of unknown outcome than this are aborted as a range. */
  private static final int MAX_UNKNOWN = 32;

  /** For this long after a failure, batches have copies. */
  private static final Duration WARY = Duration.ofSeconds(5);

  /** As often as a tick that has failed is sent again. */
  private static final Duration COPY_INTERVAL = Duration.ofMillis(100);

  private static final Duration COPY_SPAN = Duration.ofSeconds(1);

  /** The heartbeats in all the copies that are under way, so that they swamp no store. */
  private static final int MAX_COPIED = 2 * MAX_BATCH;

  /** A transaction costs about as much as this many heartbeats in it. */
  private static final int BATCH_WEIGHT = 10;

  private final StoreContext context;
  private final PauseDetector pauseDetector;
  private List<Lease> gathering = new ArrayList<>();
  private Loop.@Nullable Timer timer;
  private boolean isHurrying;
  private long batches;

  /** The newest batches of unknown outcome that could still land. */
  private final NavigableSet<Long> unknown = new TreeSet<>();

  /** Any others come before this number. */
  private long unknownBefore;

  /** No batch before this number can still land. */
  private long abortedBefore;

  private long waryUntilNanos;
  private int copied;

  Heartbeats(StoreContext context, PauseDetector pauseDetector) {
    this.pauseDetector = pauseDetector;
    this.context = context;
    this.waryUntilNanos = context.loop().nowNanos();
  }

  VersionstampFormat versionstamps() {
    return context.store().versionstamps();
  }

  PauseDetector pauseDetector() {
    return pauseDetector;
  }

  /** No frame that this loop sends has a later zxid. */
  long watermark() {
    return context.tail().watermark();
  }

  /** Keeps trying until the lease is renewed or no longer wanted. */
  void send(Lease lease) {
    if (gathering.isEmpty()) {
      timer = context.loop().schedule(GATHER, this::flush);
    }
    gathering.add(lease);
  }

  /** Sends what has gathered at the end of this turn, beside the request that needs it. */
  void hurry() {
    if (!isHurrying && !gathering.isEmpty()) {
      isHurrying = true;
      requireNonNull(timer).cancel();
      context.loop().execute(this::flush);
    }
  }

  private void flush() {
    isHurrying = false;
    List<Lease> fresh = new ArrayList<>();
    List<Lease> gathered = gathering;
    gathering = new ArrayList<>();
    for (Lease lease : gathered) {
      if (!lease.keepsRenewing()) {
        continue;
      }
      if (lease.mayRenew(pauseDetector, context.loop().nowNanos())) {
        fresh.add(lease);
      } else {
        retryLater(List.of(lease));
      }
    }
    for (int from = 0; from < fresh.size(); from += MAX_BATCH) {
      new Batch(fresh.subList(from, Math.min(fresh.size(), from + MAX_BATCH))).start();
    }
  }

  private void retryLater(List<Lease> leases) {
    pauseDetector.afterContact(() -> leases.stream().filter(Lease::isServing).forEach(this::send));
  }

  private final class Batch {
    private final long number = batches++;
    private final long sentNanos = context.loop().nowNanos();
    private final long abortsBefore = unknownBefore;
    private final Set<Long> aborts = new TreeSet<>(unknown);
    private final List<Lease> leases;
    private final List<Lease.Renewal> renewals = new ArrayList<>();
    private final Transaction transaction;
    private boolean isCopying = sentNanos - waryUntilNanos < 0;
    private boolean hasCommitted;
    private boolean mayLand;
    private int attemptsUnderWay;

    Batch(List<Lease> leases) {
      this.leases = leases;
      TransactionBuilder builder = new TransactionBuilder();
      leases.forEach(lease -> write(lease, builder));
      writeConflicts(builder);
      long version = Math.max(pauseDetector.version(), context.tail().watermark());
      this.transaction = builder.toTransaction(version, 1);
    }

    private void write(Lease lease, TransactionBuilder into) {
      ExpiryIndex expiry = context.tables().expiry();
      lease.underWay().forEach(earlier -> aborts.add(earlier.batch()));
      renewals.add(lease.send(number, sentNanos));
      var date = pauseDetector.date(renewals.getLast().dateNanos(), lease.epoch(), 0);
      expiry.writeHeartbeat(
          lease.session(), lease.row(), lease.timeoutMillis(), lease.received(), date, into);
      lease.earlierRows().forEach(row -> expiry.forget(lease.session(), row, into));
    }

    private void writeConflicts(TransactionBuilder into) {
      ExpiryIndex expiry = context.tables().expiry();
      long server = pauseDetector.server();
      int feed = context.tail().feed();
      pauseDetector.guard(into);
      expiry.dependOnBatch(server, feed, number, into);
      if (isCopying) {
        aborts.add(number);
      }
      aborts.forEach(batch -> expiry.abortBatch(server, feed, batch, into));
      if (abortsBefore > abortedBefore) {
        expiry.abortBatchesBefore(server, feed, abortsBefore, into);
      }
    }

    void start() {
      attempt(0);
      if (isCopying) {
        context.loop().schedule(COPY_INTERVAL, this::copy);
      }
    }

    private void copy() {
      if (!isCopying) {
        return;
      } else if (context.loop().nowNanos() - sentNanos > COPY_SPAN.toNanos()) {
        isCopying = false;
        retryIfOver();
        return;
      }
      int weight = BATCH_WEIGHT + leases.size();
      if (attemptsUnderWay == 0 || copied + weight <= MAX_COPIED) {
        attempt(weight);
      }
      context.loop().schedule(COPY_INTERVAL, this::copy);
    }

    private void attempt(int weight) {
      attemptsUnderWay++;
      copied += weight;
      context
          .store()
          .commit(
              transaction,
              outcome -> {
                attemptsUnderWay--;
                copied -= weight;
                onOutcome(outcome);
              });
    }

    private void onOutcome(Outcome outcome) {
      if (outcome instanceof Outcome.Committed committed) {
        onCommitted(committed.firstVersionstamp(), committed.version());
      } else if (outcome instanceof Outcome.Unknown || outcome == Outcome.Aborted.REFUSED) {
        mayLand |= outcome instanceof Outcome.Unknown;
        waryUntilNanos = context.loop().nowNanos() + WARY.toNanos();
      } else {
        isCopying = false;
      }
      retryIfOver();
    }

    private void onCommitted(long versionstamp, long version) {
      hasCommitted = true;
      isCopying = false;
      unknown.removeAll(aborts);
      abortedBefore = Math.max(abortedBefore, abortsBefore);
      context
          .tail()
          .whenReached(
              version,
              () -> {
                for (int i = 0; i < leases.size(); i++) {
                  leases.get(i).renewed(renewals.get(i), versionstamp, version);
                }
              });
    }

    private void retryIfOver() {
      if (hasCommitted || isCopying || attemptsUnderWay > 0) {
        return;
      }
      if (mayLand && unknown.add(number) && unknown.size() > MAX_UNKNOWN) {
        unknownBefore = Math.max(unknownBefore, unknown.last() + 1);
        unknown.clear();
      }
      List<Lease> failed = new ArrayList<>();
      for (int i = 0; i < leases.size(); i++) {
        if (leases.get(i).failed(renewals.get(i))) {
          failed.add(leases.get(i));
        }
      }
      retryLater(failed);
    }
  }
}
