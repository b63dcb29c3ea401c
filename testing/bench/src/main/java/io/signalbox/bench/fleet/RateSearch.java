package io.signalbox.bench.fleet;

import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * Finds the highest rate that holds, on a ladder whose rungs are 5% apart, so that all searches
 * from one first rate try the same rates. It strides until it has a rung on each side, and then
 * halves the gap. The rung above the result must have missed twice: one stall of the machine would
 * otherwise end a search wherever it struck.
 */
final class RateSearch {
  private static final double RUNG = 1.05;
  private static final int FIRST_STRIDE = 4;
  private static final int STRIDE = 8;

  /** An eighth of the first rate. A service that misses there is too slow at any load. */
  private static final int LOWEST_RUNG = -44;

  private final int firstRate;

  /** How often each rung above the highest that held has missed. */
  private final NavigableMap<Integer, Integer> misses = new TreeMap<>();

  private OptionalInt held = OptionalInt.empty();
  private int rung;

  RateSearch(int firstRate) {
    this.firstRate = firstRate;
  }

  /** The rate to try now. */
  int rate() {
    return rateAt(rung);
  }

  /** The highest rate that has held, or zero. */
  int highest() {
    return held.isPresent() ? rateAt(held.getAsInt()) : 0;
  }

  /** Takes the outcome of {@link #rate}, and tells whether there is another to try. */
  boolean advance(boolean hasHeld) {
    int stride = rung == 0 || (hasHeld && misses.containsKey(rung)) ? FIRST_STRIDE : STRIDE;
    if (hasHeld) {
      held = OptionalInt.of(rung);
      misses.remove(rung);
    } else {
      misses.merge(rung, 1, Integer::sum);
    }
    if (held.isEmpty()) {
      rung -= stride;
      return rung >= LOWEST_RUNG;
    }
    if (misses.isEmpty()) {
      rung += stride;
      return true;
    }
    rung = Math.ceilDiv(held.getAsInt() + misses.firstKey(), 2);
    return misses.getOrDefault(rung, 0) < 2;
  }

  private int rateAt(int rung) {
    return (int) Math.max(1, Math.round(firstRate * Math.pow(RUNG, rung)));
  }
}
