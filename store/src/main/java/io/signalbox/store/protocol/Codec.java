package io.signalbox.store.protocol;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.contract.Transaction;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The contract's types as bytes. Reading goes through their constructors, which enforce the limits,
 * and never allocates more than the input could fill. Bad input throws {@link
 * IllegalArgumentException} or {@link BufferUnderflowException}.
 */
public final class Codec {
  private static final byte SET = 0;
  private static final byte CLEAR = 1;
  private static final byte CLEAR_RANGE = 2;
  private static final byte ADD = 3;
  private static final byte SET_STAMPED_KEY = 4;
  private static final byte SET_STAMPED_VALUE = 5;
  private static final int ABSENT = -1;

  private Codec() {}

  public static void require(boolean condition, String claim) {
    if (!condition) {
      throw new IllegalArgumentException("malformed input: expected " + claim);
    }
  }

  public static void putKey(Writer out, Key key) {
    out.putShort(key.length()).put(key.bytes());
  }

  public static Key key(ByteBuffer in) {
    return new Key(bytes(in, in.getShort()));
  }

  public static void putValue(Writer out, byte[] value) {
    out.putInt(value.length).put(value);
  }

  public static byte[] value(ByteBuffer in) {
    return bytes(in, in.getInt());
  }

  public static void putValueOrNull(Writer out, byte[] value) {
    if (value == null) {
      out.putInt(ABSENT);
    } else {
      putValue(out, value);
    }
  }

  public static byte[] valueOrNull(ByteBuffer in) {
    int length = in.getInt();
    return length == ABSENT ? null : bytes(in, length);
  }

  public static void putRow(Writer out, Row row) {
    putKey(out, row.key());
    putValue(out, row.value());
  }

  public static Row row(ByteBuffer in) {
    return new Row(key(in), value(in));
  }

  /** A get is a scan whose limit is zero and which has no end. */
  public static void putQuery(Writer out, Query query) {
    switch (query) {
      case Query.Get get -> putKey(out.putInt(0), get.key());
      case Query.Scan scan -> putRange(out.putInt(scan.limit()), scan.range());
    }
  }

  public static Query query(ByteBuffer in) {
    int limit = in.getInt();
    return limit == 0 ? new Query.Get(key(in)) : new Query.Scan(range(in), limit);
  }

  public static void putMutation(Writer out, Mutation mutation) {
    switch (mutation) {
      case Mutation.Set set -> {
        putKey(out.putByte(SET), set.key());
        putValue(out, set.value());
      }
      case Mutation.Clear clear -> putKey(out.putByte(CLEAR), clear.key());
      case Mutation.ClearRange clear -> putRange(out.putByte(CLEAR_RANGE), clear.range());
      case Mutation.Add add -> {
        putKey(out.putByte(ADD), add.key());
        out.putLong(add.delta());
      }
      case Mutation.SetStampedKey set -> {
        putKey(out.putByte(SET_STAMPED_KEY), set.prefix());
        putValue(out.putShort(set.slot()), set.suffix());
        putValue(out, set.value());
      }
      case Mutation.SetStampedValue set -> {
        putKey(out.putByte(SET_STAMPED_VALUE), set.key());
        putValue(out.putShort(set.slot()), set.suffix());
      }
    }
  }

  public static Mutation mutation(ByteBuffer in) {
    return switch (in.get()) {
      case SET -> new Mutation.Set(key(in), value(in));
      case CLEAR -> new Mutation.Clear(key(in));
      case CLEAR_RANGE -> new Mutation.ClearRange(range(in));
      case ADD -> new Mutation.Add(key(in), in.getLong());
      case SET_STAMPED_KEY ->
          new Mutation.SetStampedKey(key(in), in.getShort(), value(in), value(in));
      case SET_STAMPED_VALUE -> new Mutation.SetStampedValue(key(in), in.getShort(), value(in));
      default -> throw new IllegalArgumentException("malformed input: no such mutation");
    };
  }

  public static void putTransaction(Writer out, Transaction transaction) {
    out.putLong(transaction.readVersion()).putInt(transaction.readKeys().size());
    transaction.readKeys().forEach(key -> putKey(out, key));
    out.putInt(transaction.readRanges().size());
    transaction.readRanges().forEach(range -> putRange(out, range));
    out.putInt(transaction.mutations().size());
    transaction.mutations().forEach(mutation -> putMutation(out, mutation));
    out.putShort(transaction.slots());
  }

  public static Transaction transaction(ByteBuffer in) {
    Transaction transaction =
        new Transaction(
            in.getLong(),
            list(in, Codec::key),
            list(in, Codec::range),
            list(in, Codec::mutation),
            in.getShort());
    require(transaction.slots() <= Rounds.STAMPS.maxSlots(), "fewer slots");
    return transaction;
  }

  /** Reads a count, and then that many elements. */
  public static <T> List<T> list(ByteBuffer in, Function<ByteBuffer, T> element) {
    int count = in.getInt();
    require(count >= 0 && count <= in.remaining(), "a count that the input can hold");
    List<T> list = new ArrayList<>(Math.min(count, 64));
    for (int i = 0; i < count; i++) {
      list.add(element.apply(in));
    }
    return list;
  }

  /** Reads a length, and gives that many of the following bytes without copying them. */
  public static ByteBuffer slice(ByteBuffer in) {
    int length = in.getInt();
    require(length >= 0 && length <= in.remaining(), "a length that the input can hold");
    ByteBuffer slice = in.slice(in.position(), length);
    in.position(in.position() + length);
    return slice;
  }

  private static void putRange(Writer out, Range range) {
    putKey(out, range.begin());
    putKey(out, range.end());
  }

  private static Range range(ByteBuffer in) {
    return new Range(key(in), key(in));
  }

  private static byte[] bytes(ByteBuffer in, int length) {
    require(length >= 0 && length <= in.remaining(), "a length that the input can hold");
    byte[] bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }
}
