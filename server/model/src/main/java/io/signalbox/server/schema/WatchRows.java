package io.signalbox.server.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.contract.BigEndianVersionstamps;
import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.server.schema.events.ChangeFeeds;
import io.signalbox.server.schema.events.SubscriberLayout;
import io.signalbox.server.schema.events.UnconfirmedEvents;
import io.signalbox.server.schema.events.WatchTables;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.Versionstamps;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.sessions.SessionState;
import io.signalbox.server.schema.sessions.Sessions;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The rows that hold watches and their events, as a planned move or promotion copies them to
 * another store (journal/decisions/migration/a-move-copies-the-watch-rows.md). Each store encodes
 * versionstamps in its own way, so a <i>portable</i> row has its versionstamp in eight bytes.
 * Backups hold such rows.
 */
public final class WatchRows {
  private static final Versionstamps PORTABLE = new Versionstamps(new BigEndianVersionstamps(32));

  /** A second registration of a watch is harmless, so only this many are remembered. */
  private static final int MAX_REGISTERED = 65_536;

  /**
   * Where a session stood in the old store.
   *
   * @param received as in its heartbeat
   */
  public record Position(long session, SessionState state, long received) {}

  private final Tables tables;
  private final Versionstamps stored;
  private final Set<Watch> registered = new HashSet<>();

  /** For one copy, from or to the store that has these tables. */
  public WatchRows(Tables tables) {
    this.tables = tables;
    this.stored = tables.watchTables().versionstamps();
  }

  public Range stateOf(long session) {
    return tables.sessions().state(session).range();
  }

  /**
   * Its subscriptions, and its log with its {@link UnconfirmedEvents}. The rows that list a
   * subscription elsewhere follow from these.
   */
  public static Stream<Range> ofSession(long session) {
    return Stream.of(Keyspace.ownedBySession(session, Keyspace.SUBSCRIPTION), Keyspace.log(session))
        .map(Range::startingWith);
  }

  public static Range sharedFeed() {
    return Range.startingWith(Keyspace.feed(ChangeFeeds.SHARED, Keyspace.LOG));
  }

  /** Its long ACLs, the histories, and how far they have all been trimmed. */
  public static List<Range> besideSharedFeed() {
    return List.of(spaces('A', 'A'), spaces('H', 'L'), sharedTrimMark());
  }

  private static Range sharedTrimMark() {
    return Range.startingWith(Keyspace.feed(ChangeFeeds.SHARED, Keyspace.TRIMMED));
  }

  /** For a store that is emptied. What the shared feed has is not of the next tree. */
  public static void forgetShared(TransactionBuilder into) {
    into.takeTurn(Keyspace.turn("feed " + ChangeFeeds.SHARED));
    into.add(new Mutation.ClearRange(sharedFeed()));
    into.add(new Mutation.ClearRange(sharedTrimMark()));
  }

  private static Range spaces(char first, char last) {
    return new Range(new Key(new byte[] {(byte) first}), new Key(new byte[] {(byte) (last + 1)}));
  }

  /** The session of a row from {@link #stateOf} or {@link #ofSession}. */
  public static long sessionOf(Row row) {
    return Long.parseUnsignedLong(
        new String(row.key().bytes(), 1, row.key().groupLength() - 1, UTF_8), 16);
  }

  public SessionState stateIn(Row row) {
    return tables.sessions().state(sessionOf(row)).meaning().apply(List.of(row));
  }

  /** The portable form of a row from {@link #stateOf}. */
  public Row toPosition(Row stored, long received, long lastEpoch) {
    byte[] state = Sessions.encode(LimitedSessions.unlimited(stateIn(stored), lastEpoch));
    ByteBuffer value = ByteBuffer.allocate(Long.BYTES + state.length);
    return new Row(stored.key(), value.putLong(received).put(state).array());
  }

  /** Whether it is such a row, in either form. */
  public static boolean isPosition(Row row) {
    return space(row) == 's';
  }

  public Position positionIn(Row portable) {
    ByteBuffer value = ByteBuffer.wrap(portable.value());
    long received = value.getLong();
    byte[] state = new byte[value.remaining()];
    value.get(state);
    return new Position(sessionOf(portable), stateIn(new Row(portable.key(), state)), received);
  }

  /** The portable form of a row from any other of the ranges. */
  public Row toPortable(Row row) {
    return recode(row, stored, PORTABLE);
  }

  /** Writes such a row into a store that serves nobody. To write it twice does no harm. */
  public void write(Row portable, SubscriberLayout layout, TransactionBuilder into) {
    Row row = recode(portable, PORTABLE, stored);
    if (space(row) == 'o') {
      WatchTables.Subscription subscription = tables.watchTables().decodeSubscription(row);
      subscribe(sessionOf(row), subscription.watch(), subscription.versionstamp(), layout, into);
    } else {
      into.add(new Mutation.Set(row.key(), row.value()));
    }
  }

  /** The same for a subscription that has had this versionstamp. */
  public void subscribe(
      long session,
      Watch watch,
      long versionstamp,
      SubscriberLayout layout,
      TransactionBuilder into) {
    tables.watchTables().subscribeLoaded(session, watch, versionstamp, layout, into);
    if (registered.size() == MAX_REGISTERED) {
      registered.clear();
    }
    if (watch.isPersistent() && registered.add(watch)) {
      tables.registrations().registerLoaded(watch, into);
    }
  }

  /** Follows the table of the {@link Keyspace}. */
  private static Row recode(Row row, Versionstamps from, Versionstamps to) {
    int tail = row.key().groupLength() + Keyspace.ITEM_BYTES;
    boolean hasTail = row.key().length() > tail;
    return switch (space(row)) {
      case 'o', 'I' -> inValue(row, from, to);
      case 'A' -> Keyspace.item(row) == Keyspace.ACL ? row : inValue(row, from, to);
      case 'H', 'J', 'K', 'L', Key.BROADCAST ->
          hasTail ? inKey(row, tail, from, to) : inValue(row, from, to);
      case 'l' ->
          switch (hasTail ? row.key().bytes()[tail] : UnconfirmedEvents.MARK) {
            case UnconfirmedEvents.MARK -> inValue(row, from, to);
            case UnconfirmedEvents.FOLDED, UnconfirmedEvents.EVENT, UnconfirmedEvents.TALLY ->
                row.key().length() > tail + 1 ? inKey(row, tail + 1, from, to) : row;
            default -> inKey(row, tail, from, to);
          };
      default -> throw new IllegalArgumentException(row.key() + " is no key of a watch");
    };
  }

  private static int space(Row row) {
    return row.key().bytes()[0];
  }

  private static Row inKey(Row row, int at, Versionstamps from, Versionstamps to) {
    return new Row(new Key(to.recode(row.key().bytes(), at, from)), row.value());
  }

  private static Row inValue(Row row, Versionstamps from, Versionstamps to) {
    return new Row(row.key(), to.recode(row.value(), 0, from));
  }
}
