package io.signalbox.server.schema.cluster;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Row;
import io.signalbox.runtime.FormatMismatch;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.sessions.ImportLock;
import io.signalbox.server.schema.sessions.SessionState;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;

/**
 * What keeps a primary and its promoted standby from both serving, or both granting a lock
 * (journal/decisions/recovery/a-standby.md).
 *
 * <p>A primary is <i>stopped</i> by a marker that comes with every server's tail. No reply, write
 * or heartbeat counts before the watermark has reached it, and no watermark passes that marker.
 *
 * <p>A standby that may have missed a lock has a <i>grace period</i> on new ephemerals. That is a
 * marker too. It names a session without a client, whose expiry measures the time.
 */
public final class Failover {
  private static final Key STOPPED = Keyspace.registrations(Keyspace.STOPPED);
  private static final Key SESSIONS_ENDED = Keyspace.registrations(Keyspace.SESSIONS_ENDED);
  private static final Key EMBARGO = Keyspace.registrations(Keyspace.EMBARGO);
  private static final Key LONGEST_TIMEOUT = Keyspace.ofStream("timeout");

  private Failover() {}

  /** Stops a primary for good, in favour of the standby that reads this stream. */
  public static void stop(long stream, TransactionBuilder into) {
    stopWith(RuleTable.set(STOPPED, stream), into);
  }

  /** Stops a store whose tree goes elsewhere, by an export or a planned move that has this id. */
  public static void stopForMove(long move, TransactionBuilder into) {
    // The spare byte tells it from a promotion's. Servers of 0.4 stop at either.
    stopWith(
        new Mutation.Set(STOPPED, ByteBuffer.allocate(Long.BYTES + 1).putLong(move).array()), into);
  }

  private static void stopWith(Mutation marker, TransactionBuilder into) {
    into.takeTurn(ChangeStream.READERS);
    into.add(marker);
    // Aborts each write under way.
    into.add(new Mutation.Add(Keyspace.backup(), 0));
  }

  /** Takes back the stop that the transaction has seen. */
  public static void resume(TransactionBuilder into) {
    into.takeTurn(ChangeStream.READERS);
    into.takeTurn(STOPPED);
  }

  /** The stream that {@link #stop} was given, if any. It may miss. */
  public static OptionalLong stoppedFor(ReadView view) {
    List<Row> markers = view.get(ChangeStream.markers());
    return isMoved(markers) ? OptionalLong.empty() : number(STOPPED, markers);
  }

  /** The id that {@link #stopForMove} was given, if any. It may miss. */
  public static OptionalLong movedBy(ReadView view) {
    List<Row> markers = view.get(ChangeStream.markers());
    return isMoved(markers) ? number(STOPPED, markers) : OptionalLong.empty();
  }

  private static boolean isMoved(List<Row> markers) {
    return markers.stream()
        .anyMatch(it -> it.key().equals(STOPPED) && it.value().length > Long.BYTES);
  }

  /** Throws {@link FormatMismatch}, which ends a server, if these markers are a stopped store's. */
  public static void requireNotStopped(List<Row> markers) {
    if (number(STOPPED, markers).isPresent()) {
      throw new FormatMismatch(
          isMoved(markers)
              ? "this cluster was stopped for an export or a planned move. If its copy has served no"
                  + " client and never will, take that back with 'signalbox reopen'"
              : "this cluster was stopped for good by 'signalbox promote', and its standby serves in its"
                  + " place. To use these machines again, give them a new, empty store");
    }
  }

  /** The same for a transaction of a command, which then fails if the primary is stopped first. */
  public static void requireNotStopped(ReadView view, TransactionBuilder into) {
    requireNotStopped(view.get(ChangeStream.markers()));
    into.dependOn(STOPPED);
  }

  /** The longest session timeout that any server has noted, or else zero. It may miss. */
  public static int longestTimeoutMillis(ReadView view) {
    return view.get(RangeRead.valueOf(LONGEST_TIMEOUT))
        .map(it -> ByteBuffer.wrap(it).getInt())
        .orElse(0);
  }

  public static void noteLongestTimeout(int millis, TransactionBuilder into) {
    into.dependOn(ChangeStream.READERS);
    into.dependOn(LONGEST_TIMEOUT);
    into.add(
        new Mutation.Set(
            LONGEST_TIMEOUT, ByteBuffer.allocate(Integer.BYTES).putInt(millis).array()));
  }

  /** The servers that run will note theirs again. */
  public static void forgetLongestTimeout(TransactionBuilder into) {
    into.add(new Mutation.Clear(LONGEST_TIMEOUT));
  }

  public static void imposeEmbargo(long session, TransactionBuilder into) {
    into.add(RuleTable.set(EMBARGO, session));
  }

  /**
   * Starts a session that nobody can resume, and a grace period that lasts as long as that does.
   */
  public static void imposeEmbargo(
      long session, int millis, Tables tables, TransactionBuilder into) {
    var state = new SessionState(true, ImportLock.State.LOADED_EPOCH, millis, 0, new byte[0]);
    tables.sessions().write(session, state, into);
    tables.expiry().writeHeartbeat(session, millis, 0, into);
    imposeEmbargo(session, into);
  }

  /** Keeps the sessions whose last connection is no newer than the version from being resumed. */
  public static void endSessionsThrough(long version, TransactionBuilder into) {
    into.add(RuleTable.set(SESSIONS_ENDED, version));
  }

  /** For a store that is emptied: what a loss left in its markers is not of the next tree. */
  public static void forgetLosses(TransactionBuilder into) {
    into.add(new Mutation.Clear(SESSIONS_ENDED));
    into.add(new Mutation.Clear(Keyspace.registrations(Keyspace.VERSION_SKIPS)));
    into.add(new Mutation.Clear(Keyspace.registrations(Keyspace.NAME_OFFSETS)));
  }

  /** What {@link #endSessionsThrough} was last given, or less than any epoch. */
  public static long sessionsEndedThrough(List<Row> markers) {
    return number(SESSIONS_ENDED, markers).orElse(-1);
  }

  /** The grace period's session, if the markers show one. */
  public static OptionalLong gracePeriod(List<Row> markers) {
    return number(EMBARGO, markers);
  }

  /** It may miss. */
  public static boolean hasEmbargo(ReadView view) {
    return gracePeriod(view.get(ChangeStream.markers())).isPresent();
  }

  /** The whole length of the grace period, or zero if there is none. It may miss. */
  public static int embargoMillis(ReadView view) {
    return gracePeriod(view.get(ChangeStream.markers())).stream()
        .mapToInt(session -> view.get(view.tables().sessions().state(session)).timeoutMillis())
        .sum();
  }

  /** Whether there is one whose session has expired. It may miss. */
  public static boolean isEmbargoOver(ReadView view) {
    return gracePeriod(view.get(ChangeStream.markers())).stream()
        .anyMatch(session -> !view.get(view.tables().sessions().state(session)).live());
  }

  public static void liftEmbargo(TransactionBuilder into) {
    into.takeTurn(EMBARGO);
  }

  private static OptionalLong number(Key key, List<Row> markers) {
    for (int i = 0; i < markers.size(); i++) {
      if (markers.get(i).key().equals(key)) {
        return OptionalLong.of(markers.get(i).valueBuffer().getLong());
      }
    }
    return OptionalLong.empty();
  }
}
