package io.signalbox.store.replica;

import static java.util.Objects.requireNonNull;

import io.signalbox.runtime.Memory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a shard's partitions share: the blocks of their pages and indexes, and their
 * past. Pages move or go only in {@link #tidy}, or when they are changed themselves.
 */
final class Pages {
  /** The least slab holds the largest row, and each size of block is an eighth above the last. */
  private static final int MAX_BLOCK_LINES = Memory.MIN_REGION_BYTES / Slabs.LINE_BYTES;

  private static final int SIZES_PER_DOUBLING = 8;

  /** A note of an emptied page has the round, the partition's id and the tag. */
  private static final int NOTE_BYTES = Long.BYTES + 2 * Integer.BYTES;

  /** A period's worth of versions expire at once, so tidying is spread over many calls. */
  private static final int LEAST_TIDIED_BYTES = 64 << 10;

  final Slabs slabs;
  final UndoLog undoLog;
  final KeyGroup group;

  /** These never move. A partition that is dropped leaves them to the others. */
  final Blocks indexBlocks;

  /** Rounds that checkpoints and copies are reading, however old they get. */
  final List<Long> pinnedRounds = new ArrayList<>();

  /** Those that have pages, by their ids. */
  private final List<@Nullable Partition> owners = new ArrayList<>();

  private final Blocks[] byLines = new Blocks[MAX_BLOCK_LINES + 1];
  private final SequencedSet<Blocks> sparse = new LinkedHashSet<>();
  private final Page page;

  /** An empty page must stay for as long as versions see it as it was. */
  private final Tape emptied;

  private long nextNote;
  private long blockBytes;

  /** What has been allocated or emptied since it last tidied, which that must outpace. */
  private long untidyBytes;

  Pages(Slabs slabs) {
    this.slabs = slabs;
    this.undoLog = new UndoLog(slabs);
    this.emptied = new Tape(slabs);
    this.indexBlocks = new Blocks(slabs, PageIndex.TABLE_BYTES);
    this.page = new Page(this);
    this.group = new KeyGroup(this);
    int slabLines = slabs.slabBytes / Slabs.LINE_BYTES;
    for (int lines = 1; lines <= MAX_BLOCK_LINES; ) {
      int wanted = Math.min(MAX_BLOCK_LINES, lines + (lines - 1) / SIZES_PER_DOUBLING);
      int fitted = slabLines / (slabLines / wanted);
      Blocks blocks = new Blocks(slabs, fitted * Slabs.LINE_BYTES);
      while (lines <= fitted) {
        byLines[lines++] = blocks;
      }
    }
  }

  long usedBytes() {
    Tape undone = undoLog.tape;
    return blockBytes + undone.end() - undone.start() + emptied.end() - emptied.start();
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
    partition.index.forEach(address -> page.open(address).free());
    partition.index.free();
    owners.set(partition.id, null);
  }

  Blocks blocksFor(int bytes) {
    return byLines[(bytes + KeyBytes.SLACK_BYTES + Slabs.LINE_BYTES - 1) / Slabs.LINE_BYTES];
  }

  void count(long bytes) {
    blockBytes += bytes;
  }

  void free(Blocks blocks, int address) {
    blocks.free(address);
    if (blocks.isSparse()) {
      sparse.add(blocks);
    }
  }

  int allocate(Blocks blocks) {
    untidyBytes += blocks.blockBytes;
    return blocks.allocate();
  }

  void onEmptied(Page empty, long round) {
    long place = emptied.append(NOTE_BYTES, round);
    int note = emptied.offsetOf(place);
    ByteBuffer notes = emptied.regionOf(place).putLong(note, round);
    notes.putInt(note + Long.BYTES, empty.owner().id);
    notes.putInt(note + Long.BYTES + Integer.BYTES, empty.tag());
    untidyBytes += Page.FULL_BYTES;
  }

  /** Frees what no round from the given one on can see, or a good part of it, and closes holes. */
  void tidy(long aliveRound) {
    long oldest =
        pinnedRounds.isEmpty() ? aliveRound : Math.min(aliveRound, Collections.min(pinnedRounds));
    long budget = LEAST_TIDIED_BYTES + 2 * untidyBytes;
    untidyBytes = 0;
    undoLog.tape.expire(oldest, Long.MAX_VALUE);
    for (long left = budget; left > 0 && removeEmptied(oldest); left -= Page.FULL_BYTES) {
      nextNote += NOTE_BYTES;
    }
    emptied.expire(oldest, nextNote);
    nextNote = Math.max(nextNote, emptied.start());
    while (budget > 0 && !sparse.isEmpty()) {
      Blocks blocks = sparse.getFirst();
      if (blocks.isSparse()) {
        blocks.shrink((from, to) -> page.open(to).owner().index.replace(page.tag(), from, to));
        budget -= blocks.blockBytes;
      } else {
        sparse.removeFirst();
      }
    }
  }

  /** Tells whether the next note was due. Its page may have been filled or dropped meanwhile. */
  private boolean removeEmptied(long oldestRound) {
    if (nextNote == emptied.end()) {
      return false;
    }
    ByteBuffer notes = emptied.regionOf(nextNote);
    int note = emptied.offsetOf(nextNote);
    if (notes.getLong(note) > oldestRound) {
      return false;
    }
    if (owners.get(notes.getInt(note + Long.BYTES)) instanceof Partition partition) {
      int tag = notes.getInt(note + Long.BYTES + Integer.BYTES);
      for (int n = 0, address; (address = partition.index.find(tag, n)) != Slabs.NOWHERE; n++) {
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
