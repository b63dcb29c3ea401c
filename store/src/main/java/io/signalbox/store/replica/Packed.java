package io.signalbox.store.replica;

import io.signalbox.contract.Key;
import io.signalbox.contract.Row;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A few rows, end to end in a part of an array and in key order. Each is the lengths of its key and
 * its value, then those, and is named by its offset in the array.
 */
record Packed(byte[] array, int start, int end) {
  static final Packed NONE = new Packed(new byte[0], 0, 0);

  /** Fourteen bits for the key's length, and eighteen for the value's. */
  private static final int HEADER_BYTES = Integer.BYTES;

  private static final int VALUE_BITS = 18;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  static int size(byte[] key, byte[] value) {
    return HEADER_BYTES + key.length + value.length;
  }

  int size() {
    return end - start;
  }

  /** The buffer's remaining bytes. Null has no rows. */
  static Packed of(ByteBuffer rows) {
    return rows == null ? NONE : new Packed(rows.array(), rows.position(), rows.limit());
  }

  /** The first row, from an offset on, whose key is at least the given one; or else the end. */
  int seek(int from, byte[] key) {
    int row = from;
    while (row < end && compare(row, key) < 0) {
      row = next(row);
    }
    return row;
  }

  boolean hasKey(int row, byte[] key) {
    return row < end && compare(row, key) == 0;
  }

  int next(int row) {
    return valueStart(row) + (header(row) & (1 << VALUE_BITS) - 1);
  }

  Key key(int row) {
    return new Key(Arrays.copyOfRange(array, row + HEADER_BYTES, valueStart(row)));
  }

  byte[] value(int row) {
    return Arrays.copyOfRange(array, valueStart(row), next(row));
  }

  Row row(int row) {
    return new Row(key(row), value(row));
  }

  /** A copy without the rows between two offsets, or null if that leaves none. */
  byte[] without(int from, int to) {
    return to - from == size() ? null : splice(from, to, 0);
  }

  /** A copy with one row in place of those between two offsets. */
  byte[] with(int from, int to, byte[] key, byte[] value) {
    int rowBytes = size(key, value);
    byte[] rows = splice(from, to, rowBytes);
    ByteBuffer.wrap(rows, from - start, rowBytes)
        .putInt(key.length << VALUE_BITS | value.length)
        .put(key)
        .put(value);
    return rows;
  }

  private byte[] splice(int from, int to, int gap) {
    byte[] rows = new byte[size() - (to - from) + gap];
    System.arraycopy(array, start, rows, 0, from - start);
    System.arraycopy(array, to, rows, from - start + gap, end - to);
    return rows;
  }

  private int valueStart(int row) {
    return row + HEADER_BYTES + (header(row) >>> VALUE_BITS);
  }

  private int header(int row) {
    return (int) INTS.get(array, row);
  }

  private int compare(int row, byte[] key) {
    return Arrays.compareUnsigned(array, row + HEADER_BYTES, valueStart(row), key, 0, key.length);
  }
}
