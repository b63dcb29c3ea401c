package io.signalbox.store.replica;

/** A byte string that changes, with the earlier values that some readable version still sees. */
abstract sealed class Versioned permits Group, Group.Cell {
  /** Null for none. */
  private byte[] value;

  /** The round of the last change. Versions are whole rounds, so nothing finer is needed. */
  private long round;

  private Past past;

  /** An earlier value, which held from {@code round} until {@code replacedRound}. */
  static final class Past {
    final Versioned owner;
    final long replacedRound;
    private final long round;
    private byte[] value;
    private Past older;

    private Past(Versioned owner, long replacedRound) {
      this.owner = owner;
      this.replacedRound = replacedRound;
      this.round = owner.round;
      this.value = owner.value;
      this.older = owner.past;
    }

    /** No version before {@code replacedRound} will be read again. */
    void forget() {
      // A newer past may still point here, but no read goes beyond that one.
      value = null;
      older = null;
      if (owner.past == this) {
        owner.past = null;
      }
    }
  }

  /** Takes each earlier value, to have it forgotten in due course. */
  interface History {
    void add(Past past);
  }

  final byte[] latest() {
    return value;
  }

  /** The value at the end of a round. */
  final byte[] at(long readRound) {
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

  final void change(byte[] newValue, long newRound, History history) {
    // No version sees a value that lasted less than a round, or misses one that was never there.
    // But what is cleared needs a place in the history, since that is how it comes to be removed.
    boolean wasSeen = round != newRound && (value != null || past != null);
    if (wasSeen || (newValue == null && past == null)) {
      past = new Past(this, newRound);
      history.add(past);
    }
    value = newValue;
    round = newRound;
  }

  /** Whether no version sees any value. */
  final boolean isBlank() {
    return value == null && past == null;
  }
}
