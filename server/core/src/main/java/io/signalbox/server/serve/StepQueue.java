package io.signalbox.server.serve;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Invariant;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.txn.RequestFailures;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.watch.Watcher;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Session} that keeps its replies and events in order. A session has two
 * {@link Step}s under way at most, and they end in the order in which they began.
 *
 * <p>Every step ends at one read version, and only once the loop's watermark has reached that. All
 * changes through that version have reached the session by then. A reply with zxid Z is queued
 * after every event through Z, and before any later one. By that one rule events arrive in commit
 * order, and a client gets an event before any reply that shows its change. Since the feed also
 * tells of the session's end, no reply is sent from after that end.
 */
abstract class StepQueue {
  final StoreContext context;
  final Connection connection;

  /** The step that overlaps the oldest, or null. */
  private @Nullable Step second;

  /** What that step does once it is the oldest, or null while it is waiting for the store. */
  private @Nullable Runnable secondsTurn;

  private long cursor;

  /** How many calls its connection had taken when the last fresh step began. */
  private long callsAtStart;

  /** The same for the last that has ended. */
  private long seenCalls;

  /** So many of its connection's calls must be answered before a read or a write is served. */
  private long refusedCalls;

  private boolean isIdle = true;

  StepQueue(Connection connection) {
    this.context = connection.serving.context();
    this.connection = connection;
  }

  abstract Watcher watcher();

  /** Its last call has been answered, and the client may now make another. */
  abstract void noteAllAnswered(Request request, Reply reply);

  /** Whether the watcher must be consulted even about a call that names no watch. */
  final boolean isWatcherBusy() {
    return connection.isHeldFor(Hold.WATCHER);
  }

  /** The newest version at which a step has ended. No later step may look at an earlier one. */
  final long cursor() {
    return cursor;
  }

  /** Notes that all changes through the version have been offered. */
  final void advanceTo(long version) {
    cursor = Math.max(cursor, version);
  }

  final boolean isIdle() {
    return isIdle;
  }

  /** The step that has just begun, with none before it, will commit or read at a fresh version. */
  final void noteFreshStep() {
    callsAtStart = connection.answeredCalls() + connection.callCount();
  }

  /** A read that a {@link Check} has held back must see whatever it has waited for. */
  final void requireFreshStep() {
    callsAtStart = 0;
  }

  /** Whether the cursor includes all that was committed before so many of the oldest calls came. */
  final boolean isCursorFreshFor(int calls) {
    return connection.answeredCalls() + calls <= seenCalls;
  }

  /** The step under way if there is just one, and it serves one of the two calls that wait. */
  final @Nullable Step stepToOverlap() {
    return !isIdle && second == null && connection.callCount() == 2 ? connection.loneStep() : null;
  }

  /** Begins a step that serves reads and writes. */
  final <S extends Step> S begin(S step) {
    if (isIdle) {
      becomeOldest(step);
    } else {
      Invariant.check(stepToOverlap() != null, "only a single call is overlapped, and only once");
      second = step;
    }
    return step;
  }

  /** Begins a step that lets nothing overlap it. */
  final Step beginAlone(Call call) {
    Invariant.check(isIdle, "only reads and writes overlap");
    isIdle = false;
    connection.setLoneStep(null);
    connection.markBegun();
    return new Step(List.of(call));
  }

  private void becomeOldest(Step step) {
    isIdle = false;
    connection.setLoneStep(step.calls.size() == 1 ? step : null);
    connection.markBegun();
  }

  final List<Call> callsOfSecondStep() {
    return second == null ? List.of() : second.calls;
  }

  final boolean isOldest(Step step) {
    return step != second;
  }

  /**
   * Runs the task, perhaps inside this call, once the step is the oldest, unless the connection has
   * closed.
   */
  final void inTurn(Step step, Runnable task) {
    if (!isOldest(step)) {
      secondsTurn = task;
    } else if (connection.isOpen()) {
      task.run();
    }
  }

  /** Ends the oldest step, which has read at the version, with the replies to its first calls. */
  final void endRead(Step step, long version, List<Reply> replies) {
    Invariant.check(version >= cursor, "a session's reads never go back in time");
    end(step, version, version, 0, replies);
  }

  /** The same for one that has committed, at a version that includes its zxids. */
  final void endWrite(Step step, long version, long firstZxid, List<Reply> replies) {
    end(step, version, firstZxid, 1, replies);
  }

  /** The calls that get no reply begin another step. */
  private void end(Step step, long version, long firstZxid, long zxidsApart, List<Reply> replies) {
    Invariant.check(!isIdle && isOldest(step), "steps end in the order in which they began");
    if (version > context.tail().watermark() || isWatcherBusy()) {
      Runnable again = () -> end(step, version, firstZxid, zxidsApart, replies);
      if (version > context.tail().watermark()) {
        connection.mark(StageMarks.EVENTS, connection.nowNanos());
        context.tail().whenReached(version, again);
        return;
      }
      if (watcher().holdsUpRepliesAt(version, firstZxid, again)) {
        connection.mark(StageMarks.EVENTS, connection.nowNanos());
        return;
      }
    }
    if (connection.isOpen()) {
      seenCalls = callsAtStart;
      advanceTo(version);
      for (int i = 0; i < replies.size(); i++) {
        answer(step.calls.get(i), firstZxid + i * zxidsApart, replies.get(i));
      }
      if (RequestFailures.endConnection(replies)) {
        // The step stays, so that nothing behind it takes effect.
        connection.end(Ending.FATAL_REPLY);
        connection.flush();
      } else {
        boolean wasLast = replies.size() == 1 && connection.callCount() == 0;
        finish(step);
        if (wasLast) {
          noteAllAnswered(step.calls.getFirst().request(), replies.getFirst());
        }
      }
    }
  }

  /** Answers the oldest call, after the events that come before its reply. */
  @SuppressWarnings("ReferenceEquality") // A client may send the same call twice.
  final void answer(Call call, long zxid, Reply reply) {
    Invariant.check(call == connection.nextCall(), "a reply answers the call that was executed");
    Invariant.check(zxid <= cursor, "a reply leaves only after the feeds through its zxid");
    if (isWatcherBusy()) {
      watcher().deliver(zxid);
    }
    Request request = call.request();
    connection.showChecks(request, reply);
    connection.answer(
        zxid, Watch.isNamedBy(request) ? watcher().answer(request, zxid, reply) : reply);
  }

  /**
   * Gives up the oldest step, a write that still waits for its turn, if its client would otherwise
   * leave. All its calls are then refused, as a reconnect would drop them, but at far less cost.
   * Tells whether it could.
   */
  final boolean giveUp(Step step) {
    if (second == null
        && connection.isReady()
        && !mayLiveByPongs()
        && connection.limiter() == null
        && !watcher().isReplaying()
        && !connection.wouldHoldReply(connection.nowNanos())
        && connection.giveUpWrite()) {
      refusedCalls = connection.answeredCalls() + 1;
      requireFreshStep();
      finish(step);
      return true;
    }
    return false;
  }

  /** A client pings once it has sent nothing for a while, and a pong may pass its calls. */
  private boolean mayLiveByPongs() {
    int timeoutMillis = connection.lease().timeoutMillis();
    return connection.owesPong()
        || connection.heardNanos() - connection.sentNanos()
            < Deadlines.lastChance(timeoutMillis) - Deadlines.ping(timeoutMillis);
  }

  /** Refuses some of the calls that a step has {@linkplain #giveUp left}, if the oldest is one. */
  final boolean refusesOldest(Call oldest) {
    if (connection.answeredCalls() >= refusedCalls || watcher().isReplaying()) {
      return false;
    }
    refusedCalls =
        connection.answeredCalls() + connection.callCount() + connection.backloggedFrames();
    Step step = beginAlone(oldest);
    for (int left = CallInbox.MAX_REFUSALS_AT_ONCE;
        left > 0
            && connection.nextCall() instanceof Call call
            && (call.request() instanceof Request.Read || call.request() instanceof Request.Write);
        left--) {
      connection.serving.accounts().noteRefused();
      answer(call, watcher().zxidOfRefusal(), CallInbox.NO_ROOM);
    }
    context.loop().execute(() -> finish(step));
    return true;
  }

  /** Ends the oldest step without a look at the store. */
  final void finish(Step step) {
    if (second == null) {
      isIdle = true;
      connection.markIdle();
      // Not while a step is under way: its reply may have a zxid that is below the cursor.
      if (isWatcherBusy()) {
        watcher().deliverSome(cursor);
      }
    } else {
      Runnable turn = secondsTurn;
      becomeOldest(second);
      if (second.isInFlight()) {
        connection.mark(StageMarks.COMMIT, context.commitTime().lastSentNanos());
      }
      second = null;
      secondsTurn = null;
      step.finished();
      if (turn != null) {
        turn.run();
      }
    }
    connection.flush();
  }
}
