package io.signalbox.store.disk;

import io.signalbox.runtime.Disk;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import java.util.function.BiConsumer;

/**
 * The format of one file of a {@link WriteAheadLog}.
 *
 * <pre>
 * segment  record*, of which the first holds only the format's version, and an empty one is the last
 * record   length, checksum of the body, synced offset, checksum of those, body
 * </pre>
 *
 * <p>The <i>synced offset</i> says how much of the file was durable when the record was written. A
 * power failure can keep a later sector and lose an earlier one, so a good record after a bad one
 * proves nothing by itself. One that was written after the bad one had been synced proves damage.
 */
final class Segment {
  static final int HEADER_BYTES = 4 * Integer.BYTES;

  /** Where the first record after the format's version lies. */
  static final int START = HEADER_BYTES + Integer.BYTES;

  final String name;
  final Disk.File file;
  private final long number;

  Segment(String name, long number, Disk.File file) {
    this.name = name;
    this.number = number;
    this.file = file;
  }

  void writeFormat() {
    append(ByteBuffer.allocate(Integer.BYTES).putInt(0, BlockFile.FORMAT), 0);
  }

  void appendEnd(long syncedOffset) {
    append(ByteBuffer.allocate(0), syncedOffset);
  }

  /** Whether nothing but its format can ever have been synced. */
  boolean isUnused() {
    try {
      read(START);
      return false;
    } catch (CorruptionException noFirstRecord) {
      return file.size() <= START || !provesSynced(START);
    }
  }

  /**
   * Shows each record with its offset, and leaves them durable. It tells where the segment is torn,
   * if it is, and changes nothing.
   *
   * @param isLast only the last may lack its end, or have a torn one
   */
  OptionalInt scan(boolean isLast, BiConsumer<Integer, ByteBuffer> records) {
    if (isLast) {
      // A killed process may have left some of it to the operating system.
      file.sync();
    }
    BlockFile.checkFormat(name, read(0));
    int offset = START;
    try {
      for (ByteBuffer body = read(offset); body.hasRemaining(); body = read(offset)) {
        int bytes = HEADER_BYTES + body.remaining();
        records.accept(offset, body);
        offset += bytes;
      }
    } catch (CorruptionException damage) {
      if (!isLast || provesSynced(offset)) {
        throw damage;
      }
      return OptionalInt.of(offset);
    }
    return OptionalInt.empty();
  }

  /** Cuts off a torn end, and ends the segment. */
  void endAt(int offset) {
    file.truncate(offset);
    appendEnd(offset);
    file.sync();
  }

  void append(ByteBuffer body, long syncedOffset) {
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES)
            .putInt(body.remaining())
            .putInt(BlockFile.checksum(body, 0))
            .putInt((int) syncedOffset);
    file.append(header.putInt(headerChecksum(header, 0, file.size())).flip(), body);
  }

  /**
   * The body of the record at the offset. Throws {@link CorruptionException} if there is no good
   * one.
   */
  ByteBuffer read(long offset) {
    if (offset + HEADER_BYTES > file.size()) {
      throw new CorruptionException(name, "half a record at byte " + offset);
    }
    ByteBuffer header = file.read(offset, HEADER_BYTES);
    if (!isHeader(header, 0, offset)) {
      throw new CorruptionException(name, "a bad header at byte " + offset);
    }
    int length = header.getInt();
    if (offset + HEADER_BYTES + length > file.size()) {
      throw new CorruptionException(name, "half a record at byte " + offset);
    }
    ByteBuffer body = file.read(offset + HEADER_BYTES, length);
    if (header.getInt() != BlockFile.checksum(body, 0)) {
      throw new CorruptionException(name, "a bad checksum at byte " + offset);
    }
    return body;
  }

  /** Whether any record was written after the one at this offset had been synced. */
  private boolean provesSynced(long offset) {
    ByteBuffer rest = file.read(offset, Math.toIntExact(file.size() - offset));
    for (int at = 0; at + HEADER_BYTES <= rest.limit(); at++) {
      int syncedOffset = rest.getInt(at + 2 * Integer.BYTES);
      if (syncedOffset > offset && syncedOffset <= offset + at && isRecord(rest, at, offset + at)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Among the megabytes of junk in a file that was used before, one checksum would match by luck.
   */
  private boolean isRecord(ByteBuffer bytes, int at, long offset) {
    int length = bytes.getInt(at);
    return length >= 0
        && length <= bytes.limit() - at - HEADER_BYTES
        && isHeader(bytes, at, offset)
        && bytes.getInt(at + Integer.BYTES)
            == BlockFile.checksum(bytes.slice(at + HEADER_BYTES, length), 0);
  }

  private boolean isHeader(ByteBuffer bytes, int at, long offset) {
    return bytes.getInt(at + HEADER_BYTES - Integer.BYTES) == headerChecksum(bytes, at, offset);
  }

  private int headerChecksum(ByteBuffer bytes, int at, long offset) {
    ByteBuffer fields = bytes.slice(at, HEADER_BYTES - Integer.BYTES);
    return BlockFile.checksum(fields, number << Integer.SIZE ^ offset);
  }
}
