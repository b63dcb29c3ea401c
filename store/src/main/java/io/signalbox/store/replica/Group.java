package io.signalbox.store.replica;

import io.signalbox.contract.Key;
import io.signalbox.contract.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One group of keys, in order and with their versions. Two groups with the same hash would share
 * one of these, and be none the worse for it.
 *
 * <p>Nearly all groups are small. Such a group is a single {@link Packed} array, because cache
 * misses and the collector both charge by the object. One that outgrows that moves its rows to a
 * tree of cells, each with its own versions, until the tree is empty again. So at any round the
 * rows are in the array if there is one, and otherwise in the tree.
 */
final class Group extends Versioned {
  /** Bounds what one change copies, and keeps for the lifetime of a version. */
  private static final int MAX_PACKED_BYTES = 1024;

  final long hash;

  /** The next group in the same bucket of a {@link GroupIndex}. */
  Group next;

  private TreeMap<byte[], Cell> tree;

  /** One key of a large group. */
  final class Cell extends Versioned {
    private final byte[] key;

    private Cell(byte[] key) {
      this.key = key;
    }

    private byte[] copyAt(long round, History history) {
      ByteBuffer value = at(round, history);
      return value == null
          ? null
          : Arrays.copyOfRange(value.array(), value.position(), value.limit());
    }

    /** Takes this blank cell out of its group, and gives the group. */
    Group remove() {
      tree.remove(key);
      if (tree.isEmpty()) {
        tree = null;
      }
      return Group.this;
    }
  }

  Group(long hash) {
    this.hash = hash;
  }

  /** Whether no version sees any row. */
  boolean isEmpty() {
    return isBlank() && tree == null;
  }

  byte[] get(byte[] key, long round, History history) {
    if (at(round, history) instanceof ByteBuffer bytes) {
      Packed rows = Packed.of(bytes);
      int row = rows.seek(rows.start(), key);
      return rows.hasKey(row, key) ? rows.value(row) : null;
    }
    return tree != null && tree.get(key) instanceof Cell cell ? cell.copyAt(round, history) : null;
  }

  /**
   * Visits the rows from one key up to another, for as long as the visitor returns true.
   *
   * @param end null for no end
   */
  void scan(byte[] begin, byte[] end, long round, History history, Predicate<Row> visitor) {
    if (at(round, history) instanceof ByteBuffer bytes) {
      Packed rows = Packed.of(bytes);
      int row = rows.seek(rows.start(), begin);
      int stop = end == null ? rows.end() : rows.seek(row, end);
      while (row < stop && visitor.test(rows.row(row))) {
        row = rows.next(row);
      }
    } else if (tree != null) {
      for (Cell cell : (end == null ? tree.tailMap(begin) : tree.subMap(begin, end)).values()) {
        byte[] value = cell.copyAt(round, history);
        if (value != null && !visitor.test(new Row(new Key(cell.key), value))) {
          return;
        }
      }
    }
  }

  void set(byte[] key, byte[] value, long round, History history) {
    if (tree == null) {
      Packed rows = Packed.of(latest());
      int from = rows.seek(rows.start(), key);
      int to = rows.hasKey(from, key) ? rows.next(from) : from;
      if (rows.with(from, to, key, value, MAX_PACKED_BYTES) instanceof byte[] changed) {
        change(changed, round, history);
        return;
      }
      unpack(rows, round, history);
    }
    tree.computeIfAbsent(key, Cell::new).change(value, round, history);
  }

  /** Clears from one key up to another, and tells each key that was there. */
  void clear(byte[] begin, byte[] end, long round, History history, Consumer<Key> cleared) {
    if (tree != null) {
      for (Cell cell : tree.subMap(begin, end).values()) {
        if (cell.latest() != null) {
          cell.change(null, round, history);
          cleared.accept(new Key(cell.key));
        }
      }
      return;
    }
    Packed rows = Packed.of(latest());
    int from = rows.seek(rows.start(), begin);
    int to = rows.seek(from, end);
    for (int row = from; row < to; row = rows.next(row)) {
      cleared.accept(rows.key(row));
    }
    if (from < to) {
      change(rows.without(from, to), round, history);
    }
  }

  private void unpack(Packed rows, long round, History history) {
    tree = new TreeMap<>(Arrays::compareUnsigned);
    for (int row = rows.start(); row < rows.end(); row = rows.next(row)) {
      set(rows.key(row).bytes(), rows.value(row), round, history);
    }
    if (latest() != null) {
      change(null, round, history);
    }
  }
}
