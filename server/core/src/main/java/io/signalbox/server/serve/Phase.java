package io.signalbox.server.serve;

/** Where a {@link Connection} is in its life. It may skip any of these, but never goes back. */
public enum Phase {
  /** Its handshake has yet to come. */
  NEW,
  /** The store has yet to give it its session. Its calls wait. */
  ATTACHING,
  /** Its session cannot be resumed. It is told so once that has lost its nodes. */
  AWAITING_EXPIRY,
  SERVING,
  /** It is served as ever, until the moment suits its client to move to another server. */
  LEAVING,
  /** It answers the calls that it has decoded, and drops any others. */
  DRAINING,
  /** It has sent its last frame, and only its client's close will show that all have come. */
  HALF_CLOSED,
  /** Its session is being ended at its client's wish. */
  CLOSING,
  /** It is served no more, and says nothing until a close can do its client no harm. */
  DISMISSED,
  CLOSED;

  /** All but an {@link Ending} that can move a connection on. */
  public enum Input {
    HANDSHAKE,
    SESSION_GIVEN_UP,
    ATTACHED,
    /** A close of its session has come, and waits for its turn. */
    CLOSE_FRAME,
    LINK_CLOSED,
    /** It is leaving, and is about to be flushed. */
    TURN,
    /** It drains, and has no call left to answer. */
    ALL_ANSWERED,
    /** The store says that an operator has evicted its session, which still owns a node. */
    EVICTED_OWNER,
    /** The rest come from its own timers. */
    WAIT_OVER,
    STILL_ATTACHING,
    STILL_DRAINING,
    LAST_CALLS_OVER,
    CLOSE_OVERDUE
  }

  public boolean isAttaching() {
    return this == ATTACHING || this == AWAITING_EXPIRY;
  }

  /** Whether its session goes on, and its lease is renewed. */
  public boolean isServing() {
    return this == SERVING || this == LEAVING || dropsCalls();
  }

  public boolean dropsCalls() {
    return this == DRAINING || this == HALF_CLOSED;
  }

  /**
   * Whether it takes no more calls, and its client has yet to show that it has had every answer.
   */
  public boolean awaitsClientsClose() {
    return this == HALF_CLOSED || this == CLOSING || this == DISMISSED;
  }
}
