package io.signalbox.server.session;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Frames;
import io.signalbox.protocol.Handshake;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.schema.Change;
import java.nio.ByteBuffer;

/** Guesses from its frames which library a client is, which the protocol does not say. */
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

  /**
   * The reply in a form that does not end this library's process. C reads a multi's steps whatever
   * the header says, and Node.js throws at an error for which it has no name. Go looks the same,
   * and has a name for neither.
   */
  Reply adapt(Request request, Reply reply) {
    if (isC && request instanceof Request.Multi multi && !reply.isOk()) {
      return Reply.ofFailedMulti(multi.steps().size(), 0, reply.error());
    }
    if (mayBeGo() && reply.error() == ErrorCode.QUOTA_EXCEEDED) {
      return Reply.refusal(ErrorCode.SYSTEM_ERROR);
    }
    if (mayBeGo() && request instanceof Request.Multi && reply.isOk() && reply.isFailedMulti()) {
      return reply.withStepsError(ErrorCode.QUOTA_EXCEEDED, ErrorCode.SYSTEM_ERROR);
    }
    return reply;
  }

  boolean isC() {
    return isC;
  }

  /** That one pings on a ticker, and the others only when they are idle. */
  boolean mayBeGo() {
    return !isC && hasShortHandshake;
  }

  /**
   * The C client of ZooKeeper 3.4 takes an event's zxid for its last, and would lose the other
   * events of that zxid at a reconnect. It is told none, as by the servers of its time.
   */
  ByteBuffer event(Change change) {
    return Frames.event(isOldC() ? -1 : change.zxid(), change.type(), change.path());
  }

  /** Whether it is that of ZooKeeper 3.4 or earlier. */
  private boolean isOldC() {
    return isC && hasShortHandshake;
  }
}
