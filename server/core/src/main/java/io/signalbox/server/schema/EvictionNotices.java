package io.signalbox.server.schema;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The sessions that an operator has evicted, until they have ended. Their clients are told
 * "expired" a moment before their locks pass on, and a row says when. It is nearly always empty.
 */
public final class EvictionNotices {
  private static final Key PREFIX = Keyspace.membership('t');

  private EvictionNotices() {}

  /**
   * One evicted session.
   *
   * @param toldAfter a version from before its client was told, or {@link Long#MAX_VALUE}
   */
  public record Notice(long session, long toldAfter) {}

  public static void add(long session, TransactionBuilder into) {
    write(new Notice(session, Long.MAX_VALUE), into);
  }

  public static void write(Notice notice, TransactionBuilder into) {
    byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(notice.toldAfter).array();
    Key key = Keyspace.withId(PREFIX, notice.session);
    into.dependOn(key);
    into.add(new Mutation.Set(key, value));
  }

  public static void remove(long session, TransactionBuilder into) {
    into.add(new Mutation.Clear(Keyspace.withId(PREFIX, session)));
  }

  public static RangeRead<List<Notice>> all() {
    return new RangeRead<>(
        Range.startingWith(PREFIX),
        RangeRead.ALL,
        rows ->
            rows.stream()
                .map(row -> new Notice(Keyspace.lastId(row.key()), row.valueBuffer().getLong()))
                .toList());
  }
}
