package io.signalbox.server.schema.events;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.runtime.Invariant;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.Zlib;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/**
 * A run of a session's changes as one compressed value, under the key of the last. A row takes over
 * a hundred bytes of a store's heap, and a change in a pack a few. Packs may overlap.
 */
public record LogPack(LogPosition first, LogPosition last, byte[] value) {
  /** Before compression. A pack of this much fits in a value even if it does not shrink. */
  public static final int MAX_BYTES = 64 * 1024;

  /** No single entry begins with this, and no pack that is not compressed. */
  private static final byte MARK = (byte) 0xff;

  /** More than the mark, the length and zlib can add. */
  private static final int FRAMING_BYTES = 128;

  private static final int ENTRY_BYTES = Long.BYTES + 2 * Integer.BYTES;

  public static LogPack of(List<Change> changes) {
    ByteBuffer plain = plain(changes);
    ByteBuffer pack = ByteBuffer.allocate(plain.remaining() + FRAMING_BYTES);
    Invariant.check(Zlib.compress(plain, pack.put(MARK)), "a pack has room for its framing");
    return new LogPack(
        changes.getFirst(), changes.getLast(), Arrays.copyOf(pack.array(), pack.position()));
  }

  /** Cuts changes that are in order into as few packs as may be. */
  public static List<LogPack> split(Collection<Change> changes) {
    List<List<Change>> runs = new ArrayList<>();
    int bytes = 0;
    for (Change change : changes) {
      bytes += plainBytes(change);
      if (runs.isEmpty() || bytes > MAX_BYTES) {
        runs.add(new ArrayList<>());
        bytes = plainBytes(change);
      }
      runs.getLast().add(change);
    }
    return runs.stream().map(LogPack::of).toList();
  }

  public static LogPack ofValue(byte[] value) {
    List<Change> changes = changesOf(value);
    return new LogPack(changes.getFirst(), changes.getLast(), value);
  }

  public List<Change> changes() {
    return changesOf(value);
  }

  /** About what it takes of a store. */
  public int storedBytes() {
    return WatchTables.ROW_BYTES + value.length;
  }

  /** What a change adds to a pack, before compression. */
  public static int plainBytes(Change change) {
    return ENTRY_BYTES + WatchTables.valueBytes(change);
  }

  /** Replaces the rows of a log that end within it. To do that twice is to do it once. */
  void write(Function<LogPosition, Key> keys, TransactionBuilder into) {
    if (first.compareTo(last) < 0) {
      into.add(new Mutation.ClearRange(new Range(keys.apply(first), keys.apply(last))));
    }
    into.add(new Mutation.Set(keys.apply(last), value));
  }

  static boolean isCompressed(Row row) {
    return row.value()[0] == MARK;
  }

  /** Zxids compress better as differences. */
  private static ByteBuffer plain(List<Change> changes) {
    ByteBuffer plain = ByteBuffer.allocate(changes.stream().mapToInt(LogPack::plainBytes).sum());
    long base = 0;
    for (Change change : changes) {
      byte[] value = WatchTables.value(change);
      plain.putLong(change.zxid() - base).putInt(change.ordinal()).putInt(value.length).put(value);
      base = change.zxid();
    }
    return plain.flip();
  }

  public static List<Change> decode(Row row) {
    return changesOf(row.value());
  }

  /** At most so many of its changes, from after the position. */
  static List<Change> decode(Row row, LogPosition after, int most) {
    return changesOf(row.value(), after, most);
  }

  private static List<Change> changesOf(byte[] pack) {
    return changesOf(pack, new LogPosition.EndOf(Long.MIN_VALUE), Integer.MAX_VALUE);
  }

  private static List<Change> changesOf(byte[] pack, LogPosition after, int most) {
    boolean isCompressed = pack[0] == MARK;
    ByteBuffer stored = ByteBuffer.wrap(pack);
    ByteBuffer plain = isCompressed ? Zlib.expand(stored.position(1)) : stored;
    List<Change> changes = new ArrayList<>();
    for (long base = 0; plain.hasRemaining() && changes.size() < most; ) {
      long zxid = base + plain.getLong();
      int ordinal = plain.getInt();
      int length = plain.getInt();
      if (new LogPosition.At(zxid, ordinal).compareTo(after) <= 0) {
        plain.position(plain.position() + length);
      } else {
        byte[] value = new byte[length];
        plain.get(value);
        changes.add(WatchTables.decode(zxid, ordinal, "", value));
      }
      base = isCompressed ? zxid : 0;
    }
    return changes;
  }
}
