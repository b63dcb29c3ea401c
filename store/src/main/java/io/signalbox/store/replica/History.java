package io.signalbox.store.replica;

import io.signalbox.contract.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The replaced values of one partition, copied end to end into large chunks that expire whole. A
 * value is found by its address, and holds the address of the one before it.
 */
final class History {
  static final long NOWHERE = -1;

  /** The round from which the value held, the address of the one before, and its length. */
  private static final int HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

  /** The next power of two leaves room for the headers of the largest row. */
  private static final int CHUNK_BYTES =
      Integer.highestOneBit(2 * (Limits.MAX_KEY_BYTES + Limits.MAX_VALUE_BYTES));

  private static final int NO_VALUE = -1;
  private static final int MIN_EXPIRED = 128;

  private final List<Chunk> chunks = new ArrayList<>();
  private long firstChunkNumber;

  /** What was cleared, oldest first. It must stay in place while versions see it as it was. */
  private final ArrayDeque<Cleared> cleared = new ArrayDeque<>();

  private int clearedLately;

  private record Cleared(Versioned owner, long round) {}

  private static final class Chunk {
    final ByteBuffer bytes = ByteBuffer.allocate(CHUNK_BYTES);
    long lastReplacedRound;
  }

  /** Keeps a value, which may be null, and tells its address. */
  long add(ByteBuffer value, long sinceRound, long previous, long replacedRound) {
    int length = value == null ? 0 : value.remaining();
    if (chunks.isEmpty() || chunks.getLast().bytes.remaining() < HEADER_BYTES + length) {
      chunks.add(new Chunk());
    }
    Chunk chunk = chunks.getLast();
    chunk.lastReplacedRound = replacedRound;
    long address = (firstChunkNumber + chunks.size() - 1) * CHUNK_BYTES + chunk.bytes.position();
    chunk.bytes.putLong(sinceRound).putLong(previous).putInt(value == null ? NO_VALUE : length);
    if (value != null) {
      chunk.bytes.put(value);
    }
    return address;
  }

  void addCleared(Versioned owner, long round) {
    if (round > 0) {
      cleared.add(new Cleared(owner, round));
      clearedLately++;
    }
  }

  /**
   * Goes back from an address to the value at the end of a living round. That never leads into a
   * chunk that has expired, since all in those were replaced no later than any living round.
   */
  ByteBuffer find(long address, long round) {
    for (long at = address; at != NOWHERE; ) {
      ByteBuffer bytes = chunks.get((int) (at / CHUNK_BYTES - firstChunkNumber)).bytes;
      int offset = (int) (at % CHUNK_BYTES);
      if (bytes.getLong(offset) <= round) {
        int length = bytes.getInt(offset + 2 * Long.BYTES);
        return length == NO_VALUE
            ? null
            : ByteBuffer.wrap(bytes.array(), offset + HEADER_BYTES, length);
      }
      at = bytes.getLong(offset + Long.BYTES);
    }
    return null;
  }

  /**
   * Drops what no round from the given one on can see, and tells of some of the owners that have
   * become blank. A whole period's worth expire at once, so that is spread over many calls.
   */
  void expire(long oldestRound, Consumer<Versioned> onBlank) {
    while (chunks.size() > 1 && chunks.getFirst().lastReplacedRound <= oldestRound) {
      chunks.removeFirst();
      firstChunkNumber++;
    }
    int budget = MIN_EXPIRED + 2 * clearedLately;
    clearedLately = 0;
    while (budget-- > 0 && !cleared.isEmpty() && cleared.peek().round <= oldestRound) {
      Cleared next = cleared.remove();
      if (next.owner.expire(next.round)) {
        onBlank.accept(next.owner);
      }
    }
  }
}
