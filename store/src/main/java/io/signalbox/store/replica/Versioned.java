package io.signalbox.store.replica;

import java.nio.ByteBuffer;

/**
 * A byte string that changes, and can be read as it was at any round that is still alive. It is
 * overwritten in place where it fits, and its earlier values go to a {@link History}, so that a
 * steady stream of writes leaves the collector no objects to trace.
 */
abstract sealed class Versioned permits Group, Group.Page {
  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_TOUCHED_BYTES = 512;

  /** Null for no value. Its start holds the value. */
  private byte[] space;

  private int length;

  /** The round of the last change. Versions are whole rounds, so nothing finer is needed. */
  private long round;

  private long past = History.NOWHERE;

  /** The latest value, or null. It is good only until the next change. */
  final ByteBuffer latest() {
    return space == null ? null : ByteBuffer.wrap(space, 0, length);
  }

  /** The value at the end of a round, as {@link #latest} gives it. */
  final ByteBuffer at(long readRound, History history) {
    return round <= readRound ? latest() : history.find(past, readRound);
  }

  /** Takes the array over. Null clears the value. */
  final void change(byte[] value, long newRound, History history) {
    // No version sees a value that lasted less than a round.
    if (round != newRound && !isBlank()) {
      past = history.add(latest(), round, past, newRound);
    }
    round = newRound;
    length = value == null ? 0 : value.length;
    if (value != null
        && space != null
        && length <= space.length
        && 3 * length >= 2 * space.length) {
      System.arraycopy(value, 0, space, 0, length);
    } else {
      space = value;
    }
    if (value == null) {
      history.addCleared(this, newRound);
    }
  }

  /** Reads a byte in each cache line of the latest value's start: see {@link Prefetch}. */
  final int touch() {
    int sum = 0;
    for (int at = 0; at < Math.min(length, MAX_TOUCHED_BYTES); at += CACHE_LINE_BYTES) {
      sum += space[at];
    }
    return sum;
  }

  /** Whether no version sees any value, and the history has no note of this. */
  final boolean isBlank() {
    return space == null && round == 0;
  }

  /** No version before the round is alive. Tells whether that has made this blank. */
  final boolean expire(long clearedRound) {
    if (space != null || round != clearedRound) {
      return false;
    }
    round = 0;
    past = History.NOWHERE;
    return true;
  }
}
