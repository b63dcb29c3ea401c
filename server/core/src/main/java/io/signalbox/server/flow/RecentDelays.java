package io.signalbox.server.flow;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The delay that a probe, made ten times a second, has met several times in the last few seconds.
 * So it rises within a few probes, shows pauses that keep coming, and ignores a single stall.
 * Delays that did not come in a row count half, since a sound server has some of those too.
 */
public final class RecentDelays {
  public static final Duration SPAN = Duration.ofSeconds(6);
  public static final Duration LONGEST_SPAN = Duration.ofSeconds(30);

  /** A probe that took this long has kept the next from being made, and counts for that too. */
  private static final Duration LONG = Duration.ofMillis(100);

  /** More than any one probe counts for. */
  private static final int PROBES = 3;

  /** Stalls that take a smaller share of the time hardly reach the slowest 1% of writes. */
  private static final int SPAN_PER_STALL = 60;

  private record Probe(long nanos, long expiresNanos) {}

  private final Deque<Probe> probes = new ArrayDeque<>();
  private final Duration longestSpan;

  /** For a delay that all servers may share, and that makes them look alike while it counts. */
  public RecentDelays() {
    this(SPAN);
  }

  private RecentDelays(Duration longestSpan) {
    this.longestSpan = longestSpan;
  }

  /** For a server's own stalls. The longer one was, the longer it counts, up to half a minute. */
  public static RecentDelays ofOwnStalls() {
    return new RecentDelays(LONGEST_SPAN);
  }

  public void add(long nanos, long nowNanos) {
    forget(nowNanos);
    long spanNanos = Math.clamp(SPAN_PER_STALL * nanos, SPAN.toNanos(), longestSpan.toNanos());
    probes.add(new Probe(nanos, nowNanos + spanNanos));
    if (nanos >= LONG.toNanos()) {
      probes.add(probes.getLast());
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
    probes.removeIf(probe -> nowNanos - probe.expiresNanos > 0);
  }
}
