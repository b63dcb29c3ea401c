package io.signalbox.layer.data;

import io.signalbox.contract.Key;
import io.signalbox.contract.Row;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Spreads a value that may be too big for one key over numbered keys. */
final class Chunks {
  /** Under the store's limit on a value, with room for a stamp. */
  private static final int CHUNK_BYTES = 90_000;

  private Chunks() {}

  /** At least one row, even for an empty value. */
  static List<Row> split(Key prefix, byte[] value) {
    List<Row> rows = new ArrayList<>(1);
    for (int from = 0; from == 0 || from < value.length; from += CHUNK_BYTES) {
      int to = Math.min(value.length, from + CHUNK_BYTES);
      rows.add(new Row(key(prefix, rows.size()), Arrays.copyOfRange(value, from, to)));
    }
    return rows;
  }

  static int count(int valueBytes) {
    return Math.ceilDiv(valueBytes, CHUNK_BYTES);
  }

  static Key key(Key prefix, int number) {
    return prefix.append((byte) (number >> 8), (byte) number);
  }

  static byte[] join(List<Row> rows) {
    if (rows.size() == 1) {
      return rows.getFirst().value();
    }
    var joined = new ByteArrayOutputStream(rows.size() * CHUNK_BYTES);
    rows.forEach(row -> joined.writeBytes(row.value()));
    return joined.toByteArray();
  }
}
