package io.signalbox.server.flow;

import io.signalbox.runtime.Loop;
import java.time.Duration;

/**
 * The room for sessions' reads, or for their writes. The longer work is under way, the more it
 * conflicts, so a store that is given too much does less. The room narrows while most work takes
 * longer than the target, and widens while most does not.
 */
final class OrdinaryRoom extends Room {
  /** About what a store on a slow network needs at its peak. Less would throttle it early. */
  private static final long TARGET_NANOS = Duration.ofMillis(100).toNanos();

  /** Work that took so many times longer met an outage, after which there is a backlog to clear. */
  private static final int STALL_FACTOR = 5;

  /** Keeps a store that is slow by nature from being starved. */
  private static final long MIN_BYTES = 1 << 20;

  private static final long MAX_BYTES = 8 << 20;

  /** A batch may take this part of what is free, so pipelines are shortened before any waits. */
  private static final int BATCH_DIVISOR = 8;

  /** Some two dozen small writes, without which a backlog would pay a commit for each. */
  private static final int MIN_BATCH_BYTES = 16 << 10;

  OrdinaryRoom(Loop loop) {
    super(loop, MAX_BYTES);
  }

  /** A few clients that are due need not even wait for work to end. */
  boolean admitsAhead(long due) {
    return dueAfter(due) == dueAfter(0) && usedBytes < capacityBytes + MIN_BYTES / 2;
  }

  int maxBatchBytes() {
    return (int) Math.max(MIN_BATCH_BYTES, (capacityBytes - usedBytes) / BATCH_DIVISOR);
  }

  boolean isSlack() {
    return usedBytes < capacityBytes / 4;
  }

  /** Whether it matters how long work takes. */
  boolean isTiming() {
    return capacityBytes < MAX_BYTES || !isSlack();
  }

  /** So much of the bytes as there is of the widest room. */
  long inProportion(long bytes) {
    return bytes * (capacityBytes - MIN_BYTES) / (MAX_BYTES - MIN_BYTES);
  }

  void noteTime(long bytes, long tookNanos) {
    if (tookNanos < STALL_FACTOR * TARGET_NANOS) {
      long change = tookNanos > TARGET_NANOS && !isSlack() ? -bytes : bytes;
      capacityBytes = Math.clamp(capacityBytes + change, MIN_BYTES, MAX_BYTES);
    }
  }
}
