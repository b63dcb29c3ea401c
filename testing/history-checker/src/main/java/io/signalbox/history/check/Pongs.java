package io.signalbox.history.check;

import io.signalbox.history.ClientKind;
import io.signalbox.protocol.OpCode;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The part of <i>ordered</i> that concerns pings: each is answered in its turn, unless its client
 * would otherwise have to hang up. That a ping was sent at all is for {@link Transcript} to check.
 */
final class Pongs {
  /** A server's clock may run faster than the recorder's. */
  private static final double CLOCK_TOLERANCE = 0.9;

  private final Verdict verdict;

  Pongs(Verdict verdict) {
    this.verdict = verdict;
  }

  void check(Connection connection) {
    // No answer was sent before its request was, however late it arrived.
    long silentSinceNanos = connection.handshakeNanos;
    boolean isGoingAhead = false;
    SequencedSet<Call> waiting = new LinkedHashSet<>(connection.calls);
    for (Connection.Arrival arrival : connection.arrivals) {
      if (!(arrival instanceof Call answered)) {
        continue;
      }
      Call due = waiting.getFirst();
      waiting.remove(answered);
      if (isPing(answered) && !isPing(due)) {
        if (!isGoingAhead && couldWait(answered, silentSinceNanos)) {
          report(answered, due);
        }
        isGoingAhead = true;
      } else {
        if (isPing(due) && !isPing(answered) && !isPieceOfGo(answered)) {
          report(answered, due);
        }
        isGoingAhead = false;
      }
      silentSinceNanos = answered.sentNanos;
    }
  }

  /** No server gives up on the order before a silence of T/2, or T/6 after the ping. */
  private static boolean couldWait(Call ping, long silentSinceNanos) {
    double timeoutNanos = CLOCK_TOLERANCE * ping.session().timeoutNanos;
    return ping.answeredNanos - silentSinceNanos < timeoutNanos / 2
        && ping.answeredNanos - ping.sentNanos < timeoutNanos / 6;
  }

  private static boolean isPing(Call call) {
    return call.request.op() == OpCode.PING;
  }

  private static boolean isPieceOfGo(Call call) {
    return call.connection.opened.kind() == ClientKind.GO && call.request.watches() != null;
  }

  private void report(Call answered, Call due) {
    verdict.violated(
        Promise.ORDERED, answered.answeredNanos, answered + " was answered before " + due);
  }
}
