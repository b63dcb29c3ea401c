package io.signalbox.history.check;

import io.signalbox.history.ClientKind;
import io.signalbox.history.Entry;
import io.signalbox.history.Event;
import io.signalbox.history.Frames;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.OpCode;
import io.signalbox.wireclient.Frame;
import io.signalbox.wireclient.MalformedFrameException;
import java.nio.BufferUnderflowException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.proto.ConnectResponse;

/** Turns frames into sessions, calls and events. A reply out of turn breaks <i>ordered</i>. */
final class Transcript {
  /** In the order of sending. */
  final List<Call> calls = new ArrayList<>();

  final List<Connection.Notice> notices = new ArrayList<>();
  final List<Fault> faults = new ArrayList<>();
  final Set<String> outages = new HashSet<>();
  final Set<String> cutOvers = new HashSet<>();

  /** Zero unless the tree was imported during the history. */
  long importZxid;

  String importFault;

  boolean isUndisturbed;
  long limitedNanos = Session.NEVER;
  long calmNanos = Session.NEVER;

  private final Verdict verdict;
  private final Map<Integer, Connection> connections = new LinkedHashMap<>();
  private final Map<Long, Session> sessions = new LinkedHashMap<>();
  private final Map<String, Fault> openFaults = new HashMap<>();
  private long highestZxid;
  private boolean hasImportBegun;

  Transcript(Verdict verdict) {
    this.verdict = verdict;
  }

  Collection<Session> sessions() {
    return sessions.values();
  }

  Collection<Connection> connections() {
    return connections.values();
  }

  void add(Entry entry) {
    switch (entry) {
      case Entry.Opened opened -> connections.put(opened.connection(), new Connection(opened));
      case Entry.Sent sent -> onSent(connections.get(sent.connection()), sent);
      case Entry.Received received -> onReceived(connections.get(received.connection()), received);
      case Entry.Lost _ -> {}
      case Entry.Closed closed -> onClosed(connections.get(closed.connection()), closed);
      case Entry.Undisturbed _ -> isUndisturbed = true;
      case Entry.FaultBegan began -> {
        faults.add(new Fault(began));
        openFaults.put(began.what(), faults.getLast());
        hasImportBegun |= began.what().equals(importFault);
        verdict.count("node faults");
      }
      case Entry.FaultEnded ended -> openFaults.remove(ended.what()).endNanos = ended.nanos();
      case Entry.Limited limited -> limitedNanos = Math.min(limitedNanos, limited.nanos());
      case Entry.Calm calm -> calmNanos = calm.nanos();
    }
  }

  private void onClosed(Connection connection, Entry.Closed closed) {
    connection.closedNanos = closed.nanos();
    connection.wasDropped = closed.wasDropped();
    verdict.count("connections ended");
  }

  private void onSent(Connection connection, Entry.Sent sent) {
    if (connection.handshake == null) {
      connection.handshake = Frames.handshake(sent.frame());
      connection.handshakeNanos = sent.nanos();
      Session resumed = sessions.get(connection.handshake.getSessionId());
      if (resumed != null) {
        resumed.attempts.add(connection);
        resumed.frames.add(new Session.Frame(sent.nanos(), connection));
      }
      return;
    }
    int xid = Frames.xid(sent.frame());
    // A request may follow its handshake at once, and take effect though neither is answered.
    if (sessions.get(connection.handshake.getSessionId()) instanceof Session resumed) {
      connection.join(resumed);
    }
    if (connection.session == null) {
      return;
    }
    if (xid == Frame.AUTH_XID) {
      connection.loginNanos.putIfAbsent(Frames.user(sent.frame()), sent.nanos());
      connection.session.frames.add(new Session.Frame(sent.nanos(), connection));
      return;
    }
    Call call = new Call(connection, xid, Frames.request(sent.frame()), sent.nanos(), highestZxid);
    calls.add(call);
    connection.calls.add(call);
    (xid == Frame.PING_XID ? connection.awaitingPong : connection.awaitingReply).add(call);
    Session session = connection.session;
    session.frames.add(new Session.Frame(sent.nanos(), connection));
    if (call.request.op() == OpCode.CLOSE_SESSION) {
      session.closeSentNanos = Math.min(session.closeSentNanos, sent.nanos());
    }
  }

  private void onReceived(Connection connection, Entry.Received received) {
    byte[] frame = received.frame();
    connection.lastReceivedNanos = received.nanos();
    try {
      if (!connection.handshakeAnswered) {
        onWelcome(connection, Frames.welcome(frame), received.nanos());
      } else if (Frames.xid(frame) == Frame.EVENT_XID) {
        Event event = withoutAGuessedZxid(Frames.event(frame), connection.session);
        notices.add(new Connection.Notice(event, received.nanos(), connection));
        connection.arrivals.add(notices.getLast());
        highestZxid = Math.max(highestZxid, event.zxid());
      } else if (Frames.xid(frame) != Frame.AUTH_XID) {
        onReply(connection, frame, received.nanos());
      }
    } catch (MalformedFrameException
        | BufferUnderflowException
        | IndexOutOfBoundsException
        | IllegalArgumentException e) {
      verdict.violated(Promise.ORDERED, received.nanos(), connection + " got a bad frame: " + e);
    }
  }

  /** A missing node does not show when it was deleted, and nor does one that was made anew. */
  private Event withoutAGuessedZxid(Event event, Session session) {
    return hasImportBegun
            && event.type() == EventType.DELETED
            && (session.highestReplyZxid <= importZxid || session.listedLateAfterAnImport)
        ? new Event(-1, event.type(), event.path())
        : event;
  }

  private void onWelcome(Connection connection, ConnectResponse welcome, long nanos) {
    connection.handshakeAnswered = true;
    long askedId = connection.handshake.getSessionId();
    if (welcome.getTimeOut() <= 0) {
      if (sessions.get(askedId) instanceof Session session) {
        session.toldExpiredNanos = Math.min(session.toldExpiredNanos, nanos);
      }
      return;
    }
    if (askedId == 0
        ? sessions.containsKey(welcome.getSessionId())
        : askedId != welcome.getSessionId()) {
      verdict.violated(Promise.FINAL, nanos, connection + " was given another session's id");
    }
    Session session = sessions.computeIfAbsent(welcome.getSessionId(), Session::new);
    connection.join(session);
    connection.wasWelcomed = true;
    connection.welcomeNanos = nanos;
    session.timeoutNanos =
        Math.min(session.timeoutNanos, TimeUnit.MILLISECONDS.toNanos(welcome.getTimeOut()));
    session.welcomedNanos = Math.max(session.welcomedNanos, connection.handshakeNanos);
    session.honouredNanos.add(connection.handshakeNanos);
    if (askedId == 0) {
      session.frames.add(new Session.Frame(nanos, connection));
      verdict.count("sessions");
    }
  }

  private void onReply(Connection connection, byte[] frame, long nanos) {
    int xid = Frames.xid(frame);
    var waiting = xid == Frame.PING_XID ? connection.awaitingPong : connection.awaitingReply;
    Call call = waiting.stream().filter(sent -> sent.xid == xid).findFirst().orElse(null);
    if (call != null && call != waiting.peek() && isPieceOfGo(call)) {
      verdict.count("pieces of watch lists answered out of turn");
    } else if (call == null || call != waiting.peek()) {
      verdict.violated(
          Promise.ORDERED,
          nanos,
          "%s got a reply to xid %d while waiting for %s"
              .formatted(connection, xid, waiting.isEmpty() ? "nothing" : waiting.peek()));
      if (call == null) {
        return;
      }
    }
    waiting.remove(call);
    call.reply = Frames.reply(call.request, frame);
    call.answeredNanos = nanos;
    connection.arrivals.add(call);
    Session session = connection.session;
    if (call.reply.is(ErrorCode.SESSION_EXPIRED)) {
      session.toldExpiredNanos = Math.min(session.toldExpiredNanos, nanos);
    } else if (!call.reply.isDecided()) {
      verdict.count("replies with error " + call.reply.error());
    } else if (call.request.op() == OpCode.CLOSE_SESSION) {
      session.closeAnsweredNanos = Math.min(session.closeAnsweredNanos, nanos);
    } else {
      session.honouredNanos.add(call.sentNanos);
    }
    if (call.isPlaced()) {
      session.listedLateAfterAnImport |= isFirstAfterImport(call) && hasOutwaitedItsList(call);
      highestZxid = Math.max(highestZxid, call.reply.zxid());
      session.highestReplyZxid = Math.max(session.highestReplyZxid, call.reply.zxid());
      verdict.count("requests answered");
    }
  }

  private boolean isFirstAfterImport(Call call) {
    return hasImportBegun
        && call.connection.session.highestReplyZxid <= importZxid
        && call.reply.zxid() > importZxid;
  }

  /** A server waits for a timeout for the list of Go or Node.js. */
  private static boolean hasOutwaitedItsList(Call call) {
    Connection connection = call.connection;
    return connection.opened.kind().listsLate()
        && call.answeredNanos - connection.handshakeNanos > connection.session.timeoutNanos
        && connection.calls.stream()
            .noneMatch(it -> it.request.watches() != null && it.sentNanos < call.sentNanos);
  }

  /** Go sends the next only when it has this answer, and no application sees that. */
  private static boolean isPieceOfGo(Call call) {
    return call.connection.opened.kind() == ClientKind.GO && call.request.watches() != null;
  }

  /** Something that was done to a node, and for how long. */
  static final class Fault {
    final Entry.FaultBegan began;
    long endNanos = Session.NEVER;

    Fault(Entry.FaultBegan began) {
      this.began = began;
    }

    Spans.Span span() {
      return new Spans.Span(began.nanos(), endNanos);
    }
  }
}
