package io.signalbox.store.replica;

import java.util.ArrayDeque;

/**
 * Records that lie end to end in slabs, and go oldest first: by the slab as they {@link #expire},
 * or as they are {@linkplain #take taken}.
 */
final class Tape {
  private final Slabs slabs;

  /** All its slabs but the last. */
  private final ArrayDeque<Reel> full = new ArrayDeque<>();

  /** The last of those, which {@link #bytesThrough} has not counted. */
  private final ArrayDeque<Reel> recent = new ArrayDeque<>();

  /** The room in the last slab, which are both zero if there is none. */
  private long end;

  private long limit;
  private long lastRound;

  /** Of the first slab. */
  private int takenBytes;

  private record Reel(long slab, long lastRound) {}

  Tape(Slabs slabs) {
    this.slabs = slabs;
  }

  long usedBytes() {
    return limit == 0 ? 0 : (full.size() + 1L) * slabs.slabBytes - (limit - end) - takenBytes;
  }

  /** About what it would free if it expired through this round, which never falls. */
  long bytesThrough(long round) {
    while (!recent.isEmpty() && recent.element().lastRound <= round) {
      recent.remove();
    }
    return Math.max(0, (long) (full.size() - recent.size()) * slabs.slabBytes - takenBytes);
  }

  /** Whether a record of this size would begin at this address. */
  boolean goesOnAt(long address, int bytes) {
    return address == end && end + bytes <= limit;
  }

  /** Gives the address of a new record, which is kept until this round is the oldest alive. */
  long append(int bytes, long round) {
    if (end + bytes > limit) {
      addSlab();
    }
    lastRound = Math.max(lastRound, round);
    end += bytes;
    return end - bytes;
  }

  /** Adds bytes of any length, for {@link #read}. */
  void write(byte[] bytes, int offset, int length) {
    for (int done = 0, part; done < length; done += part) {
      part = Math.min(length - done, end == limit ? slabs.slabBytes : (int) (limit - end));
      slabs.memory.put(append(part, 0), bytes, offset + done, part);
    }
  }

  /** Takes the oldest bytes. */
  byte[] read(int length) {
    byte[] bytes = new byte[length];
    for (int done = 0, part; done < length; done += part) {
      part = Math.min(length - done, slabs.slabBytes - takenBytes);
      slabs.memory.get(oldest(), bytes, done, part);
      take(part);
    }
    return bytes;
  }

  long oldest() {
    return (full.isEmpty() ? limit - slabs.slabBytes : full.element().slab) + takenBytes;
  }

  /** Drops the oldest record, of a tape whose records fill their slabs. */
  void take(int bytes) {
    takenBytes += bytes;
    if (takenBytes == slabs.slabBytes || usedBytes() == 0) {
      dropSlab();
    }
  }

  /** Drops what no round from the given one on needs. */
  void expire(long oldestRound) {
    while (limit != 0 && (full.isEmpty() ? lastRound : full.element().lastRound) <= oldestRound) {
      dropSlab();
    }
  }

  private void addSlab() {
    if (limit != 0) {
      full.add(new Reel(limit - slabs.slabBytes, lastRound));
      recent.add(full.getLast());
    }
    end = slabs.take();
    limit = end + slabs.slabBytes;
    lastRound = 0;
  }

  private void dropSlab() {
    takenBytes = 0;
    slabs.giveBack(oldest());
    if (full.poll() == null) {
      end = 0;
      limit = 0;
    }
    if (recent.size() > full.size()) {
      recent.remove();
    }
  }
}
