package io.signalbox.server.schema;

import io.signalbox.contract.Row;
import io.signalbox.runtime.Invariant;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A run of entries of a session's log as one compressed value, under the key of the last. A row
 * takes over a hundred bytes of a store's heap, and an entry in a pack a few.
 */
final class LogPack {
  /** Before compression. A pack of this much fits in a value even if it does not shrink. */
  static final int MAX_BYTES = 64 * 1024;

  /** A single entry has the code of its type here. */
  private static final byte MARK = (byte) 0xff;

  /** More than the mark, the length and zlib can add. */
  private static final int FRAMING_BYTES = 128;

  private static final int ENTRY_BYTES = Long.BYTES + 2 * Integer.BYTES;

  private LogPack() {}

  static boolean isPack(Row row) {
    return row.value()[0] == MARK;
  }

  /** What an entry adds to a pack, or what a pack has, before compression. */
  static int plainBytes(Row row) {
    return isPack(row) ? ByteBuffer.wrap(row.value()).getInt(1) : ENTRY_BYTES + row.value().length;
  }

  static byte[] encode(List<Change> changes) {
    ByteBuffer plain = ByteBuffer.allocate(MAX_BYTES);
    long zxid = 0;
    for (Change change : changes) {
      byte[] value = WatchTables.value(change);
      plain.putLong(change.zxid() - zxid).putInt(change.ordinal()).putInt(value.length).put(value);
      zxid = change.zxid();
    }
    ByteBuffer pack = ByteBuffer.allocate(plain.position() + FRAMING_BYTES);
    Invariant.check(Zlib.compress(plain.flip(), pack.put(MARK)), "a pack has room for its framing");
    return Arrays.copyOf(pack.array(), pack.position());
  }

  static List<Change> decode(Row row) {
    ByteBuffer plain = Zlib.expand(ByteBuffer.wrap(row.value()).position(1));
    List<Change> changes = new ArrayList<>();
    long zxid = 0;
    while (plain.hasRemaining()) {
      zxid += plain.getLong();
      int ordinal = plain.getInt();
      byte[] value = new byte[plain.getInt()];
      plain.get(value);
      changes.add(WatchTables.decode(zxid, ordinal, "", value));
    }
    return changes;
  }
}
