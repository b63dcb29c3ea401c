package io.signalbox.server.flow;

import java.time.Duration;
import java.time.InstantSource;

/**
 * What a trip to the store takes without the queue that the servers cause there. Only sending less
 * tells that queue from distance or slowness. So windows that see a wait <i>probe</i>: they hold
 * back at the start of a second, and the trips that begin once the queue has drained give the base.
 * They go by the wall clock, or each would take the others' queue for distance.
 *
 * <p>It is a mean, since some parts of a store may be further away than others.
 */
final class BaseTrip {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** A probe drains for as long as a trip takes, and at least this. Then it times for this. */
  private static final long STEP_NANOS = PERIOD.toNanos() / 8;

  private static final long MAX_DRAIN_NANOS = PERIOD.toNanos() / 2;

  /** A slower trip is taken for a queue. Work that makes ten in a row still has its version. */
  private static final long MAX_NANOS = Duration.ofMillis(300).toNanos();

  /** A wait below this, or below a quarter of a version's time, is not worth a probe. */
  private static final long SLIGHT_NANOS = Duration.ofMillis(10).toNanos();

  /** A long base may hide a queue, so it is probed once in so many periods without any wait. */
  private static final int PERIODS_TO_RECHECK = 8;

  /** One that stopped as soon as it saw no wait would leave its queue in the others' probes. */
  private static final int PROBES_TO_AGREE = 3;

  /** A slower version moves their time by this part of the difference. */
  private static final int SMOOTHING = 8;

  private final InstantSource wallClock;
  private final Mean inPeriod = new Mean();
  private final Mean beforeDrain = new Mean();
  private final Mean afterDrain = new Mean();
  private long nanos = MAX_NANOS;

  /** About the least that a fresh version takes. It waits behind no query, but may go less far. */
  private long versionNanos;

  private long drainNanos;
  private long period;
  private long periodBeganNanos;
  private int probesLeft;
  private boolean hasProbe;

  /** Whether this period has given a base, or had so much work that the last one must stand. */
  private boolean isCurrent;

  /** If so, the next trip gives the base. */
  private boolean isUnknown = true;

  BaseTrip(InstantSource wallClock) {
    this.wallClock = wallClock;
  }

  long nanos() {
    return nanos;
  }

  long versionNanos() {
    return versionNanos;
  }

  boolean isProbing(long nowNanos) {
    turnPeriod(nowNanos);
    return hasProbe && nowNanos - periodBeganNanos < drainNanos + STEP_NANOS;
  }

  /** Whether a trip that began then may have had less company than usual. */
  boolean wasProbing(long sentNanos) {
    return hasProbe
        && sentNanos - periodBeganNanos >= 0
        && sentNanos - periodBeganNanos < drainNanos + STEP_NANOS;
  }

  void noteVersion(long tookNanos) {
    long risenNanos = versionNanos + (tookNanos - versionNanos) / SMOOTHING;
    versionNanos = versionNanos == 0 ? tookNanos : Math.min(tookNanos, risenNanos);
    versionNanos = Math.min(versionNanos, MAX_NANOS);
  }

  void noteBusy() {
    isCurrent = true;
  }

  void noteAnswer(long sentNanos, long nowNanos) {
    turnPeriod(nowNanos);
    long tookNanos = nowNanos - sentNanos;
    inPeriod.add(tookNanos);
    if (isUnknown) {
      isUnknown = false;
      nanos = Math.min(tookNanos, MAX_NANOS);
      probesLeft = PROBES_TO_AGREE;
    }
    if (sentNanos - periodBeganNanos < 0) {
      beforeDrain.add(tookNanos);
    } else if (sentNanos - periodBeganNanos >= drainNanos + STEP_NANOS) {
      adopt();
    } else if (sentNanos - periodBeganNanos >= drainNanos / 2) {
      if (sentNanos - periodBeganNanos < drainNanos) {
        // The last of these counts, since long trips may leave none to begin after the drain.
        afterDrain.take();
      }
      afterDrain.add(tookNanos);
    }
  }

  /**
   * Only a probe may raise it, or it would follow a queue that grows slowly. Distance is the same
   * with less room. If trips have changed, some queue may be left, so it rises only a little.
   */
  private void adopt() {
    if (!afterDrain.isEmpty()) {
      long meanNanos = afterDrain.take();
      long changeNanos = Math.abs(beforeDrain.take() - meanNanos);
      boolean isSteady = changeNanos <= Math.max(SLIGHT_NANOS, versionNanos / 4);
      long mostNanos = !hasProbe ? nanos : isSteady ? MAX_NANOS : nanos + SLIGHT_NANOS;
      long found = Math.min(meanNanos, Math.min(mostNanos, MAX_NANOS));
      noteTrip(found);
      nanos = found;
      isCurrent = true;
    }
  }

  private void noteTrip(long meanNanos) {
    if (exceeds(meanNanos, nanos)) {
      probesLeft = PROBES_TO_AGREE;
    }
  }

  private boolean exceeds(long meanNanos, long leastNanos) {
    return meanNanos - leastNanos > Math.max(SLIGHT_NANOS, versionNanos / 4);
  }

  private void turnPeriod(long nowNanos) {
    long millis = wallClock.millis();
    long next = Math.floorDiv(millis, PERIOD.toMillis());
    if (next == period) {
      return;
    }

    adopt();
    isUnknown |= !isCurrent || next != period + 1;
    long meanNanos = inPeriod.take();
    beforeDrain.take();
    boolean mayBeQueue = exceeds(meanNanos, versionNanos);
    if (!mayBeQueue && meanNanos > nanos) {
      nanos = Math.clamp(Math.min(meanNanos, versionNanos), nanos, MAX_NANOS);
    }
    noteTrip(meanNanos);
    hasProbe = mayBeQueue && (probesLeft > 0 || next % PERIODS_TO_RECHECK == 0);

    probesLeft = Math.max(0, probesLeft - 1);
    drainNanos = Math.clamp(meanNanos, STEP_NANOS, MAX_DRAIN_NANOS);
    isCurrent = false;
    period = next;
    periodBeganNanos = nowNanos - Duration.ofMillis(millis - next * PERIOD.toMillis()).toNanos();
  }

  /** Of some trips' times. */
  static final class Mean {
    private long sumNanos;
    private int count;

    void add(long tookNanos) {
      sumNanos += tookNanos;
      count++;
    }

    boolean isEmpty() {
      return count == 0;
    }

    /** It is empty afterwards. That of no trips is zero. */
    long take() {
      long mean = sumNanos / Math.max(1, count);
      sumNanos = 0;
      count = 0;
      return mean;
    }
  }
}
