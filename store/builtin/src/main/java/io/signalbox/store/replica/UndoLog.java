package io.signalbox.store.replica;

import io.signalbox.contract.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets one partition be read at the versions of the last few seconds, by recording how to undo each
 * change. There is one record for each page and round, end to end in large chunks that expire
 * whole. Before its round, a page had the same first and last bytes as after, and between those the
 * bytes in the record. So an append keeps no bytes at all.
 *
 * <p>A record is found by its address, and holds the address of the page's record before it.
 */
final class UndoLog {
  static final long NOWHERE = -1;

  // A record's fields: the page's previous record and its round, then three lengths, then bytes.
  private static final int PREVIOUS = 0;
  private static final int PREVIOUS_ROUND = PREVIOUS + Long.BYTES;
  private static final int SAME_HEAD = PREVIOUS_ROUND + Long.BYTES;
  private static final int SAME_TAIL = SAME_HEAD + Integer.BYTES;
  private static final int LENGTH = SAME_TAIL + Integer.BYTES;
  private static final int BYTES = LENGTH + Integer.BYTES;

  /** The next power of two leaves room for the headers of the largest row. */
  private static final int CHUNK_BYTES =
      Integer.highestOneBit(2 * (Limits.MAX_KEY_BYTES + Limits.MAX_VALUE_BYTES));

  private static final int MIN_EXPIRED = 128;

  private final List<Chunk> chunks = new ArrayList<>();
  private long firstChunkNumber;

  /** Null, or an expired chunk. Under a steady load they expire as fast as they are needed. */
  private @Nullable Chunk spare;

  /** What was cleared, oldest first. It must stay in place while versions see it as it was. */
  private final ArrayDeque<Cleared> cleared = new ArrayDeque<>();

  private int clearedLately;
  private long pageBytes;
  private byte[] undone = new byte[VersionedPage.MAX_PAGE_BYTES];

  private record Cleared(VersionedPage owner, long round) {}

  private static final class Chunk {
    final ByteBuffer bytes = ByteBuffer.allocate(CHUNK_BYTES);
    long lastRound;
  }

  /** Notes that a round's first change to a page replaces a part of it, and gives the address. */
  long add(long previous, long previousRound, PackedRows page, int from, int to, long round) {
    long address =
        begin(previous, previousRound, from - page.start(), page.end() - to, to - from, round);
    chunks.getLast().bytes.put(page.array(), from, to - from);
    return address;
  }

  /** Makes the round's record cover a further change, and gives its address, which may be new. */
  long widen(long address, PackedRows page, int from, int to, long round) {
    ByteBuffer chunk = chunkOf(address);
    int record = offsetOf(address);
    int changedFrom = page.start() + chunk.getInt(record + SAME_HEAD);
    int changedTo = page.end() - chunk.getInt(record + SAME_TAIL);
    int before = Math.max(0, changedFrom - from);
    int after = Math.max(0, to - changedTo);
    if (before + after == 0) {
      return address;
    }
    int length = chunk.getInt(record + LENGTH);
    long wider =
        begin(
            chunk.getLong(record + PREVIOUS),
            chunk.getLong(record + PREVIOUS_ROUND),
            changedFrom - before - page.start(),
            page.end() - changedTo - after,
            before + length + after,
            round);
    ByteBuffer out = chunks.getLast().bytes.put(page.array(), changedFrom - before, before);
    out.put(chunk.array(), chunk.arrayOffset() + record + BYTES, length)
        .put(page.array(), changedTo, after);
    return wider;
  }

  /** Notes that the partition's pages have grown or shrunk. Every change to one passes here. */
  void resize(long bytes) {
    pageBytes += bytes;
  }

  long pageBytes() {
    return pageBytes;
  }

  /** About what the pages take, and this log itself. */
  long heapBytes() {
    return pageBytes + (long) Math.max(0, chunks.size() - 1) * CHUNK_BYTES;
  }

  void addCleared(VersionedPage owner, long round) {
    cleared.add(new Cleared(owner, round));
    clearedLately++;
  }

  /**
   * Takes a copy of a page that has changed since a living round back to that round. That never
   * leads into a chunk that has expired, since those hold no change after any living round.
   */
  PackedRows undo(PackedRows latest, long lastAddress, long round) {
    int size = latest.size();
    latest.bytes().get(undone(size), 0, size);
    for (long address = lastAddress; ; ) {
      ByteBuffer chunk = chunkOf(address);
      int record = offsetOf(address);
      int head = chunk.getInt(record + SAME_HEAD);
      int tail = chunk.getInt(record + SAME_TAIL);
      int length = chunk.getInt(record + LENGTH);
      byte[] page = undone(head + length + tail);
      System.arraycopy(page, size - tail, page, head + length, tail);
      chunk.get(record + BYTES, page, head, length);
      size = head + length + tail;
      if (chunk.getLong(record + PREVIOUS_ROUND) <= round) {
        return new PackedRows(page, 0, size);
      }
      address = chunk.getLong(record + PREVIOUS);
    }
  }

  /**
   * Drops what no round from the given one on can see, and tells of some of the owners that have
   * become blank. A whole period's worth expire at once, so that is spread over many calls.
   */
  void expire(long oldestRound, Consumer<VersionedPage> onBlank) {
    while (chunks.size() > 1 && chunks.getFirst().lastRound <= oldestRound) {
      spare = chunks.removeFirst();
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

  private long begin(
      long previous, long previousRound, int head, int tail, int length, long round) {
    if (chunks.isEmpty() || chunks.getLast().bytes.remaining() < BYTES + length) {
      chunks.add(spare == null ? new Chunk() : spare);
      chunks.getLast().bytes.clear();
      spare = null;
    }
    Chunk chunk = chunks.getLast();
    chunk.lastRound = round;
    long address = (firstChunkNumber + chunks.size() - 1) * CHUNK_BYTES + chunk.bytes.position();
    chunk.bytes.putLong(previous).putLong(previousRound).putInt(head).putInt(tail).putInt(length);
    return address;
  }

  private ByteBuffer chunkOf(long address) {
    return chunks.get((int) (address / CHUNK_BYTES - firstChunkNumber)).bytes;
  }

  private static int offsetOf(long address) {
    return (int) (address % CHUNK_BYTES);
  }

  private byte[] undone(int bytes) {
    if (undone.length < bytes) {
      undone = Arrays.copyOf(undone, bytes);
    }
    return undone;
  }
}
