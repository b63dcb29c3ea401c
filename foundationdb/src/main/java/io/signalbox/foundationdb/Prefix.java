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
 * (name, 0)          the tuple (format, base version)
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

  byte[] header() {
    return Tuple.from(name, 0).pack();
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
