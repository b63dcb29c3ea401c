package io.signalbox.server.schema.sessions;

import static java.util.stream.Collectors.toUnmodifiableMap;

import io.signalbox.server.schema.sessions.ExpiryIndex.LastTick;
import java.util.List;
import java.util.Map;

/**
 * What a server says in each tick of its fitness to own contended nodes. It takes the six flags of
 * a tick that servers of 0.6 and before write as zero, and do not read.
 *
 * @param level its delay on a logarithmic scale, or zero if it does not say
 * @param isWithdrawn whether it asks to own nothing
 */
public record Pace(int level, boolean isWithdrawn) {
  public static final Pace UNKNOWN = new Pace(0, false);

  private static final int WITHDRAWN = 4;
  private static final int LEVEL_SHIFT = 3;
  private static final int MAX_LEVEL = 31;

  // The levels reach from 1 ms to 2.6 s.
  private static final double FIRST_NANOS = 1e6;
  private static final double STEP = 1.3;

  public static Pace of(long delayNanos, boolean isWithdrawn) {
    double steps = StrictMath.log(Math.max(1, delayNanos / FIRST_NANOS)) / StrictMath.log(STEP);
    return new Pace(Math.clamp(1 + Math.round(steps), 1, MAX_LEVEL), isWithdrawn);
  }

  /**
   * The servers that are to own nothing, by their ids. There are none beside a server that does not
   * read this, since it would go on choosing them, and two owners abort each other.
   */
  public static Map<Long, Pace> withdrawnAmong(List<LastTick> ticks) {
    return areAllKnown(ticks)
        ? ticks.stream()
            .filter(it -> it.load().pace().isWithdrawn)
            .collect(toUnmodifiableMap(it -> it.member().id(), it -> it.load().pace()))
        : Map.of();
  }

  public static boolean areAllKnown(List<LastTick> ticks) {
    return ticks.stream().allMatch(it -> it.load().pace().level > 0);
  }

  public long delayNanos() {
    return Math.round(FIRST_NANOS * StrictMath.pow(STEP, level - 1));
  }

  int flags() {
    return level << LEVEL_SHIFT | (isWithdrawn ? WITHDRAWN : 0);
  }

  static Pace ofFlags(byte flags) {
    return new Pace(Byte.toUnsignedInt(flags) >> LEVEL_SHIFT, (flags & WITHDRAWN) != 0);
  }
}
