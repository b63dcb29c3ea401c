package io.signalbox.store.replica;

import io.signalbox.contract.Key;
import io.signalbox.contract.Range;
import io.signalbox.store.protocol.ByteWriter;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.GroupName;
import io.signalbox.store.protocol.LookupFormat;
import io.signalbox.store.protocol.Message;
import java.nio.ByteBuffer;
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
  final GroupName group;

  private final Range entries;
  private final Range markers;

  /** Like the two ranges, it leaves the group out of its keys. */
  private final TreeMap<Key, NewRow> rows = new TreeMap<>();

  /** Mutations of the log's group, from one transaction that committed. */
  record Change(GroupName group, ByteBuffer mutations, long firstVersionstamp) {}

  /** Goes on from what the cursor found, which must have been all that there was. */
  LogFollower(TailCursor cursor, TailCursor.Found found) {
    this.group = cursor.group;
    this.entries = strip(cursor.entries);
    this.markers = strip(cursor.markers);
    LookupFormat.rows(found.markers().duplicate(), new byte[0])
        .rows()
        .forEach(row -> put(new NewRow(row.key().bytes(), row.value())));
  }

  /** Gives the entries that the changes have added, and the markers as they then are. */
  TailCursor.Found follow(List<Change> changes) {
    for (Change change : changes) {
      if (Arrays.equals(change.group.bytes(), group.bytes())) {
        apply(change.mutations.duplicate(), change.firstVersionstamp);
      }
    }
    SortedMap<Key, NewRow> added = rows.headMap(entries.end());
    ByteWriter entryRows = new ByteWriter(256);
    boolean hasMore = write(added, Partition.MAX_SCAN_ROWS, entryRows);
    added.clear();
    ByteWriter markerRows = new ByteWriter(64);
    write(rows, TailCursor.MAX_MARKERS, markerRows);
    while (rows.size() > TailCursor.MAX_MARKERS) {
      rows.pollLastEntry();
    }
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
          byte[] value = rows.get(key) instanceof NewRow row ? row.value() : null;
          put(new NewRow(key.bytes(), Partition.sum(value, Codec.number(in))));
        }
        default -> put(Partition.newRow(kind, key.bytes(), in, firstVersionstamp));
      }
    }
  }

  private void put(NewRow row) {
    Key key = new Key(row.key());
    if (entries.contains(key)) {
      rows.put(key, row);
    } else if (markers.contains(key)) {
      // It stays, and must not keep its whole section.
      rows.put(key, new NewRow(row.key(), row.value()));
    }
  }

  /** Writes the first rows as a scan would, and tells whether there are more. */
  private static boolean write(Map<Key, NewRow> rows, int limit, ByteWriter out) {
    int start = out.reserveInt();
    int count = 0;
    boolean hasMore = false;
    for (NewRow row : rows.values()) {
      hasMore = count == limit || out.size() >= Partition.MAX_SCAN_BYTES;
      if (hasMore) {
        break;
      }
      count++;
      Codec.putValue(out, row.key());
      out.putNumber(row.valueBytes()).put(row.head());
      out.put(row.section(), row.tailStart(), row.tailBytes());
    }
    out.fillInt(start, count);
    out.putByte(hasMore ? LookupFormat.MORE : LookupFormat.LAST);
    return hasMore;
  }

  private Range strip(Range range) {
    return new Range(new Key(group.strip(range.begin())), new Key(group.strip(range.end())));
  }
}
