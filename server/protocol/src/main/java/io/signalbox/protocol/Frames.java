package io.signalbox.protocol;

import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** The frames that a server sends after the handshake. Each is a header and a body. */
public final class Frames {
  public static final int HEADER_BYTES = 16;
  public static final int EVENT_XID = -1;
  public static final int PING_XID = -2;
  private static final int STATE_CONNECTED = 3;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, BIG_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, BIG_ENDIAN);

  private Frames() {}

  public static void putHeader(byte[] into, int xid, long zxid, ErrorCode error) {
    INTS.set(into, 0, xid);
    LONGS.set(into, Integer.BYTES, zxid);
    INTS.set(into, Integer.BYTES + Long.BYTES, error.code());
  }

  /** The part of an event that is the same for every client. */
  public static byte[] eventBody(EventType type, String path) {
    byte[] text = path.getBytes(UTF_8);
    byte[] body = new byte[3 * Integer.BYTES + text.length];
    INTS.set(body, 0, type.code());
    INTS.set(body, Integer.BYTES, STATE_CONNECTED);
    INTS.set(body, 2 * Integer.BYTES, text.length);
    System.arraycopy(text, 0, body, 3 * Integer.BYTES, text.length);
    return body;
  }
}
