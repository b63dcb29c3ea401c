package io.signalbox.contract;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * An immutable byte string, ordered as unsigned bytes.
 *
 * <p>A key's <b>group</b> is everything before its first zero byte, or all of it if it has none.
 * Groups never change an answer, only its cost: a store keeps a group together, so a range inside
 * one is cheap, while a range across groups is slow and may conflict with any write at all. Within
 * a group, a range that was read may conflict with any write, and a versionstamped key or a cleared
 * range with any read.
 *
 * <p>A <b>broadcast group</b> is one whose first byte is {@link #BROADCAST}. Every node of a store
 * holds it, so it costs more to write, and any node can serve a {@link Tail} of it.
 */
public final class Key implements Comparable<Key> {
  /** The first byte of every broadcast group. */
  public static final byte BROADCAST = '~';

  /** The keys from this one up are the store's own. Callers neither read nor write them. */
  public static final Key RESERVED = new Key(new byte[] {(byte) 0xff, (byte) 0xff, (byte) 0xff});

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private int hash;

  /** One more than the length of its group, or zero until that is needed. */
  private int groupLengthPlusOne;

  /** Takes the array over: nobody may change it afterwards. */
  public Key(byte[] bytes) {
    this.bytes = bytes;
  }

  /** The key's own array, which nobody may change. */
  public byte[] bytes() {
    return bytes;
  }

  public int length() {
    return bytes.length;
  }

  /** The length of this key's group. */
  public int groupLength() {
    int length = groupLengthPlusOne - 1;
    if (length < 0) {
      length = firstZero(bytes);
      groupLengthPlusOne = length + 1;
    }
    return length;
  }

  /** Eight bytes at a time, since a group may be a path of kilobytes. */
  private static int firstZero(byte[] bytes) {
    int at = 0;
    for (; at + Long.BYTES <= bytes.length; at += Long.BYTES) {
      long word = (long) WORDS.get(bytes, at);
      long zeros = (word - 0x0101010101010101L) & ~word & 0x8080808080808080L;
      if (zeros != 0) {
        return at + Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
      }
    }
    while (at < bytes.length && bytes[at] != 0) {
      at++;
    }
    return at;
  }

  /** This key's group. */
  public Key group() {
    return new Key(Arrays.copyOf(bytes, groupLength()));
  }

  /** Whether this key is in a broadcast group. */
  public boolean isBroadcast() {
    return bytes.length > 0 && bytes[0] == BROADCAST;
  }

  /** This key followed by the given bytes. */
  public Key append(byte... suffix) {
    byte[] joined = Arrays.copyOf(bytes, bytes.length + suffix.length);
    System.arraycopy(suffix, 0, joined, bytes.length, suffix.length);
    return new Key(joined);
  }

  /** This key with another last byte. */
  public Key withLastByte(int last) {
    return withByte(bytes.length - 1, last);
  }

  /** This key with another first byte. */
  public Key withFirstByte(int first) {
    return withByte(0, first);
  }

  private Key withByte(int at, int value) {
    Key other = new Key(Arrays.copyOf(bytes, bytes.length));
    other.bytes[at] = (byte) value;
    if (bytes[at] != 0 && other.bytes[at] != 0) {
      other.groupLengthPlusOne = groupLength() + 1;
    }
    return other;
  }

  /** The least key that is greater than this one. */
  public Key successor() {
    return append((byte) 0);
  }

  @Override
  public int compareTo(Key other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    if (hash == 0) {
      hash = Arrays.hashCode(bytes);
    }
    return hash;
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    for (byte b : bytes) {
      if (b >= ' ' && b < 0x7f && b != '\\') {
        text.append((char) b);
      } else {
        HexFormat.of().toHexDigits(text.append("\\x"), b);
      }
    }
    return text.toString();
  }
}
