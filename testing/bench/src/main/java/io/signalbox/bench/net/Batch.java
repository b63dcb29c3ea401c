package io.signalbox.bench.net;

import java.nio.ByteBuffer;
import java.util.function.BiConsumer;

/** Many links' bytes, end to end in memory that the kernel can use. */
final class Batch {
  private static final int MAX_PARTS = 256;

  private final ByteBuffer bytes;
  private final BiConsumer<LeanLink, ByteBuffer> taker;
  private final LeanLink[] links = new LeanLink[MAX_PARTS];
  private final int[] ends = new int[MAX_PARTS];
  private int parts;

  /** The taker may neither keep a part nor add one. */
  Batch(int capacityBytes, BiConsumer<LeanLink, ByteBuffer> taker) {
    this.bytes = ByteBuffer.allocateDirect(capacityBytes);
    this.taker = taker;
  }

  /** Gives the buffer, with room at its position for one more part of so many bytes. */
  ByteBuffer makeRoom(int partBytes) {
    if (parts == MAX_PARTS || bytes.remaining() < partBytes) {
      handOver();
    }
    return bytes;
  }

  /** What has been put since the last call is the link's. Its parts in a row become one. */
  void endPart(LeanLink link) {
    if (parts == 0 || links[parts - 1] != link) {
      links[parts++] = link;
    }
    ends[parts - 1] = bytes.position();
  }

  void handOver() {
    for (int part = 0; part < parts; part++) {
      taker.accept(links[part], bytes.limit(ends[part]).position(part == 0 ? 0 : ends[part - 1]));
    }
    parts = 0;
    bytes.clear();
  }
}
