package io.signalbox.layer.data;

import static io.signalbox.layer.data.Keyspace.BELL;
import static io.signalbox.layer.data.Keyspace.FOLLOW;
import static io.signalbox.layer.data.Keyspace.LOG;
import static io.signalbox.layer.data.Keyspace.PRESENT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.wire.EventType;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Watches in the store. A session <i>follows</i> a watch, and every change that concerns the watch
 * is then appended to the session's log by the transaction that makes it. A follow outlasts the
 * firing of a one-shot watch, so neither firing nor re-arming has to write it.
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

  /** The sessions that follow a watch. */
  public Part<List<Long>> followers(Watch watch) {
    Key prefix = Keyspace.followers(watch);
    return new Part<>(
        Range.startingWith(prefix),
        Part.ALL,
        rows ->
            rows.stream()
                .map(row -> ByteBuffer.wrap(row.key().bytes()).getLong(prefix.length()))
                .toList());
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
    byte[] path = change.path().getBytes(UTF_8);
    into.add(
        new Mutation.SetStampedKey(
            Keyspace.session(session, LOG),
            Stamps.slot(change.zxid()),
            ByteBuffer.allocate(Integer.BYTES).putInt(change.ordinal()).array(),
            ByteBuffer.allocate(1 + path.length)
                .put((byte) change.type().code())
                .put(path)
                .array()));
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
    Key log = Keyspace.session(session, LOG);
    into.add(new Mutation.ClearRange(new Range(log, stamps.after(log, throughZxid))));
  }

  static Change decode(Row entry, Stamps stamps) {
    ByteBuffer key = ByteBuffer.wrap(entry.key().bytes()).position(entry.key().groupLength() + 2);
    byte[] value = entry.value();
    return new Change(
        stamps.get(key),
        key.getInt(),
        EventType.ofCode(value[0]),
        new String(value, 1, value.length - 1, UTF_8));
  }

  /** A follow is listed under the watch, for writers, and under the session, for cleaners. */
  private static List<Key> followKeys(long session, Watch watch) {
    return List.of(
        Keyspace.followers(watch).append(ByteBuffer.allocate(Long.BYTES).putLong(session).array()),
        Keyspace.session(session, FOLLOW)
            .append((byte) watch.kind().ordinal())
            .append(watch.path().getBytes(UTF_8)));
  }
}
