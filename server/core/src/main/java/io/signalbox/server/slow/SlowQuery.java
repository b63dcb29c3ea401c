package io.signalbox.server.slow;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the slowest requests that ended from one moment until before another.
 *
 * @param cause null for all
 */
public record SlowQuery(long fromMillis, long toMillis, @Nullable Cause cause, int limit) {
  /** The most that a server lists. */
  public static final int MAX_LISTED = 1000;

  public static final Comparator<SlowRequest> SLOWEST_FIRST =
      Comparator.comparingLong(SlowRequest::micros).reversed();

  /**
   * One server's answer.
   *
   * @param thresholdMillis zero if it notes no requests
   * @param counts of all that were slow in that time, whether kept or not, and of any cause
   * @param kept how many it could have listed
   */
  public record Answer(
      long thresholdMillis, Map<Cause, Long> counts, int kept, List<SlowRequest> slowest) {
    public static final Answer OFF = new Answer(0, Map.of(), 0, List.of());
  }

  Answer answer(Iterable<SlowRequest> all, long thresholdMillis) {
    Map<Cause, Long> counts = new EnumMap<>(Cause.class);
    List<SlowRequest> found = new ArrayList<>();
    for (SlowRequest each : all) {
      if (each.atMillis() >= fromMillis && each.atMillis() < toMillis) {
        counts.merge(each.cause(), 1 + each.others(), Long::sum);
        if (cause == null || cause == each.cause()) {
          found.add(each);
        }
      }
    }
    return new Answer(
        thresholdMillis,
        counts,
        found.size(),
        found.stream().sorted(SLOWEST_FIRST).limit(Math.clamp(limit, 0, MAX_LISTED)).toList());
  }
}
