package io.signalbox.store.lane;

import java.time.Duration;

/**
 * Decides how long after a leader's last batch its next may begin a round. A round costs every node
 * a sync, and a packet from every lane, however little it holds. So a lone client never waits, a
 * crowd shares a round, and a store that is short of time makes fewer of them.
 */
final class Cadence {
  /** For each transaction of the last batch but the first. */
  private static final long GATHER_PER_TRANSACTION_NANOS = Duration.ofNanos(200_000).toNanos();

  /** A crowd gathers for this long, or for longer if its batches take long anyway. */
  private static final long QUICK_GATHER_NANOS = Duration.ofMillis(1).toNanos();

  /** With this many rounds under way, one each can be sent, synced and judged at the same time. */
  private static final int GATHERS_PER_VERDICT = 3;

  /** While a batch is under way, the next waits this long for each lane that must seal it. */
  private static final long OVERLAP_PER_LANE_NANOS = Duration.ofMillis(1).toNanos();

  /** One stall must not slow the lane for long, nor a clock that jumps. */
  private static final long MAX_COUNTED_NANOS = Duration.ofMillis(100).toNanos();

  /** About how many batches the mean looks back over. */
  private static final int SMOOTHING = 8;

  private final long overlapNanos;
  private long gatherNanos;
  private long meanVerdictNanos;

  Cadence(int lanes) {
    overlapNanos = lanes * OVERLAP_PER_LANE_NANOS;
  }

  void onAppended(int transactions) {
    long mostNanos = Math.max(QUICK_GATHER_NANOS, meanVerdictNanos / GATHERS_PER_VERDICT);
    gatherNanos = Math.clamp(GATHER_PER_TRANSACTION_NANOS * (transactions - 1), 0, mostNanos);
  }

  /** Notes how long after it was appended a batch had its verdicts. */
  void onJudged(long tookNanos) {
    meanVerdictNanos +=
        (Math.clamp(tookNanos, 0, MAX_COUNTED_NANOS) - meanVerdictNanos) / SMOOTHING;
  }

  /**
   * The least time between the last batch and the next.
   *
   * @param isIdle the last has committed
   * @param isFull the next could take no more
   */
  long leastNanos(boolean isIdle, boolean isFull) {
    return Math.max(isIdle ? 0 : overlapNanos, isFull ? 0 : gatherNanos);
  }
}
