package io.signalbox.store.replica;

import java.util.Arrays;

/**
 * A page of rows that changes, and can be read as it was at any round that is still alive. It is
 * edited in place, and the bytes that it loses go to a {@link History}, so that a steady stream of
 * writes leaves the collector no objects to trace.
 */
abstract sealed class Versioned permits Group, Group.Page {
  /** Bounds what one change moves. A single row may be larger, and then has a page to itself. */
  static final int MAX_PAGE_BYTES = 1024;

  /** Rows are often cleared and then set again, which should not take a new array each time. */
  private static final int MAX_SPARE_BYTES = 3 * MAX_PAGE_BYTES / 4;

  private static final int CACHE_LINE_BYTES = 64;

  /** A label that never changes, the rows, and room to grow. */
  private byte[] space;

  private final int start;
  private int end;

  /** The round of the last change. Versions are whole rounds, so nothing finer is needed. */
  private long round;

  private long past = History.NOWHERE;

  Versioned(byte[] label) {
    space = label;
    start = label.length;
    end = start;
  }

  final byte[] label() {
    return Arrays.copyOf(space, start);
  }

  final int compareLabel(byte[] other) {
    return Arrays.compareUnsigned(space, 0, start, other, 0, other.length);
  }

  /** The latest rows. They are good only until the next change. */
  final Packed latest() {
    return new Packed(space, start, end);
  }

  /** The rows at the end of a round. They are good only until the next use of the history. */
  final Packed at(long readRound, History history) {
    return round <= readRound ? latest() : history.undo(latest(), past, readRound);
  }

  /** Puts a gap in place of the rows between two offsets. Round zero is a checkpoint's. */
  final void splice(int from, int to, int gap, long newRound, History history) {
    if (newRound > 0) {
      past =
          round == newRound
              ? history.widen(past, latest(), from, to, newRound)
              : history.add(past, round, latest(), from, to, newRound);
      round = newRound;
    }
    int newEnd = end - (to - from) + gap;
    byte[] old = space;
    if (newEnd > old.length || old.length - newEnd > MAX_SPARE_BYTES) {
      // A page's first rows may well be all that it ever has.
      space = new byte[newEnd + (end == start ? 0 : Math.min(newEnd, MAX_PAGE_BYTES) / 4)];
      System.arraycopy(old, 0, space, 0, from);
    }
    System.arraycopy(old, to, space, from + gap, end - to);
    end = newEnd;
    if (end == start) {
      history.addCleared(this, newRound);
    }
  }

  /** Puts rows in a page that has none. */
  final void fill(Packed rows, long newRound, History history) {
    splice(start, start, rows.size(), newRound, history);
    rows.bytes().get(space, start, rows.size());
  }

  /** Reads a byte in each cache line of a page's worth: see {@link Prefetch}. */
  int touch() {
    int sum = 0;
    for (int at = 0; at < Math.min(end, MAX_PAGE_BYTES); at += CACHE_LINE_BYTES) {
      sum += space[at];
    }
    return sum;
  }

  /** Whether no version sees any row, and the history has no note of this. */
  final boolean isBlank() {
    return end == start && round == 0;
  }

  /** No version before the round is alive. Tells whether that has made this blank. */
  final boolean expire(long clearedRound) {
    if (end != start || round != clearedRound) {
      return false;
    }
    round = 0;
    past = History.NOWHERE;
    return true;
  }
}
