package io.signalbox.server.limits;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds how often a server sends its padding for a suspect handshake, which anybody can send. Any
 * loop may use it.
 */
public final class ProbeAllowance {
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
