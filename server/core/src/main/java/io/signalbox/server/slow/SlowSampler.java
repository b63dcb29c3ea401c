package io.signalbox.server.slow;

import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Keeps one loop's slowest requests of a second, and counts the others, which costs them no
 * allocation. Those that were longest in one stage compete only with each other, so that a client
 * under a limit hides nobody else's trouble.
 */
public final class SlowSampler {
  private static final Duration SPAN = Duration.ofSeconds(1);
  private static final int MAX_OF_A_STAGE = 10;

  /** In a growing backlog each request is the slowest yet, so it must be slower by this part. */
  private static final int MARGIN = 32;

  private static final class Slowest {
    final PriorityQueue<Sample> samples =
        new PriorityQueue<>(Comparator.comparingLong(it -> it.times().totalNanos()));
    long others;
  }

  private final Loop loop;
  private final Map<Stage, Slowest> byStage = new EnumMap<>(Stage.class);
  private long thresholdNanos = Long.MAX_VALUE;
  private Consumer<List<Sample>> log = _ -> {};

  public SlowSampler(Loop loop) {
    this.loop = loop;
  }

  /** No request is slow until this has been called, or while the threshold is zero. */
  public void reportTo(Consumer<List<Sample>> log, Duration threshold) {
    this.log = log;
    this.thresholdNanos = threshold.isZero() ? Long.MAX_VALUE : threshold.toNanos();
  }

  public boolean isOn() {
    return thresholdNanos != Long.MAX_VALUE;
  }

  public boolean isSlow(long nanos) {
    return nanos >= thresholdNanos;
  }

  /** Counts a slow request as left out, or else tells that it is to be {@linkplain #keep kept}. */
  public boolean makesRoomFor(Stopwatch times) {
    if (byStage.isEmpty()) {
      loop.schedule(SPAN, this::handOver);
    }
    Slowest slowest = byStage.computeIfAbsent(times.longest(), _ -> new Slowest());
    if (slowest.samples.size() < MAX_OF_A_STAGE) {
      return true;
    }
    slowest.others++;
    long leastNanos = slowest.samples.element().times().totalNanos();
    boolean displaces = times.totalNanos() > leastNanos + leastNanos / MARGIN;
    if (displaces) {
      slowest.samples.remove();
    }
    return displaces;
  }

  public void keep(Sample sample) {
    byStage.computeIfAbsent(sample.times().longest(), _ -> new Slowest()).samples.add(sample);
  }

  private void handOver() {
    List<Sample> all = new ArrayList<>();
    for (Slowest slowest : byStage.values()) {
      slowest.samples.element().others = slowest.others;
      all.addAll(slowest.samples);
    }
    byStage.clear();
    log.accept(all);
  }
}
