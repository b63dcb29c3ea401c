package io.signalbox.server.session;

import io.signalbox.protocol.Call;
import java.util.Iterator;

/**
 * A call that has not been answered.
 *
 * @param arrivedNanos no earlier than its arrival: a call from the backlog has the last frame's
 * @param sinceNanos its true arrival, from which its latency is measured
 */
record Waiting(Call call, long arrivedNanos, long sinceNanos) {
  static Iterator<Call> callsAfter(int skipped, Iterable<Waiting> inbox) {
    Iterator<Waiting> each = inbox.iterator();
    for (int i = 0; i < skipped; i++) {
      each.next();
    }
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return each.hasNext();
      }

      @Override
      public Call next() {
        return each.next().call;
      }
    };
  }
}
