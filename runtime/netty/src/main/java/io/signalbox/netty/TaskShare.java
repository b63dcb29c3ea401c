package io.signalbox.netty;

import java.time.Duration;

/**
 * How long a loop's tasks may run on after a turn's sockets. The tasks make all the answers, so
 * they get twice the time that the sockets took, or a crowd could ask faster than it hears.
 */
final class TaskShare {
  /** After less, Netty's own share will do. */
  private static final long MIN_SOCKETS_NANOS = Duration.ofMillis(4).toNanos();

  /** Each request waits for a turn before it is read. */
  private static final long MAX_NANOS = Duration.ofMillis(60).toNanos();

  private static final long MAX_NANOS_IN_A_FLOOD = Duration.ofMillis(500).toNanos();

  private TaskShare() {}

  static long nanosAfter(long socketsNanos, boolean isFlooded) {
    if (isFlooded) {
      return Math.min(2 * socketsNanos, MAX_NANOS_IN_A_FLOOD);
    }
    return socketsNanos < MIN_SOCKETS_NANOS ? 0 : Math.min(2 * socketsNanos, MAX_NANOS);
  }
}
