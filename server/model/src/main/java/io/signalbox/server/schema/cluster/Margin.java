package io.signalbox.server.schema.cluster;

import java.time.Duration;

/**
 * How many sequential names, or versions, a node is taken to have used up in a span of lost
 * history. Every kind of loss skips the same number for the same span, and that rises faster than a
 * node uses them. So whatever goes back to an earlier state also clears a loss that it knows
 * nothing of (journal/bugs/recovery/bug-each-loss-had-its-own-margin.md).
 */
public final class Margin {
  /** A parent that keeps up more than this passes 2^31 within 25 days by itself. */
  private static final long STEADY_A_SECOND = 1000;

  /** All the writes of a cluster at its full load. */
  private static final long STORM_A_SECOND = 150_000;

  /** Half an hour of the fastest that one parent has been seen to go. */
  private static final long LONGEST_STORM = 60_000_000;

  /** For clocks that differ. */
  private static final long SLACK = 1_000_000;

  /** The highest suffix that has room in ten digits. */
  private static final long LAST_NAME = 9_999_999_999L;

  /** A margin counts in full up to this part of the numbers that are left. */
  private static final double FULL_PART = 1.0 / 4;

  /** A larger one comes ever closer to this part. */
  private static final double LAST_PART = 1.0 / 3;

  private Margin() {}

  public static long over(Duration lost) {
    return SLACK + usedIn(lost);
  }

  /** How many a node is taken to use up in that time. */
  public static long usedIn(Duration time) {
    long seconds = time.toSeconds();
    return STEADY_A_SECOND * seconds + Math.min(STORM_A_SECOND * seconds, LONGEST_STORM);
  }

  /**
   * By how much a margin raises a number. Recipes parse a suffix as an int, so none is taken across
   * 2^31. The step keeps rising with the margin, or two jumps from one old copy would give out the
   * very same names.
   */
  public static long stepFrom(long number, long margin) {
    long last = number <= Integer.MAX_VALUE ? Integer.MAX_VALUE : LAST_NAME;
    double room = Math.max(0, last - number);
    double full = FULL_PART * room;
    return margin <= full
        ? margin
        : (long) (full + (LAST_PART - FULL_PART) * room * (1 - full / margin));
  }
}
