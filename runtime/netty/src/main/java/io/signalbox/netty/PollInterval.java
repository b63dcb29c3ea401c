package io.signalbox.netty;

import java.time.Duration;

/**
 * How often a busy loop takes a turn. A turn runs all the code from cold caches, and being woken
 * for it costs more than a request does. So after a turn that found several sockets ready, the loop
 * rests until the beat, and lets more gather. A client that is alone never waits.
 *
 * <p>A client that asks again as soon as it is answered loses speed by every wait. So only those
 * that had been quiet make the beat longer, in proportion to their rate, and a few of the others
 * make none.
 *
 * <p>At its longest, the loops of a process keep it in step. Their calls to the store are then
 * ready together, and share a packet without waiting for it.
 */
final class PollInterval {
  private static final long SHORTEST_NANOS = Duration.ofNanos(500_000).toNanos();
  private static final int MIN_SOCKETS_OF_A_BUSY_TURN = 2;

  /** The same for a loop without patience. */
  private static final int MIN_SOCKETS_OF_A_HURRIED_TURN = 16;

  /** A client that had sent nothing for this long was quiet. They are counted over as long. */
  private static final long QUIET_NANOS = Duration.ofMillis(20).toNanos();

  /** With so many of those in that time, the beat is at its longest. */
  private static final int QUIET_CLIENTS_OF_A_CROWD = 80;

  /** Fewer make no patience. The contenders for a lock are quiet too, until it is their turn. */
  private static final int MIN_QUIET_CLIENTS = 4;

  private final long longestNanos;
  private final long originNanos;
  private long turnBeganNanos;
  private int socketsOfTurn;
  private long countBeganNanos;
  private long quietClients;

  /** Other loops read it. */
  private volatile long patienceNanos;

  /** If the longest is zero, it never rests. */
  PollInterval(Duration longest, long originNanos) {
    this.longestNanos = longest.toNanos();
    this.originNanos = originNanos;
    this.turnBeganNanos = originNanos;
    this.countBeganNanos = originNanos;
  }

  boolean isKept() {
    return longestNanos > 0;
  }

  boolean isLongest() {
    return isKept() && patienceNanos == longestNanos;
  }

  void noteReady(int sockets) {
    socketsOfTurn += sockets;
  }

  /** A socket has brought something, this long after it last did. */
  void noteInput(long gapNanos) {
    quietClients += gapNanos >= QUIET_NANOS ? 1 : 0;
  }

  /** How long to rest before the next turn. */
  long restNanos(long nowNanos) {
    int minSockets = patienceNanos > 0 ? MIN_SOCKETS_OF_A_BUSY_TURN : MIN_SOCKETS_OF_A_HURRIED_TURN;
    if (socketsOfTurn < minSockets || !isKept()) {
      return 0;
    }
    long beatNanos = Math.clamp(SHORTEST_NANOS, patienceNanos, longestNanos);
    long lateNanos = isLongest() ? (turnBeganNanos - originNanos) % beatNanos : 0;
    return Math.max(0, turnBeganNanos - lateNanos + beatNanos - nowNanos);
  }

  void beginTurn(long nowNanos) {
    turnBeganNanos = nowNanos;
    socketsOfTurn = 0;
    long countedNanos = nowNanos - countBeganNanos;
    if (countedNanos >= QUIET_NANOS) {
      long clients = Math.min(QUIET_CLIENTS_OF_A_CROWD, quietClients * QUIET_NANOS / countedNanos);
      patienceNanos =
          clients < MIN_QUIET_CLIENTS ? 0 : longestNanos * clients / QUIET_CLIENTS_OF_A_CROWD;
      countBeganNanos = nowNanos;
      quietClients = 0;
    }
  }

  /** The beat that the quiet clients alone would make. */
  long patienceNanos() {
    return patienceNanos;
  }
}
