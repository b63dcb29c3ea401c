package io.signalbox.server.flow;

import java.time.Duration;

/**
 * How many queries one loop may have under way in a store with {@linkplain
 * io.signalbox.contract.Store#hasDearReads dear reads}. Once in each round trip it is resized
 * towards the size at which they wait there for as long as is tolerated. So it follows what the
 * store can do, however large or distant that is.
 *
 * <p>Urgent work tolerates a longer wait. While there is much of it, the ordinary windows of all
 * servers therefore shrink to their least size, which is the share that they keep.
 */
public final class ReadWindow {
  static final Duration ORDINARY_WAIT = Duration.ofMillis(25);

  /** A tail gets 80 kB in a trip, and must keep up with the events of a cleanup. */
  static final Duration URGENT_WAIT = Duration.ofMillis(60);

  private static final int LEAST_QUERIES = 8;
  private static final int FIRST_QUERIES = 32;
  private static final int MOST_QUERIES = 16_384;

  /** Added in each round, so that windows which see the same wait come to the same size. */
  private static final int INCREASE_QUERIES = 2;

  /** A slower trip is taken for a queue. Work that makes ten in a row still has its version. */
  private static final long MAX_BASE_NANOS = Duration.ofMillis(300).toNanos();

  /** After so long without an answer, its size says nothing about the store. */
  private static final long IDLE_NANOS = Duration.ofSeconds(1).toNanos();

  /** What is slow to change moves by this part of the difference in each round. */
  private static final int SMOOTHING = 8;

  /** A query that takes so many times too long may be stuck, on a part of the store that is out. */
  private static final int STUCK_FACTOR = 6;

  private final long leastToleratedNanos;
  private int size = FIRST_QUERIES;

  /** What a trip takes when nothing waits in the store. */
  private long baseNanos = MAX_BASE_NANOS;

  /** About the least that a fresh version takes. It goes as far, but waits behind no query. */
  private long versionNanos = MAX_BASE_NANOS;

  private long resizedNanos;
  private long roundNanos;
  private int roundAnswers;
  private boolean wasHeldBack;
  private boolean hasWaiting;

  ReadWindow(Duration tolerated, long nowNanos) {
    this.leastToleratedNanos = tolerated.toNanos();
    this.resizedNanos = nowNanos;
  }

  public int size() {
    return size;
  }

  /** A stuck query must take no room, or it would hold up those that the store can answer. */
  public long stuckNanos() {
    return STUCK_FACTOR * (baseNanos + toleratedNanos());
  }

  public void setWaiting(boolean hasWaiting) {
    this.hasWaiting = hasWaiting;
    wasHeldBack |= hasWaiting;
  }

  /** A query is about to be sent, and no other is under way. */
  public void noteEmpty(long nowNanos) {
    if (nowNanos - resizedNanos > IDLE_NANOS) {
      size = Math.min(size, FIRST_QUERIES);
    }
  }

  public void noteVersion(long tookNanos) {
    long risenNanos = versionNanos + (tookNanos - versionNanos) / SMOOTHING;
    versionNanos = Math.min(Math.min(tookNanos, risenNanos), MAX_BASE_NANOS);
    baseNanos = Math.min(baseNanos, versionNanos);
  }

  /** Only a trip that began since the last resizing shows its effect. */
  public void noteAnswer(long sentNanos, long nowNanos) {
    long tookNanos = nowNanos - sentNanos;
    baseNanos = Math.min(baseNanos, tookNanos);
    roundNanos += tookNanos;
    roundAnswers++;
    if (sentNanos - resizedNanos >= 0) {
      resize(roundNanos / roundAnswers);
      resizedNanos = nowNanos;
      roundNanos = 0;
      roundAnswers = 0;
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

  private void resize(long meanNanos) {
    double ratio = (double) toleratedNanos() / Math.max(1, meanNanos - baseNanos);
    if (ratio < 1 && size == LEAST_QUERIES) {
      // Less room has not helped, so the store may have moved further away.
      baseNanos += (Math.min(meanNanos, versionNanos) - baseNanos) / SMOOTHING;
    }
    if (ratio < 1 || wasHeldBack) {
      int next = (int) (size * Math.min(2, (1 + ratio) / 2)) + (wasHeldBack ? INCREASE_QUERIES : 0);
      size = Math.clamp(next, LEAST_QUERIES, MOST_QUERIES);
    } else {
      size += (FIRST_QUERIES - size) / SMOOTHING;
    }
  }

  private long toleratedNanos() {
    return Math.max(leastToleratedNanos, baseNanos / 2);
  }
}
