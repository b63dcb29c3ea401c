package io.signalbox.store.replica;

import io.signalbox.runtime.Memory;
import org.jspecify.annotations.Nullable;

/**
 * A window on one page after another. A page is a block with a header, the group's name if it is
 * the group's root, some rows, and room to grow. It is edited in place, and the bytes that it loses
 * go to the {@link UndoLog}. Only its partition's index has its address, so it is free to move.
 */
final class MemoryPage extends PackedRows {
  /** Bounds what one change moves. Only a page of a few large rows is larger. */
  static final int FULL_BYTES = 1024;

  // The header: the partition's id, the name's length, the tag, and two words. One has the number
  // of
  // the block's size, the last change's record in the undo log, and the rows' size. The other has
  // the hint, and the round of that change.
  private static final int OWNER = 0;
  private static final int NAME_BYTES = 2;
  private static final int TAG = 4;
  private static final int SIZES = 8;
  private static final int HINT = 16;
  private static final int NAME = 24;

  private static final int PAST_SHIFT = 18;
  private static final int BLOCK_SHIFT = PAST_SHIFT + Long.numberOfTrailingZeros(Memory.MAX_BYTES);
  private static final int SIZE_MASK = (1 << PAST_SHIFT) - 1;
  private static final long PAST_MASK = (Memory.MAX_BYTES - 1) << PAST_SHIFT;
  private static final long ROUND_MASK = -1L >>> Character.SIZE;

  private static final char NO_NAME = Character.MAX_VALUE;

  /** Rows are often cleared and then set again, which should not take a new block each time. */
  private static final int MAX_SPARE_BYTES = 3 * FULL_BYTES / 4;

  private final Pages pages;

  long address;

  MemoryPage(Pages pages) {
    super(pages.slabs.memory);
    this.pages = pages;
  }

  MemoryPage open(long newAddress) {
    address = newAddress;
    long rows = newAddress + NAME + Math.max(0, (short) memory.getChar(newAddress + NAME_BYTES));
    show(
        rows,
        (int) memory.getLong(newAddress + SIZES) & SIZE_MASK,
        memory.getChar(newAddress + HINT));
    return this;
  }

  /** Makes an empty page and opens it. One without a name is not the root of its group. */
  void create(Partition partition, int tag, @Nullable KeyBytes name, int roomBytes) {
    int nameBytes = name == null ? 0 : name.length;
    int blockSize = pages.sizeFor(NAME + nameBytes + roomBytes);
    long block = partition.allocate(pages.blocks(blockSize));
    memory.putChar(block + OWNER, (char) partition.id);
    memory.putChar(block + NAME_BYTES, name == null ? NO_NAME : (char) nameBytes);
    memory.putInt(block + TAG, tag);
    memory.putLong(block + SIZES, (long) blockSize << BLOCK_SHIFT);
    memory.putLong(block + HINT, 0);
    if (name != null) {
      memory.put(block + NAME, name.array, 0, nameBytes);
    }
    partition.index.add(tag, block);
    open(block);
  }

  /** Gives a page that has just been created a checkpoint's rows, for which it has room. */
  void fill(byte[] rows, int offset, int length) {
    memory.put(start, rows, offset, length);
    memory.putLong(address + SIZES, memory.getLong(address + SIZES) + length);
    show(start, length, 0);
  }

  /** Shows the rows as they were at the end of a round. After this it may only be searched. */
  MemoryPage at(long round) {
    if (round() > round) {
      pages.undoLog.undo(this, round);
    }
    return this;
  }

  Partition owner() {
    return pages.owner(memory.getChar(address + OWNER));
  }

  int tag() {
    return memory.getInt(address + TAG);
  }

  long round() {
    return memory.getLong(address + HINT) & ROUND_MASK;
  }

  long past() {
    return pastOf(memory.getLong(address + SIZES));
  }

  /** Null asks whether it has none. */
  boolean hasName(@Nullable KeyBytes name) {
    int length = memory.getChar(address + NAME_BYTES);
    return name == null
        ? length == NO_NAME
        : length == name.length && name.compareTo(memory, address + NAME, length) == 0;
  }

  void copyName(KeyBytes name) {
    name.length = (int) (start - address) - NAME;
    memory.get(address + NAME, name.array, 0, name.length);
  }

  /** Puts a gap in place of the chosen rows, and tells where. Round zero is a checkpoint's. */
  long splice(int gap, long round) {
    if (round > 0) {
      long sizes = memory.getLong(address + SIZES);
      long change = memory.getLong(address + HINT);
      long past = pages.undoLog.record(this, pastOf(sizes), change & ROUND_MASK, round);
      memory.putLong(address + SIZES, (sizes & ~PAST_MASK) | (past << PAST_SHIFT));
      memory.putLong(address + HINT, (change & ~ROUND_MASK) | round);
    }
    int growth = gap - chosenBytes();
    if (growth != 0) {
      resize(growth, round);
    }
    return from;
  }

  /** Moves the rows from one on to another page, in place of all that it has. */
  void moveRows(long first, MemoryPage other, long round) {
    other.from = other.start;
    other.to = other.end;
    from = first;
    to = end;
    long gap = other.splice(chosenBytes(), round);
    memory.copy(from, gap, chosenBytes());
    splice(0, round);
  }

  /** Stays on its page, with the same rows chosen, if that is the one that has moved. */
  void follow(long oldAddress, long newAddress) {
    if (address == oldAddress) {
      long shift = newAddress - address;
      open(newAddress);
      from += shift;
      to += shift;
    }
  }

  void free() {
    owner().free(blocks(), address);
  }

  private Blocks blocks() {
    return blocksOf(memory.getLong(address + SIZES));
  }

  private Blocks blocksOf(long sizes) {
    return pages.blocks((int) (sizes >>> BLOCK_SHIFT));
  }

  private static long pastOf(long sizes) {
    return (sizes & PAST_MASK) >>> PAST_SHIFT;
  }

  private void resize(int growth, long round) {
    long newest = (from == to ? from : hint <= from ? hint : hint >= to ? hint + growth : from);
    char hintOffset = (char) (newest - start <= Character.MAX_VALUE ? newest - start : 0);
    memory.putChar(address + HINT, hintOffset);
    long sizes = memory.getLong(address + SIZES);
    memory.putLong(address + SIZES, sizes + growth);
    int size = size() + growth;
    int used = (int) (end - address) + growth;
    int spare = blocksOf(sizes).blockBytes - used;
    int mostSpare = size == 0 ? 2 * Slabs.LINE_BYTES : Math.max(MAX_SPARE_BYTES, used / 4);
    if (spare < 0 || (growth < 0 && spare > mostSpare)) {
      // A list is likely to go on growing, and a record is not.
      int room = size == 0 || isRecord() ? 0 : Math.min(used, FULL_BYTES) / 4;
      // One that has changed its size may do so again, and whole lines are quicker to reach.
      moveTo(pages.sizeFor((used + room + Slabs.LINE_BYTES - 1) & -Slabs.LINE_BYTES), growth);
    } else if (to < end) {
      memory.copy(to, to + growth, (int) (end - to));
    }
    show(start, size, hintOffset);
    if (start == end) {
      pages.onEmptied(this, blocks().blockBytes, round);
    }
  }

  private void moveTo(int blockSize, int growth) {
    long block = owner().allocate(pages.blocks(blockSize));
    memory.copy(address, block, (int) (from - address));
    memory.copy(to, to + growth + block - address, (int) (end - to));
    long kept = memory.getLong(address + SIZES) & (PAST_MASK | SIZE_MASK);
    memory.putLong(block + SIZES, ((long) blockSize << BLOCK_SHIFT) | kept);
    owner().index.replace(tag(), address, block);
    long old = address;
    Blocks oldBlocks = blocks();
    follow(old, block);
    owner().free(oldBlocks, old);
  }
}
