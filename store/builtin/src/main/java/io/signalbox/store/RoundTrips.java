package io.signalbox.store;

import io.signalbox.runtime.Loop;
import io.signalbox.store.layout.Layout;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * How long a node's pings take, which decides whether it is fit to lead. A change of leader costs
 * most when the store is busiest, so neither a peer that has just come back nor the work of leading
 * may pass for a difference between links (journal/measurements/failures-at-the-peak.md).
 */
final class RoundTrips {
  /** Times are kept as the worst of each of so many spans. */
  private static final int SPANS = 8;

  private static final int SPAN_TICKS = Gossip.ticks(Duration.ofMillis(250));

  /** A link is only as slow as in its third worst span, so one stall blames nobody. */
  private static final int FORGIVEN_SPANS = 2;

  /** A main loop that keeps a task waiting for longer is busy. */
  private static final int BUSY_MICROS = 5_000;

  /** A leader that stays busy for longer than a backlog lasts may have a worse machine. */
  private static final int MAX_BUSY_TICKS = Gossip.ticks(Duration.ofSeconds(30));

  private final Map<Integer, Times> byNode = new HashMap<>();
  private final Times ownWaits = new Times();
  private long ticks;
  private long busyTicks;
  private long excusedMicros;

  private final class Times {
    private final long[] worstMicros = new long[SPANS];
    private final long[] bestMicros = new long[SPANS];
    private int endedSpans;

    void note(long micros) {
      worstMicros[span()] = Math.max(worstMicros[span()], Math.max(1, micros));
      long best = bestMicros[span()];
      bestMicros[span()] = Math.max(1, best == 0 ? micros : Math.min(best, micros));
    }

    /** Tells whether nothing is left. */
    boolean beginSpan() {
      endedSpans = Math.min(SPANS, endedSpans + 1);
      worstMicros[span()] = 0;
      bestMicros[span()] = 0;
      return LongStream.of(worstMicros).sum() == 0;
    }

    long micros() {
      return LongStream.of(worstMicros).sorted().toArray()[SPANS - 1 - FORGIVEN_SPANS];
    }

    long leastMicros() {
      return LongStream.of(bestMicros).filter(it -> it > 0).min().orElse(0);
    }
  }

  void note(int node, long micros) {
    byNode.computeIfAbsent(node, _ -> new Times()).note(micros);
  }

  /** Goes the last part of a pong's way, which is through the node's main loop. */
  void timeOwnWait(Loop own, Loop main) {
    long sentNanos = own.nowNanos();
    main.execute(() -> own.execute(() -> ownWaits.note((own.nowNanos() - sentNanos) / 1000)));
  }

  void tick(boolean isLeading) {
    if (++ticks % SPAN_TICKS == 0) {
      byNode.values().removeIf(Times::beginSpan);
      ownWaits.beginSpan();
    }
    long waitMicros = isLeading ? ownWaits.micros() : 0;
    busyTicks = waitMicros > BUSY_MICROS ? busyTicks + 1 : 0;
    // A pong that just misses one turn of the loop waits for the next as well.
    excusedMicros = busyTicks <= MAX_BUSY_TICKS ? 2 * waitMicros : 0;
  }

  private int span() {
    return (int) (ticks / SPAN_TICKS % SPANS);
  }

  /** The time that it takes to hear back from a majority of the voters, or zero if unknown. */
  long toMajorityMicros(List<Integer> voters, Collection<Integer> audible, int self) {
    long[] micros = sorted(voters, audible, self, times -> times.micros() - excusedMicros);
    return micros.length == 0 ? 0 : micros[Math.min(micros.length, Layout.majority(voters)) - 1];
  }

  /** The same at the quickest, which tells of the distance and not of the load. */
  long leastToMajorityMicros(List<Integer> voters, Collection<Integer> audible, int self) {
    long[] micros = sorted(voters, audible, self, Times::leastMicros);
    return micros.length < Layout.majority(voters) ? 0 : micros[Layout.majority(voters) - 1];
  }

  private long[] sorted(
      List<Integer> voters, Collection<Integer> audible, int self, ToLongFunction<Times> micros) {
    LongStream.Builder known = LongStream.builder();
    for (int node : voters) {
      if (node == self) {
        known.add(0);
      } else if (audible.contains(node)
          && byNode.get(node) instanceof Times times
          && times.endedSpans == SPANS) {
        known.add(Math.max(1, micros.applyAsLong(times)));
      }
    }
    return known.build().sorted().toArray();
  }
}
