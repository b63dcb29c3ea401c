package io.signalbox.server.tenants;

import io.signalbox.server.audit.AuditEvent;
import io.signalbox.server.schema.Passwords;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.SessionState;
import io.signalbox.server.schema.Sessions;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.tree.Wants;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.txn.UnitOfWork;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Takes a session from its client, and leaves it to expire.
 *
 * <p>The session is given to a connection that does not exist, with a password that nobody is told.
 * So its last connection is fenced as by any newer one, and its client's next handshake is answered
 * with "expired". But it lives, and keeps its ephemerals, for as long as its last heartbeat says.
 * That outlasts the trust of a client that hears nothing of all this
 * (journal/taking-a-lock-away.md).
 */
public final class Eviction implements UnitOfWork {
  private final StoreContext context;
  private final long session;
  private final long minVersion;
  private final byte[] password;
  private final String reason;

  private Eviction(
      StoreContext context, long session, long minVersion, byte[] password, String reason) {
    this.context = context;
    this.session = session;
    this.minVersion = minVersion;
    this.password = password;
    this.reason = reason;
  }

  /** Evicts a session for breaking a rule. */
  public static void start(
      StoreContext context, long session, RandomGenerator random, String reason) {
    byte[] password = unknownPassword(random);
    context
        .readRunner()
        .read(
            ReadRunner.FRESH,
            () -> true,
            ReadView::version,
            fresh ->
                context
                    .transactionRunner()
                    .submitAlone(new Eviction(context, session, fresh, password, reason)));
  }

  public static byte[] unknownPassword(RandomGenerator random) {
    return Passwords.withheld(random);
  }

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

  @Override
  public long minVersion() {
    return minVersion;
  }

  @Override
  public void prefetch(Wants wants) {
    wants.view().want(wants.tables().sessions().state(session));
  }

  @Override
  public void apply(TreeTransaction txn) {
    SessionState state = txn.view().get(txn.tables().sessions().state(session));
    if (state.live() && !Arrays.equals(state.password(), password)) {
      write(session, password, txn.view(), txn.builder());
    }
  }

  @Override
  public void shrink() {
    throw new IllegalStateException("an eviction is always small");
  }

  @Override
  public void done(long version) {
    String target = "session 0x" + Long.toHexString(session);
    context.settings().audit().record(new AuditEvent.Ordered("", "evictSession", target, reason));
  }
}
