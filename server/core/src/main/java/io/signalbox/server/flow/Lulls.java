package io.signalbox.server.flow;

import java.time.InstantSource;

/**
 * Finds how long a batch takes when pipelines are not to blame. A target that the store cannot meet
 * would starve a backlog for good, and one from busier times would let a flood be felt.
 *
 * <p>A loop that held back alone would measure the queue that other loops keep in the store, and
 * they would raise their targets in turn. So all hold back at once, in a <i>lull</i>, which goes by
 * the wall clock. If clocks disagree, a flood is felt more
 * (journal/measurements/failures-at-the-peak.md).
 */
final class Lulls {
  private static final int PERIOD_MILLIS = 3000;
  private static final int LENGTH_MILLIS = 280;

  /** At the patient target a loop may take one round trip to notice, and another to drain. */
  private static final int DRAINING_MILLIS = 220;

  private final InstantSource wallClock;
  private long quietNanos;
  private int roundsMeasured;

  Lulls(InstantSource wallClock) {
    this.wallClock = wallClock;
  }

  /**
   * Takes the time of a batch that has just ended, and tells whether there is a lull now.
   *
   * @param wasHeldBack whether its room was as small as can be
   */
  boolean note(long tookNanos, boolean wasHeldBack) {
    int millis = Math.floorMod(wallClock.millis(), PERIOD_MILLIS);
    boolean isDrained = millis >= DRAINING_MILLIS && millis - tookNanos / 1_000_000 < LENGTH_MILLIS;
    if (wasHeldBack && isDrained) {
      quietNanos += (tookNanos - quietNanos) / ++roundsMeasured;
    }
    roundsMeasured = isDrained ? roundsMeasured : 0;
    return millis < LENGTH_MILLIS;
  }

  /** Whether turns that wait for so long would hardly feel one. */
  static boolean hideIn(long waitNanos) {
    return waitNanos / 1_000_000 > LENGTH_MILLIS;
  }

  /** Zero if it is not known. */
  long quietNanos() {
    return quietNanos;
  }

  /** A probe of the {@link BaseTime} has measured the same. */
  void noteQuiet(long tookNanos) {
    quietNanos = tookNanos;
  }

  void forget() {
    quietNanos = 0;
  }
}
