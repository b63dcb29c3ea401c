package io.signalbox.bench.plot;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;

/** A scale whose ends are round numbers, and the round numbers between them. */
record Axis(List<Double> ticks, boolean isLogarithmic) {
  /** More labels than these would touch. */
  private static final int MAX_STEPS = 7;

  /** Over more powers of ten than these, only the powers themselves get a label. */
  private static final int MAX_DETAILED_DECADES = 3;

  private static final int[] ROUND_DIGITS = {1, 2, 5};

  /** From zero. */
  static Axis linear(double highest) {
    double step = roundNumbers(Math.max(1, highest) / MAX_STEPS, Double.MAX_VALUE, 2).getLast();
    List<Double> ticks = new ArrayList<>(List.of(0.0));
    while (ticks.size() < 2 || ticks.getLast() < highest) {
      ticks.add(ticks.size() * step);
    }
    return new Axis(ticks, false);
  }

  /** Both values must be positive. */
  static Axis logarithmic(double lowest, double highest) {
    List<Double> ticks = roundNumbers(lowest, highest, Integer.MAX_VALUE);
    if (Math.log10(ticks.getLast() / ticks.getFirst()) > MAX_DETAILED_DECADES) {
      ticks = new ArrayList<>(List.of(Math.pow(10, Math.floor(Math.log10(lowest)))));
      while (ticks.getLast() < highest) {
        ticks.add(10 * ticks.getLast());
      }
    }
    return new Axis(ticks, true);
  }

  /** Where the value lies, from zero to one. */
  double fraction(double value) {
    double low = ticks.getFirst();
    return isLogarithmic
        ? Math.log(Math.max(low, value) / low) / Math.log(ticks.getLast() / low)
        : value / ticks.getLast();
  }

  double end() {
    return ticks.getLast();
  }

  /** Such as 0.5, 200, 25k or 1.5M. */
  String label(double tick) {
    String suffix = end() < 10_000 || tick < 1000 ? "" : tick < 1_000_000 ? "k" : "M";
    double shown = tick / (suffix.isEmpty() ? 1 : suffix.equals("k") ? 1e3 : 1e6);
    return new BigDecimal(shown, new MathContext(4)).stripTrailingZeros().toPlainString() + suffix;
  }

  /** From the last that is at most the lowest, through the first that is at least the highest. */
  private static List<Double> roundNumbers(double lowest, double highest, int limit) {
    List<Double> numbers = new ArrayList<>();
    for (int power = (int) Math.floor(Math.log10(lowest)); ; power++) {
      for (int digit : ROUND_DIGITS) {
        double number = digit * Math.pow(10, power);
        if (number <= lowest) {
          numbers.clear();
        }
        numbers.add(number);
        if (numbers.size() == limit || (numbers.size() > 1 && number >= highest)) {
          return numbers;
        }
      }
    }
  }
}
