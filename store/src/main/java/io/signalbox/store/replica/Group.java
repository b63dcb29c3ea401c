package io.signalbox.store.replica;

import java.util.Arrays;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The cells of one group of keys, in key order. Nearly all groups are tiny, and are an array of
 * exactly their size; one that grows large becomes a tree. Two groups with the same hash would
 * share one of these, and be none the worse for it.
 */
final class Group {
  /** Past this, copying the array for each insertion costs more than a tree's nodes do. */
  private static final int MAX_ARRAY_CELLS = 64;

  private static final Cell[] NO_CELLS = {};

  final long hash;

  /** The next group in the same bucket of a {@link GroupIndex}. */
  Group next;

  private Cell[] cells = NO_CELLS;
  private TreeMap<byte[], Cell> tree;

  Group(long hash) {
    this.hash = hash;
  }

  boolean isEmpty() {
    return tree == null ? cells.length == 0 : tree.isEmpty();
  }

  Cell find(byte[] key) {
    if (tree != null) {
      return tree.get(key);
    }
    int index = search(key);
    return index < 0 ? null : cells[index];
  }

  /** Adds the cell, or else gives the one that already has its key. */
  Cell addIfAbsent(Cell cell) {
    if (tree == null && cells.length == MAX_ARRAY_CELLS) {
      tree = new TreeMap<>(Arrays::compareUnsigned);
      for (Cell each : cells) {
        tree.put(each.key, each);
      }
      cells = null;
    }
    if (tree != null) {
      return tree.putIfAbsent(cell.key, cell);
    }
    int found = search(cell.key);
    if (found >= 0) {
      return cells[found];
    }
    int index = -found - 1;
    Cell[] grown = Arrays.copyOf(cells, cells.length + 1);
    System.arraycopy(cells, index, grown, index + 1, cells.length - index);
    grown[index] = cell;
    cells = grown;
    return null;
  }

  void remove(Cell cell) {
    if (tree != null) {
      tree.remove(cell.key);
      return;
    }
    int index = Arrays.asList(cells).indexOf(cell);
    Cell[] shrunk = Arrays.copyOf(cells, cells.length - 1);
    System.arraycopy(cells, index + 1, shrunk, index, shrunk.length - index);
    cells = shrunk;
  }

  /**
   * Visits the cells from one key up to another, for as long as the visitor returns true.
   *
   * @param end null for no end
   */
  void visit(byte[] begin, byte[] end, Predicate<Cell> visitor) {
    if (tree != null) {
      for (Cell cell : (end == null ? tree.tailMap(begin) : tree.subMap(begin, end)).values()) {
        if (!visitor.test(cell)) {
          return;
        }
      }
      return;
    }
    int found = search(begin);
    for (int index = found < 0 ? -found - 1 : found; index < cells.length; index++) {
      Cell cell = cells[index];
      if ((end != null && Arrays.compareUnsigned(cell.key, end) >= 0) || !visitor.test(cell)) {
        return;
      }
    }
  }

  /** As {@link Arrays#binarySearch} answers. */
  private int search(byte[] key) {
    int low = 0;
    int high = cells.length - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = Arrays.compareUnsigned(cells[middle].key, key);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }
}
