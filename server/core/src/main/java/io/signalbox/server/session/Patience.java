package io.signalbox.server.session;

import java.time.Duration;

/**
 * How long a client can wait for the answer to a ping that is behind its calls. Some clients match
 * replies by order alone, so that answer goes ahead only when silence would cost the connection
 * anyway (journal/answers-in-the-order-of-asking.md).
 */
record Patience(long timeoutNanos) {
  /** A frame that is sent this long before its client gives up arrives in time. */
  private static final Duration MAX_LEAD = Duration.ofSeconds(1);

  /** kazoo pings up to 400 ms early, and gives up as early. The rest is for the way. */
  private static final Duration MAX_HASTE = Duration.ofMillis(600);

  private static final Duration MAX_PING_DELAY = Duration.ofMillis(300);

  /** A stock client that has been idle for this long pings. */
  long pingNanos() {
    return timeoutNanos / 3;
  }

  /** By then its ping has come. */
  long latePingNanos() {
    return pingNanos() + MAX_PING_DELAY.toNanos();
  }

  /** A ping that follows a shorter pause is not that of an idle client. */
  long earlyPingNanos() {
    return Math.max(timeoutNanos / 6, pingNanos() - MAX_HASTE.toNanos());
  }

  /**
   * How much longer the answer can wait, which is until the first of three things.
   *
   * <ul>
   *   <li>The client is about to have had no frame for two thirds of its timeout.
   *   <li>Its next ping is overdue. It may send one at a time, and its lease is about to end.
   *   <li>It pinged for being idle, and is about to be so again. kazoo hangs up then.
   * </ul>
   */
  long leftNanos(long sinceSentNanos, long sinceHeardNanos, boolean pingedWhenIdle) {
    long leadNanos = Math.min(timeoutNanos / 6, MAX_LEAD.toNanos());
    long leftNanos =
        Math.min(2 * pingNanos() - leadNanos - sinceSentNanos, latePingNanos() - sinceHeardNanos);
    return pingedWhenIdle
        ? Math.min(leftNanos, earlyPingNanos() - Math.min(sinceSentNanos, sinceHeardNanos))
        : leftNanos;
  }
}
