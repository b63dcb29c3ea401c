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

  /** The client's machine took this frame, but the client never saw it, as behind a proxy. */
  record Lost(long nanos, int connection, byte[] frame) implements Entry {}

  /** It was <i>dropped</i> if the far end closed it while its client still wanted it. */
  record Closed(long nanos, int connection, boolean wasDropped) implements Entry {}

  /** Nothing befalls the cluster or the recorder but the faults that are on record. */
  record Undisturbed(long nanos) implements Entry {}

  /** From now on an operator may have limited the clients' rates. */
  record Limited(long nanos) implements Entry {}

  /**
   * Something is about to be done to a node.
   *
   * @param maxHoldNanos how long the fault can keep a message on its way: zero for a crash, and
   *     {@link #UNTIL_IT_ENDS} for a pause or a cut
   */
  record FaultBegan(long nanos, String what, long maxHoldNanos, Reach reach) implements Entry {
    public static final long UNTIL_IT_ENDS = Long.MAX_VALUE / 2;
  }

  /** The fault of this name has been undone. */
  record FaultEnded(long nanos, String what) implements Entry {}

  /** There will be no more faults, so the cluster owes every client an answer. */
  record Calm(long nanos) implements Entry {}
}
