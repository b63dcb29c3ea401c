package io.signalbox.store.disk;

import io.signalbox.runtime.Loop;
import java.util.stream.LongStream;

/**
 * How long a log's syncs have lately taken, by which a slow disk is told from a sound one.
 *
 * <p>The mean is over time, not over syncs, because that is how transactions meet the disk. One
 * that is held to a rate is quick for most syncs, and yet spends much of each second in a few
 * stalls.
 */
final class SyncTimes {
  /** About how far back the mean sync looks. */
  private static final double MEAN_SPAN_MICROS = 2_000_000;

  /**
   * Caps a sync's length and its weight, so that one stall, however long, moves the mean by less
   * than the margin that marks a slow disk.
   */
  private static final int MAX_COUNTED_MICROS = 40_000;

  /** A sync that has not ended after this long counts for all of its length, while it lasts. */
  private static final int HUNG_MICROS = 2_000_000;

  /** A few stalls in a row are not yet most of this many syncs. */
  private static final int RECENT_SYNCS = 7;

  private final Loop loop;
  private final long[] recentMicros = new long[RECENT_SYNCS];
  private int oldest;
  private volatile long slowMicros;
  private double meanMicros = 100;
  private long lastSyncNanos;
  private boolean syncing;
  private long beganNanos;

  SyncTimes(Loop loop) {
    this.loop = loop;
    this.lastSyncNanos = loop.nowNanos();
  }

  long meanMicros() {
    long waitedMicros = syncing ? (loop.nowNanos() - beganNanos) / 1000 : 0;
    return waitedMicros > HUNG_MICROS ? waitedMicros : Math.round(meanMicros);
  }

  /** What most of the last syncs took, if the mean would hide that, or else zero. From any loop. */
  long slowMicros() {
    return slowMicros;
  }

  void begin() {
    syncing = true;
    beganNanos = loop.nowNanos();
  }

  /** A sync that took this long has just ended. */
  void end(long micros) {
    syncing = false;
    long nowNanos = loop.nowNanos();
    double weight =
        Math.clamp((nowNanos - lastSyncNanos) / 1000.0, 0, MAX_COUNTED_MICROS) / MEAN_SPAN_MICROS;
    meanMicros += weight * (Math.clamp(micros, 0, MAX_COUNTED_MICROS) - meanMicros);
    lastSyncNanos = nowNanos;
    recentMicros[oldest] = micros;
    oldest = (oldest + 1) % RECENT_SYNCS;
    if (micros > MAX_COUNTED_MICROS || slowMicros > 0) {
      long medianMicros = LongStream.of(recentMicros).sorted().toArray()[RECENT_SYNCS / 2];
      slowMicros = medianMicros > MAX_COUNTED_MICROS ? medianMicros : 0;
    }
  }
}
