package io.signalbox.netty;

import java.time.Duration;

/**
 * Whether a loop goes on looking at its sockets for a moment before it sleeps. To wake a sleeping
 * core takes longer than a small request does, and the sender pays for it too. A client that waits
 * for each answer meets several such wake-ups in a row.
 *
 * <p>A loop polls only while most of its waiting time has lately gone on waits that polling would
 * have covered. So an idle one never does. See
 * journal/decisions/requests/polling-before-a-sleep.md.
 */
final class BusyPoll {
  /** About the time of a commit. */
  static final long MAX_NANOS = Duration.ofMillis(1).toNanos();

  /** The few messages of a tick or a lone request earn less. */
  private static final long MIN_CREDIT_NANOS = 2 * MAX_NANOS;

  private static final long MAX_CREDIT_NANOS = 10 * MAX_NANOS;

  private volatile boolean isAllowed;

  /** The time in short waits, less that in long ones. */
  private long creditNanos;

  /** Any thread may call it. */
  void setAllowed(boolean allowed) {
    isAllowed = allowed;
  }

  boolean isDue() {
    return isAllowed && creditNanos >= MIN_CREDIT_NANOS;
  }

  /** The loop has waited so long for something to do, asleep or not. */
  void noteWait(long nanos) {
    creditNanos =
        Math.clamp(creditNanos + (nanos < MAX_NANOS ? nanos : -nanos), 0, MAX_CREDIT_NANOS);
  }
}
