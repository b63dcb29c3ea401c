package io.signalbox.store.replica;

import io.signalbox.contract.Key;
import io.signalbox.contract.Range;
import io.signalbox.store.protocol.ByteWriter;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.LookupFormat;
import io.signalbox.store.protocol.Message;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Follows one log of a tail that has caught up. It works out what range reads would say from the
 * committed mutations themselves, so a push need not wait for the shards to apply them. Between
 * pushes it keeps only the log's markers. It belongs to the data loop.
 */
final class LogFollower {
  private static final byte[] NOTHING = {};

  private final Key group;

  private final Range entries;
  private final Range markers;

  /** Like the two ranges, it leaves the group out of its keys. */
  private final TreeMap<Key, byte[]> rows = new TreeMap<>();

  /** Mutations of the log's group, from one transaction that committed. */
  record Change(Key group, ByteBuffer mutations, long firstVersionstamp) {}

  /** Goes on from what the cursor found, which must have been all that there was. */
  LogFollower(TailCursor cursor, TailCursor.Found found) {
    this.group = cursor.group;
    this.entries = strip(cursor.entries);
    this.markers = strip(cursor.markers);
    LookupFormat.rows(found.markers().duplicate(), new byte[0])
        .rows()
        .forEach(row -> put(row.key(), row.value()));
  }

  /** Gives the entries that the changes have added, and the markers as they then are. */
  TailCursor.Found follow(List<Change> changes) {
    int bytes = Long.BYTES;
    for (Change change : changes) {
      bytes += change.mutations.remaining() + Long.BYTES;
      if (change.group.equals(group)) {
        apply(change.mutations.duplicate(), change.firstVersionstamp);
      }
    }
    SortedMap<Key, byte[]> added = rows.headMap(entries.end());
    ByteWriter entryRows = new ByteWriter(bytes);
    boolean hasMore = write(added, Partition.MAX_SCAN_ROWS, Partition.MAX_SCAN_BYTES, entryRows);
    added.clear();
    ByteWriter markerRows = new ByteWriter(64);
    write(rows, Integer.MAX_VALUE, Integer.MAX_VALUE, markerRows);
    Message.TailState state = hasMore ? Message.TailState.MORE : Message.TailState.CURRENT;
    return new TailCursor.Found(state, entryRows.finish(), markerRows.finish());
  }

  private void apply(ByteBuffer in, long firstVersionstamp) {
    while (in.hasRemaining()) {
      byte kind = in.get();
      Key key = new Key(Codec.value(in));
      switch (kind) {
        case Codec.CLEAR -> rows.remove(key);
        case Codec.CLEAR_RANGE -> {
          Key end = new Key(Codec.value(in));
          if (key.compareTo(end) < 0) {
            rows.subMap(key, end).clear();
          }
        }
        case Codec.ADD -> {
          byte[] sum = Arrays.copyOf(rows.getOrDefault(key, NOTHING), Long.BYTES);
          ByteBuffer number = ByteBuffer.wrap(sum).order(ByteOrder.LITTLE_ENDIAN);
          number.putLong(0, number.getLong(0) + Codec.number(in));
          put(key, sum);
        }
        case Codec.SET_VERSIONSTAMPED_KEY ->
            put(new Key(versionstamped(key.bytes(), firstVersionstamp, in)), Codec.value(in));
        case Codec.SET_VERSIONSTAMPED_VALUE ->
            put(key, versionstamped(NOTHING, firstVersionstamp, in));
        default -> put(key, Codec.value(in));
      }
    }
  }

  /** The input has a slot, and then a suffix. */
  private static byte[] versionstamped(byte[] prefix, long firstVersionstamp, ByteBuffer in) {
    long versionstamp = firstVersionstamp + Codec.number(in);
    ByteBuffer suffix = Codec.slice(in);
    ByteBuffer all = ByteBuffer.allocate(prefix.length + Long.BYTES + suffix.remaining());
    return all.put(prefix).putLong(versionstamp).put(suffix).array();
  }

  private void put(Key key, byte[] value) {
    if (entries.contains(key) || markers.contains(key)) {
      rows.put(key, value);
    }
  }

  /** Writes the first rows as a scan would, and tells whether there are more. */
  static boolean write(Map<Key, byte[]> rows, int limit, int maxBytes, ByteWriter out) {
    int start = out.reserveInt();
    int count = 0;
    boolean hasMore = false;
    for (Map.Entry<Key, byte[]> row : rows.entrySet()) {
      hasMore = count == limit || out.size() >= maxBytes;
      if (hasMore) {
        break;
      }
      count++;
      Codec.putKey(out, row.getKey());
      Codec.putValue(out, row.getValue());
    }
    out.fillInt(start, count);
    out.putByte(hasMore ? LookupFormat.MORE : LookupFormat.LAST);
    return hasMore;
  }

  private Range strip(Range range) {
    return new Range(strip(range.begin()), strip(range.end()));
  }

  private Key strip(Key key) {
    return new Key(Arrays.copyOfRange(key.bytes(), group.length(), key.length()));
  }
}
