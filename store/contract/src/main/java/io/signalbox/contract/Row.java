package io.signalbox.contract;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A key and its value, which nobody may change. A row may still lie in the message that brought it,
 * and then makes its key and its value only if it is asked for them. One loop uses it at a time.
 */
public final class Row {
  private final byte[] bytes;
  private final int valueStart;
  private final int valueLength;

  /** Some key of its group. Its own goes on with the bytes that the next two name. */
  private final Key neighbour;

  private final int restStart;
  private final int restLength;
  private @Nullable Key key;
  private byte @Nullable [] value;

  public Row(Key key, byte[] value) {
    this(value, key, 0, 0, 0, value.length);
    this.key = key;
    this.value = value;
  }

  /** A row that lies in a message, where its key lacks the group that it shares with another. */
  public Row(
      byte[] message,
      Key neighbour,
      int restStart,
      int restLength,
      int valueStart,
      int valueLength) {
    this.bytes = message;
    this.neighbour = neighbour;
    this.restStart = restStart;
    this.restLength = restLength;
    this.valueStart = valueStart;
    this.valueLength = valueLength;
  }

  public Key key() {
    if (key == null) {
      int group = neighbour.groupLength();
      byte[] whole = Arrays.copyOf(neighbour.bytes(), group + restLength);
      System.arraycopy(bytes, restStart, whole, group, restLength);
      key = new Key(whole);
    }
    return key;
  }

  public byte[] value() {
    if (value == null) {
      value = Arrays.copyOfRange(bytes, valueStart, valueStart + valueLength);
    }
    return value;
  }

  /** The length of its key from the zero that ends the group. */
  public int keyLengthAfterGroup() {
    return key == null ? restLength : key.length() - key.groupLength();
  }

  /** Copies the last bytes of its key, which must lie after the group. */
  public void copyEndOfKey(int length, byte[] to, int at) {
    int end = key == null ? restStart + restLength : key.length();
    System.arraycopy(key == null ? bytes : key.bytes(), end - length, to, at, length);
  }

  /** A byte of its key, counted from the zero that ends the group. */
  public byte keyByteAfterGroup(int index) {
    return key == null && index < restLength
        ? bytes[restStart + index]
        : key().bytes()[neighbour.groupLength() + index];
  }

  /** Its value without a copy, between the position and the limit. Nobody may keep it. */
  public ByteBuffer valueBuffer() {
    return ByteBuffer.wrap(bytes, valueStart, valueLength);
  }

  /** The array in which its value lies, and perhaps much else. */
  public byte[] array() {
    return bytes;
  }

  public int valueOffset() {
    return valueStart;
  }

  public int valueLength() {
    return valueLength;
  }

  public int sizeBytes() {
    return (key == null ? neighbour.groupLength() + restLength : key.length()) + valueLength;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Row row
        && key().equals(row.key())
        && Arrays.equals(value(), row.value());
  }

  @Override
  public int hashCode() {
    return key().hashCode();
  }

  @Override
  public String toString() {
    return key() + "=" + HexFormat.of().formatHex(value());
  }
}
