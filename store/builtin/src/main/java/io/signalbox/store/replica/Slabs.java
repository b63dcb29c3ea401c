package io.signalbox.store.replica;

import io.signalbox.runtime.Memory;
import java.util.ArrayDeque;

/**
 * A node's memory for data, cut into slabs of one size. The shards share it, so what one gives back
 * serves any other, for any purpose.
 */
final class Slabs {
  /** No address. */
  static final long NOWHERE = 0;

  static final int LINE_BYTES = 64;

  /** The address and the size of every block are multiples of this. */
  static final int GRAIN_BYTES = 16;

  /** A large slab suits large pages, but each size of page leaves a part of one unused. */
  private static final int SLABS_PER_REGION = 64;

  final int slabBytes;
  final Memory memory;

  private final ArrayDeque<Long> free = new ArrayDeque<>();

  Slabs(Memory memory) {
    this.memory = memory;
    this.slabBytes = Math.max(Memory.MIN_REGION_BYTES, memory.regionBytes() / SLABS_PER_REGION);
  }

  synchronized long take() {
    if (free.isEmpty()) {
      long region = memory.newRegion();
      for (int offset = 0; offset < memory.regionBytes(); offset += slabBytes) {
        free.add(region + offset);
      }
    }
    return free.pop();
  }

  synchronized void giveBack(long slab) {
    free.push(slab);
  }
}
