package io.signalbox.server.rules;

import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.sessions.SessionState;
import io.signalbox.server.schema.sessions.Sessions;

/**
 * Takes a session from its client, and leaves it to expire.
 *
 * <p>The session is given to a connection that does not exist, with a password that nobody is told.
 * So its last connection is fenced as by any newer one, and its client's next handshake is answered
 * with "expired". But it lives, and keeps its ephemerals, for as long as its last heartbeat says.
 * That outlasts the trust of a client that hears nothing of all this
 * (journal/decisions/sessions/taking-a-lock-away.md).
 */
public final class Eviction {
  private Eviction() {}

  /** Evicts a session that the read view shows to be live. */
  public static void write(long session, byte[] password, ReadView view, TransactionBuilder into) {
    Sessions sessions = view.tables().sessions();
    SessionState state = view.get(sessions.state(session));
    long epoch = Math.max(state.epoch() + 1, view.version());
    // Not on its receipts, or a busy session could keep aborting this.
    sessions.dependOnState(session, into);
    sessions.write(
        session,
        new SessionState(
            true,
            epoch,
            state.timeoutMillis(),
            state.feed(),
            password,
            state.origin(),
            state.firstEpoch()),
        into);
    view.tables().feeds().fence(session, state, into);
  }
}
