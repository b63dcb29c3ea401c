package io.signalbox.history.check;

import io.signalbox.history.ClientKind;
import io.signalbox.history.Entry;
import io.signalbox.history.Event;
import io.signalbox.protocol.OpCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.zookeeper.proto.ConnectRequest;

/** One connection's part of a history. */
final class Connection {
  final Entry.Opened opened;
  final List<Call> calls = new ArrayList<>();
  final List<Arrival> arrivals = new ArrayList<>();
  final Deque<Call> awaitingReply = new ArrayDeque<>();
  final Deque<Call> awaitingPong = new ArrayDeque<>();

  /** When it first logged in as each user. */
  final Map<String, Long> loginNanos = new HashMap<>();

  ConnectRequest handshake;
  long handshakeNanos;
  boolean handshakeAnswered;
  long lastReceivedNanos;
  long closedNanos = Session.NEVER;
  boolean wasDropped;
  boolean wasWelcomed;
  long welcomeNanos = Session.NEVER;

  /** Null unless the handshake succeeded, or had a request behind it and named a known session. */
  Session session;

  Connection(Entry.Opened opened) {
    this.opened = opened;
  }

  void join(Session session) {
    if (this.session == null) {
      this.session = session;
      session.connections.add(this);
    }
  }

  /** When the call that was sent at this time was answered, or {@link Session#NEVER}. */
  long answeredNanos(long sentNanos) {
    int index = Search.firstAbove(calls, call -> call.sentNanos, sentNanos) - 1;
    Call call = index < 0 ? null : calls.get(index);
    return call != null && call.sentNanos == sentNanos && call.reply != null
        ? call.answeredNanos
        : Session.NEVER;
  }

  /**
   * Whether by this time its server may have waited a timeout for its list of watches, or for a
   * further piece. Nothing then tells which watches the client still holds.
   */
  boolean leftItsListInDoubtBy(long nanos) {
    if (!opened.kind().listsLate() || handshake.getSessionId() == 0) {
      return false;
    }
    if (opened.kind() == ClientKind.NODE && askedAheadOfItsListBy(nanos)) {
      return true;
    }
    long patienceNanos = session.timeoutNanos;
    long sinceNanos = handshakeNanos;
    for (Call call : calls) {
      if (call.request.watches() != null) {
        long untilNanos = call.reply == null ? nanos : Math.min(nanos, call.answeredNanos);
        if (untilNanos - sinceNanos > patienceNanos) {
          return true;
        }
        sinceNanos = call.sentNanos;
      }
    }
    return sinceNanos == handshakeNanos && nanos - sinceNanos > patienceNanos;
  }

  /** Node.js hides an event for a watch that it does not hold, so its requests need not wait. */
  private boolean askedAheadOfItsListBy(long nanos) {
    boolean hasAsked = false;
    for (Call call : calls) {
      if (call.request.watches() != null) {
        return hasAsked && (call.reply == null || nanos <= call.answeredNanos);
      }
      int op = call.request.op();
      hasAsked |= op != OpCode.PING && op != OpCode.AUTH && call.sentNanos <= nanos;
    }
    return hasAsked;
  }

  @Override
  public String toString() {
    return "%s client %d, connection %d to %s"
        .formatted(opened.kind(), opened.client(), opened.connection(), opened.server());
  }

  /** What came from the server after the handshake: a call's reply, or an event. */
  sealed interface Arrival permits Call, Notice {}

  record Notice(Event event, long nanos, Connection connection) implements Arrival {
    @Override
    public String toString() {
      return "event '%s' (%s)".formatted(event, connection);
    }
  }
}
