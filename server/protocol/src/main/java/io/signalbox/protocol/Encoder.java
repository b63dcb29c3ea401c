package io.signalbox.protocol;

import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.TreeMap;
import org.apache.jute.OutputArchive;
import org.apache.jute.Record;
import org.jspecify.annotations.Nullable;

/**
 * Jute's binary format, into memory. The library's own archive takes a kilobyte and a lock for each
 * field, which was a tenth of what a read cost. Records are given to it twice: it first only counts
 * their bytes, and so makes one array of the right size.
 */
final class Encoder implements OutputArchive {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, BIG_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, BIG_ENDIAN);

  /** Null while it counts. */
  private byte @Nullable [] out;

  private int size;

  /** Ends the counting, and gives the array that is filled from now on. */
  byte[] beginWriting() {
    out = new byte[size];
    size = 0;
    return out;
  }

  @Override
  public void writeByte(byte value, String tag) {
    if (out != null) {
      out[size] = value;
    }
    size++;
  }

  @Override
  public void writeBool(boolean value, String tag) {
    writeByte((byte) (value ? 1 : 0), tag);
  }

  @Override
  public void writeInt(int value, String tag) {
    if (out != null) {
      INTS.set(out, size, value);
    }
    size += Integer.BYTES;
  }

  @Override
  public void writeLong(long value, String tag) {
    if (out != null) {
      LONGS.set(out, size, value);
    }
    size += Long.BYTES;
  }

  @Override
  public void writeFloat(float value, String tag) {
    writeInt(Float.floatToRawIntBits(value), tag);
  }

  @Override
  public void writeDouble(double value, String tag) {
    writeLong(Double.doubleToRawLongBits(value), tag);
  }

  @Override
  public void writeString(@Nullable String value, String tag) {
    if (value == null || !isAscii(value)) {
      writeBuffer(value == null ? null : value.getBytes(UTF_8), tag);
      return;
    }
    writeInt(value.length(), tag);
    for (int i = 0; out != null && i < value.length(); i++) {
      out[size + i] = (byte) value.charAt(i);
    }
    size += value.length();
  }

  private static boolean isAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > Byte.MAX_VALUE) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void writeBuffer(byte @Nullable [] value, String tag) {
    writeInt(value == null ? -1 : value.length, tag);
    if (value != null) {
      if (out != null) {
        System.arraycopy(value, 0, out, size, value.length);
      }
      size += value.length;
    }
  }

  @Override
  public void writeRecord(Record record, String tag) throws IOException {
    record.serialize(this, tag);
  }

  @Override
  public void startRecord(Record record, String tag) {}

  @Override
  public void endRecord(Record record, String tag) {}

  @Override
  public void startVector(@Nullable List<?> vector, String tag) {
    writeInt(vector == null ? -1 : vector.size(), tag);
  }

  @Override
  public void endVector(@Nullable List<?> vector, String tag) {}

  @Override
  public void startMap(TreeMap<?, ?> map, String tag) {
    writeInt(map.size(), tag);
  }

  @Override
  public void endMap(TreeMap<?, ?> map, String tag) {}

  @Override
  public long getDataSize() {
    return size;
  }
}
