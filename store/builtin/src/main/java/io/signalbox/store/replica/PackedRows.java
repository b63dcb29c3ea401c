package io.signalbox.store.replica;

import java.nio.ByteBuffer;

/**
 * A window on a few rows of one group, which lie end to end and in key order. Each is the lengths
 * of its key and its value, then those, and is named by its offset. Keys are without their group.
 * Checkpoints hold the same bytes.
 *
 * <p>The rows of a <i>branch</i> are links. A link's value is the tag of the page that has the keys
 * from the link's own up to the next link's. The first link's key means nothing.
 */
sealed class PackedRows permits Page {
  /** Fourteen bits for the key's length, one that marks a link, and 17 for the value's length. */
  static final int HEADER_BYTES = Integer.BYTES;

  static final int LINK = 1 << 17;
  private static final int KEY_SHIFT = 18;
  private static final int MAX_RECORD_ROWS = 6;

  ByteBuffer bytes = ByteBuffer.allocate(0);
  int start;
  int end;

  /** Some row: if it can be told, the newest. So a log is appended to without a search. */
  int hint;

  /** The rows that the last search chose. If it chose none, this is where they would be. */
  int from;

  int to;

  final void show(ByteBuffer region, int newStart, int size, int hintOffset) {
    // To store a reference costs a collector's barrier.
    if (bytes != region) {
      bytes = region;
    }
    start = newStart;
    end = start + size;
    hint = start + hintOffset;
  }

  final int size() {
    return end - start;
  }

  final boolean isBranch() {
    return start < end && (bytes.getInt(start) & LINK) != 0;
  }

  /** Chooses the key's row. */
  final void choose(KeyBytes key) {
    int row = nearest(key);
    int order = 1;
    while (row < end && (order = compare(key, row)) > 0) {
      row = next(row);
    }
    from = row;
    to = order == 0 ? next(row) : row;
  }

  /** Chooses the link that leads to the key. */
  final void chooseLink(KeyBytes key) {
    to = nearest(key);
    do {
      from = to;
      to = next(from);
    } while (to < end && compare(key, to) >= 0);
  }

  /** Chooses the rows from one key up to another, or the links that lead to those. */
  final void choose(KeyBytes first, KeyBytes limit) {
    if (isBranch()) {
      chooseLink(first);
    } else {
      choose(first);
      to = from;
    }
    while (to < end && compare(limit, to) > 0) {
      to = next(to);
    }
  }

  final int next(int row) {
    int header = bytes.getInt(row);
    return row + HEADER_BYTES + (header >>> KEY_SHIFT) + (header & LINK - 1);
  }

  final int keyBytes(int row) {
    return bytes.getInt(row) >>> KEY_SHIFT;
  }

  final int valueStart(int row) {
    return row + HEADER_BYTES + keyBytes(row);
  }

  final int link(int row) {
    return bytes.getInt(valueStart(row));
  }

  final void copyKey(int row, KeyBytes key) {
    key.length = keyBytes(row);
    bytes.get(row + HEADER_BYTES, key.array, 0, key.length);
  }

  /** Begins a row in a gap, and tells where its value goes. Add {@link #LINK} to a link's size. */
  final int writeKey(int row, KeyBytes key, int valueBytes) {
    bytes.putInt(row, key.length << KEY_SHIFT | valueBytes);
    bytes.put(row + HEADER_BYTES, key.array, 0, key.length);
    return row + HEADER_BYTES + key.length;
  }

  /** Whether it has only as many rows as a record has fields. */
  final boolean isRecord() {
    int row = start;
    for (int passed = 0; passed < MAX_RECORD_ROWS && row < end; passed++) {
      row = next(row);
    }
    return row == end;
  }

  private int nearest(KeyBytes key) {
    return hint > start && hint < end && compare(key, hint) >= 0 ? hint : start;
  }

  private int compare(KeyBytes key, int row) {
    return key.compareTo(bytes, row + HEADER_BYTES, keyBytes(row));
  }
}
