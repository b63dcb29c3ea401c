package io.signalbox.server.flow;

import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * A room for sessions' batches. All that is under way shares the loop and the store, so a newcomer
 * waits for it. And the longer work is under way, the more it conflicts. So once in each round trip
 * the room is resized towards the size at which a batch takes the target time.
 */
final class OrdinaryRoom extends Room {
  /** About what a store on a slow network needs at its peak. Less would throttle it early. */
  private static final long PATIENT_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * A store may be slow by nature. So there is always room for 10 MB a second, which is some 15,000
   * pipelined writes, unless even the patient target is missed.
   */
  private static final long FLOOR_NANOS_A_BYTE = 100;

  /** A batch may take this part of what is free, so pipelines are shortened before any waits. */
  private static final int BATCH_DIVISOR = 4;

  /** Some three dozen small writes, without which a backlog would pay a commit for each. */
  private static final int MIN_BATCH_BYTES = 16 << 10;

  /** One round trip that takes so many times too long met an outage, which leaves a backlog. */
  private static final int STALL_FACTOR = 5;

  /** For how many round trips a modest client is remembered. */
  private static final int ROUNDS_OF_CARE = 256;

  /** How many a loop has. */
  static final int COUNT = 4;

  final int number;

  /** It grows past this only while it is used. */
  private final long firstBytes;

  private final long maxBytes;
  private final LongSupplier carefulNanos;
  private long resizedNanos;
  private int roundsOfCare;
  private boolean isStalled;

  /** The target is {@code carefulNanos} while there are {@linkplain #noteModest modest clients}. */
  OrdinaryRoom(Loop loop, int number, long firstBytes, long maxBytes, LongSupplier carefulNanos) {
    super(loop, firstBytes);
    this.number = number;
    this.firstBytes = firstBytes;
    this.maxBytes = maxBytes;
    this.carefulNanos = carefulNanos;
    this.resizedNanos = loop.nowNanos();
  }

  /** A few clients that are due need not even wait for work to end. */
  boolean admitsAhead(long due) {
    return dueAfter(due) == dueAfter(0) && usedBytes < capacityBytes + maxBytes / 16;
  }

  int maxBatchBytes() {
    return (int) Math.max(MIN_BATCH_BYTES, (capacityBytes - usedBytes) / BATCH_DIVISOR);
  }

  boolean isSlack() {
    return usedBytes < capacityBytes * 2 / 3;
  }

  /** Whether it matters how long work takes. */
  boolean isTiming() {
    return capacityBytes < maxBytes || usedBytes >= capacityBytes / 2;
  }

  /** So much of the bytes as this room has free, once half of it is taken. */
  long inProportion(long bytes) {
    return bytes * Math.clamp(2 * (capacityBytes - usedBytes), 0, capacityBytes) / capacityBytes;
  }

  void noteModest() {
    roundsOfCare = ROUNDS_OF_CARE;
  }

  /** A batch is about to leave. Only one that began since the last resizing shows its effect. */
  void noteTime(long beganNanos, long nowNanos) {
    if (beganNanos - resizedNanos < 0) {
      return;
    }
    resizedNanos = nowNanos;
    roundsOfCare = Math.max(0, roundsOfCare - 1);
    long tookNanos = Math.max(1, nowNanos - beganNanos);
    long targetNanos =
        roundsOfCare > 0 ? Math.min(carefulNanos.getAsLong(), PATIENT_NANOS) : PATIENT_NANOS;
    boolean wasStalled = isStalled;
    isStalled = tookNanos > STALL_FACTOR * targetNanos;
    if (isStalled && !wasStalled) {
      return;
    }
    // A lone batch leaves the loop idle for most of its time, so it is not to blame.
    double factor = isShared() ? Math.min(2, (1 + (double) targetNanos / tookNanos) / 2) : 2;
    boolean isIdle = usedBytes < capacityBytes / (2 * BATCH_DIVISOR);
    long mostBytes = isIdle ? Math.max(capacityBytes, firstBytes) : maxBytes;
    long floorBytes = Math.min(tookNanos, PATIENT_NANOS) / FLOOR_NANOS_A_BYTE;
    capacityBytes = Math.clamp((long) (factor * capacityBytes), floorBytes, mostBytes);
  }
}
