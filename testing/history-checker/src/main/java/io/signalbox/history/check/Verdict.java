package io.signalbox.history.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What the checker found: for each promise, how often it was tested and how it was broken. */
public final class Verdict {
  /** One defect often shows thousands of times, and its first few showings tell the most. */
  private static final int SHOWN_PER_PROMISE = 8;

  private final List<Violation> violations = new ArrayList<>();
  private final Map<Promise, Long> cases = new EnumMap<>(Promise.class);
  private final Map<String, Long> situations = new TreeMap<>();

  private List<Promise> brokenWhateverTheTree = List.of();
  private boolean abstains;
  private Excused excused = Excused.NOTHING;

  Verdict() {}

  /**
   * For a history that lacks its {@linkplain Checker#hasFinalRead final read}. The places of its
   * unanswered writes are guesses, so what rests on them is {@link #undecided}, and not broken.
   */
  public void abstain() {
    abstains = true;
  }

  /** Earliest first. */
  public List<Violation> violations() {
    return violations.stream().sorted(Comparator.comparingLong(Violation::nanos)).toList();
  }

  public List<Promise> broken() {
    return suspected().filter(it -> !isUndecided(it)).toList();
  }

  public List<Promise> undecided() {
    return suspected().filter(this::isUndecided).toList();
  }

  private Stream<Promise> suspected() {
    return violations.stream().map(Violation::promise).distinct().sorted();
  }

  private boolean isUndecided(Promise promise) {
    return abstains && !brokenWhateverTheTree.contains(promise);
  }

  /** The promises that the run never put to the test. They have not passed. */
  public List<Promise> unexercised() {
    return Arrays.stream(Promise.values()).filter(promise -> cases(promise) == 0).toList();
  }

  public long cases(Promise promise) {
    return cases.getOrDefault(promise, 0L);
  }

  /** How often things worth knowing about happened, by name. */
  public Map<String, Long> situations() {
    return new TreeMap<>(situations);
  }

  public Excused excused() {
    return excused;
  }

  /** A table of the promises, the situations, and the first violations of each promise. */
  public String render() {
    StringBuilder table = new StringBuilder();
    StringBuilder evidence = new StringBuilder();
    List<Violation> sorted = violations();
    for (Promise promise : Promise.values()) {
      List<Violation> own = sorted.stream().filter(v -> v.promise() == promise).toList();
      String word = isUndecided(promise) ? "undecided x" : "BROKEN x";
      String outcome =
          !own.isEmpty() ? word + own.size() : cases(promise) > 0 ? "held" : "not exercised";
      table.append(line("%-16s %-14s %,10d %s", promise, outcome, cases(promise), promise.cases()));
      own.stream().limit(SHOWN_PER_PROMISE).forEach(v -> evidence.append('\n').append(v));
    }
    table.append('\n');
    situations.forEach((name, count) -> table.append(line("%,42d %s", count, name)));
    table.append(line("%nIn all, %s.", excused));
    return table.append(evidence).toString().stripTrailing();
  }

  /** All that has been found so far rests on the clients' own frames, and not on the tree. */
  void turnToTheTree() {
    brokenWhateverTheTree = suspected().toList();
  }

  void violated(Promise promise, long nanos, String evidence) {
    violations.add(new Violation(promise, nanos, evidence));
  }

  void setExcused(Excused total) {
    excused = total;
  }

  void exercised(Promise promise) {
    cases.merge(promise, 1L, Long::sum);
  }

  void count(String situation) {
    situations.merge(situation, 1L, Long::sum);
  }

  static String seconds(long nanos) {
    return String.format(Locale.ROOT, "%.3f s", nanos / 1e9);
  }

  private static String line(String format, Object... values) {
    return String.format(Locale.ROOT, format, values) + '\n';
  }

  /** A broken promise, and when in the history it showed. */
  public record Violation(Promise promise, long nanos, String evidence) {
    /** Shortens the names that are padded to fill a watch list. */
    @Override
    public String toString() {
      return promise
          + " at "
          + seconds(nanos)
          + ": "
          + evidence.replaceAll("(.)\\1{19,}", "$1$1$1...");
    }
  }
}
