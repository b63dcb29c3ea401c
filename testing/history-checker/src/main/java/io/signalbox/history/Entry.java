package io.signalbox.history;

/**
 * One line of a history. Frames are kept as they were on the wire, so that the record owes nothing
 * to the client that made it. Times come from one clock and rise strictly.
 */
public sealed interface Entry {
  long nanos();

  /** A client began to connect. A client outlives its sessions, and they their connections. */
  record Opened(long nanos, int connection, int client, ClientKind kind, String server)
      implements Entry {}

  record Sent(long nanos, int connection, byte[] frame) implements Entry {}

  record Received(long nanos, int connection, byte[] frame) implements Entry {}

  record Closed(long nanos, int connection) implements Entry {}

  /**
   * Something is about to be done to a node.
   *
   * @param maxHoldNanos how long the fault can keep a heartbeat on its way to the store: zero for a
   *     crash, and {@link #UNTIL_IT_ENDS} for a pause or a cut
   */
  record FaultBegan(long nanos, String what, long maxHoldNanos) implements Entry {
    public static final long UNTIL_IT_ENDS = Long.MAX_VALUE / 2;

    /** In the name of a fault that does nothing else, and so excuses no late cleanup. */
    public static final String SLOW_DISKS = "slow-disks";

    public boolean onlySlowsDisks() {
      return what.contains(SLOW_DISKS);
    }
  }

  /** The fault of this name has been undone. */
  record FaultEnded(long nanos, String what) implements Entry {}

  /** There will be no more faults, so the cluster owes every client an answer. */
  record Calm(long nanos) implements Entry {}
}
