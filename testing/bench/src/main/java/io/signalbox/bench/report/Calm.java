package io.signalbox.bench.report;

import java.util.List;

/** The rule by which a service has got over a fault: a second's p99 is under twice the usual. */
public record Calm(double usualP99Ms) {
  /** What is usual is the median of these seconds. */
  public static Calm of(List<Double> p99sMs) {
    return new Calm(p99sMs.stream().sorted().toList().get(p99sMs.size() / 2));
  }

  /** A second's p99 is the worse of the two. One in which no write ended is as bad as can be. */
  public static double p99Of(Latency writes, Latency reads) {
    return writes.count() == 0 ? Double.POSITIVE_INFINITY : Math.max(writes.p99Ms(), reads.p99Ms());
  }

  public boolean holdsAt(double p99Ms) {
    return p99Ms < 2 * usualP99Ms && !Latency.isFailure(p99Ms);
  }
}
