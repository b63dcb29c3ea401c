package io.signalbox.runtime;

import java.nio.ByteBuffer;

/**
 * Where a process gets the memory that it manages by itself. That comes in regions of one size,
 * which it keeps until it ends. Any loop may call this.
 */
public interface Memory {
  int MIN_REGION_BYTES = 128 << 10;

  /** Small arrays, for nodes that come and go by the thousand in one process. */
  Memory HEAP =
      new Memory() {
        @Override
        public int regionBytes() {
          return MIN_REGION_BYTES;
        }

        @Override
        public ByteBuffer newRegion() {
          return ByteBuffer.allocate(MIN_REGION_BYTES);
        }
      };

  /** A power of two, and at least {@link #MIN_REGION_BYTES}. */
  int regionBytes();

  /** It may hold any bytes at first. */
  ByteBuffer newRegion();
}
