package io.signalbox.store.replica;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A window on one page after another. A page is a block with a header, the group's name if it is
 * the group's root, some rows, and room to grow. It is edited in place, and the bytes that it loses
 * go to the {@link UndoLog}. Only its partition's index has its address, so it is free to move.
 */
final class Page extends PackedRows {
  /** Bounds what one change moves. Only a page of a few large rows is larger. */
  static final int FULL_BYTES = 1024;

  // The header: the partition's id, the name's length, the tag, the rows' size, the hint, the size
  // of the block in lines, the round of the last change, and that change's place in the undo log.
  private static final int OWNER = 0;
  private static final int NAME_BYTES = 2;
  private static final int TAG = 4;
  private static final int SIZE = 8;
  private static final int HINT = 12;
  private static final int LINES = 14;
  private static final int ROUND = 16;
  private static final int PAST = 24;
  private static final int NAME = 32;

  private static final int NO_NAME = -1;

  /** Rows are often cleared and then set again, which should not take a new block each time. */
  private static final int MAX_SPARE_BYTES = 3 * FULL_BYTES / 4;

  private final Pages pages;
  private final Slabs slabs;
  private int address;
  private int base;

  Page(Pages pages) {
    this.pages = pages;
    this.slabs = pages.slabs;
  }

  Page open(int newAddress) {
    ByteBuffer region = slabs.regionOf(newAddress);
    address = newAddress;
    base = slabs.offsetOf(address);
    int rows = base + NAME + Math.max(0, region.getShort(base + NAME_BYTES));
    show(region, rows, region.getInt(base + SIZE), region.getChar(base + HINT));
    return this;
  }

  /** Makes an empty page and opens it. One without a name is not the root of its group. */
  void create(Partition partition, int tag, @Nullable KeyBytes name, int roomBytes) {
    int nameBytes = name == null ? 0 : name.length;
    Blocks blocks = pages.blocksFor(NAME + nameBytes + roomBytes);
    int block = partition.allocate(blocks);
    ByteBuffer region = slabs.regionOf(block);
    int at = slabs.offsetOf(block);
    region.putShort(at + OWNER, partition.id).putInt(at + TAG, tag);
    region.putShort(at + NAME_BYTES, (short) (name == null ? NO_NAME : nameBytes));
    region.putInt(at + SIZE, 0).putChar(at + HINT, (char) 0).putLong(at + ROUND, 0);
    region.putChar(at + LINES, (char) (blocks.blockBytes / Slabs.LINE_BYTES));
    if (name != null) {
      region.put(at + NAME, name.array, 0, nameBytes);
    }
    partition.index.add(tag, block);
    open(block);
  }

  /** Shows the rows as they were at the end of a round. After this it may only be searched. */
  Page at(long round) {
    if (round() > round) {
      pages.undoLog.undo(this, round);
    }
    return this;
  }

  Partition owner() {
    return pages.owner(bytes.getShort(base + OWNER));
  }

  int tag() {
    return bytes.getInt(base + TAG);
  }

  long round() {
    return bytes.getLong(base + ROUND);
  }

  long past() {
    return bytes.getLong(base + PAST);
  }

  /** Null asks whether it has none. */
  boolean hasName(@Nullable KeyBytes name) {
    int length = bytes.getShort(base + NAME_BYTES);
    return name == null
        ? length == NO_NAME
        : length == name.length && name.compareTo(bytes, base + NAME, length) == 0;
  }

  void copyName(KeyBytes name) {
    name.length = start - base - NAME;
    bytes.get(base + NAME, name.array, 0, name.length);
  }

  /** Puts a gap in place of the chosen rows, and tells where. Round zero is a checkpoint's. */
  int splice(int gap, long round) {
    if (round > 0) {
      bytes.putLong(base + PAST, pages.undoLog.record(this, from, to, round));
      bytes.putLong(base + ROUND, round);
    }
    int growth = gap - (to - from);
    if (growth != 0) {
      resize(growth, round);
    }
    return from;
  }

  /** Moves the rows from one on to another page, in place of all that it has. */
  void moveRows(int first, Page other, long round) {
    other.from = other.start;
    other.to = other.end;
    from = first;
    to = end;
    int gap = other.splice(to - from, round);
    other.bytes.put(gap, bytes, from, to - from);
    splice(0, round);
  }

  /** Stays on its page, with the same rows chosen, if that is the one that has moved. */
  void follow(int oldAddress, int newAddress) {
    if (address == oldAddress) {
      int shift = slabs.offsetOf(newAddress) - base;
      open(newAddress);
      from += shift;
      to += shift;
    }
  }

  void free() {
    owner().free(pages.blocksFor(capacity()), address);
  }

  private int capacity() {
    return bytes.getChar(base + LINES) * Slabs.LINE_BYTES - KeyBytes.SLACK_BYTES;
  }

  private void resize(int growth, long round) {
    int newest = (from == to ? from : hint <= from ? hint : hint >= to ? hint + growth : from);
    int hintOffset = newest - start <= Character.MAX_VALUE ? newest - start : 0;
    bytes.putInt(base + SIZE, size() + growth).putChar(base + HINT, (char) hintOffset);
    int used = end + growth - base;
    int spare = capacity() - used;
    int mostSpare =
        size() + growth == 0 ? 2 * Slabs.LINE_BYTES : Math.max(MAX_SPARE_BYTES, used / 4);
    if (spare < 0 || (growth < 0 && spare > mostSpare)) {
      // A list is likely to go on growing, and a record is not.
      int room = size() + growth == 0 || isRecord() ? 0 : Math.min(used, FULL_BYTES) / 4;
      moveTo(pages.blocksFor(used + room), growth);
    } else {
      bytes.put(to + growth, bytes, to, end - to);
    }
    open(address);
    if (start == end) {
      pages.onEmptied(this, round);
    }
  }

  private void moveTo(Blocks blocks, int growth) {
    int block = owner().allocate(blocks);
    ByteBuffer region = slabs.regionOf(block);
    int shift = slabs.offsetOf(block) - base;
    region.put(base + shift, bytes, base, from - base);
    region.put(to + growth + shift, bytes, to, end - to);
    region.putChar(base + shift + LINES, (char) (blocks.blockBytes / Slabs.LINE_BYTES));
    owner().index.replace(tag(), address, block);
    int old = address;
    Blocks oldBlocks = pages.blocksFor(capacity());
    follow(old, block);
    owner().free(oldBlocks, old);
  }
}
