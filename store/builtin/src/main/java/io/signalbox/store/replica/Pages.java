package io.signalbox.store.replica;

import static java.util.Objects.requireNonNull;

import io.signalbox.runtime.Memory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a shard's partitions share: the blocks of their pages and indexes, and their
 * past. Any page may move when another is freed, and the windows of the {@link #group} follow it.
 */
final class Pages {
  /** The least slab holds the largest row. Its last line is {@link KeyBytes#SLACK_BYTES}. */
  private static final int MAX_BLOCK_LINES = Memory.MIN_REGION_BYTES / Slabs.LINE_BYTES - 1;

  /** Most pages are smaller, and get a block that fits to the grain. */
  private static final int FINE_BYTES = 8 * Slabs.LINE_BYTES;

  /** Above that, each size of block is whole lines, and up to an eighth above the last. */
  private static final int SIZES_PER_DOUBLING = 8;

  /** A note of an emptied page has the round, the partition's id and the tag. */
  private static final int NOTE_BYTES = Long.BYTES + 2 * Integer.BYTES;

  /** A period's worth of versions expire at once, so tidying is spread over many calls. */
  private static final int LEAST_TIDIED = 64;

  /** To free the pages of so many tables of an index takes a few milliseconds. */
  private static final int TABLES_FREED_AT_ONCE = 8;

  /** No page has this address, not even one that moves to where a freed page was. */
  private static final long FREED = Slabs.LINE_BYTES;

  final Slabs slabs;
  final UndoLog undoLog;
  final KeyGroup group;
  final Prefetch prefetch;
  final Partition.Answer answer = new Partition.Answer();

  /** These never move. A partition that is dropped leaves them to the others. */
  final Blocks indexBlocks;

  /** Rounds that checkpoints and copies are reading, however old they get. */
  final List<Long> pinnedRounds = new ArrayList<>();

  /** Those that have pages, by their ids. */
  private final List<@Nullable Partition> owners = new ArrayList<>();

  private final Blocks[] bySize;
  private final byte[] sizeByLines = new byte[MAX_BLOCK_LINES + 1];
  private final MemoryPage page;

  /** An empty page must stay for as long as versions see it as it was. */
  private final Tape emptied;

  private final List<Partition> dropped = new ArrayList<>();

  /** The first of those is freed from this tag on. */
  private int droppedTag;

  private long blockBytes;

  /** How many pages have been emptied since it last tidied, which that must outpace. */
  private long newNotes;

  /** Of all the pages that have ever been emptied: how many, and what they and their notes took. */
  private long notes;

  private long notedBytes;

  Pages(Slabs slabs) {
    this.slabs = slabs;
    this.undoLog = new UndoLog(slabs);
    this.emptied = new Tape(slabs);
    this.indexBlocks = new Blocks(slabs, PageIndex.TABLE_BYTES, slabs.slabBytes, null);
    this.page = new MemoryPage(this);
    this.group = new KeyGroup(this);
    this.prefetch = new Prefetch(this);
    int roomBytes = slabs.slabBytes - Slabs.LINE_BYTES;
    List<Blocks> sizes = new ArrayList<>();
    for (int bytes = Slabs.GRAIN_BYTES; bytes <= FINE_BYTES; bytes += Slabs.GRAIN_BYTES) {
      sizes.add(new Blocks(slabs, bytes, roomBytes, this::onMoved));
    }
    int slabLines = roomBytes / Slabs.LINE_BYTES;
    for (int lines = FINE_BYTES / Slabs.LINE_BYTES + 1; lines <= MAX_BLOCK_LINES; ) {
      int wanted = Math.min(MAX_BLOCK_LINES, lines + (lines - 1) / SIZES_PER_DOUBLING);
      int fitted = slabLines / (slabLines / wanted);
      while (lines <= Math.min(fitted, MAX_BLOCK_LINES)) {
        sizeByLines[lines++] = (byte) sizes.size();
      }
      sizes.add(new Blocks(slabs, fitted * Slabs.LINE_BYTES, roomBytes, this::onMoved));
    }
    this.bySize = sizes.toArray(Blocks[]::new);
  }

  /** Less what is being freed. */
  long usedBytes() {
    long bytes = blockBytes + undoLog.tape.usedBytes() + emptied.usedBytes();
    for (Partition partition : dropped) {
      bytes -= partition.size().dataBytes();
    }
    return bytes;
  }

  /** About how much of that no round from the given one on can see, so that only pins need it. */
  long pinnedBytes(long aliveRound) {
    long emptyPages = emptied.bytesThrough(aliveRound) / NOTE_BYTES;
    return undoLog.tape.bytesThrough(aliveRound) + emptyPages * (notedBytes / Math.max(1, notes));
  }

  /** Gives the partition an id, until it is {@linkplain #remove removed}. */
  short add(Partition partition) {
    if (!owners.contains(null)) {
      owners.add(null);
    }
    int id = owners.indexOf(null);
    owners.set(id, partition);
    return (short) id;
  }

  Partition owner(int id) {
    return requireNonNull(owners.get(id));
  }

  void remove(Partition partition) {
    dropped.add(partition);
    freeSome();
  }

  /** Whether some dropped partition still has pages, which each {@link #tidy} frees a few of. */
  boolean isFreeing() {
    return !dropped.isEmpty();
  }

  /** The number of the least size of block that holds so much. It is below 128. */
  int sizeFor(int bytes) {
    return bytes <= FINE_BYTES
        ? (bytes - 1) / Slabs.GRAIN_BYTES
        : sizeByLines[Math.ceilDiv(bytes, Slabs.LINE_BYTES)];
  }

  Blocks blocks(int size) {
    return bySize[size];
  }

  void count(long bytes) {
    blockBytes += bytes;
  }

  void onEmptied(MemoryPage empty, int itsBytes, long round) {
    long note = emptied.append(NOTE_BYTES, round);
    slabs.memory.putLong(note, round);
    slabs.memory.putInt(note + Long.BYTES, empty.owner().id);
    slabs.memory.putInt(note + Long.BYTES + Integer.BYTES, empty.tag());
    newNotes++;
    notes++;
    notedBytes += NOTE_BYTES + itsBytes;
  }

  /** Frees what no round from the given one on can see, or a good part of it. */
  void tidy(long aliveRound) {
    long oldest =
        pinnedRounds.isEmpty() ? aliveRound : Math.min(aliveRound, Collections.min(pinnedRounds));
    undoLog.tape.expire(oldest);
    for (long left = LEAST_TIDIED + 2 * newNotes; left > 0 && removeEmptied(oldest); left--) {
      emptied.take(NOTE_BYTES);
    }
    newNotes = 0;
    freeSome();
  }

  private void freeSome() {
    for (int tables = 0; tables < TABLES_FREED_AT_ONCE && isFreeing(); tables++) {
      PageIndex index = dropped.getFirst().index;
      droppedTag =
          index.visitTable(
              droppedTag,
              address -> {
                index.replace(page.open(address).tag(), address, FREED);
                page.free();
              });
      if (droppedTag == 0) {
        index.free();
        owners.set(dropped.removeFirst().id, null);
      }
    }
  }

  private void onMoved(long from, long to) {
    page.open(to).owner().index.replace(page.tag(), from, to);
    group.onMoved(from, to);
  }

  /** Tells whether the next note was due. Its page may have been filled or dropped meanwhile. */
  private boolean removeEmptied(long oldestRound) {
    if (emptied.usedBytes() == 0 || slabs.memory.getLong(emptied.oldest()) > oldestRound) {
      return false;
    }
    long note = emptied.oldest();
    if (owners.get(slabs.memory.getInt(note + Long.BYTES)) instanceof Partition partition
        && !dropped.contains(partition)) {
      int tag = slabs.memory.getInt(note + Long.BYTES + Integer.BYTES);
      long address;
      for (int n = 0; (address = partition.index.find(tag, n)) != Slabs.NOWHERE; n++) {
        if (page.open(address).size() == 0 && page.round() <= oldestRound) {
          partition.index.remove(tag, address);
          page.free();
          break;
        }
      }
    }
    return true;
  }
}
