package io.signalbox.history.check;

import io.signalbox.history.check.Node.Change;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The promises about sessions: <i>no-early-expiry</i>, <i>prompt-cleanup</i> and <i>final</i>. */
final class Lifetimes {
  private static final long CLEANUP_NANOS = Duration.ofSeconds(5).toNanos();

  private final Timeline timeline;
  private final Excuses excuses;
  private final Verdict verdict;
  private final boolean isUndisturbed;
  private final Map<Long, Session> sessions = new HashMap<>();

  Lifetimes(Transcript transcript, Timeline timeline, Excuses excuses, Verdict verdict) {
    this.timeline = timeline;
    this.excuses = excuses;
    this.verdict = verdict;
    isUndisturbed = transcript.isUndisturbed;
    transcript.sessions().forEach(session -> sessions.put(session.id, session));
  }

  /** Null for zero and for any other id that is no session's. */
  Session session(long id) {
    return sessions.get(id);
  }

  void check(Session session) {
    boolean expired = session.toldExpiredNanos < session.closeSentNanos;
    if (expired || session.connections.size() > 1) {
      verdict.exercised(Promise.NO_EARLY_EXPIRY);
    }
    if (expired) {
      verdict.exercised(Promise.FINAL);
      checkNoEarlyExpiry(session);
    }
    long servedNanos = Math.max(session.honouredNanos.max(), session.welcomedNanos);
    if (servedNanos > session.knownEndedNanos()) {
      verdict.violated(
          Promise.FINAL,
          servedNanos,
          "%s was served again after it had ended at %s"
              .formatted(session, Verdict.seconds(session.knownEndedNanos())));
    }
  }

  /** Whether its end can be what deleted one of its ephemerals. */
  boolean mayHaveEndedBy(Session session, Change delete) {
    if (delete.zxid() <= session.highestReplyZxid) {
      return false;
    }
    long nanos = latestNanosOf(delete);
    if (nanos > session.closeSentNanos) {
      return true;
    }
    boolean mayHaveExpired = nanos >= session.leaseEndNanos();
    long silentNanos = excuses.agingNanos(lastHeartbeatNanos(session, nanos), nanos);
    // If nobody looked until after the deadline, the node's absence proves nothing.
    if (mayHaveExpired && silentNanos <= session.timeoutNanos + CLEANUP_NANOS) {
      verdict.exercised(Promise.PROMPT_CLEANUP);
    }
    return mayHaveExpired;
  }

  /**
   * Either the session had not been silent for its timeout, or it had and was served afterwards.
   */
  void reportDeletedTooSoon(Session session, Change delete, String evidence) {
    long nanos = latestNanosOf(delete);
    long silentNanos = nanos - lastHeartbeatNanos(session, nanos);
    verdict.violated(
        silentNanos < session.timeoutNanos ? Promise.NO_EARLY_EXPIRY : Promise.FINAL,
        nanos,
        "%s had been silent for at most %s and was served up to zxid %d, so %s"
            .formatted(session, Verdict.seconds(silentNanos), session.highestReplyZxid, evidence));
  }

  /**
   * The last request to be sent that was served before a delete, whatever it asked for. That times
   * a cleanup so closely that a shared machine's short stalls, which add up, would get it blamed.
   */
  Optional<Call> witnessBefore(Change delete) {
    return Optional.ofNullable(isUndisturbed ? timeline.lastCallThrough(delete.afterZxid()) : null);
  }

  /** Checks the last request that found an ephemeral there against every silence of its owner. */
  void checkPromptCleanup(Session owner, String path, long createdNanos, Call sighting) {
    if (sighting.sentNanos > owner.closeAnsweredNanos) {
      verdict.violated(
          Promise.PROMPT_CLEANUP,
          sighting.sentNanos,
          "%s came before the delete of %s, and after %s was closed"
              .formatted(sighting, path, owner));
      return;
    }
    long allowedNanos = owner.timeoutNanos + CLEANUP_NANOS;
    List<Session.Frame> sent = owner.frames;
    int count = Search.firstAbove(sent, Session.Frame::sentNanos, sighting.sentNanos);
    int first = Math.max(0, Search.firstAbove(sent, Session.Frame::sentNanos, createdNanos) - 1);
    for (int i = first; i < count; i++) {
      long fromNanos = sent.get(i).sentNanos();
      long toNanos = i + 1 < count ? sent.get(i + 1).sentNanos() : sighting.sentNanos;
      if (toNanos - fromNanos <= allowedNanos) {
        continue;
      }
      long heartbeatNanos = deliveredByNanos(sent.subList(0, i + 1));
      long silentNanos = excuses.agingNanos(Math.min(heartbeatNanos, toNanos), toNanos);
      if (silentNanos > allowedNanos) {
        verdict.violated(
            Promise.PROMPT_CLEANUP,
            toNanos,
            "%s came before the delete of %s, though %s had been silent from %s, for %s with a working store%s; its timeout is %s"
                .formatted(
                    sighting,
                    path,
                    owner,
                    Verdict.seconds(fromNanos),
                    Verdict.seconds(silentNanos),
                    i + 1 < count ? ", before it spoke again" : "",
                    Verdict.seconds(owner.timeoutNanos)));
        return;
      }
    }
  }

  /** A heartbeat counts from when its frame reached a server, whatever befalls it after that. */
  private long deliveredByNanos(List<Session.Frame> frames) {
    long latestNanos = frames.getLast().sentNanos();
    Set<Connection> seen = new HashSet<>();
    for (Session.Frame frame : frames.reversed()) {
      Connection connection = frame.connection();
      if (seen.add(connection)) {
        latestNanos =
            Math.max(
                latestNanos,
                Math.min(
                    connection.answeredNanos(frame.sentNanos()),
                    excuses.deliveredByNanos(connection, frame.sentNanos())));
      }
    }
    return latestNanos;
  }

  private void checkNoEarlyExpiry(Session session) {
    long toldNanos = session.toldExpiredNanos;
    long heartbeatNanos = lastHeartbeatNanos(session, toldNanos);
    long silentNanos = toldNanos - heartbeatNanos - excuses.outageNanos(heartbeatNanos, toldNanos);
    if (silentNanos < session.timeoutNanos) {
      verdict.violated(
          Promise.NO_EARLY_EXPIRY,
          toldNanos,
          "%s was told that it had expired %s after it sent a request that was answered, outages aside; its timeout is %s"
              .formatted(
                  session, Verdict.seconds(silentNanos), Verdict.seconds(session.timeoutNanos)));
    }
  }

  /** A time by which the change had been made. */
  long latestNanosOf(Change change) {
    long committedNanos = timeline.committedByNanos(change.zxid());
    // A request that got no answer may have taken effect at any time after it was sent.
    return change.source() instanceof Call call && call.reply == null
        ? committedNanos
        : Math.min(committedNanos, Node.nanosOf(change.source()));
  }

  private static long lastHeartbeatNanos(Session session, long nanos) {
    return session.honouredNanos.get(Math.max(0, session.honouredNanos.countUpTo(nanos) - 1));
  }
}
