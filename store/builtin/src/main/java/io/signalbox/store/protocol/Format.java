package io.signalbox.store.protocol;

import java.nio.ByteBuffer;

/** The bytes of one type in a {@link RecordCodec}. It is public only for generated classes. */
public interface Format {
  void put(ByteWriter out, Object value);

  Object get(ByteBuffer in);

  /** Zigzag, so that a small negative number is short too. */
  static void putLong(ByteWriter out, long value) {
    out.putNumber((value << 1) ^ (value >> (Long.SIZE - 1)));
  }

  static long getLong(ByteBuffer in) {
    long zigzag = Codec.number(in);
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  static void putInt(ByteWriter out, int value) {
    putLong(out, value);
  }

  static int getInt(ByteBuffer in) {
    return (int) getLong(in);
  }

  static void putBoolean(ByteWriter out, boolean value) {
    out.putByte(value ? 1 : 0);
  }

  static boolean getBoolean(ByteBuffer in) {
    return in.get() != 0;
  }
}
