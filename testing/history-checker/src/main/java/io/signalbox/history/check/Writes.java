package io.signalbox.history.check;

import io.signalbox.history.Reply.Result;
import io.signalbox.history.Step;
import io.signalbox.protocol.OpCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Settles the fate of each write, as far as the history tells it.
 *
 * <p>An acknowledged write has its zxid. So has an unanswered one whose data somebody read, since
 * the node's mzxid came with it. An unanswered write was lost if a node that it sets stayed the
 * same throughout. The rest stay in doubt, within a span of zxids.
 */
final class Writes {
  final List<Commit> commits = new ArrayList<>();
  final List<Unanswered> inDoubt = new ArrayList<>();

  private final Timeline timeline;
  private final Verdict verdict;
  private final IdentityHashMap<Call, Long> revealedZxids = new IdentityHashMap<>();
  private final Map<String, String> pathByData = new HashMap<>();
  private final Map<String, Call> lastReads = new HashMap<>();
  private final Map<Long, Call> byZxid = new HashMap<>();

  Writes(Transcript transcript, Timeline timeline, Verdict verdict) {
    this.timeline = timeline;
    this.verdict = verdict;
    Map<String, Call> authors = authorsOfUniqueData(transcript.calls);
    for (Call call : transcript.calls) {
      if (call.isPlaced() && call.reply.isOk() && call.request.op() == OpCode.GET_DATA) {
        traceToAuthor(call, authors.get(call.reply.first().data()));
        lastReads.merge(
            call.request.steps().getFirst().path(),
            call,
            (one, other) -> one.reply.zxid() > other.reply.zxid() ? one : other);
      }
    }
    transcript.sessions().forEach(this::settle);
  }

  /** The write that is known to have this zxid, or null. */
  Call at(long zxid) {
    return byZxid.get(zxid);
  }

  /** The path that an unanswered sequential create turned out to make, or null. */
  String pathMadeBy(Step step) {
    return pathByData.get(step.data());
  }

  private static Map<String, Call> authorsOfUniqueData(List<Call> calls) {
    Map<String, Call> authors = new HashMap<>();
    for (Call call : calls) {
      for (Step step : call.request.steps()) {
        if (step.carriesData()) {
          authors.put(step.data(), authors.containsKey(step.data()) ? null : call);
        }
      }
    }
    return authors;
  }

  private void traceToAuthor(Call read, Call author) {
    if (author == null) {
      return;
    }
    Result result = read.reply.first();
    long mzxid = result.stat().getMzxid();
    if (author.isPlaced() && !author.reply.isOk()) {
      verdict.violated(
          author.request.isMulti() ? Promise.ATOMIC : Promise.DURABLE,
          read.answeredNanos,
          read + " returned the data of the refused " + author);
      return;
    }
    if (!author.isPlaced()) {
      revealedZxids.putIfAbsent(author, mzxid);
      pathByData.put(result.data(), read.request.steps().getFirst().path());
    }
    long zxid = author.isPlaced() ? author.reply.zxid() : revealedZxids.get(author);
    if (zxid != mzxid) {
      verdict.violated(
          Promise.DURABLE,
          read.answeredNanos,
          "%s took effect at zxid %d, and by %s also at %d".formatted(author, zxid, read, mzxid));
    }
  }

  /** Goes backwards, because a write must precede all that its session did after sending it. */
  private void settle(Session session) {
    long latestZxid = timeline.zxidCeilingAt(session.knownEndedNanos());
    for (Connection connection : session.connections.reversed()) {
      for (Call call : connection.calls.reversed()) {
        if (call.request.isMulti() && !call.isAcknowledgedWrite()) {
          verdict.exercised(Promise.ATOMIC);
        }
        if (call.isPlaced()) {
          latestZxid = call.reply.zxid();
          if (call.isAcknowledgedWrite()) {
            commit(call, latestZxid);
          }
        } else if (call.request.isWrite()) {
          latestZxid = settleUnanswered(call, latestZxid);
        }
      }
    }
  }

  /** Returns the latest zxid that the session's earlier writes can have. */
  private long settleUnanswered(Call call, long latestZxid) {
    Long zxid = revealedZxids.get(call);
    if (zxid == null) {
      boolean lost = call.request.steps().stream().anyMatch(s -> leftNoMark(call, s, latestZxid));
      verdict.count(lost ? "unanswered writes found lost" : "unanswered writes left in doubt");
      if (!lost) {
        inDoubt.add(new Unanswered(call, latestZxid));
      }
      return latestZxid;
    }
    verdict.count("unanswered writes found committed");
    commit(call, zxid);
    if (zxid <= call.floorZxid || zxid > latestZxid) {
      verdict.violated(
          Promise.ORDERED,
          call.sentNanos,
          "%s took effect at zxid %d, but was sent after %d, and its session had gone on or ended by %d"
              .formatted(call, zxid, call.floorZxid, latestZxid));
      return latestZxid;
    }
    checkSettled(call, zxid);
    return zxid;
  }

  /** Whatever anybody asks once the write's session is back must see it. */
  private void checkSettled(Call call, long zxid) {
    long backNanos = Session.NEVER;
    for (Connection later : call.session().connections) {
      if (later.handshakeNanos > call.sentNanos) {
        backNanos = Math.min(backNanos, later.welcomeNanos);
      }
    }
    if (zxid > timeline.zxidCeilingAt(backNanos)) {
      verdict.violated(
          Promise.DURABLE,
          backNanos,
          "%s took effect at zxid %d, after its session had reconnected".formatted(call, zxid));
    }
  }

  private boolean leftNoMark(Call call, Step step, long latestZxid) {
    Call read = lastReads.get(step.path());
    return step.op() == OpCode.SET_DATA
        && read != null
        && read.reply.zxid() >= latestZxid
        && read.reply.first().stat().getMzxid() <= call.floorZxid;
  }

  private void commit(Call call, long zxid) {
    commits.add(new Commit(call, zxid));
    if (call.isPlaced() && timeline.hasFaultAfter(call.answeredNanos)) {
      verdict.exercised(Promise.DURABLE);
    }
    Call other = byZxid.put(zxid, call);
    if (other != null) {
      verdict.violated(
          Promise.DURABLE, call.sentNanos, call + " shares zxid " + zxid + " with " + other);
    }
  }

  record Commit(Call call, long zxid) {}

  /** A write that took effect after its call's floor and by this zxid, or never. */
  record Unanswered(Call call, long latestZxid) {}
}
