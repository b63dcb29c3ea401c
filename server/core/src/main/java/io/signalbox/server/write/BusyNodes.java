package io.signalbox.server.write;

import io.signalbox.server.schema.keys.Hashes;
import java.time.Duration;

/**
 * The nodes that one loop's batches have lately found others to be writing. A read of one would
 * most likely abort the writes around it, so a batch ends before it, and need not read anything to
 * know that. It may forget or mistake a node, which costs only time.
 */
final class BusyNodes {
  private static final int SLOTS = 4096;

  /** The store clock's, by which all time is counted here. */
  private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();

  /** A node is then looked at again, which costs the batch that does so some reads in vain. */
  private static final int TICKS_TO_FORGET = 50;

  /** A node that has been left alone for so many commits will most likely be for one more. */
  private static final int QUIET_COMMITS = 6;

  private final int[] hashes = new int[SLOTS];
  private final int[] untilTicks = new int[SLOTS];

  /** The watermark at each of the last ticks. */
  private final long[] versions = new long[32];

  private int ticks;
  private int lastUntilTick;
  private long quietSince;

  void onTick(long watermark, long commitNanos) {
    versions[Math.floorMod(++ticks, versions.length)] = watermark;
    int back = Math.clamp(QUIET_COMMITS * commitNanos / TICK_NANOS, 1, versions.length - 1);
    quietSince = versions[Math.floorMod(ticks - back, versions.length)];
  }

  /** A change through this version is too old to show that its node is busy. */
  long quietSince() {
    return quietSince;
  }

  void add(String path) {
    lastUntilTick = ticks + TICKS_TO_FORGET;
    hashes[slotOf(path)] = path.hashCode();
    untilTicks[slotOf(path)] = lastUntilTick;
  }

  boolean contains(String path) {
    return !isEmpty()
        && hashes[slotOf(path)] == path.hashCode()
        && untilTicks[slotOf(path)] - ticks > 0;
  }

  boolean isEmpty() {
    return lastUntilTick - ticks <= 0;
  }

  private static int slotOf(String path) {
    return (int) Hashes.mix(path.hashCode()) & (SLOTS - 1);
  }
}
