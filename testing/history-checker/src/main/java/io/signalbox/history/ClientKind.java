package io.signalbox.history;

/** The ways in which clients differ when they reconnect. */
public enum ClientKind {
  /** Sends its whole watch list before any other request, as the Java and C clients do. */
  JAVA,
  /** The same, but it resumes without waiting for an answer, as Java's does on its Netty socket. */
  NETTY,
  /** Forgets its watches when a connection ends. */
  KAZOO,
  /** Sends its watch list in pieces among other requests, and no read-only byte. */
  GO,
  /**
   * Sends its whole list behind the requests that it had queued, and no read-only byte. It pings
   * only when idle, and never leaves a silent server.
   */
  NODE,
  /**
   * The official Java client. It is recorded at a relay, so it may not have read the last frames
   * that the record shows on a broken connection.
   */
  OFFICIAL;

  /** Whether requests may go ahead of its list of watches. */
  public boolean listsLate() {
    return this == GO || this == NODE;
  }
}
