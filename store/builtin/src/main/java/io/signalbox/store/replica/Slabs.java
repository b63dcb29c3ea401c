package io.signalbox.store.replica;

import io.signalbox.runtime.Invariant;
import io.signalbox.runtime.Memory;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * A node's memory for data, cut into slabs of one size. The shards share it, so what one gives back
 * serves any other, for any purpose. An <i>address</i> is the unsigned number of a cache line, and
 * is never {@link #NOWHERE}.
 */
final class Slabs {
  static final int NOWHERE = 0;
  static final int LINE_BYTES = 64;

  /** A large slab suits large pages, but each size of page leaves a part of one unused. */
  private static final int SLABS_PER_REGION = 32;

  final int slabBytes;

  private final Memory memory;
  private final int regionShift;
  private final ArrayDeque<Integer> free = new ArrayDeque<>();
  private volatile ByteBuffer[] regions = new ByteBuffer[1];

  Slabs(Memory memory) {
    this.memory = memory;
    this.regionShift = Integer.numberOfTrailingZeros(memory.regionBytes() / LINE_BYTES);
    this.slabBytes = Math.max(Memory.MIN_REGION_BYTES, memory.regionBytes() / SLABS_PER_REGION);
  }

  ByteBuffer regionOf(int address) {
    return regions[address >>> regionShift];
  }

  int offsetOf(int address) {
    return (address & (1 << regionShift) - 1) * LINE_BYTES;
  }

  synchronized int take() {
    if (free.isEmpty()) {
      int first = regions.length << regionShift;
      Invariant.check(first != NOWHERE, "growth is refused before the addresses run out");
      ByteBuffer[] more = Arrays.copyOf(regions, regions.length + 1);
      more[regions.length] = memory.newRegion();
      regions = more;
      for (int offset = 0; offset < memory.regionBytes(); offset += slabBytes) {
        free.add(first + offset / LINE_BYTES);
      }
    }
    return free.pop();
  }

  synchronized void giveBack(int slab) {
    free.push(slab);
  }
}
