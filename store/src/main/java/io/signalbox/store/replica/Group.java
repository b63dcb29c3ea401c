package io.signalbox.store.replica;

import io.signalbox.contract.Key;
import io.signalbox.contract.Row;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One group of keys, in order and with their versions. Two groups with the same hash would share
 * one of these, and be none the worse for it.
 *
 * <p>Nearly all groups are small. Such a group is a single {@link Packed} array that is copied on
 * each change, because cache misses and the collector both charge by the object. One that outgrows
 * that moves its rows to a tree of cells, each with its own versions, until the tree is empty
 * again. So at any round the rows are in the array if there is one, and otherwise in the tree.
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

  byte[] get(byte[] key, long round) {
    if (at(round) instanceof byte[] rows) {
      int row = Packed.seek(rows, 0, key);
      return Packed.hasKey(rows, row, key) ? Packed.value(rows, row) : null;
    }
    return tree != null && tree.get(key) instanceof Cell cell ? cell.at(round) : null;
  }

  /**
   * Visits the rows from one key up to another, for as long as the visitor returns true.
   *
   * @param end null for no end
   */
  void scan(byte[] begin, byte[] end, long round, Predicate<Row> visitor) {
    if (at(round) instanceof byte[] rows) {
      int row = Packed.seek(rows, 0, begin);
      int stop = end == null ? rows.length : Packed.seek(rows, row, end);
      while (row < stop && visitor.test(Packed.row(rows, row))) {
        row = Packed.next(rows, row);
      }
    } else if (tree != null) {
      for (Cell cell : (end == null ? tree.tailMap(begin) : tree.subMap(begin, end)).values()) {
        if (cell.at(round) instanceof byte[] value
            && !visitor.test(new Row(new Key(cell.key), value))) {
          return;
        }
      }
    }
  }

  void set(byte[] key, byte[] value, long round, History history) {
    if (tree == null) {
      byte[] rows = latest();
      int from = Packed.seek(rows, 0, key);
      int to = Packed.hasKey(rows, from, key) ? Packed.next(rows, from) : from;
      if (Packed.size(rows) - (to - from) + Packed.rowBytes(key, value) <= MAX_PACKED_BYTES) {
        change(Packed.with(rows, from, to, key, value), round, history);
        return;
      }
      unpack(round, history);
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
    byte[] rows = latest();
    int from = Packed.seek(rows, 0, begin);
    int to = Packed.seek(rows, from, end);
    for (int row = from; row < to; row = Packed.next(rows, row)) {
      cleared.accept(Packed.key(rows, row));
    }
    if (from < to) {
      change(Packed.without(rows, from, to), round, history);
    }
  }

  private void unpack(long round, History history) {
    tree = new TreeMap<>(Arrays::compareUnsigned);
    if (latest() instanceof byte[] rows) {
      for (int row = 0; row < rows.length; row = Packed.next(rows, row)) {
        set(Packed.key(rows, row).bytes(), Packed.value(rows, row), round, history);
      }
      change(null, round, history);
    }
  }
}
