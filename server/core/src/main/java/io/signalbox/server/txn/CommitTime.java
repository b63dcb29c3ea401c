package io.signalbox.server.txn;

import io.signalbox.contract.Limits;

/** A moving average of how long one loop's commits take, heartbeats and ticks included. */
public final class CommitTime {
  /** Each commit moves the average by this part of the difference. */
  private static final int SMOOTHING = 4;

  /** Commits that take this long are about to outlast their versions. More would only fail. */
  private static final long SWAMPED_NANOS = Limits.VERSION_LIFETIME.toNanos() / 2;

  private static final long SECOND_NANOS = 1_000_000_000;

  private long nanos;

  void note(long tookNanos) {
    nanos += (Math.min(tookNanos, Limits.VERSION_LIFETIME.toNanos()) - nanos) / SMOOTHING;
  }

  public long nanos() {
    return nanos;
  }

  /** How much must be under way at once to keep up the rate, within the bounds. */
  public int roomFor(int perSecond, int least, int most) {
    return nanos > SWAMPED_NANOS
        ? least
        : Math.clamp(perSecond * nanos / SECOND_NANOS, least, most);
  }
}
