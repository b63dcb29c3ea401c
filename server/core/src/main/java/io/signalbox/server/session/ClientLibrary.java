package io.signalbox.server.session;

import io.signalbox.protocol.Handshake;

/** Guesses from its frames whether a client is the C library, which the protocol does not say. */
final class ClientLibrary {
  /** The C library numbers its calls from the Unix time, and every other client from zero. */
  private static final int LEAST_XID_OF_C = 1 << 30;

  /** Only Java and C give their lists this xid. Those below it are numbers that have wrapped. */
  private static final int XID_OF_A_LIST = -8;

  private boolean hasShortHandshake;
  private boolean isC;

  void noteHandshake(Handshake handshake) {
    hasShortHandshake = !handshake.hasReadOnlyByte();
  }

  void noteCall(int xid) {
    isC |=
        xid >= LEAST_XID_OF_C || xid < XID_OF_A_LIST || (xid == XID_OF_A_LIST && hasShortHandshake);
  }

  boolean isC() {
    return isC;
  }

  /** That one pings on a ticker, and the others only when they are idle. */
  boolean mayBeGo() {
    return !isC && hasShortHandshake;
  }

  /** Whether it is that of ZooKeeper 3.4 or earlier. */
  boolean isOldC() {
    return isC && hasShortHandshake;
  }
}
