package io.signalbox.checker;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.StampFormat;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The keys of one recorded run, which nobody else may write.
 *
 * <p>Every recorded transaction leaves a <b>receipt</b>: a key made of its number and its stamp.
 * Read at the end, receipts tell which unknown outcomes committed and where in the order, and they
 * show a lost transaction as no row and a repeated one as two.
 */
record Keyspace(String name) {
  /** Enough that every partition of a store holds some old data that it must not lose. */
  static final int RECEIPT_GROUPS = 64;

  Key key(int group, String rest) {
    return text(name + "/data/" + (char) ('a' + group) + "\0" + rest);
  }

  Key bell(int group) {
    return key(group, "bell");
  }

  /** A bell in a group of its own, which nothing else touches. */
  Key privateBell(long id) {
    return text(name + "/bells/" + Long.toHexString(id) + "\0");
  }

  Range group(int group) {
    return Range.startingWith(key(group, ""));
  }

  Range receipts(int group) {
    return Range.startingWith(text(name + "/receipts/" + group + "\0"));
  }

  Mutation receipt(int number) {
    byte[] spelled = ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
    Key prefix = receipts(number % RECEIPT_GROUPS).begin().append(spelled);
    return new Mutation.SetStampedKey(prefix, 0, new byte[0], new byte[0]);
  }

  static Receipt parseReceipt(Key key, StampFormat stamps) {
    int offset = key.groupLength() + 1;
    return new Receipt(
        ByteBuffer.wrap(key.bytes()).getInt(offset),
        stamps.decode(key.bytes(), offset + Integer.BYTES));
  }

  private static Key text(String text) {
    return new Key(text.getBytes(StandardCharsets.UTF_8));
  }

  record Receipt(int number, long firstStamp) {}
}
