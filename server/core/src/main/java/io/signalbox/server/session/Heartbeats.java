package io.signalbox.server.session;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Outcome;
import io.signalbox.runtime.Loop;
import io.signalbox.server.schema.ExpiryIndex;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Renews one loop's leases, in batches.
 *
 * <p>A batch depends on no session, so that one's expiry cannot abort the others' heartbeats. It
 * counts once the loop's watermark has passed it. If the session had already expired, its fence
 * arrives first and closes the connection. An expiry that comes after the heartbeat conflicts with
 * it.
 *
 * <p>A heartbeat carries its date, so that one which is held up keeps no dead client's locks. A
 * connection has one under way at a time. But a batch of unknown outcome could land after the next,
 * and put back an older date. So the next batches abort it, until one of them has committed.
 *
 * <p>Each attempt needs a frame that {@link PauseDetector} finds fresh. Without one the lease waits
 * for the client to speak again.
 */
final class Heartbeats {
  /** How long a batch gathers, unless a reply is waiting for it. */
  private static final Duration GATHER = Duration.ofMillis(2);

  /** Keeps a batch under 250 kB. */
  private static final int MAX_BATCH = 2000;

  private final StoreContext context;
  private final PauseDetector pauseDetector;
  private List<Lease> gathering = new ArrayList<>();
  private Loop.@Nullable Timer timer;
  private boolean isHurrying;
  private long batches;

  /** No batch from this number on has had an unknown outcome. */
  private long unknownBefore;

  /** No batch before this number can still land. */
  private long abortedBefore;

  Heartbeats(StoreContext context, PauseDetector pauseDetector) {
    this.pauseDetector = pauseDetector;
    this.context = context;
  }

  PauseDetector pauseDetector() {
    return pauseDetector;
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
      commit(fresh.subList(from, Math.min(fresh.size(), from + MAX_BATCH)));
    }
  }

  private void commit(List<Lease> batch) {
    TransactionBuilder heartbeats = new TransactionBuilder();
    pauseDetector.guard(heartbeats);
    ExpiryIndex expiry = context.tables().expiry();
    long number = batches++;
    long abortsBefore = unknownBefore;
    expiry.dependOnBatch(pauseDetector.server(), context.tail().feed(), number, heartbeats);
    if (abortsBefore > abortedBefore) {
      expiry.abortBatchesBefore(
          pauseDetector.server(), context.tail().feed(), abortsBefore, heartbeats);
    }
    long sentNanos = context.loop().nowNanos();
    List<LongConsumer> renewals = new ArrayList<>(batch.size());
    for (Lease lease : batch) {
      long dateNanos = lease.dateAt(sentNanos);
      renewals.add(version -> lease.renewed(dateNanos, version));
      var date = pauseDetector.date(dateNanos, lease.epoch(), 0);
      expiry.writeHeartbeat(
          lease.session(), lease.row(), lease.timeoutMillis(), lease.received(), date, heartbeats);
      lease.earlierRows().forEach(row -> expiry.forget(lease.session(), row, heartbeats));
    }
    context
        .store()
        .commit(
            heartbeats.toTransaction(
                Math.max(pauseDetector.version(), context.tail().watermark()), 1),
            outcome -> {
              if (outcome instanceof Outcome.Committed committed) {
                abortedBefore = Math.max(abortedBefore, abortsBefore);
                context
                    .tail()
                    .whenReached(
                        committed.version(),
                        () -> renewals.forEach(each -> each.accept(committed.version())));
              } else {
                if (outcome instanceof Outcome.Unknown) {
                  unknownBefore = Math.max(unknownBefore, number + 1);
                }
                retryLater(batch);
              }
            });
  }

  private void retryLater(List<Lease> leases) {
    pauseDetector.afterContact(() -> leases.stream().filter(Lease::isServing).forEach(this::send));
  }
}
