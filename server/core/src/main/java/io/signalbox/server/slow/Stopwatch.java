package io.signalbox.server.slow;

import java.util.Arrays;
import java.util.List;

/** Shares one request's time out among the {@link Stage}s. It can be used again and again. */
@SuppressWarnings("EnumOrdinal") // No number leaves this class.
public final class Stopwatch {
  private static final List<Stage> STAGES = List.of(Stage.values());

  private final long[] nanos = new long[STAGES.size()];
  private long beganNanos;
  private long endedNanos;

  public void start(long atNanos) {
    Arrays.fill(nanos, 0);
    beganNanos = atNanos;
    endedNanos = atNanos;
  }

  /** The time since the last lap went to the stage. An earlier moment counts as that lap's. */
  public void lap(Stage stage, long atNanos) {
    long spent = Math.max(0, atNanos - endedNanos);
    nanos[stage.ordinal()] += spent;
    endedNanos += spent;
  }

  public Stopwatch copy() {
    Stopwatch copy = new Stopwatch();
    System.arraycopy(nanos, 0, copy.nanos, 0, nanos.length);
    copy.beganNanos = beganNanos;
    copy.endedNanos = endedNanos;
    return copy;
  }

  public long totalNanos() {
    return endedNanos - beganNanos;
  }

  long nanos(Stage stage) {
    return nanos[stage.ordinal()];
  }

  long beganNanos() {
    return beganNanos;
  }

  long endedNanos() {
    return endedNanos;
  }

  Stage longest() {
    int longest = 0;
    for (int i = 1; i < nanos.length; i++) {
      longest = nanos[i] > nanos[longest] ? i : longest;
    }
    return STAGES.get(longest);
  }
}
