package io.signalbox.store.replica;

import io.signalbox.contract.Key;
import io.signalbox.contract.Row;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A few rows in one immutable array, in key order. Each is two short lengths, its key and its
 * value. A row is named by its offset, and null is an array without rows.
 */
final class Packed {
  private static final int HEADER_BYTES = 2 * Short.BYTES;
  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.nativeOrder());

  private Packed() {}

  static int size(byte[] rows) {
    return rows == null ? 0 : rows.length;
  }

  static int rowBytes(byte[] key, byte[] value) {
    return HEADER_BYTES + key.length + value.length;
  }

  /** The first row, from an offset on, whose key is at least the given one; or else the end. */
  static int seek(byte[] rows, int from, byte[] key) {
    int row = from;
    while (row < size(rows) && compare(rows, row, key) < 0) {
      row = next(rows, row);
    }
    return row;
  }

  static boolean hasKey(byte[] rows, int row, byte[] key) {
    return row < size(rows) && compare(rows, row, key) == 0;
  }

  static int next(byte[] rows, int row) {
    return valueStart(rows, row) + (short) SHORTS.get(rows, row + Short.BYTES);
  }

  static Key key(byte[] rows, int row) {
    return new Key(Arrays.copyOfRange(rows, row + HEADER_BYTES, valueStart(rows, row)));
  }

  static byte[] value(byte[] rows, int row) {
    return Arrays.copyOfRange(rows, valueStart(rows, row), next(rows, row));
  }

  static Row row(byte[] rows, int row) {
    return new Row(key(rows, row), value(rows, row));
  }

  /** The rows, with those between two offsets left out. */
  static byte[] without(byte[] rows, int from, int to) {
    return to - from == size(rows) ? null : splice(rows, from, to, 0);
  }

  /** The rows, with one in place of those between two offsets. */
  static byte[] with(byte[] rows, int from, int to, byte[] key, byte[] value) {
    byte[] result = splice(rows, from, to, rowBytes(key, value));
    SHORTS.set(result, from, (short) key.length);
    SHORTS.set(result, from + Short.BYTES, (short) value.length);
    System.arraycopy(key, 0, result, from + HEADER_BYTES, key.length);
    System.arraycopy(value, 0, result, from + HEADER_BYTES + key.length, value.length);
    return result;
  }

  private static byte[] splice(byte[] rows, int from, int to, int gap) {
    byte[] result = new byte[size(rows) - (to - from) + gap];
    if (rows != null) {
      System.arraycopy(rows, 0, result, 0, from);
      System.arraycopy(rows, to, result, from + gap, rows.length - to);
    }
    return result;
  }

  private static int valueStart(byte[] rows, int row) {
    return row + HEADER_BYTES + (short) SHORTS.get(rows, row);
  }

  private static int compare(byte[] rows, int row, byte[] key) {
    return Arrays.compareUnsigned(
        rows, row + HEADER_BYTES, valueStart(rows, row), key, 0, key.length);
  }
}
