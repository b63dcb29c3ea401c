package io.signalbox.server.schema;

import static io.signalbox.server.schema.Keyspace.PRESENT;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What is kept for a session when its log is trimmed, since no client confirms an event: the
 * changes that fired its one-shot watches, and marks that tell whether anything else is missing.
 *
 * <p>These keys lie behind every entry of the session's log, under its prefix. So trimming spares
 * them, and a server of any release removes them with the session. They are written only from
 * {@link io.signalbox.runtime.Release#FORMAT_0_3} on.
 */
public final class UnconfirmedEvents {
  private static final byte EVENT = (byte) 0xfe;
  private static final byte MARK = (byte) 0xff;

  /** Each has one kind of writer, so that none has to read it first. */
  private static final byte SENT = 'a';

  private static final byte FORGOTTEN = 'b';
  private static final byte LOST = 'c';

  /**
   * What is known of the events that are not kept.
   *
   * @param sentThrough the events of persistent watches through this zxid have been sent
   * @param mustHaveSeen a client that has seen less may be owed an event that is no longer kept
   */
  public record Marks(long sentThrough, long mustHaveSeen) {}

  private final Versionstamps versionstamps;

  UnconfirmedEvents(Versionstamps versionstamps) {
    this.versionstamps = versionstamps;
  }

  /** Keeps a change that has committed. Keeping it twice is keeping it once. */
  public void keep(long session, Change change, TransactionBuilder into) {
    into.add(new Mutation.Set(key(session, change), WatchTables.value(change)));
  }

  /** The first that are kept after a position. */
  public RangeRead<List<Change>> after(long session, LogPosition after, int limit) {
    return new RangeRead<>(
        Range.startingWith(events(session)).after(key(session, after)),
        limit,
        rows ->
            rows.stream()
                .map(row -> WatchTables.decode(row, events(session).length(), "", versionstamps))
                .toList());
  }

  /** Drops those through a zxid that the client has seen. */
  public void confirm(long session, long zxid, TransactionBuilder into) {
    Key events = events(session);
    into.add(new Mutation.ClearRange(new Range(events, versionstamps.after(events, zxid))));
  }

  /** Drops those through the zxid of a reply that the client is taken to have had. */
  public void forget(long session, long replyZxid, TransactionBuilder into) {
    confirm(session, replyZxid, into);
    mark(session, FORGOTTEN, replyZxid, into);
  }

  public void noteSent(long session, long throughZxid, TransactionBuilder into) {
    mark(session, SENT, throughZxid, into);
  }

  /** Notes that the change with this zxid was never sent, and is not kept. */
  public void noteLost(long session, long zxid, TransactionBuilder into) {
    mark(session, LOST, zxid, into);
  }

  public RangeRead<Marks> marks(long session) {
    return new RangeRead<>(
        Range.startingWith(Keyspace.log(session).append(MARK)), RangeRead.ALL, this::decode);
  }

  private Marks decode(List<Row> rows) {
    long sentThrough = 0;
    long mustHaveSeen = 0;
    for (Row row : rows) {
      long zxid = versionstamps.get(ByteBuffer.wrap(row.value()));
      if (row.key().bytes()[row.key().length() - 1] == SENT) {
        sentThrough = zxid;
      } else {
        mustHaveSeen = Math.max(mustHaveSeen, zxid);
      }
    }
    return new Marks(sentThrough, mustHaveSeen);
  }

  private void mark(long session, byte which, long zxid, TransactionBuilder into) {
    into.add(versionstamps.set(Keyspace.log(session).append(MARK, which), zxid, PRESENT));
  }

  private Key key(long session, LogPosition position) {
    return versionstamps.at(events(session), position.zxid()).append(WatchTables.ordinal(position));
  }

  private static Key events(long session) {
    return Keyspace.log(session).append(EVENT);
  }
}
