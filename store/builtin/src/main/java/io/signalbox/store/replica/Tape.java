package io.signalbox.store.replica;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Records that lie end to end in slabs, and expire by the slab, oldest first. A record's
 * <i>place</i> counts bytes from the first that the tape ever had.
 */
final class Tape {
  private final Slabs slabs;
  private final int slabShift;
  private final List<Reel> reels = new ArrayList<>();
  private long start;
  private long end;

  private static final class Reel {
    final int slab;
    long lastRound;

    Reel(int slab) {
      this.slab = slab;
    }
  }

  Tape(Slabs slabs) {
    this.slabs = slabs;
    this.slabShift = Integer.numberOfTrailingZeros(slabs.slabBytes);
  }

  long start() {
    return start;
  }

  long end() {
    return end;
  }

  /** Whether a record of this size would begin at the {@link #end}. */
  boolean hasRoomFor(int bytes) {
    return end + bytes <= limit();
  }

  /** Gives the place of a new record, which is kept until this round is the oldest alive. */
  long append(int bytes, long round) {
    if (!hasRoomFor(bytes)) {
      end = limit();
      reels.add(new Reel(slabs.take()));
    }
    Reel last = reels.getLast();
    last.lastRound = Math.max(last.lastRound, round);
    end += bytes;
    return end - bytes;
  }

  ByteBuffer regionOf(long place) {
    return slabs.regionOf(slabOf(place));
  }

  int offsetOf(long place) {
    return slabs.offsetOf(slabOf(place)) + ((int) place & slabs.slabBytes - 1);
  }

  /** Drops what no round from the given one on needs, as long as it lies before a place. */
  void expire(long oldestRound, long before) {
    while (!reels.isEmpty()
        && reels.getFirst().lastRound <= oldestRound
        && Math.min(end, start + slabs.slabBytes) <= before) {
      slabs.giveBack(reels.removeFirst().slab);
      start += slabs.slabBytes;
    }
    end = Math.max(start, end);
  }

  private long limit() {
    return start + ((long) reels.size() << slabShift);
  }

  private int slabOf(long place) {
    return reels.get((int) ((place - start) >> slabShift)).slab;
  }
}
