package io.signalbox.store.protocol;

import java.time.Duration;

/**
 * How long work gathers before a log is synced. A sync, and the messages that follow it, cost the
 * same however little it holds. So the gap grows with the rate of transactions, from none for a few
 * clients to a few milliseconds for thousands.
 */
public final class Pace {
  /** The rate is a mean over about this long. */
  private static final double MEMORY_NANOS = Duration.ofMillis(20).toNanos();

  /** Transactions a second: more than a client that waits for each can make. */
  private static final double QUIET_RATE = 2000;

  private static final long MAX_GAP_NANOS = Duration.ofMillis(3).toNanos();

  private double recentTransactions;
  private long lastNanos;
  private long gapNanos;

  /** Notes that a batch of so many transactions leaves now. */
  public void onBatch(long nowNanos, int transactions) {
    recentTransactions =
        recentTransactions * StrictMath.exp(-nanosSince(nowNanos) / MEMORY_NANOS) + transactions;
    lastNanos = nowNanos;
    double rate = recentTransactions * Duration.ofSeconds(1).toNanos() / MEMORY_NANOS;
    gapNanos = (long) (MAX_GAP_NANOS * (1 - QUIET_RATE / Math.max(QUIET_RATE, rate)));
  }

  /** How much longer the next batch should wait, if the gap is to be at least as given. */
  public long waitNanos(long nowNanos, long leastGapNanos) {
    return Math.max(gapNanos, leastGapNanos) - nanosSince(nowNanos);
  }

  /** A clock that has jumped back must hold up nothing. */
  private long nanosSince(long nowNanos) {
    return Math.abs(nowNanos - lastNanos);
  }
}
