package io.signalbox.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Big-endian numbers in an array, for where a buffer would cost more than its contents. */
public final class Bytes {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Bytes() {}

  public static int getInt(byte[] from, int at) {
    return (int) INTS.get(from, at);
  }

  public static long getLong(byte[] from, int at) {
    return (long) LONGS.get(from, at);
  }

  /** Like every put, it returns where the next one goes. */
  public static int putInt(byte[] to, int at, int value) {
    INTS.set(to, at, value);
    return at + Integer.BYTES;
  }

  public static int putLong(byte[] to, int at, long value) {
    LONGS.set(to, at, value);
    return at + Long.BYTES;
  }

  public static int put(byte[] to, int at, byte[] value) {
    System.arraycopy(value, 0, to, at, value.length);
    return at + value.length;
  }
}
