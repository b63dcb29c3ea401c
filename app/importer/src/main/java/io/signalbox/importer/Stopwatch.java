package io.signalbox.importer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Counts the time that may have passed. The monotonic clock stands still while a machine is
 * suspended, so a step that only the wall clock has taken counts too.
 */
final class Stopwatch {
  private long monotonicNanos = System.nanoTime();
  private long wallMillis = System.currentTimeMillis();
  private long nanos;

  synchronized long nanos() {
    long monotonicStep = System.nanoTime() - monotonicNanos;
    long wallStep = System.currentTimeMillis() - wallMillis;
    monotonicNanos += monotonicStep;
    wallMillis += wallStep;
    // One less, or the wall clock's rounding would add up.
    nanos += Math.max(monotonicStep, MILLISECONDS.toNanos(wallStep - 1));
    return nanos;
  }
}
