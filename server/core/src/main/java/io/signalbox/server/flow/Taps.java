package io.signalbox.server.flow;

import io.signalbox.runtime.Loop;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One limit on one loop: a {@link Tap} for each of its rates. */
public final class Taps {
  final @Nullable Tap writes;
  final @Nullable Tap reads;
  final @Nullable Tap bytes;

  public Taps(Loop loop, Map<Rate, Bucket> buckets) {
    this.writes = tap(loop, buckets, Rate.WRITES);
    this.reads = tap(loop, buckets, Rate.READS);
    this.bytes = tap(loop, buckets, Rate.BYTES);
  }

  /** Brings the meters up to date, which no request does. */
  public void reportUse() {
    for (Tap tap : Arrays.asList(writes, reads, bytes)) {
      if (tap != null) {
        tap.reportUse();
      }
    }
  }

  private static @Nullable Tap tap(Loop loop, Map<Rate, Bucket> buckets, Rate rate) {
    return buckets.get(rate) instanceof Bucket bucket ? new Tap(loop, bucket, rate) : null;
  }
}
