package io.signalbox.layer.data;

import static io.signalbox.layer.data.Keyspace.BELL;
import static io.signalbox.layer.data.Keyspace.FOLLOW;
import static io.signalbox.layer.data.Keyspace.LOG;
import static io.signalbox.layer.data.Keyspace.PRESENT;
import static io.signalbox.layer.data.Keyspace.TRIMMED;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.wire.EventType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Watches in the store. A session <i>follows</i> a watch, and every change that concerns the watch
 * is then appended to the session's log by the transaction that makes it. A follow outlasts the
 * firing of a one-shot watch, so neither firing nor re-arming has to write it.
 *
 * <p>A change to a watch with a crowd of followers is instead appended once to the <i>shared</i>
 * log, which every server tails, and once to the watch's own <i>history</i>, from which a session
 * catches up. A session's log includes by reference the history of all that it follows. So the
 * shared log is right for any change, and a writer may choose it without telling anyone.
 */
public final class Logs {
  private final Stamps stamps;

  Logs(Stamps stamps) {
    this.stamps = stamps;
  }

  public void follow(long session, Watch watch, Effects into) {
    followKeys(session, watch).forEach(key -> into.add(new Mutation.Set(key, PRESENT)));
  }

  public void unfollow(long session, Watch watch, Effects into) {
    followKeys(session, watch).forEach(key -> into.add(new Mutation.Clear(key)));
  }

  /** The first sessions that follow a watch. */
  public Part<List<Long>> followers(Watch watch, int limit) {
    Key prefix = Keyspace.followers(watch);
    return new Part<>(
        Range.startingWith(prefix),
        limit,
        rows -> rows.stream().map(row -> Keyspace.lastId(row.key())).toList());
  }

  public void dependOnFollowers(Watch watch, Effects into) {
    into.dependOn(Range.startingWith(Keyspace.followers(watch)));
  }

  /** The first watches that a session follows. */
  public Part<List<Watch>> follows(long session, int limit) {
    Key prefix = Keyspace.session(session, FOLLOW);
    return new Part<>(
        Range.startingWith(prefix),
        limit,
        rows ->
            rows.stream()
                .map(
                    row ->
                        new Watch(
                            Watch.Kind.values()[row.key().bytes()[prefix.length()]],
                            Keyspace.textAfter(prefix.length() + 1, row.key())))
                .toList());
  }

  /** Appends a change, whose zxid is pending. Appending it twice is appending it once. */
  public void append(long session, Change change, Effects into) {
    into.add(entry(Keyspace.session(session, LOG), change, ordinal(change), value(change)));
  }

  /** Tells the session's server to look. The bell gets a stamp, so it never rings alike twice. */
  public void ring(long session, Effects into) {
    into.add(new Mutation.SetStampedValue(bell(session), 0, PRESENT));
  }

  public static Key bell(long session) {
    return Keyspace.session(session, BELL);
  }

  /** Drops the entries up to and including the zxid. */
  public void trim(long session, long throughZxid, Effects into) {
    trim(Keyspace.session(session, LOG), throughZxid, into);
  }

  /** An entry of the shared log. A delete has one for each of the two watches that it fires. */
  public record SharedEntry(Watch watch, Change change) {}

  /** The end of the shared log. */
  public record Shared(List<SharedEntry> entries, byte[] bell, long trimmedThrough) {}

  public void appendShared(Watch watch, Change change, Effects into) {
    into.add(entry(Keyspace.shared(LOG), change, ordinal(watch, change), value(change)));
    into.add(entry(Keyspace.history(watch), change, ordinal(change), value(change, PRESENT)));
  }

  public void ringShared(Effects into) {
    into.add(new Mutation.SetStampedValue(sharedBell(), 0, PRESENT));
  }

  public static Key sharedBell() {
    return Keyspace.shared(BELL);
  }

  public Part<Shared> shared(long afterZxid) {
    Key end = Keyspace.shared(TRIMMED).successor();
    return new Part<>(
        new Range(stamps.after(Keyspace.shared(LOG), afterZxid), end),
        Part.ALL,
        this::decodeShared);
  }

  /** The first change in a watch's history after a zxid, or none. */
  public Part<List<Change>> history(Watch watch, long afterZxid) {
    Key prefix = Keyspace.history(watch);
    return new Part<>(
        new Range(stamps.after(prefix, afterZxid), Range.startingWith(prefix).end()),
        1,
        rows -> rows.stream().map(row -> decode(row, watch.path(), stamps)).toList());
  }

  public Part<List<SharedEntry>> oldestShared(long throughZxid, int limit) {
    Key log = Keyspace.shared(LOG);
    return new Part<>(
        new Range(log, stamps.after(log, throughZxid)), limit, rows -> decodeShared(rows).entries);
  }

  /**
   * Drops the {@linkplain #oldestShared oldest} entries, and says so for any reader left behind.
   */
  public void trimShared(List<SharedEntry> oldest, Effects into) {
    Map<Watch, Long> histories = new LinkedHashMap<>();
    oldest.forEach(entry -> histories.put(entry.watch, entry.change.zxid()));
    histories.forEach((watch, zxid) -> trim(Keyspace.history(watch), zxid, into));
    Change last = oldest.getLast().change;
    Key log = Keyspace.shared(LOG);
    Key lastKey = stamps.at(log, last.zxid()).append(ordinal(oldest.getLast().watch, last));
    into.add(new Mutation.ClearRange(new Range(log, lastKey.successor())));
    into.takeTurn(Keyspace.turn("trim"));
    into.add(stamps.set(Keyspace.shared(TRIMMED), last.zxid(), PRESENT));
  }

  private Shared decodeShared(List<Row> rows) {
    List<SharedEntry> entries = new ArrayList<>(rows.size());
    byte[] bell = null;
    long trimmedThrough = 0;
    for (Row row : rows) {
      switch (Keyspace.item(row.key())) {
        case LOG -> {
          Change change = decode(row, stamps);
          Watch.Kind kind = Watch.Kind.values()[row.key().bytes()[row.key().length() - 1]];
          entries.add(new SharedEntry(new Watch(kind, change.path()), change));
        }
        case BELL -> bell = row.value();
        default -> trimmedThrough = stamps.get(ByteBuffer.wrap(row.value()));
      }
    }
    return new Shared(entries, bell, trimmedThrough);
  }

  private void trim(Key log, long throughZxid, Effects into) {
    into.add(new Mutation.ClearRange(new Range(log, stamps.after(log, throughZxid))));
  }

  private static Mutation entry(Key log, Change change, byte[] ordinal, byte[] value) {
    return new Mutation.SetStampedKey(log, Stamps.slot(change.zxid()), ordinal, value);
  }

  private static byte[] ordinal(Change change) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(change.ordinal()).array();
  }

  private static byte[] ordinal(Watch watch, Change change) {
    return ByteBuffer.allocate(Integer.BYTES + 1)
        .putInt(change.ordinal())
        .put((byte) watch.kind().ordinal())
        .array();
  }

  private static byte[] value(Change change) {
    return value(change, change.path().getBytes(UTF_8));
  }

  /** The type and the path. Any ACL but the open one follows, after a zero byte. */
  private static byte[] value(Change change, byte[] path) {
    byte[] acl = change.acl();
    ByteBuffer value =
        ByteBuffer.allocate(1 + path.length + (acl.length == 0 ? 0 : 1 + acl.length));
    value.put((byte) change.type().code()).put(path);
    return (acl.length == 0 ? value : value.put((byte) 0).put(acl)).array();
  }

  static Change decode(Row entry, Stamps stamps) {
    return decode(entry, new String(entry.value(), 1, pathEnd(entry.value()) - 1, UTF_8), stamps);
  }

  private static Change decode(Row entry, String path, Stamps stamps) {
    ByteBuffer key = ByteBuffer.wrap(entry.key().bytes()).position(entry.key().groupLength() + 2);
    byte[] value = entry.value();
    int end = pathEnd(value);
    byte[] acl = end == value.length ? Acls.OPEN : Arrays.copyOfRange(value, end + 1, value.length);
    return new Change(stamps.get(key), key.getInt(), EventType.ofCode(value[0]), path, acl);
  }

  private static int pathEnd(byte[] value) {
    int end = 1;
    while (end < value.length && value[end] != 0) {
      end++;
    }
    return end;
  }

  /** A follow is listed under the watch, for writers, and under the session, for cleaners. */
  private static List<Key> followKeys(long session, Watch watch) {
    return List.of(
        Keyspace.withId(Keyspace.followers(watch), session),
        Keyspace.session(session, FOLLOW)
            .append((byte) watch.kind().ordinal())
            .append(watch.path().getBytes(UTF_8)));
  }
}
