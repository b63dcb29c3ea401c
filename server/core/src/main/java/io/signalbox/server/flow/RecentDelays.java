package io.signalbox.server.flow;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The delay that a probe, made ten times a second, has met several times in the last few seconds.
 * So it rises within a few probes, shows pauses that keep coming, and ignores a single stall.
 * Delays that did not come in a row count half, since a sound server has some of those too.
 */
public final class RecentDelays {
  public static final Duration SPAN = Duration.ofSeconds(6);

  /** A probe that took this long has kept the next from being made, and counts for that too. */
  private static final Duration LONG = Duration.ofMillis(100);

  /** More than any one probe counts for, unless it is a stall that recurs. */
  private static final int PROBES = 3;

  private static final Duration STALL = Duration.ofMillis(250);

  /** Stalls that are further apart hardly reach the slowest 1% of writes. */
  private static final Duration RECURRENCE = Duration.ofSeconds(30);

  private record Probe(long endedNanos, long nanos) {}

  private final Deque<Probe> probes = new ArrayDeque<>();
  private final boolean remembersStalls;
  private @Nullable Probe lastStall;

  public RecentDelays() {
    this(false);
  }

  private RecentDelays(boolean remembersStalls) {
    this.remembersStalls = remembersStalls;
  }

  /** For a server's own stalls: one that soon follows another is enough by itself. */
  public static RecentDelays ofOwnStalls() {
    return new RecentDelays(true);
  }

  public void add(long nanos, long nowNanos) {
    forget(nowNanos);
    probes.add(new Probe(nowNanos, nanos));
    if (nanos >= LONG.toNanos()) {
      probes.add(probes.getLast());
    }
    if (remembersStalls && nanos >= STALL.toNanos()) {
      if (lastStall != null && nowNanos - lastStall.endedNanos <= RECURRENCE.toNanos()) {
        probes.add(probes.getLast());
      }
      lastStall = probes.getLast();
    }
  }

  /** Zero until there have been a few probes. */
  public long nanos(long nowNanos) {
    forget(nowNanos);
    long[] longest = new long[PROBES];
    long last = 0;
    long beforeLast = 0;
    long inARow = 0;
    for (Probe probe : probes) {
      long nanos = probe.nanos;
      inARow = Math.max(inARow, Math.min(nanos, Math.min(last, beforeLast)));
      beforeLast = last;
      last = nanos;
      for (int place = 0; place < PROBES; place++) {
        long shorter = Math.min(nanos, longest[place]);
        longest[place] = Math.max(nanos, longest[place]);
        nanos = shorter;
      }
    }
    return Math.max(inARow, longest[PROBES - 1] / 2);
  }

  private void forget(long nowNanos) {
    while (!probes.isEmpty() && nowNanos - probes.getFirst().endedNanos > SPAN.toNanos()) {
      probes.remove();
    }
  }
}
