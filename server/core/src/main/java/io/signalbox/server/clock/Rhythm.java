package io.signalbox.server.clock;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** How long a store that works keeps ticks waiting. On slow disks they come once in each sync. */
final class Rhythm {
  private static final Duration MEMORY = Duration.ofSeconds(4);

  /** Twice the slowest sync that the built-in store supports. */
  private static final Duration LONGEST = Duration.ofSeconds(1);

  /** Fewer waits of some length may be stalls. */
  private static final int REPETITIONS = 3;

  private record Wait(long nanos, long endedNanos) {}

  private final Deque<Wait> waits = new ArrayDeque<>();
  private long usualNanos = Ticker.INTERVAL.toNanos();

  /** One in which no call has failed. */
  void noteWait(long nanos, long nowNanos) {
    waits.removeIf(it -> nowNanos - it.endedNanos > MEMORY.toNanos());
    waits.add(new Wait(nanos, nowNanos));
    long[] sorted = waits.stream().mapToLong(Wait::nanos).sorted().toArray();
    if (sorted.length >= REPETITIONS) {
      long repeatedNanos = sorted[sorted.length - REPETITIONS];
      usualNanos = Math.clamp(repeatedNanos, Ticker.INTERVAL.toNanos(), LONGEST.toNanos());
    }
  }

  long usualNanos() {
    return usualNanos;
  }
}
