package io.signalbox.bench.survey;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Sets the surveys of two sides beside each other. */
public final class Comparison {
  private Comparison() {}

  /** Each side has the figures of all its turns. A row with a wrong answer gets no ratio. */
  public static List<String> lines(List<Figures> first, List<Figures> second) {
    List<String> lines = new ArrayList<>();
    lines.add("row, first side's median rate over the second's, each side's rates");
    for (String row : first.stream().map(Figures::row).distinct().toList()) {
      List<Figures> ours = first.stream().filter(it -> it.row().equals(row)).toList();
      List<Figures> theirs = second.stream().filter(it -> it.row().equals(row)).toList();
      boolean isSound =
          !theirs.isEmpty()
              && ours.stream().allMatch(Figures::isSound)
              && theirs.stream().allMatch(Figures::isSound);
      String ratio =
          isSound ? String.format(Locale.ROOT, "%.2f", median(ours) / median(theirs)) : "FAILED";
      lines.add(row + " " + ratio + " " + rates(ours) + " | " + rates(theirs));
    }
    return lines;
  }

  private static double median(List<Figures> turns) {
    double[] rates = turns.stream().mapToDouble(Figures::rate).sorted().toArray();
    return (rates[(rates.length - 1) / 2] + rates[rates.length / 2]) / 2;
  }

  private static String rates(List<Figures> turns) {
    return turns.stream().map(it -> "" + Math.round(it.rate())).collect(joining(" "));
  }
}
