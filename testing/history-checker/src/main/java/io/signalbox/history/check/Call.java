package io.signalbox.history.check;

import io.signalbox.history.Reply;
import io.signalbox.history.Request;

/** A request, and its reply if one came. */
final class Call implements Connection.Arrival {
  final Connection connection;
  final int xid;
  final Request request;
  final long sentNanos;

  /** The highest zxid that any client had seen when this was sent. */
  final long floorZxid;

  Reply reply;
  long answeredNanos;

  Call(Connection connection, int xid, Request request, long sentNanos, long floorZxid) {
    this.connection = connection;
    this.xid = xid;
    this.request = request;
    this.sentNanos = sentNanos;
    this.floorZxid = floorZxid;
  }

  /** Whether it worked on the tree and was told the outcome, so that its zxid places it. */
  boolean isPlaced() {
    return reply != null && reply.isDecided() && !request.steps().isEmpty();
  }

  boolean isAcknowledgedWrite() {
    return isPlaced() && reply.isOk() && request.isWrite();
  }

  Session session() {
    return connection.session;
  }

  /** If it was never answered, what else came shows that an answer would have been heard. */
  long waitedUntilNanos() {
    return reply == null ? connection.lastReceivedNanos : answeredNanos;
  }

  @Override
  public String toString() {
    String outcome =
        reply == null
            ? "unanswered"
            : (reply.isOk() ? "ok" : "error " + reply.error()) + " at zxid " + reply.zxid();
    return "'%s' (%s, xid %d, sent at %s, %s)"
        .formatted(request, connection, xid, Verdict.seconds(sentNanos), outcome);
  }
}
