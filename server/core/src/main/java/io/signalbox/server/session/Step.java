package io.signalbox.server.session;

import io.signalbox.protocol.Call;
import io.signalbox.server.txn.Predecessor;
import java.util.List;

/**
 * One piece of a session's work with the store, which serves its oldest calls. It is all that a
 * request has in flight. It refers to its session, which keeps no reference to it.
 */
class Step extends Predecessor {
  final Session session;
  final List<Call> calls;

  Step(Session session, List<Call> calls) {
    this.session = session;
    this.calls = calls;
  }
}
