package io.signalbox.server.schema.events;

import static io.signalbox.server.schema.keys.Keyspace.PRESENT;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.Snapshot;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.Versionstamps;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * What is kept for a session when its log is trimmed, since no client confirms an event: the
 * changes that fired its one-shot watches, the <i>folded</i> packs of the events that its
 * persistent ones were sent, and marks that tell whether anything else is missing. Beside them is
 * the {@link SpentWatches} of its last connection.
 *
 * <p>These keys lie behind every entry of the session's log, under its prefix. So trimming spares
 * them, and a server of any release removes them with the session.
 */
public final class UnconfirmedEvents {
  public static final byte FOLDED = (byte) 0xfc;
  public static final byte TALLY = (byte) 0xfd;
  public static final byte EVENT = (byte) 0xfe;
  public static final byte MARK = (byte) 0xff;

  /**
   * Each has one kind of writer, so that none has to read it first. Servers of 0.4 left the marks
   * a, e and f too, which said what had been sent or seemed to have arrived. They prove nothing.
   */
  private static final byte FORGOTTEN = 'b';

  private static final byte LOST = 'c';
  private static final byte SHED = 'd';

  /** These five begin with a zero, since older servers take an unknown mark for a loss. */
  private static final byte BY_XID = 'g';

  private static final byte CUT_LIST = 'h';
  private static final byte DROPS_SPARE_EVENTS = 'i';
  private static final byte LIKELY_BY_XID = 'j';
  private static final byte UNANSWERED_PIECE = 'k';

  /** A tally has room for two counts that servers of 0.3 go by. This tells them of none. */
  private static final long NO_COUNTS = 0xffffffff_00000000L;

  /**
   * What is known of the events that are not kept.
   *
   * @param mustHaveSeen a client that has seen less may be owed an event that is no longer kept
   * @param shedThrough the same, for its persistent watches only
   */
  public record Marks(long mustHaveSeen, long shedThrough) {}

  private final Versionstamps versionstamps;

  public UnconfirmedEvents(Versionstamps versionstamps) {
    this.versionstamps = versionstamps;
  }

  /** The first of these keys, at which the entries of the log end. */
  static Key begin(long session) {
    return Keyspace.log(session).append(FOLDED);
  }

  /** Keeps a change that has committed. Keeping it twice is keeping it once. */
  public void keep(long session, Change change, TransactionBuilder into) {
    into.add(new Mutation.Set(key(events(session), change), WatchTables.value(change)));
  }

  /** The first that are kept after a position. */
  public RangeRead<List<Change>> after(long session, LogPosition after, int limit) {
    return new RangeRead<>(
        Range.startingWith(events(session)).after(key(events(session), after)),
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

  /**
   * It counts only as far as the log has been trimmed. It replaces no other, since a connection and
   * a compaction may fold one stretch into different packs.
   */
  public void keepFolded(long session, LogPack pack, TransactionBuilder into) {
    into.add(new Mutation.Set(key(begin(session), pack.last()), pack.value()));
  }

  /** The first of the folded events after one, up to and including a zxid. */
  public RangeRead<WatchTables.LogPage> folded(
      long session, LogPosition after, long throughZxid, int limit, int mostChanges) {
    return new RangeRead<>(
        Range.startingWith(begin(session)).after(key(begin(session), after)),
        limit,
        rows ->
            WatchTables.expand(
                rows,
                (row, most) -> LogPack.decode(row, after, most),
                throughZxid,
                limit,
                mostChanges));
  }

  /** Drops the folded packs that end by the zxid. */
  public void dropFolded(long session, long zxid, TransactionBuilder into) {
    Key packs = begin(session);
    into.add(
        new Mutation.ClearRange(new Range(packs.successor(), versionstamps.after(packs, zxid))));
  }

  /**
   * Servers of 0.3 keep the newest events in a pack apart. Once they have sent those again, they
   * move it ahead of the log, where it goes with the next trim. It may miss.
   */
  public List<Change> last(long session, Snapshot view) {
    List<Change> replayed = view.get(packAt(versionstamps.at(Keyspace.log(session), 0)));
    List<Change> last = view.get(packAt(begin(session)));
    return replayed.isEmpty() ? last : replayed;
  }

  public void dropLast(long session, TransactionBuilder into) {
    into.add(new Mutation.Clear(begin(session)));
  }

  private static RangeRead<List<Change>> packAt(Key key) {
    return new RangeRead<>(
        new Range(key, key.successor()),
        1,
        rows -> rows.isEmpty() ? List.of() : LogPack.decode(rows.getFirst()));
  }

  /** Notes that the change with this zxid may be owed, and is not kept. */
  public void noteLost(long session, long zxid, TransactionBuilder into) {
    mark(session, LOST, zxid, into);
  }

  /** Notes the last event of a persistent watch that was sent, and is not kept. */
  public void noteShed(long session, long zxid, TransactionBuilder into) {
    mark(session, SHED, zxid, into);
  }

  /** The session's client has shown that it matches replies by their xids, and not by order. */
  public void noteMatchesByXid(long session, TransactionBuilder into) {
    mark(session, BY_XID, 0, into);
  }

  public RangeRead<Boolean> matchesByXid(long session) {
    return hasMark(session, BY_XID);
  }

  /** The same, though its first calls may have been lost, which leaves a doubt. */
  public void noteLikelyMatchesByXid(long session, TransactionBuilder into) {
    mark(session, LIKELY_BY_XID, 0, into);
  }

  public RangeRead<Boolean> likelyMatchesByXid(long session) {
    return hasMark(session, LIKELY_BY_XID);
  }

  /** A piece of a list of watches, with its zxid, at which the connection of that epoch hung up. */
  public record UnansweredPiece(long epoch, long zxid, int hash) {}

  public void noteUnansweredPiece(long session, UnansweredPiece piece, TransactionBuilder into) {
    ByteBuffer value = ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES);
    value.putLong(piece.epoch).putLong(piece.zxid).putInt(piece.hash);
    Key key = Keyspace.log(session).append(MARK, UNANSWERED_PIECE);
    into.add(versionstamps.set(key, 0, value.array()));
  }

  public RangeRead<Optional<UnansweredPiece>> unansweredPiece(long session) {
    return new RangeRead<>(
        Range.startingWith(Keyspace.log(session).append(MARK, UNANSWERED_PIECE)),
        1,
        rows -> rows.stream().findFirst().map(this::decodePiece));
  }

  private UnansweredPiece decodePiece(Row row) {
    ByteBuffer value = ByteBuffer.wrap(row.value());
    var _ = versionstamps.get(value);
    return new UnansweredPiece(value.getLong(), value.getLong(), value.getInt());
  }

  /** The session's client hides an event for a watch that it does not hold. */
  public void noteDropsSpareEvents(long session, TransactionBuilder into) {
    mark(session, DROPS_SPARE_EVENTS, 0, into);
  }

  public RangeRead<Boolean> dropsSpareEvents(long session) {
    return hasMark(session, DROPS_SPARE_EVENTS);
  }

  private static RangeRead<Boolean> hasMark(long session, byte which) {
    return new RangeRead<>(
        Range.startingWith(Keyspace.log(session).append(MARK, which)), 1, rows -> !rows.isEmpty());
  }

  /** A list of watches with this zxid has had a piece that was not its last. */
  public void noteCutList(long session, long zxid, TransactionBuilder into) {
    byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(zxid).array();
    into.add(versionstamps.set(Keyspace.log(session).append(MARK, CUT_LIST), 0, value));
  }

  /** Zero if none has. */
  public RangeRead<Long> cutList(long session) {
    return new RangeRead<>(
        Range.startingWith(Keyspace.log(session).append(MARK, CUT_LIST)),
        1,
        rows -> rows.isEmpty() ? 0 : lastLongOf(rows.getFirst().value()));
  }

  private static long lastLongOf(byte[] value) {
    return ByteBuffer.wrap(value).getLong(value.length - Long.BYTES);
  }

  public RangeRead<Marks> marks(long session) {
    return new RangeRead<>(
        Range.startingWith(Keyspace.log(session).append(MARK)), RangeRead.ALL, this::decode);
  }

  private Marks decode(List<Row> rows) {
    long mustHaveSeen = 0;
    long shedThrough = 0;
    for (Row row : rows) {
      long zxid = versionstamps.get(ByteBuffer.wrap(row.value()));
      switch (row.key().bytes()[row.key().length() - 1]) {
        case FORGOTTEN, LOST -> mustHaveSeen = Math.max(mustHaveSeen, zxid);
        case SHED -> shedThrough = zxid;
        default -> {}
      }
    }
    return new Marks(mustHaveSeen, shedThrough);
  }

  public void noteTally(long session, SpentWatches tally, TransactionBuilder into) {
    SpentWatches.Earlier earlier = tally.earlier();
    int longs = 4 + 2 * earlier.gone().size();
    ByteBuffer value =
        ByteBuffer.allocate(longs * Long.BYTES + 3 * Integer.BYTES + 1 + tally.filter().length);
    value
        .putLong(earlier.handshakeZxid())
        .putLong(earlier.fromZxid())
        .putInt(earlier.gone().size());
    earlier.gone().forEach(it -> value.putLong(it.fingerprint()).putLong(it.zxid()));
    value.putLong(tally.epoch()).put((byte) (tally.isFinal() ? 1 : 0));
    value.putLong(tally.answeredZxid()).putLong(NO_COUNTS);
    value.put(tally.filter());
    into.add(new Mutation.Set(Keyspace.log(session).append(TALLY), value.array()));
  }

  public RangeRead<Optional<SpentWatches>> tally(long session) {
    return new RangeRead<>(
        Range.startingWith(Keyspace.log(session).append(TALLY)),
        1,
        rows -> rows.stream().findAny().map(row -> decodeTally(row.value())));
  }

  private static SpentWatches decodeTally(byte[] stored) {
    ByteBuffer value = ByteBuffer.wrap(stored);
    long handshakeZxid = value.getLong();
    long fromZxid = value.getLong();
    List<SpentWatches.Gone> gone = new ArrayList<>();
    for (int left = value.getInt(); left > 0; left--) {
      gone.add(new SpentWatches.Gone(value.getLong(), value.getLong()));
    }
    long epoch = value.getLong();
    boolean isFinal = value.get() != 0;
    long answeredZxid = value.getLong();
    return new SpentWatches(
        epoch,
        isFinal,
        answeredZxid,
        Arrays.copyOfRange(stored, value.position() + Long.BYTES, stored.length),
        new SpentWatches.Earlier(handshakeZxid, fromZxid, gone));
  }

  private void mark(long session, byte which, long zxid, TransactionBuilder into) {
    into.add(versionstamps.set(Keyspace.log(session).append(MARK, which), zxid, PRESENT));
  }

  private Key key(Key prefix, LogPosition position) {
    return versionstamps.at(prefix, position.zxid()).append(WatchTables.ordinal(position));
  }

  private static Key events(long session) {
    return Keyspace.log(session).append(EVENT);
  }
}
