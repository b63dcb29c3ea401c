package io.signalbox.store.replica;

/** A key, its value, and the earlier values that some readable version still sees. */
final class Cell {
  final byte[] key;

  /** Null if the key has been cleared. */
  byte[] value;

  /** The round of the last write. Versions are whole rounds, so nothing finer is needed. */
  long round;

  Past past;

  /** An earlier value, which held from {@code round} until {@code replacedRound}. */
  static final class Past {
    final Cell cell;
    final long round;
    final long replacedRound;
    byte[] value;
    Past older;

    Past(Cell cell, long replacedRound) {
      this.cell = cell;
      this.round = cell.round;
      this.replacedRound = replacedRound;
      this.value = cell.value;
      this.older = cell.past;
    }
  }

  Cell(byte[] key, byte[] value, long round) {
    this.key = key;
    this.value = value;
    this.round = round;
  }

  /** The value at the end of a round, or null. */
  byte[] valueAt(long readRound) {
    if (round <= readRound) {
      return value;
    }
    for (Past earlier = past; earlier != null; earlier = earlier.older) {
      if (earlier.round <= readRound) {
        return earlier.value;
      }
    }
    return null;
  }
}
