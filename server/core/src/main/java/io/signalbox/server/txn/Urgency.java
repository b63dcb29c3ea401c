package io.signalbox.server.txn;

/** The order in which cleanups get the {@link ReadBudget}, and the lane in which each commits. */
public enum Urgency {
  /** A session with a few ephemerals, as a lock's holder has. */
  FEW_NODES(Lane.TERMINATION, 8),

  /** It leaves room for the first, which then need not wait for any of its commits. */
  MANY_NODES(Lane.TERMINATION, 7),

  /** Sessions that own nothing, and watches. Nobody waits for those. */
  NO_NODES(Lane.LEFTOVERS, 2);

  private final Lane lane;
  private final int eighths;

  Urgency(Lane lane, int eighths) {
    this.lane = lane;
    this.eighths = eighths;
  }

  Lane lane() {
    return lane;
  }

  /** It waits while so much of the budget would be taken, by anybody. */
  long ceilingBytes(long capacityBytes) {
    return capacityBytes * eighths / 8;
  }
}
