package io.signalbox.store.replica;

import java.time.Duration;

/**
 * How much a donor sends one peer at a time. Heartbeats, reports and clients' writes wait in the
 * same queues of the network as a piece does, and links on which they come late are replaced. So a
 * piece is only as large as crosses in a moment
 * (journal/bugs/store/bug-a-move-over-narrow-links-stopped-writes.md).
 */
final class CopyPace {
  /** By how much a piece may take longer than an empty one. */
  private static final long MOMENT_NANOS = Duration.ofMillis(100).toNanos();

  /** Far less than its peer waits for a piece. */
  private static final long MAX_REST_NANOS = Duration.ofMillis(500).toNanos();

  /** With each empty piece it forgets so much of the quickest trip, since routes change. */
  private static final long FORGOTTEN_NANOS = Duration.ofMillis(10).toNanos();

  private static final int MOST_PER_LEAST = 64;

  /** A narrow link holds up every piece, and a busy machine only some. */
  private static final int SLOW_PIECES = 4;

  /** One that is so late is enough. */
  private static final long VERY_LATE_NANOS = Duration.ofSeconds(1).toNanos();

  private final int mostBytes;
  private int bytes;

  /** Negative until the peer has told of an arrival, which 0.6 never does. */
  private long quickestNanos = -1;

  private int slowPieces;
  private long arrivedNanos;
  private long restNanos;

  CopyPace(int mostBytes) {
    this.mostBytes = mostBytes;
    this.bytes = mostBytes / MOST_PER_LEAST;
  }

  int pieceBytes() {
    return bytes;
  }

  /** Whether a copy begins with an empty piece, which times the trip alone. */
  boolean isSlowedDown() {
    return bytes < mostBytes;
  }

  /** How long a piece of this size may be on its way. One row can be larger than a piece. */
  Duration timeFor(long sentBytes) {
    return Duration.ofNanos(2 * MOMENT_NANOS * Math.max(0, sentBytes - bytes) / bytes);
  }

  /** After a piece that took over a moment, the queues get as long to drain. */
  Duration restAt(long nowNanos) {
    return Duration.ofNanos(Math.max(0, restNanos - Math.abs(nowNanos - arrivedNanos)));
  }

  void onArrived(long sentBytes, boolean isEmpty, long sentNanos, long nowNanos) {
    long tookNanos = Math.abs(nowNanos - sentNanos);
    quickestNanos =
        quickestNanos < 0
            ? tookNanos
            : Math.min(tookNanos, quickestNanos + (isEmpty ? FORGOTTEN_NANOS : 0));
    long extraNanos = tookNanos - quickestNanos;
    if (isEmpty) {
      return;
    }
    arrivedNanos = nowNanos;
    boolean isOversized = sentBytes > 2L * bytes && extraNanos > 2 * MOMENT_NANOS;
    restNanos = isOversized ? Math.min(extraNanos, MAX_REST_NANOS) : 0;
    slowPieces = extraNanos > MOMENT_NANOS ? slowPieces + 1 : 0;
    if (extraNanos < MOMENT_NANOS / 2) {
      setBytes(Math.max(bytes, 2 * Math.min(bytes, sentBytes)));
    } else if (bytes == mostBytes / MOST_PER_LEAST && sentBytes <= 2L * bytes) {
      // What holds up the smallest piece is not its size.
      quickestNanos += extraNanos / 2;
    } else if (slowPieces == SLOW_PIECES || extraNanos > VERY_LATE_NANOS) {
      setBytes(Math.min(bytes / 2, sentBytes * MOMENT_NANOS / extraNanos));
    }
    slowPieces %= SLOW_PIECES;
  }

  /** The peer asks for the next piece. */
  void onAsked() {
    if (quickestNanos < 0) {
      bytes = mostBytes;
    }
  }

  private void setBytes(long wanted) {
    bytes = Math.clamp(wanted, mostBytes / MOST_PER_LEAST, mostBytes);
  }
}
