package io.signalbox.server.schema;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Row;
import io.signalbox.runtime.FormatMismatch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;

/**
 * What keeps a primary and its promoted standby from both serving, or both granting a lock
 * (journal/a-standby.md).
 *
 * <p>A primary is <i>stopped</i> by a marker that comes with every server's tail. No reply, write
 * or heartbeat counts before the watermark has reached it, and no watermark passes that marker.
 *
 * <p>A standby that may have missed a lock has an <i>embargo</i> on new ephemerals. That is a
 * marker too. It names a session without a client, whose expiry measures the time.
 */
public final class Failover {
  private static final Key STOPPED = Keyspace.registrations(Keyspace.STOPPED);
  private static final Key EMBARGO = Keyspace.registrations(Keyspace.EMBARGO);
  private static final Key LONGEST_TIMEOUT = Keyspace.ofStream("timeout");

  private Failover() {}

  /** Stops a primary for good, in favour of the standby that reads this stream. */
  public static void stop(long stream, TransactionBuilder into) {
    into.takeTurn(ChangeStream.READERS);
    into.add(RuleTable.set(STOPPED, stream));
    // Aborts each write under way.
    into.add(new Mutation.Add(Keyspace.backup(), 0));
  }

  /** The stream that {@link #stop} was given, if any. It may miss. */
  public static OptionalLong stoppedFor(ReadView view) {
    return number(STOPPED, view.get(ChangeStream.markers()));
  }

  /**
   * Throws {@link FormatMismatch}, which ends a server, if these markers are a stopped primary's.
   */
  public static void requireNotStopped(List<Row> markers) {
    if (number(STOPPED, markers).isPresent()) {
      throw new FormatMismatch(
          "this cluster was stopped for good by 'signalbox promote', and its standby serves in its"
              + " place. To use these machines again, give them a new, empty store");
    }
  }

  /** The same for a transaction of a command, which then fails if the primary is stopped first. */
  public static void requireNotStopped(ReadView view, TransactionBuilder into) {
    requireNotStopped(view.get(ChangeStream.markers()));
    into.dependOn(STOPPED);
  }

  /**
   * The longest session timeout that any server has granted while there was a standby, or zero. It
   * may miss.
   */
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

  /** The servers that run will note theirs again, if there is a standby. */
  public static void forgetLongestTimeout(TransactionBuilder into) {
    into.add(new Mutation.Clear(LONGEST_TIMEOUT));
  }

  public static void imposeEmbargo(long session, TransactionBuilder into) {
    into.add(RuleTable.set(EMBARGO, session));
  }

  /** The embargo's session, if the markers show one. */
  public static OptionalLong embargo(List<Row> markers) {
    return number(EMBARGO, markers);
  }

  /** It may miss. */
  public static boolean hasEmbargo(ReadView view) {
    return embargo(view.get(ChangeStream.markers())).isPresent();
  }

  /** Whether there is one whose session has expired. It may miss. */
  public static boolean isEmbargoOver(ReadView view) {
    return embargo(view.get(ChangeStream.markers())).stream()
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
