package io.signalbox.server.slow;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Cuts a list of slow requests down, and loses no count. */
final class Shortlist {
  private Shortlist() {}

  /**
   * The slowest of each cause, then the second slowest of each, and so on. Every cause keeps one,
   * whatever the bound, and its last stands for those that are left out.
   */
  static List<SlowRequest> of(List<SlowRequest> all, int most) {
    Map<Cause, List<SlowRequest>> byCause = new EnumMap<>(Cause.class);
    all.stream()
        .sorted(SlowQuery.SLOWEST_FIRST)
        .forEach(it -> byCause.computeIfAbsent(it.cause(), _ -> new ArrayList<>()).add(it));
    int depth = 1;
    while (depth < all.size() && countTo(depth + 1, byCause) <= most) {
      depth++;
    }
    List<SlowRequest> kept = new ArrayList<>();
    for (List<SlowRequest> ofCause : byCause.values()) {
      int count = Math.min(depth, ofCause.size());
      long leftOut = ofCause.stream().skip(count).mapToLong(it -> 1 + it.others()).sum();
      kept.addAll(ofCause.subList(0, count - 1));
      kept.add(ofCause.get(count - 1).standingForMore(leftOut));
    }
    return kept;
  }

  private static int countTo(int depth, Map<Cause, List<SlowRequest>> byCause) {
    return byCause.values().stream().mapToInt(it -> Math.min(depth, it.size())).sum();
  }
}
