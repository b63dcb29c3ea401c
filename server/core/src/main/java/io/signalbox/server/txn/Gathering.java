package io.signalbox.server.txn;

import java.util.ArrayList;
import java.util.List;

/** Takes as much work as fits into one transaction. */
final class Gathering {
  /** One conflict costs each of them an attempt. */
  static final int MAX_UNRELATED_WORKS = 32;

  /** A heavier group may read so much that others should not wait for it. */
  private static final int MAX_LIGHT_BYTES = 8 << 10;

  final List<UnitOfWork> works = new ArrayList<>(4);

  private final TransactionRunner runner;
  private final int maxWorks;
  private int slots;
  private long bytes;
  private long minVersion;

  Gathering(TransactionRunner runner, int maxWorks) {
    this.runner = runner;
    this.maxWorks = maxWorks;
  }

  /** Tells whether there was room, as there is for any first one. */
  boolean add(UnitOfWork work) {
    int allSlots = slots + work.slots();
    long allBytes = bytes + work.weightBytes();
    if (!works.isEmpty()
        && (works.size() == maxWorks
            || allSlots > runner.maxSlots
            || allBytes > runner.tuning.groupCommitBytes())) {
      return false;
    }
    slots = allSlots;
    bytes = allBytes;
    minVersion = Math.max(minVersion, work.minVersion());
    return works.add(work);
  }

  long minVersion() {
    return minVersion;
  }

  boolean isLight() {
    return bytes <= MAX_LIGHT_BYTES;
  }
}
