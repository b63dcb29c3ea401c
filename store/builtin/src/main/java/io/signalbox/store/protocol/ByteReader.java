package io.signalbox.store.protocol;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.BIG_ENDIAN;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;

/**
 * Reads in place what a {@link ByteWriter} wrote. It is for runs, headers and lookups, which come
 * by the million. Bad input fails as in {@link Codec}.
 */
public final class ByteReader {
  private static final VarHandle INTS = byteArrayViewVarHandle(int[].class, BIG_ENDIAN);
  private static final VarHandle LONGS = byteArrayViewVarHandle(long[].class, BIG_ENDIAN);
  private static final long LOW_BITS = 0x7f7f_7f7f_7f7f_7f7fL;

  public final byte[] bytes;

  /** What remains of the array. */
  public int at;

  int end;

  public ByteReader(ByteBuffer in) {
    this.bytes = in.array();
    this.at = in.arrayOffset() + in.position();
    this.end = at + in.remaining();
  }

  public boolean hasRemaining() {
    return at < end;
  }

  public byte getByte() {
    return bytes[take(1)];
  }

  public int getInt() {
    return (int) INTS.get(bytes, take(Integer.BYTES));
  }

  public long getLong() {
    return longAt(take(Long.BYTES));
  }

  long longAt(int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  /** Reads what {@link ByteWriter#putNumber} wrote. */
  public long number() {
    byte next = getByte();
    long number = next & 0x7f;
    for (int shift = 7; next < 0; shift += 7) {
      next = getByte();
      number |= (next & 0x7fL) << shift;
    }
    return number;
  }

  /** Passes over a length and that many bytes, and tells where those begin. */
  public int skip(int maxBytes) {
    long length = number();
    Codec.require(length <= maxBytes, "a shorter key or value");
    return take(length);
  }

  /** Passes over so many bytes, and tells where they begin. */
  public int take(long length) {
    Codec.require(length >= 0 && length <= end - at, "more input");
    at += (int) length;
    return at - (int) length;
  }

  /** How many bytes of a key that it has just passed over come before its first zero. */
  public int nameBytes(int keyStart) {
    int next = keyStart;
    for (; next < at && next + Long.BYTES <= bytes.length; next += Long.BYTES) {
      long word = longAt(next);
      long zeros = ~((word & LOW_BITS) + LOW_BITS | word | LOW_BITS);
      if (zeros != 0) {
        return Math.min(at, next + Long.numberOfLeadingZeros(zeros) / Byte.SIZE) - keyStart;
      }
    }
    while (next < at && bytes[next] != 0) {
      next++;
    }
    return Math.min(at, next) - keyStart;
  }
}
