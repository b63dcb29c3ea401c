package io.signalbox.server.schema;

import static io.signalbox.server.schema.Keyspace.PRESENT;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * What is kept for a session when its log is trimmed, since no client confirms an event: the
 * changes that fired its one-shot watches, the last events of its persistent ones, copies of those
 * whose log had no room, and marks that tell whether anything else is missing. Beside them is the
 * {@link Tally} of its last connection.
 *
 * <p>These keys lie behind every entry of the session's log, under its prefix. So trimming spares
 * them, and a server of any release removes them with the session.
 */
public final class UnconfirmedEvents {
  private static final byte LAST_EVENTS = (byte) 0xfc;
  private static final byte TALLY = (byte) 0xfd;
  private static final byte EVENT = (byte) 0xfe;
  private static final byte MARK = (byte) 0xff;

  /** Each has one kind of writer, so that none has to read it first. */
  private static final byte SENT = 'a';

  private static final byte FORGOTTEN = 'b';
  private static final byte LOST = 'c';
  private static final byte SHED = 'd';
  private static final byte ARRIVED = 'e';

  /** A tally has room for two counts that servers of 0.3 go by. This tells them of none. */
  private static final long NO_COUNTS = 0xffffffff_00000000L;

  /**
   * What is known of the events that are not kept.
   *
   * @param sentThrough the events of persistent watches through this zxid have been sent
   * @param mustHaveSeen a client that has seen less may be owed an event that is no longer kept
   * @param shedThrough the same, for its persistent watches only
   * @param arrivedThrough the client has had the events of its persistent watches through here
   */
  public record Marks(
      long sentThrough, long mustHaveSeen, long shedThrough, LogPosition arrivedThrough) {}

  /** Events that a session was sent one after another, as one value. */
  public record Copy(LogPosition first, LogPosition last, byte[] value) {
    public static Copy of(List<Change> events) {
      return new Copy(placeOf(events.getFirst()), placeOf(events.getLast()), encode(events));
    }

    private static LogPosition placeOf(Change event) {
      return new LogPosition.At(event.zxid(), event.ordinal());
    }

    /** About what it takes of a store, or of a server's heap. */
    public int storedBytes() {
      return WatchTables.ROW_BYTES + value.length;
    }
  }

  private final Versionstamps versionstamps;

  UnconfirmedEvents(Versionstamps versionstamps) {
    this.versionstamps = versionstamps;
  }

  /** The first of these keys, at which the entries of the log end. */
  static Key begin(long session) {
    return Keyspace.log(session).append(LAST_EVENTS);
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

  /** Replaces the last events of the session's persistent watches. */
  public void keepLast(long session, List<Change> events, TransactionBuilder into) {
    Key key = Keyspace.log(session).append(LAST_EVENTS);
    into.add(events.isEmpty() ? new Mutation.Clear(key) : new Mutation.Set(key, encode(events)));
  }

  /**
   * Keeps the last events of an earlier connection, which are being sent again. Unlike the other
   * keys this one lies ahead of every entry of the log, and so goes when that is next trimmed.
   */
  public void keepReplayed(long session, List<Change> events, TransactionBuilder into) {
    into.add(new Mutation.Set(replayedKey(session), encode(events)));
  }

  private static byte[] encode(List<Change> events) {
    List<byte[]> values = events.stream().map(WatchTables::value).toList();
    int size = values.stream().mapToInt(it -> Long.BYTES + 2 * Integer.BYTES + it.length).sum();
    ByteBuffer all = ByteBuffer.allocate(size);
    for (int i = 0; i < events.size(); i++) {
      all.putLong(events.get(i).zxid()).putInt(events.get(i).ordinal());
      all.putInt(values.get(i).length).put(values.get(i));
    }
    return all.array();
  }

  public RangeRead<List<Change>> last(long session) {
    return eventsAt(Keyspace.log(session).append(LAST_EVENTS));
  }

  public RangeRead<List<Change>> replayed(long session) {
    return eventsAt(replayedKey(session));
  }

  private Key replayedKey(long session) {
    return versionstamps.at(Keyspace.log(session), 0);
  }

  private static RangeRead<List<Change>> eventsAt(Key key) {
    return new RangeRead<>(
        new Range(key, key.successor()),
        1,
        rows -> rows.isEmpty() ? List.of() : decodeLast(ByteBuffer.wrap(rows.getFirst().value())));
  }

  /** It lies under its last event, and replaces any of an earlier connection that end within it. */
  public void keepCopy(long session, Copy copy, TransactionBuilder into) {
    Key key = copyKey(session, copy.last);
    if (copy.first.compareTo(copy.last) < 0) {
      into.add(new Mutation.ClearRange(new Range(copyKey(session, copy.first), key)));
    }
    into.add(new Mutation.Set(key, copy.value));
  }

  /** The events of each of the first copies that end after a position. Copies may overlap. */
  public RangeRead<List<List<Change>>> copies(long session, LogPosition after, int limit) {
    return new RangeRead<>(
        Range.startingWith(Keyspace.log(session).append(LAST_EVENTS))
            .after(copyKey(session, after)),
        limit,
        rows -> rows.stream().map(row -> decodeLast(ByteBuffer.wrap(row.value()))).toList());
  }

  /** Drops the copies that end by the zxid. */
  public void dropCopies(long session, long zxid, TransactionBuilder into) {
    Key last = Keyspace.log(session).append(LAST_EVENTS);
    into.add(new Mutation.ClearRange(new Range(last.successor(), versionstamps.after(last, zxid))));
  }

  private Key copyKey(long session, LogPosition position) {
    return versionstamps
        .at(Keyspace.log(session).append(LAST_EVENTS), position.zxid())
        .append(WatchTables.ordinal(position));
  }

  private static List<Change> decodeLast(ByteBuffer all) {
    List<Change> events = new ArrayList<>();
    while (all.hasRemaining()) {
      long zxid = all.getLong();
      int ordinal = all.getInt();
      byte[] value = new byte[all.getInt()];
      all.get(value);
      events.add(WatchTables.decode(zxid, ordinal, "", value));
    }
    return events;
  }

  /** Notes that the change with this zxid was never sent, and is not kept. */
  public void noteLost(long session, long zxid, TransactionBuilder into) {
    mark(session, LOST, zxid, into);
  }

  /** Notes the last event that may be on its way and had no room. A zero says that none is. */
  public void noteShed(long session, long zxid, TransactionBuilder into) {
    if (zxid == 0) {
      into.add(new Mutation.Clear(Keyspace.log(session).append(MARK, SHED)));
    } else {
      mark(session, SHED, zxid, into);
    }
  }

  /** It follows a zero, since servers of 0.3 take a mark that they do not know for a loss. */
  public void noteArrived(long session, LogPosition last, TransactionBuilder into) {
    ByteBuffer place = ByteBuffer.allocate(Long.BYTES + Integer.BYTES);
    place.putLong(last.zxid()).putInt(last.ordinal());
    into.add(versionstamps.set(Keyspace.log(session).append(MARK, ARRIVED), 0, place.array()));
  }

  public RangeRead<Marks> marks(long session) {
    return new RangeRead<>(
        Range.startingWith(Keyspace.log(session).append(MARK)), RangeRead.ALL, this::decode);
  }

  private Marks decode(List<Row> rows) {
    long sentThrough = 0;
    long mustHaveSeen = 0;
    long shedThrough = 0;
    LogPosition arrivedThrough = new LogPosition.EndOf(0);
    for (Row row : rows) {
      ByteBuffer value = ByteBuffer.wrap(row.value());
      long zxid = versionstamps.get(value);
      switch (row.key().bytes()[row.key().length() - 1]) {
        case SENT -> sentThrough = zxid;
        case SHED -> shedThrough = zxid;
        case ARRIVED -> arrivedThrough = new LogPosition.At(value.getLong(), value.getInt());
        default -> mustHaveSeen = Math.max(mustHaveSeen, zxid);
      }
    }
    return new Marks(sentThrough, mustHaveSeen, shedThrough, arrivedThrough);
  }

  public void noteTally(long session, Tally tally, TransactionBuilder into) {
    Tally.Earlier earlier = tally.earlier();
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

  public RangeRead<Optional<Tally>> tally(long session) {
    return new RangeRead<>(
        Range.startingWith(Keyspace.log(session).append(TALLY)),
        1,
        rows -> rows.stream().findAny().map(row -> decodeTally(row.value())));
  }

  private static Tally decodeTally(byte[] stored) {
    ByteBuffer value = ByteBuffer.wrap(stored);
    long handshakeZxid = value.getLong();
    long fromZxid = value.getLong();
    List<Tally.Gone> gone = new ArrayList<>();
    for (int left = value.getInt(); left > 0; left--) {
      gone.add(new Tally.Gone(value.getLong(), value.getLong()));
    }
    long epoch = value.getLong();
    boolean isFinal = value.get() != 0;
    long answeredZxid = value.getLong();
    return new Tally(
        epoch,
        isFinal,
        answeredZxid,
        Arrays.copyOfRange(stored, value.position() + Long.BYTES, stored.length),
        new Tally.Earlier(handshakeZxid, fromZxid, gone));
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
