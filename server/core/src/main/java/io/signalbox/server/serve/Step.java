package io.signalbox.server.serve;

import io.signalbox.protocol.Call;
import io.signalbox.server.txn.Predecessor;
import java.util.List;

/**
 * One piece of a session's work with the store, which serves its oldest calls. It is all that a
 * request has in flight. Its session keeps no reference to it.
 */
class Step extends Predecessor {
  List<Call> calls;

  Step(List<Call> calls) {
    this.calls = calls;
  }

  /** Before it has asked the store anything. The other calls are left for the next step. */
  public final void keepFirst(int count) {
    calls = count < calls.size() ? List.copyOf(calls.subList(0, count)) : calls;
  }
}
