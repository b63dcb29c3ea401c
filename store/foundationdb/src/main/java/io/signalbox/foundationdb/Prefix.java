package io.signalbox.foundationdb;

import com.apple.foundationdb.Range;
import com.apple.foundationdb.tuple.ByteArrayUtil;
import com.apple.foundationdb.tuple.Tuple;
import io.signalbox.contract.Key;
import java.util.Arrays;

/**
 * Our part of a cluster's keys. It is a tuple's, so it overlaps neither another name's nor what
 * FoundationDB's directory layer hands out.
 *
 * <pre>
 * (name, 0)          the tuple (format, base version, origin)
 * (name, 1) + key    a key of the contract
 * </pre>
 */
final class Prefix {
  private final String name;
  private final byte[] data;

  Prefix(String name) {
    this.name = name;
    data = Tuple.from(name, 1).pack();
  }

  Range everything() {
    return Range.startsWith(Tuple.from(name).pack());
  }

  /** All but the header. */
  Range data() {
    return Range.startsWith(data);
  }

  byte[] header() {
    return Tuple.from(name, 0).pack();
  }

  /** Whether the key, which begins as a tuple's string does, may be the header of some prefix. */
  static boolean isHeader(byte[] key) {
    int nameEnd = nameEnd(key);
    return Arrays.equals(Arrays.copyOfRange(key, nameEnd, key.length), Tuple.from(0).pack());
  }

  /** The least key beyond all that begin with the same string as this one. */
  static byte[] afterNameOf(byte[] key) {
    return ByteArrayUtil.strinc(Arrays.copyOf(key, nameEnd(key)));
  }

  /** A tuple's string ends with a zero byte. */
  private static int nameEnd(byte[] key) {
    int end = 1;
    while (end < key.length && key[end - 1] != 0) {
      end++;
    }
    return end;
  }

  byte[] wrap(Key key) {
    return ByteArrayUtil.join(data, key.bytes());
  }

  Key unwrap(byte[] key) {
    return new Key(Arrays.copyOfRange(key, data.length, key.length));
  }

  @Override
  public String toString() {
    return name;
  }
}
