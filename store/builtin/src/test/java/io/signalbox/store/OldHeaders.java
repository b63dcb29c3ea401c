package io.signalbox.store;

import io.signalbox.store.protocol.ByteWriter;
import io.signalbox.store.protocol.TransactionHeaders;
import java.nio.ByteBuffer;

/** Headers as a server of 0.3 sends them while the format of 0.2 is in use. */
public final class OldHeaders {
  private static final int FINE_FLAG = 64;

  private OldHeaders() {}

  /** For the header of one small transaction. */
  public static ByteBuffer withoutFineBytes(ByteBuffer header) {
    TransactionHeaders parsed = new TransactionHeaders(header);
    parsed.next();
    int end = header.limit() - 1 - 24 * parsed.countCount();
    int start = end - 6 * parsed.footprintCount();
    ByteWriter out = new ByteWriter(end).put(header, 0, start);
    for (int at = start; at < end; at += 6) {
      out.put(header, at, 5);
    }
    out.put(header, end, header.limit() - end);
    return out.finish().put(1, (byte) (header.get(1) & ~FINE_FLAG));
  }
}
