package io.signalbox.protocol;

import java.nio.ByteBuffer;
import org.apache.zookeeper.proto.WatcherEvent;

/** The frames that a server sends after the handshake. */
public final class Frames {
  private static final int HEADER_BYTES = 16;
  private static final int EVENT_XID = -1;
  private static final int PING_XID = -2;
  private static final int STATE_CONNECTED = 3;

  private Frames() {}

  public static ByteBuffer reply(int xid, long zxid, Reply reply) {
    return frame(xid, zxid, reply.error(), reply.body());
  }

  /** What goes before the reply's body. */
  public static ByteBuffer replyHeader(int xid, long zxid, Reply reply) {
    return frame(xid, zxid, reply.error(), Reply.EMPTY.body());
  }

  public static ByteBuffer pong(long zxid) {
    return reply(PING_XID, zxid, Reply.EMPTY);
  }

  public static ByteBuffer event(long zxid, EventType type, String path) {
    return frame(EVENT_XID, zxid, ErrorCode.OK, eventBody(type, path));
  }

  /** The part of an event that is the same for every client. */
  public static byte[] eventBody(EventType type, String path) {
    return Jute.bytes(new WatcherEvent(type.code(), STATE_CONNECTED, path));
  }

  private static ByteBuffer frame(int xid, long zxid, ErrorCode error, byte[] body) {
    return ByteBuffer.allocate(HEADER_BYTES + body.length)
        .putInt(xid)
        .putLong(zxid)
        .putInt(error.code())
        .put(body)
        .flip();
  }
}
