package io.signalbox.server.txn;

import java.time.Duration;

/**
 * Limits how much of one loop's work may be between its read and its commit.
 *
 * <p>The longer that stretch, the more transactions conflict. So a store that is given too much
 * does less. The limit falls while most work takes longer than the target, and rises while most
 * does not.
 */
final class ConcurrencyLimiter {
  /** About what a store on a slow network needs at its peak. Less would throttle it early. */
  private static final Duration TARGET = Duration.ofMillis(100);

  /** Work that took longer than this met an outage, after which there is a backlog to clear. */
  private static final Duration STALL = Duration.ofMillis(500);

  /** Keeps a store that is slow by nature from being starved. */
  private static final int MIN_WORKS = 64;

  /** About as much work as one loop can process within {@link #TARGET}. */
  private static final int MAX_WORKS = 512;

  private int size = MAX_WORKS;
  private int underWay;

  boolean hasRoom() {
    return underWay < size;
  }

  /** Whether so little is under way that extra commits may be spent on lowering latency. */
  boolean isSlack() {
    return underWay < size / 4;
  }

  void enter(int works) {
    underWay += works;
  }

  void leave(int works, long tookNanos) {
    underWay -= works;
    if (tookNanos < STALL.toNanos()) {
      int change = tookNanos > TARGET.toNanos() ? -works : works;
      size = Math.clamp(size + change, MIN_WORKS, MAX_WORKS);
    }
  }
}
