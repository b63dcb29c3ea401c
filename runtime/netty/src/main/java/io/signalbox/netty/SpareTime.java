package io.signalbox.netty;

/**
 * Tells whether a loop has lately had time to spare. It is a leaky bucket, which the loop's work
 * fills. Only the holder of the loop's lock may use it.
 */
final class SpareTime {
  /** A loop has none if it works for more than this part of the time. */
  private static final int MAX_BUSY_PERCENT = 66;

  /** It may be so far ahead of that. */
  private static final long BURST_NANOS = 2_000_000;

  /** So a loop has time again soon after any load has ended. */
  private static final long MAX_BEHIND_NANOS = 20_000_000;

  private long behindNanos;
  private long notedNanos;

  SpareTime(long nowNanos) {
    notedNanos = nowNanos;
  }

  /** Counts work that has just ended. */
  void noteWork(long workNanos, long nowNanos) {
    long idleNanos = Math.max(0, nowNanos - notedNanos - workNanos);
    long beforeNanos = Math.max(0, behindNanos - allowedIn(idleNanos));
    behindNanos = Math.min(MAX_BEHIND_NANOS, beforeNanos + workNanos - allowedIn(workNanos));
    notedNanos = nowNanos;
  }

  /** Makes it count as busy for a while. */
  void useUp(long nowNanos) {
    behindNanos = MAX_BEHIND_NANOS;
    notedNanos = nowNanos;
  }

  boolean isLeft(long nowNanos) {
    return behindNanos - allowedIn(nowNanos - notedNanos) < BURST_NANOS;
  }

  private static long allowedIn(long nanos) {
    return nanos / 100 * MAX_BUSY_PERCENT;
  }
}
