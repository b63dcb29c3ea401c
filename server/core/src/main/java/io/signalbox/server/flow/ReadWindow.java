package io.signalbox.server.flow;

import java.time.Duration;
import java.time.InstantSource;

/**
 * How many queries one loop may have under way in a store with {@linkplain
 * io.signalbox.contract.Store#hasDearReads dear reads}. Once in each round trip it is resized
 * towards the size at which they wait there for as long as is tolerated. So it follows what the
 * store can do, however large or distant that is. The wait is what a trip takes beyond the {@link
 * BaseTrip}.
 *
 * <p>Urgent work tolerates a longer wait. While there is much of it, the ordinary windows of all
 * servers therefore shrink to their least size, which is the share that they keep.
 */
public final class ReadWindow {
  static final Duration ORDINARY_WAIT = Duration.ofMillis(20);

  /** A tail gets 80 kB in a trip, and must keep up with the events of a cleanup. */
  static final Duration URGENT_WAIT = Duration.ofMillis(45);

  /** It holds so many portions, so that it never drains. During a probe it holds one. */
  private static final int PORTIONS = 4;

  private static final int LEAST_QUERIES = 8;
  private static final int FIRST_QUERIES = 32;
  private static final int MOST_QUERIES = 16_384;

  /** Added in each round, so that windows which see the same wait come to the same size. */
  private static final int INCREASE_QUERIES = 2;

  /**
   * After so long without an answer, or with room to spare, its size says nothing about the store.
   */
  private static final long IDLE_NANOS = Duration.ofSeconds(1).toNanos();

  /** What is slow to change moves by this part of the difference in each round. */
  private static final int SMOOTHING = 8;

  /** A query that takes so many times too long may be stuck, on a part of the store that is out. */
  private static final int STUCK_FACTOR = 6;

  private final long leastToleratedNanos;
  private final BaseTrip base;
  private final BaseTrip.Mean round = new BaseTrip.Mean();
  private int size = FIRST_QUERIES;

  /** How many were under way at the last resizing. A probe that went by the size might cut none. */
  private int used;

  private long resizedNanos;
  private long heldBackNanos;
  private boolean wasHeldBack;
  private boolean hasWaiting;

  ReadWindow(Duration tolerated, InstantSource wallClock, long nowNanos) {
    this.base = new BaseTrip(wallClock);
    this.leastToleratedNanos = tolerated.toNanos();
    this.resizedNanos = nowNanos;
    this.heldBackNanos = nowNanos;
  }

  public int size() {
    return size;
  }

  /** How many queries may travel together. */
  public int portion(long nowNanos) {
    return (base.isProbing(nowNanos) ? Math.clamp(used, LEAST_QUERIES, size) : size) / PORTIONS;
  }

  /** How many may be under way now. */
  public int room(long nowNanos) {
    return base.isProbing(nowNanos) ? portion(nowNanos) : size;
  }

  /** A stuck query must take no room, or it would hold up those that the store can answer. */
  public long stuckNanos() {
    return STUCK_FACTOR * (base.nanos() + toleratedNanos());
  }

  public void setWaiting(boolean hasWaiting) {
    this.hasWaiting = hasWaiting;
    wasHeldBack |= hasWaiting;
    if (hasWaiting) {
      base.noteBusy();
    }
  }

  /** A query is about to be sent, and no other is under way. */
  public void noteEmpty(long nowNanos) {
    if (nowNanos - resizedNanos > IDLE_NANOS) {
      size = Math.min(size, FIRST_QUERIES);
    }
  }

  public void noteVersion(long tookNanos) {
    base.noteVersion(tookNanos);
  }

  /** Only a trip that began since the last resizing shows its effect. */
  public void noteAnswer(long sentNanos, long nowNanos, int queriesUnderWay) {
    base.noteAnswer(sentNanos, nowNanos);
    if (base.wasProbing(sentNanos)) {
      return;
    }
    round.add(nowNanos - sentNanos);
    if (sentNanos - resizedNanos >= 0) {
      heldBackNanos = wasHeldBack ? nowNanos : heldBackNanos;
      resize(round.take(), nowNanos);
      used = queriesUnderWay;
      resizedNanos = nowNanos;
      wasHeldBack = hasWaiting;
    }
  }

  boolean hasWaiting() {
    return hasWaiting;
  }

  /** Work waits elsewhere because of its size. */
  void noteHeldBack() {
    wasHeldBack = true;
  }

  private void resize(long meanNanos, long nowNanos) {
    double ratio = (double) toleratedNanos() / Math.max(1, meanNanos - base.nanos());
    if (ratio < 1 || wasHeldBack) {
      int next = (int) (size * Math.min(2, (1 + ratio) / 2)) + (wasHeldBack ? INCREASE_QUERIES : 0);
      size = Math.clamp(next, LEAST_QUERIES, MOST_QUERIES);
    } else if (nowNanos - heldBackNanos > IDLE_NANOS) {
      size += (FIRST_QUERIES - size) / SMOOTHING;
    }
  }

  /** If it grew with the base, a queue that was taken for distance would grow further. */
  private long toleratedNanos() {
    return Math.max(leastToleratedNanos, base.versionNanos() / 2);
  }
}
