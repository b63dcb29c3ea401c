package io.signalbox.server.session;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Reply;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.flow.Account;
import io.signalbox.server.read.ReadStep;
import io.signalbox.server.txn.ReadRunner;
import java.util.List;

/** A step that serves reads alone. */
final class Reading extends Step implements ReadStep {
  private boolean isAhead;

  Reading(Session session, List<Call> calls) {
    super(session, calls);
  }

  /**
   * Reads for the oldest step.
   *
   * @param rearms whether it only arms watches again, and so most likely follows an event
   */
  void start(long version, boolean rearms) {
    isAhead = false;
    session.context.tail().want(version);
    session.connection.registry.reader().start(this, version, rearms);
  }

  /** Reads for the step behind the oldest, and again in its turn if the result will not do. */
  void startAhead(boolean rearms) {
    isAhead = true;
    session.connection.registry.reader().start(this, ReadRunner.FRESH, rearms);
  }

  @Override
  public Account account() {
    return session.connection;
  }

  @Override
  public List<Call> calls() {
    return calls;
  }

  @Override
  public long session() {
    return session.id();
  }

  @Override
  public Credentials credentials() {
    return session.connection.credentials();
  }

  @Override
  public boolean mayBeHeavy() {
    return !isAhead;
  }

  @Override
  public void answered(long version, List<Reply> replies) {
    if (!session.isOldest(this)) {
      session.inTurn(this, () -> answered(version, replies));
    } else if (isAhead && (replies.isEmpty() || version < session.cursor())) {
      // Either version is fresh enough, since both came after the calls did.
      start(Math.max(version, session.cursor()), false);
    } else {
      if (session.connection.callCount() > 1) {
        session.noteRead(replies);
      }
      session.endRead(this, version, replies);
    }
  }
}
