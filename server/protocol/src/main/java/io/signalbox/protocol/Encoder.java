package io.signalbox.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.apache.jute.OutputArchive;
import org.apache.jute.Record;
import org.jspecify.annotations.Nullable;

/**
 * Jute's binary format, into memory. The library's own archive takes a kilobyte and a lock for each
 * field, which was a tenth of what a read cost.
 */
final class Encoder implements OutputArchive {
  /** A Stat and a short path. */
  private ByteBuffer out = ByteBuffer.allocate(128);

  byte[] toBytes() {
    return out.hasRemaining() ? Arrays.copyOf(out.array(), out.position()) : out.array();
  }

  /** If it begins with a node's data, and a Stat follows, the buffer fits and needs no copy. */
  private ByteBuffer room(int bytes) {
    if (out.remaining() < bytes) {
      out = ByteBuffer.allocate(2 * out.position() + bytes + Reply.STAT_BYTES).put(out.flip());
    }
    return out;
  }

  @Override
  public void writeByte(byte value, String tag) {
    room(Byte.BYTES).put(value);
  }

  @Override
  public void writeBool(boolean value, String tag) {
    writeByte((byte) (value ? 1 : 0), tag);
  }

  @Override
  public void writeInt(int value, String tag) {
    room(Integer.BYTES).putInt(value);
  }

  @Override
  public void writeLong(long value, String tag) {
    room(Long.BYTES).putLong(value);
  }

  @Override
  public void writeFloat(float value, String tag) {
    room(Float.BYTES).putFloat(value);
  }

  @Override
  public void writeDouble(double value, String tag) {
    room(Double.BYTES).putDouble(value);
  }

  @Override
  public void writeString(@Nullable String value, String tag) {
    writeBuffer(value == null ? null : value.getBytes(UTF_8), tag);
  }

  @Override
  public void writeBuffer(byte @Nullable [] value, String tag) {
    if (value == null) {
      writeInt(-1, tag);
    } else {
      room(Integer.BYTES + value.length).putInt(value.length).put(value);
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
    return out.position();
  }
}
