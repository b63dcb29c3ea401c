package io.signalbox.server.schema.events;

import static io.signalbox.server.schema.keys.Keyspace.PRESENT;
import static io.signalbox.server.schema.keys.Keyspace.SUBSCRIPTION;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.protocol.Bytes;
import io.signalbox.protocol.EventType;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.Snapshot;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.Versionstamps;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.nodes.Acls;
import io.signalbox.server.schema.nodes.Nodes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The store's tables for watches: subscriptions, session logs and watch histories.
 *
 * <p>A <i>subscription</i> records that a session cares about a watch. Every change that concerns
 * the watch is then appended to the session's log, by the transaction that makes the change. A
 * subscription outlasts the firing of a one-shot watch, so neither firing nor arming it again costs
 * a write.
 *
 * <p>A change to a watch with many subscribers is instead appended once, to the watch's own
 * <i>history</i>. A session's log includes by reference the histories of all its subscriptions. So
 * the history is right for any change, and a writer may choose it without telling anyone. When the
 * store has no room for histories, readers must go by {@link ChangeFeeds#unindexedThrough} too.
 *
 * <p>Logs and histories are read only to catch up after a reconnect. A session that is connected is
 * told of the same changes through the {@link ChangeFeeds}.
 */
public final class WatchTables {
  /** What an entry takes of a store's heap, besides its value. */
  static final int ROW_BYTES = 130;

  /** It is no ACL, so to judge a change by it would fail, and not let anyone see the change. */
  private static final byte[] ACL_IS_IN_FEED = {0};

  /** A history leaves a longer rest of a path to the shared feed: one change may be in dozens. */
  private static final int MAX_HISTORY_PATH_BYTES = 256;

  private final Versionstamps versionstamps;

  public WatchTables(Versionstamps versionstamps) {
    this.versionstamps = versionstamps;
  }

  public Versionstamps versionstamps() {
    return versionstamps;
  }

  /** A session that subscribes to a watch, and the feed through which it wants to be told. */
  public record Subscriber(long session, int feed) {}

  /** A watch to which a session has subscribed since the transaction with this versionstamp. */
  public record Subscription(Watch watch, long versionstamp) {}

  public void subscribe(
      Subscriber subscriber, Watch watch, SubscriberLayout layout, TransactionBuilder into) {
    redirect(subscriber, watch, layout, into);
    into.add(
        new Mutation.SetVersionstampedValue(
            keyUnderSession(subscriber.session, watch), 0, PRESENT));
    listUnderParent(subscriber.session, watch, into);
  }

  private static void listUnderParent(long session, Watch watch, TransactionBuilder into) {
    keyUnderParent(session, watch).ifPresent(key -> into.add(new Mutation.Set(key, PRESENT)));
  }

  /** For a watch that a load brings, whose changes have been logged since the versionstamp. */
  public void subscribeLoaded(
      long session,
      Watch watch,
      long versionstamp,
      SubscriberLayout layout,
      TransactionBuilder into) {
    redirect(new Subscriber(session, 0), watch, layout, into);
    into.add(versionstamps.set(keyUnderSession(session, watch), versionstamp, PRESENT));
    listUnderParent(session, watch, into);
  }

  /** Makes one of the session's subscriptions tell it through another feed. */
  public void redirect(
      Subscriber subscriber, Watch watch, SubscriberLayout layout, TransactionBuilder into) {
    byte[] feed = ByteBuffer.allocate(Short.BYTES).putShort((short) subscriber.feed).array();
    list(subscriber.session, watch, feed, layout, into);
  }

  /** Lists the session under the watch with this feed, or no longer if that is null. */
  private static void list(
      long session,
      Watch watch,
      byte @Nullable [] feed,
      SubscriberLayout layout,
      TransactionBuilder into) {
    if (watch.isPersistent() || !layout.listsWithNode()) {
      into.add(setOrClear(keyUnderWatch(session, watch), feed));
      return;
    }
    Key all = withNode(Nodes.key(watch.path()), watch.kind());
    into.add(setOrClear(Keyspace.withId(all, session), feed));
    into.add(new Mutation.Clear(all));
    if (layout.listsApart()) {
      // Even where there is no such row, this aborts a writer who knows of no other place.
      into.add(new Mutation.Clear(keyUnderWatch(session, watch)));
    }
  }

  private static Mutation setOrClear(Key key, byte @Nullable [] value) {
    return value == null ? new Mutation.Clear(key) : new Mutation.Set(key, value);
  }

  /** Moves a subscription to its node, if it is still listed apart. It may miss. */
  public void migrate(long session, Watch watch, Snapshot view, TransactionBuilder into) {
    Key apart = keyUnderWatch(session, watch);
    if (!watch.isPersistent()
        && view.get(RangeRead.valueOf(apart)).orElse(null) instanceof byte[] feed) {
      into.dependOn(apart);
      list(session, watch, feed, SubscriberLayout.MIGRATING, into);
    }
  }

  public void unsubscribe(
      long session, Watch watch, SubscriberLayout layout, TransactionBuilder into) {
    list(session, watch, null, layout, into);
    into.add(new Mutation.Clear(keyUnderSession(session, watch)));
    keyUnderParent(session, watch).ifPresent(key -> into.add(new Mutation.Clear(key)));
  }

  /** It may miss. */
  public boolean hasSubscribers(Watch oneShot, SubscriberLayout layout, Snapshot view) {
    boolean hasApart = layout.listsApart() && !view.get(subscribers(oneShot, 1)).isEmpty();
    boolean hasWithNode =
        layout.listsWithNode()
            && !view.get(subscribers(Nodes.key(oneShot.path()), oneShot.kind(), 1)).isEmpty();
    return hasApart || hasWithNode;
  }

  /** The first subscribers of a persistent watch, or of a one-shot watch that are listed apart. */
  public RangeRead<List<Subscriber>> subscribers(Watch watch, int limit) {
    return new RangeRead<>(
        Range.startingWith(Keyspace.subscribers(watch)), limit, WatchTables::decodeSubscribers);
  }

  /** The first that are listed with a node. */
  public RangeRead<List<Subscriber>> subscribers(Key node, Watch.Kind oneShot, int limit) {
    return new RangeRead<>(
        Range.startingWith(withNode(node, oneShot)), limit, WatchTables::decodeSubscribers);
  }

  public static List<Subscriber> decodeSubscribers(List<Row> rows) {
    List<Subscriber> subscribers = rows.isEmpty() ? List.of() : new ArrayList<>(rows.size());
    for (int i = 0; i < rows.size(); i++) {
      Row row = rows.get(i);
      byte[] session = new byte[Long.BYTES];
      row.copyEndOfKey(Long.BYTES, session, 0);
      subscribers.add(new Subscriber(Bytes.getLong(session, 0), row.valueBuffer().getShort()));
    }
    return subscribers;
  }

  public void dependOnSubscribers(Watch watch, TransactionBuilder into) {
    into.dependOn(Range.startingWith(Keyspace.subscribers(watch)));
  }

  /**
   * Makes the transaction fail if those who are listed with the node change. That takes a key of
   * its own, since a range of the group may conflict with every set of the node.
   */
  public void dependOnSubscribers(Key node, Watch.Kind oneShot, TransactionBuilder into) {
    into.dependOn(withNode(node, oneShot));
  }

  /**
   * Whether anybody subscribes to the data of a child that {@linkplain Paths#looksNumbered looks
   * numbered}.
   */
  public RangeRead<Boolean> subscribesToNumbered(String parent) {
    return new RangeRead<>(
        Range.startingWith(Keyspace.subscribersOfNumbered(parent)), 1, rows -> !rows.isEmpty());
  }

  /** Of one of the {@link Nodes#numbered} ranges, the first names, once for each subscriber. */
  public RangeRead<List<String>> subscribedIn(Range numbered, int limit) {
    char space = Keyspace.SUBSCRIBERS_OF_NUMBERED;
    return new RangeRead<>(
        new Range(numbered.begin().withFirstByte(space), numbered.end().withFirstByte(space)),
        limit,
        rows -> Nodes.names(rows, Long.BYTES));
  }

  public void dependOnSubscriptionsToNumbered(String parent, TransactionBuilder into) {
    into.dependOn(subscribesToNumbered(parent).range());
  }

  /** Makes the transaction fail if the session unsubscribes from a persistent watch. */
  public void dependOnSubscriber(Watch watch, long session, TransactionBuilder into) {
    into.dependOn(keyUnderWatch(session, watch));
  }

  public RangeRead<Boolean> isSubscribed(long session, Watch watch) {
    Key key = keyUnderSession(session, watch);
    return new RangeRead<>(new Range(key, key.successor()), 1, rows -> !rows.isEmpty());
  }

  /** As {@link #dependOnSubscriber}, but a move to another feed does not count. */
  public void dependOnSubscription(long session, Watch watch, TransactionBuilder into) {
    into.dependOn(keyUnderSession(session, watch));
  }

  /** The first subscriptions of a session. */
  public RangeRead<List<Subscription>> subscriptions(long session, int limit) {
    return subscriptions(Range.startingWith(Keyspace.ownedBySession(session, SUBSCRIPTION)), limit);
  }

  /** The next subscriptions of a session. */
  public RangeRead<List<Subscription>> subscriptionsAfter(long session, Watch last, int limit) {
    Range all = Range.startingWith(Keyspace.ownedBySession(session, SUBSCRIPTION));
    return subscriptions(all.after(keyUnderSession(session, last)), limit);
  }

  private RangeRead<List<Subscription>> subscriptions(Range range, int limit) {
    return new RangeRead<>(range, limit, this::decodeSubscriptions);
  }

  private List<Subscription> decodeSubscriptions(List<Row> rows) {
    List<Subscription> all = new ArrayList<>(rows.size());
    for (Row row : rows) {
      all.add(decodeSubscription(row));
    }
    return all;
  }

  /** After the group come a zero, the item, the kind and the path. */
  public Subscription decodeSubscription(Row row) {
    byte[] tail = new byte[row.keyLengthAfterGroup() - 2];
    row.copyEndOfKey(tail.length, tail, 0);
    Watch watch =
        new Watch(Watch.Kind.ofCode(tail[0]), new String(tail, 1, tail.length - 1, UTF_8));
    return new Subscription(watch, versionstamps.get(row.array(), row.valueOffset()));
  }

  /** Appends a change, whose zxid is pending. Appending it twice is appending it once. */
  public void append(long session, Change change, TransactionBuilder into) {
    into.add(entry(Keyspace.log(session), change, ordinal(change)));
  }

  /**
   * Some of a session's log.
   *
   * @param hasMore if so, there are changes, and the rest follows the last of them
   * @param nextLimit the most rows that are worth asking for next
   */
  public record LogPage(List<Change> changes, boolean hasMore, int nextLimit, long storedBytes) {}

  /** The first of a session's entries after one, up to and including a zxid. */
  public RangeRead<LogPage> log(
      long session, LogPosition after, long throughZxid, int limit, int mostChanges) {
    // A pack with a later key may begin in time.
    Key begin = keyOf(Keyspace.log(session), after).successor();
    return new RangeRead<>(
        new Range(begin, UnconfirmedEvents.begin(session)),
        limit,
        rows ->
            expand(
                rows, (row, most) -> entriesOf(row, after, most), throughZxid, limit, mostChanges));
  }

  private List<Change> entriesOf(Row row, LogPosition after, int most) {
    return LogPack.isCompressed(row)
        ? LogPack.decode(row, after, most)
        : List.of(decode(row, versionstamps));
  }

  /**
   * It stops after a pack's worth, so that a page takes little more heap than it was allowed.
   *
   * @param decoder gives at most so many of a row's changes that are yet to be read
   */
  static LogPage expand(
      List<Row> rows,
      BiFunction<Row, Integer, List<Change>> decoder,
      long throughZxid,
      int limit,
      int mostChanges) {
    List<Change> changes = new ArrayList<>();
    int used = 0;
    long storedBytes = 0;
    boolean endsInRow = false;
    for (int bytes = 0; used < rows.size() && bytes < LogPack.MAX_BYTES && !endsInRow; used++) {
      List<Change> entries = decoder.apply(rows.get(used), mostChanges - changes.size() + 1);
      bytes += entries.size() > 1 ? entries.stream().mapToInt(LogPack::plainBytes).sum() : 0;
      changes.addAll(entries);
      endsInRow = changes.size() > mostChanges;
      storedBytes += endsInRow ? 0 : ROW_BYTES + rows.get(used).value().length;
    }
    if (endsInRow) {
      changes.removeLast();
    }
    boolean isCut = endsInRow || used < rows.size();
    boolean hasPassedEnd = changes.removeIf(it -> it.zxid() > throughZxid);
    return new LogPage(
        changes,
        !hasPassedEnd && (isCut || rows.size() == limit),
        isCut ? used : 2 * limit,
        storedBytes);
  }

  /** About what a change takes of a store, as an entry of a session's log. */
  public static int loggedBytes(Change change) {
    return ROW_BYTES + valueBytes(change);
  }

  /** About what a change takes of a store, in the shared feed and in a history. */
  public static int sharedBytes(Change change) {
    return 2 * ROW_BYTES
        + Paths.sizeBytes(change.path())
        + Math.min(change.acl().length, LongAcls.MAX_INLINE_BYTES);
  }

  /** Replaces entries of a session's log by a pack that has them all. */
  public void pack(long session, LogPack pack, TransactionBuilder into) {
    pack.write(position -> keyOf(Keyspace.log(session), position), into);
  }

  /**
   * Makes the transaction fail if the session ends or moves, or another that does this commits. The
   * session's own writes do not abort it.
   */
  public void takeTurn(long session, TransactionBuilder into) {
    into.dependOn(Keyspace.session(session, Keyspace.STATE));
    into.takeTurn(Keyspace.turn("watches " + session));
    BackupChangeLog.dependOnServing(into);
  }

  /** Drops the entries up to and including the zxid. It conflicts with any other trim. */
  public void trim(long session, long throughZxid, TransactionBuilder into) {
    into.takeTurn(Keyspace.turn("log " + session));
    BackupChangeLog.dependOnServing(into);
    trim(Keyspace.log(session), throughZxid, into);
    into.add(versionstamps.set(Keyspace.log(session), throughZxid, PRESENT));
  }

  /** The zxid through which a session's log has been trimmed, or zero. */
  public RangeRead<Long> trimmedThrough(long session) {
    Key start = Keyspace.log(session);
    return new RangeRead<>(
        new Range(start, start.successor()),
        1,
        rows -> rows.isEmpty() ? 0 : versionstamps.get(ByteBuffer.wrap(rows.getFirst().value())));
  }

  public void forget(long session, TransactionBuilder into) {
    into.add(new Mutation.ClearRange(Range.startingWith(Keyspace.log(session))));
  }

  /** The change must go to the shared feed too. Only that keeps its ACL, and a long path. */
  public void appendToHistory(Watch watch, Change change, TransactionBuilder into) {
    String below = change.path().substring(watch.path().length());
    byte[] value =
        Paths.sizeBytes(below) > MAX_HISTORY_PATH_BYTES
            ? value(change, "", ACL_IS_IN_FEED)
            : value(change, below, change.acl().length == 0 ? Acls.OPEN : ACL_IS_IN_FEED);
    into.add(entry(Keyspace.history(watch), change, ordinal(change), value));
  }

  /** The first of a history's entries after one. Each needs {@link ChangeFeeds#withAcl}. */
  public RangeRead<List<Change>> history(
      Watch watch, LogPosition after, long throughZxid, int limit) {
    return new RangeRead<>(
        between(Keyspace.history(watch), after, throughZxid),
        limit,
        rows -> rows.stream().map(row -> decode(row, watch.path(), versionstamps)).toList());
  }

  /** Whether a change from a history has not been completed from the shared feed. */
  public static boolean lacksAcl(Change change) {
    return Arrays.equals(change.acl(), ACL_IS_IN_FEED);
  }

  /** Drops from the histories what these entries of the shared feed stand for. */
  public void trimHistories(List<ChangeFeeds.Entry> oldest, TransactionBuilder into) {
    Map<Watch, Long> histories = new LinkedHashMap<>();
    oldest.forEach(entry -> histories.put(entry.watch(), entry.change().zxid()));
    histories.forEach((watch, zxid) -> trim(Keyspace.history(watch), zxid, into));
  }

  private Range between(Key log, LogPosition after, long throughZxid) {
    return new Range(keyOf(log, after).successor(), versionstamps.after(log, throughZxid));
  }

  private Key keyOf(Key log, LogPosition position) {
    return versionstamps.at(log, position.zxid()).append(ordinal(position));
  }

  private void trim(Key log, long throughZxid, TransactionBuilder into) {
    into.add(new Mutation.ClearRange(new Range(log, versionstamps.after(log, throughZxid))));
  }

  static Mutation entry(Key log, Change change, byte[] ordinal) {
    return entry(log, change, ordinal, value(change));
  }

  static Mutation entry(Key log, Change change, byte[] ordinal, byte[] value) {
    return new Mutation.SetVersionstampedKey(
        log, Versionstamps.slot(change.zxid()), ordinal, value);
  }

  static byte[] ordinal(LogPosition change) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(change.ordinal()).array();
  }

  static int valueBytes(Change change) {
    int aclBytes = change.acl().length;
    return 1 + Paths.sizeBytes(change.path()) + (aclBytes == 0 ? 0 : 1 + aclBytes);
  }

  static byte[] value(Change change) {
    return value(change, change.path(), change.acl());
  }

  /** The type and the path. Any ACL but the open one follows, after a zero byte. */
  private static byte[] value(Change change, String path, byte[] acl) {
    byte[] text = path.getBytes(UTF_8);
    byte[] value = new byte[1 + text.length + (acl.length == 0 ? 0 : 1 + acl.length)];
    value[0] = (byte) change.type().code();
    Bytes.put(value, 1, text);
    Bytes.put(value, value.length - acl.length, acl);
    return value;
  }

  static Change decode(Row entry, Versionstamps versionstamps) {
    return decode(entry, "", versionstamps);
  }

  private static Change decode(Row entry, String pathPrefix, Versionstamps versionstamps) {
    return decode(entry, entry.key().groupLength() + 2, pathPrefix, versionstamps);
  }

  static Change decode(Row entry, int zxidAt, String pathPrefix, Versionstamps versionstamps) {
    ByteBuffer key = ByteBuffer.wrap(entry.key().bytes()).position(zxidAt);
    return decode(versionstamps.get(key), key.getInt(), pathPrefix, entry.value());
  }

  static Change decode(long zxid, int ordinal, String pathPrefix, byte[] value) {
    int end = pathEnd(value);
    String path = pathPrefix.concat(new String(value, 1, end - 1, UTF_8));
    byte[] acl = end == value.length ? Acls.OPEN : Arrays.copyOfRange(value, end + 1, value.length);
    return new Change(zxid, ordinal, EventType.ofCode(value[0]), path, acl);
  }

  private static int pathEnd(byte[] value) {
    int end = 1;
    while (end < value.length && value[end] != 0) {
      end++;
    }
    return end;
  }

  /**
   * A subscription is listed under the watch, for writers, and under the session, for all others.
   */
  private static Key keyUnderWatch(long session, Watch watch) {
    return Keyspace.withId(Keyspace.subscribers(watch), session);
  }

  private static Key withNode(Key node, Watch.Kind oneShot) {
    return node.withLastByte(Keyspace.itemOfSubscribers(oneShot));
  }

  /** One that a sequential create could fire is also listed under the parent. */
  private static Optional<Key> keyUnderParent(long session, Watch watch) {
    return watch.kind() == Watch.Kind.DATA && Paths.looksNumbered(watch.path())
        ? Optional.of(Keyspace.withId(underParent(watch.path()), session))
        : Optional.empty();
  }

  private static Key underParent(String path) {
    return Keyspace.child(path).withFirstByte(Keyspace.SUBSCRIBERS_OF_NUMBERED);
  }

  private static Key keyUnderSession(long session, Watch watch) {
    return Keyspace.ownedBySession(session, SUBSCRIPTION)
        .append(watch.kind().code())
        .append(watch.path().getBytes(UTF_8));
  }
}
