package io.signalbox.protocol;

import java.nio.ByteBuffer;
import org.apache.zookeeper.proto.WatcherEvent;

/** The frames that a server sends after the handshake. Each is a header and a body. */
public final class Frames {
  public static final int HEADER_BYTES = 16;
  public static final int EVENT_XID = -1;
  public static final int PING_XID = -2;
  private static final int STATE_CONNECTED = 3;

  private Frames() {}

  public static ByteBuffer header(int xid, long zxid, ErrorCode error) {
    return ByteBuffer.allocate(HEADER_BYTES).putInt(xid).putLong(zxid).putInt(error.code()).flip();
  }

  /** The part of an event that is the same for every client. */
  public static byte[] eventBody(EventType type, String path) {
    return Jute.bytes(new WatcherEvent(type.code(), STATE_CONNECTED, path));
  }
}
