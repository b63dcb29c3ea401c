package io.signalbox.server.report;

import java.util.Arrays;

/** How long some requests took, in buckets that double. It belongs to one loop at a time. */
public final class Latencies {
  /** From 0.4 ms to 6.4 s. One bound is 25 ms, which is what the main job allows. */
  public static final int BOUNDS = 15;

  private static final long FIRST_BOUND_NANOS = 25_000_000 / 64;

  /** A tick is about a second. */
  private static final int TICK_BITS = 30;

  private static final int TICKS = 32;

  /** The last bucket has no bound. */
  private final long[] buckets = new long[BOUNDS + 1];

  /** A long would overflow within a year on a busy server. */
  private double sumNanos;

  private long minNanos = Long.MAX_VALUE;
  private long maxNanos;

  /** The slowest of each of the latest ticks, at its number's place. */
  private final long[] peaks = new long[TICKS];

  private final long[] peakTicks = new long[TICKS];

  public static long boundNanos(int bucket) {
    return FIRST_BOUND_NANOS << bucket;
  }

  public void record(long nanos, long nowNanos) {
    int bucket = Long.SIZE - Long.numberOfLeadingZeros((nanos - 1) / FIRST_BOUND_NANOS);
    buckets[Math.min(bucket, BOUNDS)]++;
    sumNanos += nanos;
    minNanos = Math.min(minNanos, nanos);
    maxNanos = Math.max(maxNanos, nanos);
    notePeak(nowNanos >> TICK_BITS, nanos);
  }

  private void notePeak(long tick, long nanos) {
    int place = Math.floorMod(tick, TICKS);
    if (peaks[place] == 0 || tick > peakTicks[place]) {
      peakTicks[place] = tick;
      peaks[place] = nanos;
    } else if (tick == peakTicks[place]) {
      peaks[place] = Math.max(peaks[place], nanos);
    }
  }

  /** The slowest request of each of the latest ticks, the present one first. */
  public long[] peaks(long nowNanos) {
    long[] latest = new long[TICKS];
    Arrays.setAll(
        latest,
        age -> {
          long tick = (nowNanos >> TICK_BITS) - age;
          int place = Math.floorMod(tick, TICKS);
          return peakTicks[place] == tick ? peaks[place] : 0;
        });
    return latest;
  }

  /** What no request took more than since an earlier moment, by the {@link #peaks} of now. */
  public static long slowestNanos(long[] peaks, long sinceNanos, long nowNanos) {
    long ticks = (nowNanos >> TICK_BITS) - (sinceNanos >> TICK_BITS) + 1;
    return ticks > peaks.length
        ? Long.MAX_VALUE
        : Arrays.stream(peaks).limit(Math.max(0, ticks)).max().orElse(0);
  }

  /** Takes in all that the other has recorded, and returns itself. */
  public Latencies add(Latencies other) {
    Arrays.setAll(buckets, bucket -> buckets[bucket] + other.buckets[bucket]);
    sumNanos += other.sumNanos;
    minNanos = Math.min(minNanos, other.minNanos);
    maxNanos = Math.max(maxNanos, other.maxNanos);
    for (int place = 0; place < TICKS; place++) {
      if (other.peaks[place] > 0) {
        notePeak(other.peakTicks[place], other.peaks[place]);
      }
    }
    return this;
  }

  public long[] buckets() {
    return buckets.clone();
  }

  public long count() {
    return Arrays.stream(buckets).sum();
  }

  public double sumNanos() {
    return sumNanos;
  }

  public long minNanos() {
    return Math.min(minNanos, maxNanos);
  }

  public long meanNanos() {
    return (long) (sumNanos / Math.max(1, count()));
  }

  public long maxNanos() {
    return maxNanos;
  }
}
