package io.signalbox.store.replica;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.BIG_ENDIAN;

import io.signalbox.contract.Limits;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;

/** A key or a name that is being looked for, in an array that is used again and again. */
final class KeyBytes {
  /** Keys are compared eight bytes at a time, so that many after each must be readable. */
  static final int SLACK_BYTES = Long.BYTES;

  private static final VarHandle LONGS = byteArrayViewVarHandle(long[].class, BIG_ENDIAN);

  final byte[] array = new byte[Limits.MAX_KEY_BYTES + 1 + SLACK_BYTES];
  int length;

  void set(byte[] bytes, int start, int count) {
    length = 0;
    append(bytes, start, count);
  }

  void append(byte[] bytes, int start, int count) {
    System.arraycopy(bytes, start, array, length, count);
    length += count;
  }

  void append(long versionstamp) {
    LONGS.set(array, length, versionstamp);
    length += Long.BYTES;
  }

  int compareTo(ByteBuffer bytes, int start, int count) {
    int common = Math.min(length, count);
    for (int at = 0; at < common; at += Long.BYTES) {
      long own = (long) LONGS.get(array, at);
      long other = bytes.getLong(start + at);
      if (own != other && at + (Long.numberOfLeadingZeros(own ^ other) >> 3) < common) {
        return Long.compareUnsigned(own, other);
      }
    }
    return length - count;
  }
}
