package io.signalbox.simulator;

import io.signalbox.history.Narrator;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Collectors;

/**
 * What came of one seed.
 *
 * @param options those of {@code simulate} that make this run again, each after a space
 * @param failures earliest first
 */
public record Result(
    long seed,
    String options,
    String shape,
    List<Failure> failures,
    SortedMap<String, Long> counters,
    Trace trace) {
  /** One defect often shows many times, and its first showings tell the most. */
  private static final int SHOWN_FAILURES = 5;

  /** An invariant that did not hold: a promise, by its name, or {@code no-crash}. */
  public record Failure(String invariant, long nanos, String evidence) {
    @Override
    public String toString() {
      return invariant + " at " + Narrator.seconds(nanos).strip() + " s: " + evidence;
    }
  }

  public boolean passed() {
    return failures.isEmpty();
  }

  /** Differs between two runs if anything that a client saw, or any count, does. */
  public String fingerprint() {
    return "%08x%08x".formatted(trace.checksum(), counters.toString().hashCode());
  }

  /** One line. */
  public String headline() {
    String broken =
        failures.stream().map(Failure::invariant).distinct().collect(Collectors.joining(", "));
    return "seed " + seed + (passed() ? " passed, as run " + fingerprint() : " BROKE " + broken);
  }

  /** For a run that failed: what broke, the faults until then, and the frames that led up to it. */
  public String explanation() {
    StringBuilder text = new StringBuilder(headline()).append("\n\n").append(shape).append("\n\n");
    failures.stream().limit(SHOWN_FAILURES).forEach(each -> text.append(each).append("\n"));
    Failure first = failures.getFirst();
    text.append("\n").append(trace.leadingTo(first.nanos(), first.evidence()));
    return text.append("\nFor all of it: bin/signalbox simulate --trace --seed " + seed)
        .append(options)
        .toString();
  }
}
