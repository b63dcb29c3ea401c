package io.signalbox.server.limits;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds how often a server sends its padding to connections that have changed nothing, and so may
 * be anybody's. Any loop may use it.
 */
public final class ProbeAllowance {
  /** Enough for one client with the shortest timeout, or for several with a usual one. */
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** When all the probes so far will have been paid for. */
  private final AtomicLong paidNanos;

  ProbeAllowance(long nowNanos) {
    paidNanos = new AtomicLong(nowNanos);
  }

  /** Takes a probe, if there is one. After a rest there are two. */
  public boolean take(long nowNanos) {
    long paid = paidNanos.get();
    long owedNanos = Math.max(0, paid - nowNanos);
    return owedNanos <= INTERVAL.toNanos()
        && paidNanos.compareAndSet(paid, nowNanos + owedNanos + INTERVAL.toNanos());
  }
}
