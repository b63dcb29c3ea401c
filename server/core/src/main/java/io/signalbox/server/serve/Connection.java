package io.signalbox.server.serve;

import static java.util.Objects.requireNonNull;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Handshake;
import io.signalbox.protocol.OpCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Link;
import io.signalbox.server.audit.AuditLog;
import io.signalbox.server.audit.ConnectionAudit;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.auth.Login;
import io.signalbox.server.client.ClientTraits;
import io.signalbox.server.report.LoadCount;
import io.signalbox.server.schema.events.Change;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Carries one client's frames. It answers pings itself, in their turn unless the client cannot
 * wait, and leaves all calls to its {@link Session}. The session takes no step while anything is
 * unsent, so a client that never reads gets no service and in the end expires. How it gets that
 * session, and how it {@linkplain #end ends}, is left to its one subclass.
 *
 * <p>A loop has thousands of connections, and each has left the processor's caches when its next
 * request comes. So its {@link CallTimer}, {@link Gate}, {@link CallInbox} and {@link Outbox} are
 * its superclasses and not objects of their own, and a request changes only their primitive fields
 * (journal/decisions/requests/a-flat-connection.md).
 */
public abstract class Connection extends CallTimer
    implements Link.Receiver, ServingContext.TurnTaker {
  /** What the link, and again the kernel, may hold for a client that needs a short queue. */
  public static final int SHORT_QUEUE_BYTES = 64 * 1024;

  private Phase phase = Phase.NEW;
  private @Nullable CallHandler handler;

  /** Those of its login, which is cold. */
  private Credentials credentials = Credentials.NONE;

  private ClientTraits traits = ClientTraits.NONE;
  private long receivedFrames;
  private long receivedCalls;
  private int lastOpCode = OpCode.ERROR;

  /** Whether it is among those that the loop will flush once it has read all that has come. */
  private boolean awaitsTurn;

  /** Whether it is to be flushed when its link has sent some more. */
  private boolean awaitsSending;

  /** Both are null until its first frame. */
  private @Nullable Login login;

  private @Nullable ConnectionAudit audit;

  /** Null unless the client may list its watches behind other frames. */
  private @Nullable IdlePings idlePings;

  protected Connection(ServingContext serving, Link link) {
    super(serving, link);
  }

  /** Ends it, at once or in its own time. It may be called in any state, and more than once. */
  public abstract void end(Ending reason);

  public abstract void on(Phase.Input input);

  /** Its handshake has come. */
  protected abstract void greet(Handshake handshake);

  /** Frames have come while it is attaching. */
  protected abstract void answerEarly();

  /** It is serving, and its credentials have changed. */
  protected abstract void noteLogin();

  public abstract boolean hasAskedToClose();

  /** How much its client's machine has taken, at least. */
  protected abstract long takenBytes();

  public final Phase phase() {
    return phase;
  }

  /** Its subclass decides the phase. This copy spares each request a look at a cold object. */
  protected final void setPhase(Phase next) {
    phase = next;
  }

  protected final void setHandler(CallHandler session) {
    handler = session;
  }

  /** Fields lie in the order of their classes, so these are in different lines of the cache. */
  @Override
  public final long prefetch(boolean isDeep) {
    if (!isDeep) {
      return (isAccountClosed() ? 0 : sentBytes())
          + callCount()
          + receivedFrames
          + (handler == null ? 0 : 1);
    }
    Lease lease = lease();
    return lease.dateNanos()
        + lease.heardNanos()
        + lease.processedNanos()
        + (handler == null ? 0 : handler.version());
  }

  @Override
  public final void onFrame(ByteBuffer frame) {
    onLentFrame(frame.array(), frame.arrayOffset() + frame.position(), frame.remaining());
  }

  @Override
  public final void onLentFrame(byte[] bytes, int offset, int length) {
    receivedFrames++;
    if (phase.isServing() || phase.isAttaching()) {
      receive(bytes, offset, length);
      return;
    }
    lease().noteFrame(nowNanos());
    if (phase == Phase.NEW) {
      on(Phase.Input.HANDSHAKE);
      // Only now does the link know of any certificate.
      login = new Login(serving.settings().secrets(), link);
      audit = new ConnectionAudit(event -> serving.settings().audit().record(event), login);
      credentials = login.credentials();
      Handshake.decode(ByteBuffer.wrap(bytes, offset, length).slice())
          .ifPresentOrElse(this::receiveHandshake, () -> end(Ending.BAD_FRAME));
    }
  }

  private void receiveHandshake(Handshake handshake) {
    traits = ClientTraits.of(handshake);
    idlePings = traits.mayListLate() && handshake.sessionId() != 0 ? new IdlePings(this) : null;
    greet(handshake);
  }

  private void receive(byte[] bytes, int offset, int length) {
    int opCode = Call.opCode(bytes, offset, length);
    lastOpCode = opCode;
    if (opCode == OpCode.PING) {
      learn(traits.afterPing(hasCalls()));
      lease().notePing(nowNanos());
      owePong(receivedCalls, heardNanos());
    } else {
      receiveCall(opCode, bytes, offset, length);
    }
    if (idlePings != null) {
      idlePings.noteFrame(opCode == OpCode.PING, length);
    }
    recount();
    // Calls that came together are served together, so the session hears of them after the last.
    askForTurn();
  }

  /** Has it flushed in a later task. */
  final void askForTurn() {
    if (!awaitsTurn) {
      awaitsTurn = true;
      serving.giveTurn(this);
    }
  }

  private void receiveCall(int opCode, byte[] bytes, int offset, int length) {
    lease().noteCall(nowNanos());
    receivedCalls++;
    learn(traits.afterFrame(opCode));
    if (opCode == OpCode.CLOSE_SESSION) {
      on(Phase.Input.CLOSE_FRAME);
    }
    if (phase.dropsCalls()) {
      // It still renews the lease that the answers ahead of it need.
      if (OpCode.isWatchList(opCode)) {
        end(Ending.LIST_DROPPED);
      }
    } else if (length < Call.HEADER_BYTES) {
      end(Ending.BAD_FRAME);
    } else if (refusesCalls()
        && isServing()
        && !handler().awaitsList()
        && refuse(bytes, offset, length)) {
      // It has its answer in its turn.
    } else if (hasRefused()) {
      // Such as a login, which can neither be refused nor pass the calls that were.
      overrun();
    } else {
      addCall(bytes, offset, length, heardNanos());
      if (limiter() instanceof Limiter limiter) {
        limiter.noteFrame(bytes, offset, length);
      }
      // Otherwise a call ahead of it is refused, or its reply passes an event that was withheld.
      if (opCode == OpCode.AUTH && traits.mayLogInLate() && !hasJustOneCall()) {
        Call.decode(ByteBuffer.wrap(bytes, offset, length).slice())
            .map(Call::request)
            .filter(Request.Auth.class::isInstance)
            .ifPresent(auth -> foresee((Request.Auth) auth));
      }
    }
  }

  @Override
  final void noteDecoded(Call call) {
    learn(traits.after(call));
    if (limiter() instanceof Limiter limiter) {
      limiter.noteDecoded(call);
    }
  }

  /** To store even the same reference would give the collector an old object to search. */
  private void learn(ClientTraits shown) {
    if (shown != traits) {
      traits = shown;
    }
  }

  @Override
  public final void takeTurn() {
    awaitsTurn = false;
    if (phase.isServing()) {
      restIfFarBehind(heardNanos());
      isInTurn = true;
      flush();
      isInTurn = false;
    } else if (phase.isAttaching()) {
      answerEarly();
    }
  }

  /** Sends what the lease now allows, and lets the session go on. */
  public final void flush() {
    if (!phase.isServing()) {
      return;
    } else if (phase == Phase.LEAVING) {
      on(Phase.Input.TURN);
      if (phase != Phase.LEAVING) {
        return;
      }
    }
    boolean hasEnded = hasHeldFrames() && sendHeld(nowNanos());
    timeHeldReply(false);
    if (takeHasReplied()) {
      lease().noteReplied();
    }
    if (hasEnded) {
      end(Ending.ALL_SENT);
    } else if (phase.dropsCalls() && callCount() == 0 && !hasHeldReply()) {
      // Events that wait for a lease are no reason to stay: its client's next server has them.
      on(Phase.Input.ALL_ANSWERED);
    }
    refill(heardNanos());
    recount();
    if (phase.isServing()) {
      handler().advance();
    }
    if (owesPong() && phase.isServing()) {
      answerPings(nowNanos());
    }
  }

  /**
   * A client that gets an answer to a ping takes its watches for up to date. So the answer waits
   * for the events from before the heartbeat that covers it. If those take long, the client hears
   * nothing and tries another server.
   */
  private void answerPings(long nowNanos) {
    if (maySend(nowNanos) && !handler().delaysEventsThrough(lease().heartbeatVersion())) {
      sendPongs(false, nowNanos);
      // One that goes ahead is to keep the client here, where no event may be stuck.
      if (owesPong()
          && lease().cannotWaitForPong(nowNanos)
          && !handler().delaysEventsThrough(Long.MAX_VALUE)) {
        sendPongs(true, nowNanos);
      }
    }
  }

  /** Answers the oldest unanswered call, given that the connection is open. */
  public final void answer(long zxid, Reply reply) {
    long nowNanos = nowNanos();
    Call call = requireNonNull(nextCall(), "no call is waiting");
    Request request = call.request();
    if (request instanceof Request.Proof) {
      takeCredentials();
    }
    if (serving.settings().audit() != AuditLog.OFF || request instanceof Request.Proof) {
      audit().answered(call, zxid, reply);
    }
    long beganNanos = limiter() instanceof Limiter it ? it.releasedNanos() : oldestArrivalNanos();
    if (beganNanos != oldestArrivalNanos()) {
      serving.noteDelayed(beganNanos - oldestArrivalNanos());
    }
    serving.noteAnswered(request, reply, beganNanos, nowNanos);
    time(request, reply, beganNanos, nowNanos);
    if (serving.loadCount() instanceof LoadCount count) {
      count.noteAnswered(lease().session(), credentials, call, reply);
    }
    noteReply(reply.body().length);
    noteAnswered(call, reply.body().length);
    replyToOldest(zxid, traits.adapt(request, reply), nowNanos);
  }

  /** Sends an event, if the client may read its node, and tells whether it may. */
  final boolean tell(Change change) {
    boolean isVisible = serving.isVisible(change, credentials);
    // No reply would follow it here, so the next server would send it again.
    if (isVisible && !(phase.dropsCalls() && callCount() == 0)) {
      addEvent(change, traits.zxidOfEvent(change.zxid()), nowNanos());
      if (serving.loadCount() instanceof LoadCount count) {
        count.noteTold(lease().session(), credentials, change);
      }
    }
    return isVisible;
  }

  @Override
  final boolean maySend(long nowNanos) {
    return phase.isServing() && phase != Phase.HALF_CLOSED && lease().maySend(nowNanos);
  }

  @Override
  final boolean covers(long requestNanos) {
    return lease().mayAnswer(requestNanos);
  }

  @Override
  final boolean hasRoomForReply() {
    return !traits.needsShortQueue()
        || (link.isWritable() && link.unsentBytes() < SHORT_QUEUE_BYTES);
  }

  @Override
  public final void onWritable() {
    flush();
  }

  @Override
  public final void onBuffersChanged() {
    if (phase == Phase.NEW) {
      // It has buffered Link.GRAIN_BYTES or more, and no handshake is that long.
      serving.accounts().noteOversizedHandshake();
      end(Ending.BAD_FRAME);
    } else if (awaitsSending && isServing()) {
      awaitsSending = false;
      flush();
    } else if (hasHeldFrames() && traits.needsShortQueue() && isServing() && hasRoomForReply()) {
      flush();
    } else {
      recount();
    }
  }

  /** Whether its link has less than so much to send. If not, it is flushed when that may change. */
  final boolean hasSentAllBut(int bytes) {
    awaitsSending = link.unsentBytes() >= bytes;
    return !awaitsSending;
  }

  /** That is half of the time for which a client waits in silence. */
  @Override
  public final long deadlineNanos() {
    return sentNanos() + Deadlines.trust(lease().timeoutMillis()) / 2;
  }

  /** Reports its memory to the budget, which may then close this connection or another. */
  private void recount() {
    long unfinished = link.unfinishedBytes();
    long unsent = link.unsentBytes();
    long waiting = waitingBytes();
    long queued = heldBytes();
    // Events that wait only for the lease of a quiet client are not that client's fault.
    if (handler != null && (!hasHeldFrames() || !link.isWritable())) {
      queued += handler.undeliveredBytes();
    }
    hold(unfinished, waiting, queued, unsent);
  }

  @Override
  protected final void resume() {
    flush();
  }

  @Override
  protected final void evict() {
    end(Ending.OVER_BUDGET);
  }

  /** Takes a login ahead of its turn. If it says no, it will fail again when it is answered. */
  public final boolean foresee(Request.Auth auth) {
    boolean isAccepted = login().foresee(auth);
    takeCredentials();
    return isAccepted;
  }

  private void takeCredentials() {
    Credentials before = credentials;
    credentials = login().credentials();
    if (isServing() && !credentials.equals(before)) {
      handler().noteCredentials();
      noteLogin();
    }
  }

  /** Has it serve nothing before a login, if that is required, and wait only so long for one. */
  public final void requireLogin() {
    if (login().isMissing() && !isHeldFor(Hold.MISSING_LOGIN)) {
      holdFor(Hold.MISSING_LOGIN);
      serving
          .loop()
          .schedule(
              Duration.ofNanos(lease().timeoutNanos()),
              () -> {
                if (lacksLogin()) {
                  end(Ending.TIMED_OUT);
                }
              });
    } else if (isHeldFor(Hold.MISSING_LOGIN)) {
      flush();
    }
  }

  protected final boolean lacksLogin() {
    if (isHeldFor(Hold.MISSING_LOGIN) && !login().isMissing()) {
      release(Hold.MISSING_LOGIN);
    }
    return isHeldFor(Hold.MISSING_LOGIN);
  }

  public final Login login() {
    return requireNonNull(login, "there has been no handshake");
  }

  public final ConnectionAudit audit() {
    return requireNonNull(audit, "there has been no handshake");
  }

  @Override
  public final Credentials credentials() {
    return credentials;
  }

  @Override
  public final ClientTraits traits() {
    return traits;
  }

  public final CallHandler handler() {
    return requireNonNull(handler, "it has no session yet");
  }

  public final boolean isOpen() {
    return phase != Phase.CLOSED;
  }

  public final boolean isServing() {
    return phase.isServing();
  }

  /** Whether it is serving, and has not been told to move. */
  public final boolean takesCalls() {
    return phase == Phase.SERVING;
  }

  /** Whether no frame is held, and the client is keeping up. */
  final boolean isReady() {
    return phase.isServing() && !hasHeldFrames() && link.isWritable();
  }

  /** Whether the client may be waiting for a reply, or for the answer to its handshake. */
  public final boolean owesAnswer() {
    return phase == Phase.HALF_CLOSED || (isServing() && hasUnanswered());
  }

  protected final boolean hasUnanswered() {
    return hasCalls() || hasHeldReply() || !wasWelcomed();
  }

  /** Whether the answer to its handshake has left. */
  public final boolean wasWelcomed() {
    return sentFrames() > 0;
  }

  public final long nowNanos() {
    return serving.loop().nowNanos();
  }

  public final long heardNanos() {
    return lease().heardNanos();
  }

  public final long receivedFrames() {
    return receivedFrames;
  }

  public final int lastOpCode() {
    return lastOpCode;
  }

  /** See {@link IdlePings}. */
  final int idlePings() {
    return idlePings == null ? 0 : idlePings.inARow();
  }

  /** Whether only more pings may show that its client has listed all its watches. */
  public final boolean awaitsPings() {
    return idlePings() > 0 && isServing() && handler().awaitsList();
  }
}
