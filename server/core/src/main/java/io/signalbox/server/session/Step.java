package io.signalbox.server.session;

import io.signalbox.protocol.Call;
import io.signalbox.server.txn.Predecessor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One piece of a session's work with the store, which serves its oldest calls. It is all that a
 * request has in flight. It refers to its session, which keeps no reference to it.
 */
class Step {
  final Session session;
  final List<Call> calls;

  /** Null until somebody needs it. */
  private @Nullable Predecessor progress;

  Step(Session session, List<Call> calls) {
    this.session = session;
    this.calls = calls;
  }

  /** How far it has got, for a write that overlaps it. */
  final Predecessor progress() {
    progress = progress == null ? new Predecessor() : progress;
    return progress;
  }
}
