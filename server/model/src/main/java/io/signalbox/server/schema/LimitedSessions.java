package io.signalbox.server.schema;

import static io.signalbox.server.schema.sessions.ImportLock.State.BEFORE_A_MOVE;
import static io.signalbox.server.schema.sessions.ImportLock.State.LOADED_EPOCH;

import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import io.signalbox.server.schema.sessions.ExpiryIndex.Heartbeat;
import io.signalbox.server.schema.sessions.ImportLock;
import io.signalbox.server.schema.sessions.SessionState;
import java.util.List;
import java.util.Optional;

/**
 * A session that a planned move brings with a limit on what its client may have seen. It waits in
 * the {@link ImportLock.State#LOADED_EPOCH}, since servers of 0.6 enforce a limit only there. They
 * take it from the highest of its heartbeat's rows. So that epoch's row has the limit, and the row
 * of its last connection keeps the true epoch and what the client has received.
 */
public final class LimitedSessions {
  private LimitedSessions() {}

  public static void start(
      WatchRows.Position position, long limit, Tables tables, TransactionBuilder into) {
    long session = position.session();
    SessionState old = position.state();
    int millis = old.timeoutMillis();
    long received = Math.min(position.received(), limit);
    tables.sessions().write(session, old.inEpoch(LOADED_EPOCH).begunAt(0), into);
    tables.expiry().writeHeartbeat(session, LOADED_EPOCH, millis, limit, Optional.empty(), into);
    tables.expiry().writeHeartbeat(session, old.epoch(), millis, received, Optional.empty(), into);
  }

  /** The state that it would have without a limit. Any other session's is the stored one. */
  public static SessionState unlimited(SessionState stored, List<Heartbeat> heartbeat) {
    return stored.epoch() != LOADED_EPOCH || heartbeat.isEmpty()
        ? stored
        : unlimited(stored, lastEpoch(heartbeat.getFirst()));
  }

  /** The same, given the {@link #lastEpoch} of its heartbeat. */
  public static SessionState unlimited(SessionState stored, long lastEpoch) {
    return stored.epoch() != LOADED_EPOCH || lastEpoch == LOADED_EPOCH
        ? stored
        : stored.inEpoch(lastEpoch).begunAt(BEFORE_A_MOVE);
  }

  /** That of the last connection which has a row of its own, if any has. */
  public static long lastEpoch(Heartbeat heartbeat) {
    return heartbeat.beats().stream()
        .mapToLong(ExpiryIndex.Beat::owner)
        .reduce(LOADED_EPOCH, Math::max);
  }
}
