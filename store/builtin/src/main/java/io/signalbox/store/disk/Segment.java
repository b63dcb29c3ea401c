package io.signalbox.store.disk;

import io.signalbox.runtime.Disk;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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
 *
 * <p>What clients wrote lies beyond the end of a file that is used again, and of one that is torn.
 * It may be made to look like records. So the checksums of a log of such data also cover a secret.
 * In a segment whose format is too old for that, nothing beyond the end proves anything.
 */
final class Segment {
  static final int HEADER_BYTES = 4 * Integer.BYTES;

  /** Where the first record after the format's version lies. */
  static final int START = HEADER_BYTES + Integer.BYTES;

  /** How much is searched for records at a time. A whole segment may not fit in the heap. */
  static final int SEARCHED_BYTES = 64 << 10;

  private static final int FIRST_FORMAT_WITH_SECRET = 3;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  final String name;
  final Disk.File file;
  private final long number;

  /** Zero for none. The record of the format is always without it. */
  private final long secret;

  /** Whether it holds clients' data without a secret. */
  private final boolean isForgeable;

  /** Where a scan has come to. */
  private int scanned = START;

  private boolean isTorn;

  Segment(String name, long number, long secret, Disk.File file) {
    this(name, number, secret, false, file);
  }

  private Segment(String name, long number, long secret, boolean isForgeable, Disk.File file) {
    this.secret = secret;
    this.isForgeable = isForgeable;
    this.name = name;
    this.number = number;
    this.file = file;
  }

  /** A file that exists. */
  static Segment of(String name, long number, long secret, Disk.File file) {
    ByteBuffer format = new Segment(name, number, 0, file).read(0);
    BlockFile.checkFormat(name, format);
    return inFormat(format.getInt(0), name, number, secret, file);
  }

  /** It has the secret if its format says so. */
  static Segment inFormat(int format, String name, long number, long secret, Disk.File file) {
    return hasSecret(format)
        ? new Segment(name, number, secret, file)
        : new Segment(name, number, 0, secret != 0, file);
  }

  static boolean hasSecret(int format) {
    return format >= FIRST_FORMAT_WITH_SECRET;
  }

  void writeFormat(int format) {
    new Segment(name, number, 0, file)
        .append(ByteBuffer.allocate(Integer.BYTES).putInt(0, format), 0);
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
   * Shows the next record with its offset, and tells whether there was one. It changes nothing.
   *
   * @param isLast only the last may lack its end, or have a torn one
   */
  boolean scanNext(boolean isLast, BiConsumer<Integer, ByteBuffer> records) {
    int offset = scanned;
    try {
      ByteBuffer body = read(offset);
      if (!body.hasRemaining()) {
        return false;
      }
      scanned += HEADER_BYTES + body.remaining();
      records.accept(offset, body);
      return true;
    } catch (CorruptionException damage) {
      if (!isLast || provesSynced(offset)) {
        throw damage;
      }
      isTorn = true;
      return false;
    }
  }

  /** Where the scan has found it torn, if it has. */
  OptionalInt tornAt() {
    return isTorn ? OptionalInt.of(scanned) : OptionalInt.empty();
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
            .putInt(bodyChecksum(body))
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
    if (header.getInt() != bodyChecksum(body)) {
      throw new CorruptionException(name, "a bad checksum at byte " + offset);
    }
    return body;
  }

  /** Whether any record was written after the one at this offset had been synced. */
  @SuppressWarnings("ByteBufferBackingArray") // A file is read into a new array.
  private boolean provesSynced(long offset) {
    if (isForgeable) {
      return false;
    }
    for (long start = offset; start < file.size(); start += SEARCHED_BYTES) {
      ByteBuffer piece =
          file.read(start, (int) Math.min(SEARCHED_BYTES + HEADER_BYTES - 1, file.size() - start));
      for (int at = 0; (at = nextLikely(piece.array(), at)) >= 0; at++) {
        int synced = piece.getInt(at + 2 * Integer.BYTES);
        if (synced > offset && synced <= start + at && isRecord(piece, at, start + at)) {
          return true;
        }
      }
    }
    return false;
  }

  /** The next place whose length and synced offset could be those of a record, or -1. */
  private int nextLikely(byte[] bytes, int from) {
    long size = file.size();
    for (int at = from; at + HEADER_BYTES <= bytes.length; at++) {
      int length = (int) INTS.get(bytes, at);
      int synced = (int) INTS.get(bytes, at + 2 * Integer.BYTES);
      if ((length | size - length | synced - START | size - synced) >= 0) {
        return at;
      }
    }
    return -1;
  }

  /**
   * Among the megabytes of junk in a file that was used before, one checksum would match by luck.
   */
  private boolean isRecord(ByteBuffer bytes, int at, long offset) {
    int length = bytes.getInt(at);
    return length >= 0
        && length <= file.size() - offset - HEADER_BYTES
        && isHeader(bytes, at, offset)
        && bytes.getInt(at + Integer.BYTES)
            == bodyChecksum(file.read(offset + HEADER_BYTES, length));
  }

  private boolean isHeader(ByteBuffer bytes, int at, long offset) {
    return bytes.getInt(at + HEADER_BYTES - Integer.BYTES) == headerChecksum(bytes, at, offset);
  }

  private int headerChecksum(ByteBuffer bytes, int at, long offset) {
    ByteBuffer fields = bytes.slice(at, HEADER_BYTES - Integer.BYTES);
    return BlockFile.checksum(fields, number << Integer.SIZE ^ offset) ^ (int) secret;
  }

  private int bodyChecksum(ByteBuffer body) {
    return BlockFile.checksum(body, 0) ^ (int) (secret >>> Integer.SIZE);
  }
}
