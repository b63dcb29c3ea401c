package io.signalbox.server.flow;

import io.signalbox.contract.Limits;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.time.InstantSource;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A room for sessions' batches. All that is under way shares the loop and the store, so a newcomer
 * waits for it. And the longer work is under way, the more it conflicts. So once in each round trip
 * the room is resized towards the size at which a batch takes the target time. That is at least
 * twice the {@link BaseTime}, which no size would shorten.
 */
final class AdaptiveWindow extends AdmissionWindow {
  /** What a pipeline's batch may always take: under half the p99 that modest clients want. */
  static final long MIN_CAREFUL_NANOS = Duration.ofMillis(10).toNanos();

  /** About what a quick store needs at its peak. Less would throttle it early. */
  private static final long PATIENT_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * There is always room for 10 MB a second, which is some 15,000 pipelined writes, unless even the
   * patient target is missed.
   */
  private static final long FLOOR_NANOS_A_BYTE = 100;

  /** The room goes down to this part of that in a lull. */
  private static final int LULL_DIVISOR = 4;

  /** A probe leaves this part of the room. */
  private static final int PROBE_DIVISOR = 8;

  /** A batch may take this part of what is free, so pipelines are shortened before any waits. */
  private static final int BATCH_DIVISOR = 4;

  /** Some three dozen small writes, without which a backlog would pay a commit for each. */
  private static final int MIN_BATCH_BYTES = 16 << 10;

  /** One round trip that takes so many times too long met an outage, which leaves a backlog. */
  private static final int STALL_FACTOR = 5;

  /** Batches that take so long have met an outage, however many do. */
  private static final long OUTAGE_NANOS = Limits.VERSION_LIFETIME.toNanos() / 2;

  /** For how many round trips a modest client is remembered. */
  private static final int ROUNDS_OF_CARE = 256;

  private static final int RECENT_BATCHES = 128;

  /** How many a loop has. */
  static final int COUNT = 4;

  /** How things stood when a probe of the {@link BaseTime} began. */
  private record Probe(long capacityBytes, long nanos) {}

  /**
   * @param firstBytes it grows past this only while it is used
   * @param quickMaxBytes and past this only over a slow store, in proportion to its base time
   */
  record Sizes(long firstBytes, long quickMaxBytes, long maxBytes) {}

  final int number;
  private final long firstBytes;
  private final long quickMaxBytes;
  private final long maxBytes;

  /** Null unless this one is for pipelines. */
  private final @Nullable AdaptiveWindow shortBatches;

  private final LongSupplier usualNanos;
  private final Lulls lulls;
  private final BaseTime baseTime;

  /** What a batch took before the lull, or zero if there is none, and the capacity then. */
  private long nanosBeforeLull;

  private long bytesBeforeLull;

  /** What short writes are charged for the heap. However slow the store, this bounds them. */
  long heldBytes;

  private @Nullable Probe probe;
  private boolean isAtFloor;
  private long resizedNanos;
  private long lastTookNanos;
  private long recentNanos;
  private long roundNanos;
  private int roundBatches;
  private int roundsOfCare;
  private boolean isStalled;

  /**
   * Beside {@linkplain #noteModest modest clients} the target is twice what a batch takes in a
   * {@linkplain Lulls lull}, or else usually.
   */
  AdaptiveWindow(
      Loop loop,
      InstantSource wallClock,
      int number,
      Sizes sizes,
      @Nullable AdaptiveWindow shortBatches,
      LongSupplier usualNanos) {
    super(loop, sizes.firstBytes);
    this.number = number;
    this.firstBytes = sizes.firstBytes;
    this.quickMaxBytes = sizes.quickMaxBytes;
    this.maxBytes = sizes.maxBytes;
    this.shortBatches = shortBatches;
    this.usualNanos = usualNanos;
    this.baseTime = new BaseTime(wallClock, loop.nowNanos());
    this.lulls = new Lulls(wallClock);
    this.resizedNanos = loop.nowNanos();
  }

  @Override
  boolean hasRoom() {
    return super.hasRoom() && heldBytes < quickMaxBytes;
  }

  @Override
  boolean hasMemory() {
    return usedBytes < maxBytes && heldBytes < quickMaxBytes;
  }

  /** A few clients that are due need not even wait for work to end. */
  boolean admitsAhead(long due) {
    return dueAfter(due) == dueAfter(0)
        && usedBytes < capacityBytes + quickMaxBytes / 16
        && heldBytes < quickMaxBytes + quickMaxBytes / 16;
  }

  int maxBatchBytes() {
    // Large calls that went one by one would never come here to show that it may grow again.
    long freeBytes =
        usedBytes == 0 && !hasWaiting()
            ? Math.max(capacityBytes, firstBytes)
            : capacityBytes - usedBytes;
    return (int) Math.max(MIN_BATCH_BYTES, freeBytes / BATCH_DIVISOR);
  }

  boolean isSlack() {
    return usedBytes < Math.min(capacityBytes, firstBytes) * 2 / 3;
  }

  boolean isPastFirstSize() {
    return usedBytes > firstBytes;
  }

  /** Whether it matters how long work takes. */
  boolean isTiming() {
    return capacityBytes != firstBytes || usedBytes >= firstBytes / 2;
  }

  /** So much of the bytes as this room has free, once half of it is taken. */
  long inProportion(long bytes) {
    return bytes * Math.clamp(2 * (capacityBytes - usedBytes), 0, capacityBytes) / capacityBytes;
  }

  /** About how long a batch that begins now will take. */
  long recentNanos() {
    return recentNanos;
  }

  void noteModest() {
    roundsOfCare = ROUNDS_OF_CARE;
  }

  /** A batch is about to leave. Only one that began since the last resizing shows its effect. */
  void noteTime(long beganNanos, long nowNanos) {
    long tookNanos = Math.max(1, nowNanos - beganNanos);
    roundNanos += tookNanos;
    roundBatches++;
    recentNanos += (Math.min(tookNanos, OUTAGE_NANOS) - recentNanos) / RECENT_BATCHES;
    if (baseTime.beginsSecond(nowNanos) && probe == null && nanosBeforeLull == 0) {
      probeIfDue(tookNanos);
    }
    if (beganNanos - resizedNanos < 0) {
      return;
    }
    if (probe == null) {
      endRound(tookNanos, nowNanos);
    } else if (nowNanos - resizedNanos >= probe.nanos) {
      endProbe(probe, tookNanos, nowNanos);
    }
    lastTookNanos = tookNanos;
    roundNanos = 0;
    roundBatches = 0;
  }

  /** A probe lasts for two round trips: one for the queues of all loops to drain, and one more. */
  private void probeIfDue(long tookNanos) {
    // One slow round trip may have met an outage, and one slow batch a conflict.
    long slowNanos = Math.min(tookNanos, lastTookNanos);
    boolean isHeldBack = usedBytes > capacityBytes * 3 / 4 && slowNanos > 2 * BaseTime.MIN_NANOS;
    if (slowNanos < OUTAGE_NANOS && baseTime.beginsProbe(isHeldBack, slowNanos > patientNanos())) {
      long nanos =
          Math.min(Math.max(tookNanos, lastTookNanos), 2 * Math.min(slowNanos, BaseTime.MAX_NANOS));
      probe = new Probe(capacityBytes, nanos);
      capacityBytes = Math.ceilDiv(capacityBytes, PROBE_DIVISOR);
      resizedNanos = baseTime.secondBeganNanos() + nanos;
    }
  }

  private void endProbe(Probe before, long tookNanos, long nowNanos) {
    probe = null;
    boolean hasShrunkInVain = tookNanos > patientNanos() && tookNanos > before.nanos / 2;
    baseTime.noteProbed(tookNanos);
    lulls.noteQuiet(tookNanos);
    long bytes = before.capacityBytes * Math.min(targetNanos(), 2 * before.nanos) / before.nanos;
    capacityBytes =
        Math.clamp(bytes, hasShrunkInVain ? firstBytes : floorBytes(tookNanos), mostBytes());
    // The first batches find the queues empty, and show nothing.
    resizedNanos = nowNanos + before.nanos;
  }

  /** No pipeline's batch is quicker than a short one, whose window may have probed first. */
  private long baseNanos() {
    return Math.max(baseTime.nanos(), shortBatches == null ? 0 : shortBatches.baseNanos());
  }

  private long mostBytes() {
    return Math.clamp(quickMaxBytes * baseNanos() / BaseTime.MIN_NANOS, quickMaxBytes, maxBytes);
  }

  private void endRound(long tookNanos, long nowNanos) {
    resizedNanos = nowNanos;
    baseTime.noteRound(roundNanos / roundBatches);
    roundsOfCare = Math.max(0, roundsOfCare - 1);
    boolean isTimeForLull = roundsOfCare > 0 && lulls.note(tookNanos, isAtFloor);
    if (nanosBeforeLull == 0) {
      // The first of a round to end is its quickest, and a modest client is seldom so lucky.
      long meanNanos = Math.max(tookNanos, roundsOfCare > 0 ? roundNanos / roundBatches : 0);
      if (isTimeForLull && needsLull(meanNanos)) {
        bytesBeforeLull = capacityBytes;
        nanosBeforeLull = meanNanos;
      } else {
        resize(meanNanos);
      }
    }
    if (nanosBeforeLull > 0) {
      goOnWithLull(isTimeForLull, tookNanos, nowNanos);
    }
  }

  private void resize(long tookNanos) {
    boolean wasStalled = isStalled;
    isStalled = tookNanos > STALL_FACTOR * targetNanos();
    if (isStalled && !wasStalled) {
      return;
    }
    // A lone batch leaves the loop idle for most of its time, so it is not to blame.
    double factor = isShared() ? Math.min(2, (1 + (double) targetNanos() / tookNanos) / 2) : 2;
    boolean isIdle = usedBytes < capacityBytes / (2 * BATCH_DIVISOR);
    long mostBytes = isIdle ? Math.clamp(capacityBytes, firstBytes, mostBytes()) : mostBytes();
    capacityBytes = Math.clamp((long) (factor * capacityBytes), floorBytes(tookNanos), mostBytes);
    isAtFloor = capacityBytes == floorBytes(tookNanos);
    if (isIdle && !hasWaiting()) {
      lulls.forget();
    }
  }

  private long targetNanos() {
    long quietNanos = lulls.quietNanos() > 0 ? lulls.quietNanos() : usualNanos.getAsLong();
    return roundsOfCare > 0 && !isStoreSlow()
        ? Math.clamp(2 * quietNanos, MIN_CAREFUL_NANOS, PATIENT_NANOS)
        : patientNanos();
  }

  /** A lull is too short to measure such a store. */
  private boolean isStoreSlow() {
    return patientNanos() > PATIENT_NANOS;
  }

  private long patientNanos() {
    return Math.max(PATIENT_NANOS, 2 * baseNanos());
  }

  /** Less room shortens no slow disk's sync, so only modest clients are a reason for it then. */
  private long floorBytes(long tookNanos) {
    long slowNanos = roundsOfCare > 0 ? 0 : tookNanos - PATIENT_NANOS;
    long nanos = Math.max(Math.min(tookNanos, PATIENT_NANOS), slowNanos);
    return Math.min(firstBytes, Math.ceilDiv(nanos, FLOOR_NANOS_A_BYTE));
  }

  /** A target that a lull has raised may rest on other loops' queues, so the next one checks it. */
  private boolean needsLull(long tookNanos) {
    if (isStoreSlow()) {
      return false;
    }
    boolean meetsLeastTarget = targetNanos() == MIN_CAREFUL_NANOS && !isAtFloor;
    return (!meetsLeastTarget && Lulls.hideIn(tookNanos * roundsWaiting()))
        || (hasWaiting() && lulls.quietNanos() > 2 * usualNanos.getAsLong());
  }

  private void goOnWithLull(boolean goesOn, long tookNanos, long nowNanos) {
    isAtFloor = goesOn;
    if (goesOn) {
      capacityBytes = Math.ceilDiv(floorBytes(tookNanos), LULL_DIVISOR);
    } else {
      long bytes = bytesBeforeLull * targetNanos() / nanosBeforeLull;
      capacityBytes = Math.clamp(bytes, floorBytes(tookNanos), mostBytes());
      nanosBeforeLull = 0;
      // The first batches find the queues empty, and show nothing.
      resizedNanos = nowNanos + targetNanos();
    }
  }
}
