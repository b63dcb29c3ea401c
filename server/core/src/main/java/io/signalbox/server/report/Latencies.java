package io.signalbox.server.report;

import java.util.Arrays;

/** How long some requests took, in buckets that double. It belongs to one loop at a time. */
public final class Latencies {
  /** From 0.4 ms to 6.4 s. One bound is 25 ms, which is what the main job allows. */
  public static final int BOUNDS = 15;

  private static final long FIRST_BOUND_NANOS = 25_000_000 / 64;

  /** The last bucket has no bound. */
  private final long[] buckets = new long[BOUNDS + 1];

  /** A long would overflow within a year on a busy server. */
  private double sumNanos;

  private long minNanos = Long.MAX_VALUE;
  private long maxNanos;

  public static long boundNanos(int bucket) {
    return FIRST_BOUND_NANOS << bucket;
  }

  public void record(long nanos) {
    int bucket = Long.SIZE - Long.numberOfLeadingZeros((nanos - 1) / FIRST_BOUND_NANOS);
    buckets[Math.min(bucket, BOUNDS)]++;
    sumNanos += nanos;
    minNanos = Math.min(minNanos, nanos);
    maxNanos = Math.max(maxNanos, nanos);
  }

  /** Takes in all that the other has recorded, and returns itself. */
  public Latencies add(Latencies other) {
    Arrays.setAll(buckets, bucket -> buckets[bucket] + other.buckets[bucket]);
    sumNanos += other.sumNanos;
    minNanos = Math.min(minNanos, other.minNanos);
    maxNanos = Math.max(maxNanos, other.maxNanos);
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
