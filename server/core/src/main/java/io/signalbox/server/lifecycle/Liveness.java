package io.signalbox.server.lifecycle;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.signalbox.protocol.OpCode;
import io.signalbox.runtime.Link;
import io.signalbox.server.serve.Connection;
import io.signalbox.server.serve.Deadlines;
import io.signalbox.server.serve.Ending;
import io.signalbox.server.serve.Hold;
import io.signalbox.server.serve.Lease;
import io.signalbox.server.serve.Phase;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection's {@link Lease} going for as long as its client gives signs of life, and
 * hangs up on a client that has been silent for too long. It is one object with the lease, so that
 * a request finds all of it in one place, and a request stores only numbers in it.
 *
 * <p>Only a client's own frames keep its ephemerals. The C client sends none while it has a call
 * outstanding, so during a long batch it cannot be told from a paused one. If such a client
 * {@linkplain ClientSilence owns nothing}, each reply that its machine takes keeps its session
 * going, unless a limit has delayed the call. So do events, which then need not wait for a ping
 * (journal/decisions/watches/an-event-need-not-wait-for-a-ping.md). An owner is hung up on in time
 * to come back (journal/bugs/sessions/bug-a-paused-client-kept-its-lock-during-a-batch.md).
 */
final class Liveness extends LeaseRenewal {
  private enum Pinged {
    NEVER,
    BEFORE_WELCOME,
    SINCE_WELCOME,
    /** Since the welcome, and one of the pings that wait for an answer came after a pause. */
    WHEN_IDLE
  }

  /** How long a client has for its handshake, and the store for admitting it. */
  private static final long MAX_GREETING_NANOS = SECONDS.toNanos(20);

  /** How often it looks at a client that is silent while its calls wait. */
  private static final long POLL_NANOS = MILLISECONDS.toNanos(100);

  private final Link link;

  /** When its last frame came. What it takes does not count. */
  private long spokeNanos;

  private long processedNanos;
  private long repliedNanos;

  private long pingedNanos;
  private Pinged pinged = Pinged.NEVER;

  /** Since when a reply has waited for a lease that nothing will renew. */
  private OptionalLong stuckSinceNanos = OptionalLong.empty();

  /** Where the {@link ConnectionSweep} has it. */
  int place = ConnectionSweep.UNWATCHED;

  private boolean hasLimitedKernelBuffer;

  /** Null unless something has waited for the client's next frame. */
  private @Nullable ClientSilence silence;

  Liveness(Heartbeats heartbeats, Connection connection, Link link) {
    super(heartbeats, connection);
    this.link = link;
    this.spokeNanos = heardNanos();
    this.repliedNanos = heardNanos();
    lookBy(heardNanos() + MAX_GREETING_NANOS);
  }

  /** A new link may have waited for seconds to be read, behind a flood of others. */
  @Override
  protected void noteFrame(long nowNanos) {
    long arrivedNanos = nowNanos - (timeoutMillis() == 0 ? link.silentNanos() : 0);
    processedNanos += Math.clamp(arrivedNanos - spokeNanos, 0, timeoutNanos() / 2);
    spokeNanos = arrivedNanos;
    if (silence != null) {
      silence = null;
      connection.release(Hold.SILENCE);
    }
    noteHeard(arrivedNanos);
  }

  @Override
  protected void noteCall(long nowNanos) {
    noteFrame(nowNanos);
    hurryForReply();
  }

  /** No client pings until its handshake has been answered. */
  @Override
  protected void notePing(long nowNanos) {
    long lastNanos = heardNanos();
    noteFrame(nowNanos);
    pingedNanos = heardNanos();
    boolean waits = connection.isServing() && connection.hasCalls();
    boolean isIdle =
        (pinged == Pinged.WHEN_IDLE && connection.owesPong())
            || (waits && pingedNanos - lastNanos >= Deadlines.earlyPing(timeoutMillis()));
    Pinged next = isIdle ? Pinged.WHEN_IDLE : Pinged.SINCE_WELCOME;
    next = connection.wasWelcomed() ? next : Pinged.BEFORE_WELCOME;
    if (next != pinged) {
      pinged = next;
    }
    if (waits) {
      lookBy(nowNanos + pongLeftNanos(nowNanos));
    }
  }

  @Override
  public OptionalLong pingedNanos() {
    return pinged == Pinged.NEVER ? OptionalLong.empty() : OptionalLong.of(pingedNanos);
  }

  /**
   * A client that hears no more looks for another server only when it has ceased to trust the last
   * frame. So one in the last second of a lease would leave it no time to get there. That is
   * allowed only where holding it would cost the connection: if commits are too slow to renew a
   * short lease sooner, for the answer to the handshake, and for a reply that no ping will release.
   */
  @Override
  protected boolean maySend(long nowNanos) {
    if (silence != null && silence.isLull()) {
      return false;
    }
    if (isValidAt(nowNanos)
        && (leavesTimeToMoveAt(nowNanos)
            || heartbeats.pauseDetector().isTooSlowToRenew(dateNanos(), nowNanos))) {
      if (stuckSinceNanos.isPresent()) {
        stuckSinceNanos = OptionalLong.empty();
      }
      return true;
    }
    boolean isNews = awaitRenewal();
    if (!extend(nowNanos) && isNews && mayLiveByEvents(nowNanos)) {
      lookNow();
    }
    return isValidAt(nowNanos) && (!connection.wasWelcomed() || waitsInVain(nowNanos));
  }

  @Override
  protected void noteReplied() {
    repliedNanos = connection.sentNanos();
    boolean isShort = connection.traits().needsShortQueue();
    int kernelBytes = isShort ? Connection.SHORT_QUEUE_BYTES : Link.MAX_UNSENT_BYTES;
    if (!hasLimitedKernelBuffer
        && (isShort || (!connection.traits().pingsWhileItWaits() && connection.hasCalls()))
        && connection.sentBytes() > kernelBytes) {
      // Its next ping, or a hang-up, waits until it has read all that the kernel holds for it.
      hasLimitedKernelBuffer = true;
      link.limitKernelBuffer(kernelBytes);
    }
    if (hasUncountedReplies(repliedNanos)) {
      lookBy(repliedNanos + POLL_NANOS);
    }
  }

  /** After a stall, the client's pings may not have been read yet. */
  private boolean waitsInVain(long nowNanos) {
    boolean willPing =
        connection.traits().pingsWhileItWaits() && connection.hasCalls() && !connection.owesPong();
    if (isRenewing() || willPing || !connection.hasHeldReply()) {
      return false;
    }
    stuckSinceNanos = OptionalLong.of(stuckSinceNanos.orElse(nowNanos));
    return nowNanos - stuckSinceNanos.getAsLong() >= POLL_NANOS;
  }

  void admit(Terms terms) {
    begin(terms);
    spokeNanos = heardNanos();
    lookBy(grantedNanos() + POLL_NANOS);
  }

  private void lookBy(long nanos) {
    heartbeats.sweep().lookBy(this, nanos);
  }

  private void lookNow() {
    if (connection.isServing()) {
      lookBy(heartbeats.nowNanos());
    }
  }

  /** For a connection that does not serve, which the next look closes. */
  void closeAt(long nanos) {
    heartbeats.sweep().forget(this);
    lookBy(nanos);
  }

  void noteClosed() {
    heartbeats.sweep().forget(this);
  }

  void look(long nowNanos) {
    if (hasUncountedReplies(nowNanos)) {
      countTakenReplies(nowNanos);
    } else if (hasEventAwaitingPing(nowNanos)) {
      renewForEvent(nowNanos);
    }
    long silentNanos = nowNanos - heardNanos();
    long leftNanos =
        Deadlines.lifetime(timeoutMillis()) - Math.max(silentNanos, deafNanos(nowNanos));
    if (timeoutMillis() == 0 || connection.phase() == Phase.DISMISSED || leftNanos <= 0) {
      connection.end(Ending.TIMED_OUT);
      return;
    }
    if (isLeftWaiting(nowNanos)) {
      connection.end(Ending.LEFT_WAITING);
      if (connection.isOpen()) {
        lookBy(nowNanos + leftNanos);
      }
      return;
    }
    heartbeats.hangUpRule().apply(connection, this, nowNanos);
    if (!connection.isOpen()) {
      return;
    }
    leftNanos = Math.min(leftNanos, Math.max(POLL_NANOS, moveByNanos() - nowNanos));
    long restNanos = Deadlines.rest(timeoutMillis());
    long waitNanos = restNanos - silentNanos;
    if (connection.owesPong()) {
      waitNanos = Math.min(waitNanos, pongLeftNanos(nowNanos));
    }
    boolean isOverdue =
        (waitNanos <= 0 && connection.owesAnswer()) || hasUncountedReplies(nowNanos);
    if (isOverdue || waitNanos <= 0) {
      waitNanos = isOverdue ? POLL_NANOS : restNanos;
    }
    if (silence != null && silence.ownsNothing() && hasEventAwaitingPing(nowNanos)) {
      waitNanos = POLL_NANOS;
    }
    lookBy(nowNanos + Math.min(leftNanos, waitNanos));
    if (isOverdue) {
      connection.flush();
    }
  }

  /** A slow link may take longer than a timeout to make room for another frame. */
  private long deafNanos(long nowNanos) {
    if (link.isWritable()) {
      return 0;
    }
    long fullNanos = nowNanos - connection.sentNanos();
    return connection.takesCalls() ? Math.min(fullNanos, link.untakenNanos()) : fullNanos;
  }

  /** A link that is not writable is still sending the last of them. */
  private long lastReplyNanos(long nowNanos) {
    return link.isWritable() ? repliedNanos : nowNanos;
  }

  private boolean hasUncountedReplies(long nowNanos) {
    long leastNanos = Deadlines.uncounted(timeoutMillis());
    return nowNanos - heardNanos() > leastNanos
        && !connection.traits().pingsWhileItWaits()
        && lastReplyNanos(nowNanos) - heardNanos() > leastNanos
        && connection.isServing()
        && (connection.hasCalls() || connection.hasHeldReply())
        && !connection.hasDelayedCalls();
  }

  private void countTakenReplies(long nowNanos) {
    silence = silence == null ? new ClientSilence(connection) : silence;
    silence.notePace(nowNanos);
    long ageNanos = Math.max(nowNanos - lastReplyNanos(nowNanos), link.untakenNanos());
    if (silence.ownsNothing() && ageNanos < nowNanos - heardNanos()) {
      noteSignOfLife(nowNanos - ageNanos);
    } else if (nowNanos - heardNanos() >= Deadlines.rest(timeoutMillis()) - POLL_NANOS) {
      // No sooner, since its ephemeral creates then wait for its ping.
      silence.lookUpOwnership(this::lookNow);
      silence.beginLullUnlessDoneIn(heardNanos() + Deadlines.lease(timeoutMillis()) - nowNanos);
    }
  }

  private boolean hasEventAwaitingPing(long nowNanos) {
    return connection.hasHeldFrames() && !leavesTimeToMoveAt(nowNanos) && mayLiveByEvents(nowNanos);
  }

  /**
   * Whether its client waits for no answer, may own nothing, and has not missed a ping. Events put
   * that off only if each spends a watch, so they keep no paused client's session for good.
   */
  private boolean mayLiveByEvents(long nowNanos) {
    long idleNanos =
        connection.traits().mayPingOnlyWhenQuiet() ? quietNanos(nowNanos) : nowNanos - spokeNanos;
    return !isRenewing()
        && idleNanos <= Deadlines.slowestPing(timeoutMillis())
        && (silence == null || !silence.owns())
        && connection.isServing()
        && !connection.owesAnswer()
        && !connection.owesPong();
  }

  /** No event need wait for the ping of a client that owns nothing, and takes what it is sent. */
  private void renewForEvent(long nowNanos) {
    silence = silence == null ? new ClientSilence(connection) : silence;
    silence.lookUpOwnership(this::lookNow);
    if (silence.ownsNothing()) {
      long takenNanos =
          nowNanos - (link.untakenBytes() == 0 ? 0 : Math.min(link.untakenNanos(), timeoutNanos()));
      if (takenNanos - heardNanos() > 0
          && judgeFrame(takenNanos, nowNanos) == PauseDetector.Verdict.FRESH) {
        noteSignOfLife(takenNanos);
        heartbeats.hurry();
      }
    }
  }

  /**
   * Whether the client waits for answers that only a sign of life could release, and will give
   * none. Left alone it would give up just when its session is due. kazoo and Node.js ping only
   * when they have heard nothing for a while, so they get that while. A flooded loop may run this
   * seconds after it last read the socket.
   */
  private boolean isLeftWaiting(long nowNanos) {
    if (isRenewing() || isValidAt(nowNanos) || takesHangUpForRefusal()) {
      return false;
    } else if (!connection.owesAnswer()) {
      return isKeptByEvents(nowNanos) && hasMissedPing(nowNanos) && !link.hasUnreadInput();
    }
    boolean isBehind = link.untakenBytes() > 0;
    return (hasMissedPing(nowNanos) || (isBehind && nowNanos - moveByNanos() >= 0))
        && !link.hasUnreadInput();
  }

  /**
   * Whether nothing has come from the client for long, though it has heard enough to stay. If its
   * frames are stuck, it would leave only when its session is about to expire.
   */
  private boolean isKeptByEvents(long nowNanos) {
    long stuckNanos =
        connection.traits().mayPingOnlyWhenQuiet()
            ? Deadlines.stuckIfQuiet(timeoutMillis())
            : Deadlines.stuck(timeoutMillis());
    return connection.isServing()
        && !connection.traits().mayReadLate()
        && nowNanos - heardNanos() > stuckNanos
        && nowNanos - connection.sentNanos() < Deadlines.trust(timeoutMillis());
  }

  /**
   * Some clients match replies by order alone, so a pong goes ahead only when silence would cost
   * the connection anyway (journal/decisions/clients/answers-in-the-order-of-asking.md).
   */
  @Override
  protected boolean cannotWaitForPong(long nowNanos) {
    return pongLeftNanos(nowNanos) <= 0;
  }

  /**
   * An answer can wait until the client is about to give up, or its next ping is overdue: it may
   * send one at a time. One that pinged for being idle must not be so again, for kazoo hangs up.
   */
  private long pongLeftNanos(long nowNanos) {
    long leftNanos =
        Math.min(
            connection.sentNanos() + Deadlines.lastChance(timeoutMillis()) - nowNanos,
            heardNanos() + Deadlines.latePing(timeoutMillis()) - nowNanos);
    // The answer puts off the next ping of Node.js, for which its calls may be waiting.
    long idleNanos =
        connection.awaitsPings()
            ? Deadlines.ping(timeoutMillis()) / 2
            : Deadlines.earlyPing(timeoutMillis());
    return pinged == Pinged.WHEN_IDLE
        ? Math.min(leftNanos, idleNanos - quietNanos(nowNanos))
        : leftNanos;
  }

  /** Whether any client that pings while it waits would have done so by now. */
  boolean hasMissedPing(long nowNanos) {
    boolean mayBeLateAgain =
        connection.traits().mayPingLate() && connection.lastOpCode() == OpCode.PING;
    return quietNanos(nowNanos)
        > Deadlines.latePing(timeoutMillis()) + (mayBeLateAgain ? timeoutNanos() / 8 : 0);
  }

  private long quietNanos(long nowNanos) {
    return Math.min(nowNanos - heardNanos(), nowNanos - connection.sentNanos());
  }

  /**
   * A silence counts for half a timeout at most: every client speaks more often, so the frame that
   * ends a longer one was held up, and may be old.
   */
  @Override
  protected long processedNanos() {
    return processedNanos;
  }

  /**
   * One that is too busy to ping shows that by going on: had it left this connection, it would be
   * back on another by now, or have expired.
   */
  @Override
  protected boolean isSurelyNewest() {
    return hasShownWelcome() || processedNanos > Deadlines.lifetime(timeoutMillis());
  }

  /** Whether the client has shown that it read the answer to its handshake. */
  boolean hasShownWelcome() {
    return pinged == Pinged.SINCE_WELCOME || pinged == Pinged.WHEN_IDLE;
  }
}
