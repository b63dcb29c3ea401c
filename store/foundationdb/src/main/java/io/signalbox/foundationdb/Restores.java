package io.signalbox.foundationdb;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.apple.foundationdb.KeyValue;
import com.apple.foundationdb.Range;
import com.apple.foundationdb.ReadTransaction;
import com.apple.foundationdb.subspace.Subspace;
import com.apple.foundationdb.tuple.ByteArrayUtil;
import com.apple.foundationdb.tuple.Tuple;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What {@code fdbrestore} leaves among a cluster's system keys: the last restore under each of its
 * tags. No backup of the user's keys has those, so they are not set back with the tree. It blocks.
 */
record Restores(ReadTransaction transaction, Prefix prefix) {
  private static final Range ALL =
      Range.startsWith("\u00ff\u0002/restore-agent/uid->config/".getBytes(ISO_8859_1));
  private static final int ID_BYTES = 16;

  /** FoundationDB's versions to which the prefix may have been put back. */
  LongStream versions() {
    transaction.options().setReadSystemKeys();
    LongStream.Builder versions = LongStream.builder();
    byte[] from = ALL.begin;
    while (first(new Range(from, ALL.end)).orElse(null) instanceof KeyValue row) {
      Subspace restore = new Subspace(Arrays.copyOf(row.getKey(), ALL.begin.length + ID_BYTES));
      if (mayCoverPrefix(restore)) {
        field(restore, "restoreVersion").ifPresent(it -> versions.add(it.getLong(0)));
      }
      from = ByteArrayUtil.strinc(restore.getKey());
    }
    return versions.build();
  }

  private boolean mayCoverPrefix(Subspace restore) {
    Subspace ranges = restore.get(name("restoreRangeSet"));
    byte[] ours = prefix.data().begin;
    for (KeyValue row : transaction.getRange(ranges.range())) {
      Tuple range = ranges.unpack(row.getKey());
      if (Arrays.compareUnsigned(range.getBytes(0), ours) <= 0
          && Arrays.compareUnsigned(ours, range.getBytes(1)) < 0) {
        return true;
      }
    }
    // Older versions keep their ranges elsewhere, and a restore may move its keys.
    return first(ranges.range()).isEmpty()
        || Stream.of("addPrefix", "removePrefix")
            .flatMap(it -> field(restore, it).stream())
            .anyMatch(it -> it.getBytes(0).length > 0);
  }

  private Optional<KeyValue> first(Range range) {
    return transaction.getRange(range, 1).asList().join().stream().findFirst();
  }

  private Optional<Tuple> field(Subspace restore, String field) {
    return Optional.ofNullable(transaction.get(restore.pack(name(field))).join())
        .map(Tuple::fromBytes);
  }

  private static byte[] name(String field) {
    return field.getBytes(ISO_8859_1);
  }
}
