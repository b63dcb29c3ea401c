package io.signalbox.layer.session;

import io.signalbox.contract.Outcome;
import io.signalbox.layer.access.Access;
import io.signalbox.layer.data.Effects;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Renews one loop's leases, in batches.
 *
 * <p>A batch is written blind, so that one session's expiry cannot abort the others' heartbeats. It
 * counts once the loop's feed has been read past it: a heartbeat that came after the expiry covers
 * nothing, and an expiry that comes after the heartbeat conflicts with it.
 */
final class Heartbeats {
  /** How long a batch gathers. */
  private static final Duration GATHER = Duration.ofMillis(2);

  /** Keeps a batch under 100 kB. */
  private static final int MAX_BATCH = 2000;

  private final Access access;
  private final FeedReader feedReader;
  private List<Lease> gathering = new ArrayList<>();

  Heartbeats(Access access, FeedReader feedReader) {
    this.feedReader = feedReader;
    this.access = access;
  }

  /** Keeps trying until the lease is renewed or no longer wanted. */
  void send(Lease lease) {
    if (gathering.isEmpty()) {
      access.loop().schedule(GATHER, this::flush);
    }
    gathering.add(lease);
  }

  private void flush() {
    List<Lease> leases = gathering;
    gathering = new ArrayList<>();
    for (int from = 0; from < leases.size(); from += MAX_BATCH) {
      commit(leases.subList(from, Math.min(leases.size(), from + MAX_BATCH)));
    }
  }

  private void commit(List<Lease> batch) {
    Effects beats = new Effects();
    for (Lease lease : batch) {
      access
          .tables()
          .expiry()
          .beat(lease.session(), lease.timeoutMillis(), lease.received(), beats);
    }
    long sentNanos = access.loop().nowNanos();
    access
        .store()
        .commit(
            beats.toTransaction(0, 1),
            outcome -> {
              if (outcome instanceof Outcome.Committed committed) {
                feedReader.whenThrough(
                    committed.version(), () -> batch.forEach(lease -> lease.renewed(sentNanos)));
              } else {
                batch.stream().filter(Lease::isWanted).forEach(this::send);
              }
            });
  }
}
