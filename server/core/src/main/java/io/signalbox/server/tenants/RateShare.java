package io.signalbox.server.tenants;

import io.signalbox.server.flow.Bucket;
import java.util.List;

/**
 * Finds one server's share of one rate, from what it and the others have been using.
 *
 * <p>Servers that use little keep what they use, and the rest is split evenly among the others. A
 * share is never more than an even part or twice the latest use, so a flood that begins at all
 * servers together finds no more than the rate. What gets through above the rate all the same,
 * while news of it is on its way, is taken from later shares.
 */
final class RateShare {
  /** Over which use is averaged. */
  private static final double SMOOTHING_SECONDS = 0.2;

  /** With so many seconds' worth of excess, next to nothing is left to share. */
  private static final double MAX_EXCESS_SECONDS = 3;

  private static final double LEAST_FRACTION = 0.05;
  private static final int GROWTH = 2;

  private final Bucket bucket;
  private long sampledNanos;
  private long sharedNanos;
  private double latestUse;
  private double use;
  private double excess;

  RateShare(Bucket bucket, long nowNanos) {
    this.bucket = bucket;
    this.sampledNanos = nowNanos;
    this.sharedNanos = nowNanos;
  }

  /** This server's use for a second, or zero if that is too little to tell so many servers of. */
  float sample(int servers, long nowNanos) {
    double seconds = (nowNanos - sampledNanos) / 1e9;
    if (seconds > 0) {
      sampledNanos = nowNanos;
      latestUse = bucket.takeInflow(nowNanos) / seconds;
      use += (latestUse - use) * -Math.expm1(-seconds / SMOOTHING_SECONDS);
    }
    return use * servers * 100 < bucket.perSecond() ? 0 : (float) Math.max(use, latestUse);
  }

  /** Sets the bucket's share, given the use of those other servers that have told of any. */
  void share(List<Float> others, int servers, long nowNanos) {
    double rate = bucket.perSecond();
    double total = use + others.stream().mapToDouble(it -> it).sum();
    double maxExcess = MAX_EXCESS_SECONDS * rate;
    excess = Math.clamp(excess + (total - rate) * (nowNanos - sharedNanos) / 1e9, 0, maxExcess);
    sharedNanos = nowNanos;
    double left = rate * Math.max(LEAST_FRACTION, 1 - excess / maxExcess);
    int sharers = others.size() + 1;
    for (float other : others.stream().sorted().toList()) {
      if (other < left / sharers) {
        left -= other;
        sharers--;
      }
    }
    double most = Math.max(rate / servers, GROWTH * Math.max(use, latestUse));
    bucket.setShare(Math.min(left / sharers, most), Math.max(rate / servers, use / 2), nowNanos);
  }
}
