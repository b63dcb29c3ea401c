package io.signalbox.history.check;

import io.signalbox.history.ClientKind;
import io.signalbox.history.Step;
import io.signalbox.history.Watch;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.OpCode;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The promise <i>service</i>: a server that nothing keeps from serving lets no request starve,
 * fails none, and lets no client expire which turns to it in time. The other promises would all
 * hold of a cluster that never answered.
 */
final class Service {
  private static final long SLOW_NANOS = Duration.ofSeconds(1).toNanos();

  /** Twice what one transaction may take. */
  private static final long STARVED_NANOS = Duration.ofSeconds(10).toNanos();

  /** A frame must come this long before its session may expire, so that it can be acted on. */
  private static final long NOTICE_NANOS = Duration.ofMillis(500).toNanos();

  /** Its server must then be left alone for this long, to write a heartbeat. */
  private static final long HEARTBEAT_NANOS = Duration.ofSeconds(2).toNanos();

  private final Transcript transcript;
  private final Excuses excuses;
  private final Verdict verdict;
  private final Map<String, Spans> deafness;

  Service(Transcript transcript, Excuses excuses, Verdict verdict) {
    this.transcript = transcript;
    this.excuses = excuses;
    this.verdict = verdict;
    deafness = excuses.deafness();
  }

  void check() {
    Excused excused = excuses.total();
    verdict.setExcused(excused);
    if (excused.isOverBudget()) {
      verdict.violated(Promise.SERVICE, excused.runNanos(), excused.toString());
    }
    transcript.connections().forEach(this::checkNoneStarves);
    transcript.connections().forEach(this::checkNoneIsFailed);
    for (Session session : transcript.sessions()) {
      if (session.toldExpiredNanos < session.closeSentNanos) {
        checkWasNotIgnored(session);
      }
    }
  }

  /**
   * A request waits from when its turn comes. One that is never answered, until its client goes.
   */
  private void checkNoneStarves(Connection connection) {
    long turnNanos = 0;
    for (Call call : connection.calls) {
      if (call.request.op() == OpCode.PING) {
        continue;
      }
      turnNanos = Math.max(turnNanos, call.sentNanos);
      long untilNanos = call.waitedUntilNanos();
      long waitedNanos = excuses.servingNanos(connection, turnNanos, untilNanos);
      if (waitedNanos > SLOW_NANOS) {
        verdict.count("requests that took over 1 s while others were served");
      }
      if (waitedNanos > STARVED_NANOS && !waitedForASecondPing(call, untilNanos)) {
        verdict.violated(
            Promise.SERVICE,
            untilNanos,
            "%s waited for %s with a working server".formatted(call, Verdict.seconds(waitedNanos)));
      }
      if (call.reply == null) {
        return;
      }
      if (!transcript.faults.isEmpty()) {
        verdict.exercised(Promise.SERVICE);
      }
      turnNanos = call.answeredNanos;
    }
  }

  /**
   * A Go client that once had a watch may send its list late, and shows that it has none only by
   * two pings. That takes 2T/3, and it is then owed an answer within one transaction.
   */
  private boolean waitedForASecondPing(Call call, long untilNanos) {
    Connection connection = call.connection;
    boolean hadWatch =
        connection.session.connections.stream()
            .takeWhile(it -> it != connection)
            .flatMap(it -> it.calls.stream())
            .anyMatch(
                it -> it.request.op() == OpCode.ADD_WATCH || Watch.askedBy(it.request).isPresent());
    if (connection.opened.kind() != ClientKind.GO
        || !hadWatch
        || connection.calls.stream().anyMatch(it -> it.request.watches() != null)) {
      return false;
    }
    long pingNanos =
        connection.calls.stream()
            .filter(it -> it.request.op() == OpCode.PING)
            .skip(1)
            .mapToLong(it -> it.sentNanos)
            .findFirst()
            .orElse(untilNanos);
    return excuses.servingNanos(connection, Math.min(pingNanos, untilNanos), untilNanos)
        <= STARVED_NANOS / 2;
  }

  /**
   * An answer of CONNECTIONLOSS is a way to hang up, so nothing is served after it. A limit may
   * time out the calls that keep a later delete or close waiting.
   */
  private void checkNoneIsFailed(Connection connection) {
    boolean isServedLater = false;
    long releaseNanos = Session.NEVER;
    for (Call call : connection.calls.reversed()) {
      boolean mayTimeOut = Math.max(releaseNanos, transcript.limitedNanos) < call.answeredNanos;
      if (mayRelease(call)) {
        releaseNanos = call.sentNanos;
      }
      if (call.reply == null
          || call.reply.is(ErrorCode.SESSION_EXPIRED)
          || (mayTimeOut && call.reply.is(ErrorCode.OPERATION_TIMEOUT))) {
        continue;
      }
      if (call.reply.isDecided()) {
        isServedLater |= call.isPlaced();
      } else if (isServedLater || !call.reply.is(ErrorCode.CONNECTION_LOSS)) {
        verdict.violated(Promise.SERVICE, call.answeredNanos, call + " should have been served");
      }
    }
  }

  private static boolean mayRelease(Call call) {
    return call.request.op() == OpCode.CLOSE_SESSION
        || call.request.steps().stream().anyMatch(Step::deletes);
  }

  /** What a server should have taken for a heartbeat counts as one, answered or not. */
  private void checkWasNotIgnored(Session session) {
    long aliveNanos = session.honouredNanos.max();
    Connection ignoredOn = null;
    for (Session.Frame frame : session.frames) {
      if (frame.sentNanos() > aliveNanos
          && frame.sentNanos() + NOTICE_NANOS <= aliveNanos + session.timeoutNanos
          && shouldCount(frame, session.attempts)) {
        aliveNanos = frame.sentNanos();
        ignoredOn = frame.connection();
      }
    }
    long silentNanos = session.toldExpiredNanos - aliveNanos;
    if (ignoredOn != null && silentNanos < session.timeoutNanos) {
      verdict.violated(
          Promise.SERVICE,
          session.toldExpiredNanos,
          "%s was told that it had expired %s after it had turned to a working server in time (%s); its timeout is %s"
              .formatted(
                  session,
                  Verdict.seconds(silentNanos),
                  ignoredOn,
                  Verdict.seconds(session.timeoutNanos)));
    }
  }

  private boolean shouldCount(Session.Frame frame, List<Connection> attempts) {
    Connection connection = frame.connection();
    long fromNanos = frame.sentNanos();
    // A server may hang up on a client, but it must then let it come back.
    boolean wasTurnedAway =
        fromNanos == connection.handshakeNanos && connection.wasDropped && !connection.wasWelcomed;
    long openNanos = fromNanos + NOTICE_NANOS;
    return !deafness.get(connection.opened.server()).meet(fromNanos, fromNanos + HEARTBEAT_NANOS)
        && (wasTurnedAway
            || (connection.closedNanos > openNanos
                && attempts.stream()
                    .noneMatch(
                        it ->
                            it.handshakeNanos > connection.handshakeNanos
                                && it.handshakeNanos < openNanos)));
  }
}
