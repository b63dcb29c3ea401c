package io.signalbox.server.flow;

import java.time.Duration;
import java.time.InstantSource;

/**
 * How long a batch takes however few are under way, where that is long. A slow disk and a queue
 * both make a batch slow, but less room shortens only the queue. So in a <i>probe</i> a window that
 * holds work back lets most of what is under way drain, and times the next batch.
 *
 * <p>A loop that probed alone would measure the queue that the others keep in the store, and they
 * would raise their targets in turn. So a probe begins only with a second of the wall clock, and
 * only once in a period, whose start brings all loops together again
 * (journal/decisions/capacity/admission-over-a-slow-store.md).
 */
final class BaseTime {
  /** A store that is quicker needs no more room than a window has at first. */
  static final long MIN_NANOS = Duration.ofMillis(20).toNanos();

  /** Twice this leaves a write a few attempts within the life of a version. */
  static final long MAX_NANOS = Duration.ofMillis(500).toNanos();

  private static final int PERIOD_SECONDS = 9;
  private static final int SECOND_MILLIS = 1000;

  /** Probes fall between {@link Lulls}. */
  private static final int OFFSET_MILLIS = 500;

  /** Each quicker round moves the time by this part of the difference. */
  private static final int SMOOTHING = 8;

  private final InstantSource wallClock;
  private long nanos;
  private long second;
  private long secondBeganNanos;
  private long probedPeriod = Long.MIN_VALUE;
  private boolean wasHeldBack;

  BaseTime(InstantSource wallClock, long nowNanos) {
    this.wallClock = wallClock;
    readClock(nowNanos);
  }

  /** Zero if it is short, or has not been found. */
  long nanos() {
    return nanos;
  }

  /** True once in each second, which begins at the same moment on all loops. */
  boolean beginsSecond(long nowNanos) {
    boolean isOver = nowNanos - secondBeganNanos >= SECOND_MILLIS * 1_000_000L;
    if (isOver) {
      readClock(nowNanos);
    }
    return isOver;
  }

  long secondBeganNanos() {
    return secondBeganNanos;
  }

  /**
   * Tells whether a probe begins with this second. A brief backlog is not worth one.
   *
   * @param isHeldBack whether the window is full, and its batches take longer than a quick store's
   * @param isShrinking whether its batches miss the patient target
   */
  boolean beginsProbe(boolean isHeldBack, boolean isShrinking) {
    long period = Math.floorDiv(second, PERIOD_SECONDS);
    boolean isDue = isShrinking || wasHeldBack || second == period * PERIOD_SECONDS;
    wasHeldBack = isHeldBack;
    if (!isHeldBack || !isDue || period == probedPeriod) {
      return false;
    }
    probedPeriod = period;
    return true;
  }

  void noteProbed(long tookNanos) {
    nanos = tookNanos < MIN_NANOS ? 0 : Math.min(tookNanos, MAX_NANOS);
  }

  /** Takes the mean time of any other round. */
  void noteRound(long meanNanos) {
    if (meanNanos < nanos) {
      noteProbed(nanos - (nanos - meanNanos) / SMOOTHING);
    }
  }

  private void readClock(long nowNanos) {
    long millis = wallClock.millis() - OFFSET_MILLIS;
    second = Math.floorDiv(millis, SECOND_MILLIS);
    secondBeganNanos = nowNanos - Math.floorMod(millis, SECOND_MILLIS) * 1_000_000L;
  }
}
