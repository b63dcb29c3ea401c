package io.signalbox.server.lifecycle;

import static io.signalbox.server.serve.Phase.CLOSED;
import static io.signalbox.server.serve.Phase.CLOSING;
import static io.signalbox.server.serve.Phase.DISMISSED;
import static io.signalbox.server.serve.Phase.DRAINING;
import static io.signalbox.server.serve.Phase.HALF_CLOSED;
import static io.signalbox.server.serve.Phase.LEAVING;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.signalbox.server.serve.Deadlines;
import io.signalbox.server.serve.Ending;
import io.signalbox.server.serve.Phase;
import io.signalbox.server.serve.Phase.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The state machine of one connection, from its handshake to its close. It takes an {@link Ending}
 * or another {@link Input} and the time, and returns the effects that are due, in their order. It
 * does no I/O, and changes nothing but itself. A request that is simply served never comes here.
 */
final class ConnectionState {
  enum Fact {
    WAS_WELCOMED,
    HAS_REPLIED,
    HAS_CALLS,
    HAS_UNANSWERED,
    HAS_UNSENT_BYTES,
    HAS_UNTAKEN_BYTES,
    HAS_BACKLOGGED_LIST,
    AWAITS_LIST,
    HAS_SUBSCRIPTIONS,
    /** Only the zxid of a reply can confirm them, and no call is waiting for one. */
    HAS_UNCONFIRMED_EVENTS,
    /** Other clients wait for its file descriptor. */
    IS_BORROWED,
    SERVER_DRAINS,
    LEASE_IS_VALID,
    MAY_BEGIN_SASL,
    LOGIN_IS_UNDER_WAY,
    TAKES_HANG_UP_FOR_REFUSAL,
    MAY_KEEP_TORN_FRAME,
    /** Its link is given little at a time for that reason, and has yet to send it. */
    HAS_FULL_SHORT_QUEUE,
    KEEPS_WATCHES
  }

  /** What it may ask about its connection. To ask changes nothing. */
  interface Facts {
    boolean holds(Fact fact);

    long sentNanos();

    long heardNanos();

    /** That of its session's last heartbeat. */
    long dateNanos();

    int timeoutMillis();
  }

  sealed interface Effect {}

  record After(long delayNanos, Input input) implements Effect {}

  /** In place of any earlier deadline. */
  record TimeOutAt(long nanos) implements Effect {}

  enum Action implements Effect {
    FLUSH,
    DROP_BACKLOG,
    /** {@link Ending#ALL_SENT} follows once the frames that are queued have left. */
    END_QUEUE,
    END_OUTPUT,
    /** {@link Input#EVICTED_OWNER} follows, or else {@link Ending#TIMED_OUT}. */
    LOOK_UP_EVICTION,
    /** Only the first of these two counts. */
    END_SESSION,
    END_SESSION_AND_REPLY,
    COUNT_CUT_OFF,
    RESET,
    ABORT,
    /** Both also end the session, if that was asked. The first drops a lot of unsent bytes. */
    CLOSE,
    CLOSE_BEHIND_LAST_REPLY
  }

  /** Whether its client has asked to end its session, be that call decoded, waiting or dropped. */
  enum CloseRequest {
    NONE,
    RECEIVED,
    /** The link has closed behind it. The calls ahead of it are still served, to nobody. */
    ORPHANED
  }

  /** A client that runs, on a sound link, closes this soon after the last frame. */
  private static final long TIME_TO_CLOSE = SECONDS.toNanos(1);

  /** One that is ending serves the calls ahead of a close for so long. Locks wait for that. */
  private static final long TIME_FOR_LAST_CALLS = SECONDS.toNanos(1);

  /** One that is leaving waits so long for a first step of SASL, which may never come. */
  private static final long WAIT_FOR_LOGIN = SECONDS.toNanos(1);

  /** The same for a request, from a client that may only listen. */
  private static final long WAIT_FOR_REQUEST = MILLISECONDS.toNanos(500);

  /** If a reply and a hang-up come together, a recipe of kazoo may take a lost watch for set. */
  private static final long QUIET = MILLISECONDS.toNanos(200);

  /**
   * Curator opens a new session a timeout after a hang-up, and must not find its old nodes. They
   * are gone within a timeout and this long of its last frame.
   */
  private static final long CLEANUP = SECONDS.toNanos(4);

  /** In any case the hang-up comes this long before the session's locks can pass on. */
  private static final long WARNING = SECONDS.toNanos(1);

  /** A server that has lost the store must not keep a live client waiting. */
  private static final long MAX_LOOK_UP = SECONDS.toNanos(1);

  private static final After CLOSE_SOON = new After(TIME_TO_CLOSE, Input.CLOSE_OVERDUE);

  private static final After LOOK_AGAIN = new After(TIME_FOR_LAST_CALLS, Input.STILL_DRAINING);

  private final Facts facts;
  private Phase phase = Phase.NEW;
  private CloseRequest closeRequest = CloseRequest.NONE;
  private OptionalLong toldToMoveNanos = OptionalLong.empty();
  private OptionalLong hangUpNanos = OptionalLong.empty();
  private OptionalLong outputEndedNanos = OptionalLong.empty();

  /** Both are those of the input in hand. */
  private long nowNanos;

  private List<Effect> effects = List.of();

  ConnectionState(Facts facts) {
    this.facts = facts;
  }

  Phase phase() {
    return phase;
  }

  CloseRequest closeRequest() {
    return closeRequest;
  }

  /** This is the table from the reason and the client to the manner of closing. */
  List<Effect> end(Ending reason, long nanos) {
    nowNanos = nanos;
    return take(
        switch (reason) {
          case BAD_FRAME, TURNED_AWAY, TIMED_OUT, CUT_OFF -> this::close;
          case OVER_BUDGET -> () -> abort(Action.ABORT);
          case NOT_ATTACHED ->
              phase.isAttaching() && is(Fact.WAS_WELCOMED) && is(Fact.TAKES_HANG_UP_FOR_REFUSAL)
                  ? this::stay
                  : this::close;
          // A client would see an orderly close only behind untaken bytes, perhaps too late.
          case LEFT_WAITING ->
              is(Fact.HAS_UNTAKEN_BYTES)
                  ? (wouldTearFrame() ? this::close : () -> abort(Action.RESET))
                  : (isAboutToClose() ? () -> effects.add(CLOSE_SOON) : this::close);
          // An answer to its handshake would start kazoo's SASL, in which a hang-up stops it.
          case MOVE ->
              phase == Phase.NEW || (phase.isAttaching() && !is(Fact.WAS_WELCOMED) && !isAsked())
                  ? this::close
                  : this::leave;
          case LOGIN_REVOKED -> phase.isServing() ? this::drain : this::close;
          // Any further reply could pass an event of that list, and its zxid would hide the change.
          case LIST_DROPPED -> phase == HALF_CLOSED ? this::stay : this::close;
          case FATAL_REPLY -> () -> effects.add(Action.END_QUEUE);
          case ALL_SENT -> this::hangUp;
          case SESSION_LOST -> phase == DISMISSED ? this::stay : this::dismiss;
          case CLOSE_REQUEST -> this::closeSession;
        });
  }

  List<Effect> on(Input input, long nanos) {
    nowNanos = nanos;
    return take(
        switch (input) {
          case HANDSHAKE -> () -> enter(Phase.ATTACHING);
          case SESSION_GIVEN_UP -> () -> enter(Phase.AWAITING_EXPIRY);
          case ATTACHED -> () -> enter(toldToMoveNanos.isPresent() ? LEAVING : Phase.SERVING);
          case CLOSE_FRAME -> isAsked() ? this::stay : () -> noteClose(CloseRequest.RECEIVED);
          case LINK_CLOSED ->
              isAsked() && (phase.isAttaching() || (phase.isServing() && is(Fact.HAS_CALLS)))
                  ? () -> noteClose(CloseRequest.ORPHANED)
                  : () -> close(phase.awaitsClientsClose() && is(Fact.HAS_UNSENT_BYTES));
          case TURN -> phase == LEAVING ? this::drainIfDue : this::stay;
          case ALL_ANSWERED -> phase.dropsCalls() ? this::hangUpIfQuiet : this::stay;
          case EVICTED_OWNER -> () -> hangUpNanos.ifPresent(this::fallSilentUntil);
          case WAIT_OVER -> () -> effects.add(Action.FLUSH);
          case STILL_ATTACHING -> this::limitLastCalls;
          case LAST_CALLS_OVER -> this::endSessionIfAsked;
          case STILL_DRAINING -> phase == DRAINING ? this::stopIfBehind : this::stay;
          case CLOSE_OVERDUE ->
              outputEndedNanos.isEmpty() || isAboutToClose() ? this::stay : this::close;
        });
  }

  private List<Effect> take(Runnable transition) {
    effects = new ArrayList<>();
    if (phase != CLOSED) {
      transition.run();
    }
    return effects;
  }

  /** A drain, a limit and a close may come in any order, so a step back is ignored. */
  private void enter(Phase next) {
    phase = next.compareTo(phase) > 0 ? next : phase;
  }

  private void stay() {}

  /** It is served as ever, until the moment suits its client. */
  private void leave() {
    if (toldToMoveNanos.isEmpty() && (phase.isAttaching() || phase.isServing())) {
      toldToMoveNanos = OptionalLong.of(nowNanos);
      effects.add(new After(WAIT_FOR_REQUEST, Input.WAIT_OVER));
      effects.add(new After(WAIT_FOR_LOGIN, Input.WAIT_OVER));
    }
    if (phase.isServing()) {
      enter(LEAVING);
      effects.add(Action.FLUSH);
    }
  }

  private void drainIfDue() {
    boolean needsList =
        is(Fact.HAS_CALLS) && (is(Fact.AWAITS_LIST) || is(Fact.HAS_BACKLOGGED_LIST));
    // kazoo stops for good at a hang-up between the answer to its handshake and the end of SASL.
    boolean needsLogin =
        (isWithin(WAIT_FOR_LOGIN, toldToMoveNanos) && is(Fact.MAY_BEGIN_SASL))
            || (is(Fact.TAKES_HANG_UP_FOR_REFUSAL)
                && (is(Fact.HAS_CALLS) || is(Fact.LOGIN_IS_UNDER_WAY)));
    boolean wantsReply =
        isWithin(WAIT_FOR_REQUEST, toldToMoveNanos)
            && !is(Fact.IS_BORROWED)
            && is(Fact.HAS_UNCONFIRMED_EVENTS);
    if (isAsked() || !(needsList || needsLogin || wantsReply)) {
      drain();
    }
  }

  /** It answers the calls that it has decoded. So one that loses its connection had no effect. */
  private void drain() {
    if (phase.compareTo(DRAINING) < 0 && is(Fact.SERVER_DRAINS) && is(Fact.MAY_KEEP_TORN_FRAME)) {
      effects.add(LOOK_AGAIN);
    }
    enter(DRAINING);
    if (phase == DRAINING && is(Fact.HAS_BACKLOGGED_LIST)) {
      close();
    } else {
      effects.add(Action.DROP_BACKLOG);
      limitLastCalls();
      leave();
    }
  }

  /** The process is about to end, and the frames that the link has must be through by then. */
  private void stopIfBehind() {
    if (is(Fact.HAS_FULL_SHORT_QUEUE)) {
      close();
    } else {
      effects.add(LOOK_AGAIN);
    }
  }

  private void hangUpIfQuiet() {
    if (toldToMoveNanos.isPresent() && hangUpNanos.isEmpty()) {
      boolean needsQuiet =
          is(Fact.HAS_SUBSCRIPTIONS) && !(is(Fact.IS_BORROWED) && is(Fact.KEEPS_WATCHES));
      hangUpNanos = OptionalLong.of(facts.sentNanos() + (needsQuiet ? QUIET : 0));
      if (isWithin(0, hangUpNanos)) {
        effects.add(new After(hangUpNanos.getAsLong() - nowNanos, Input.WAIT_OVER));
      }
    }
    if (!isWithin(0, hangUpNanos)) {
      hangUp();
    }
  }

  /**
   * Replies that the link has taken may be seconds from their client, and only its own close shows
   * that they have come. {@link Liveness} ends that wait as for any link that is not writable.
   */
  private void hangUp() {
    boolean isMoving = phase.dropsCalls() || (phase == CLOSING && toldToMoveNanos.isPresent());
    if (is(Fact.HAS_REPLIED) && (isMoving || is(Fact.SERVER_DRAINS))) {
      enter(HALF_CLOSED);
      effects.add(Action.DROP_BACKLOG);
      endOutput();
    } else {
      closeBetweenFrames(false);
    }
  }

  private void endOutput() {
    outputEndedNanos = OptionalLong.of(outputEndedNanos.orElse(nowNanos));
    effects.add(Action.END_OUTPUT);
    endSessionIfAsked();
  }

  /** Whether its output has ended so lately that its client's close may be on its way. */
  private boolean isAboutToClose() {
    return isWithin(TIME_TO_CLOSE, outputEndedNanos);
  }

  /** It is answered no more, but the hang-up waits wherever its client would misread it. */
  private void dismiss() {
    long lifetimeNanos = Deadlines.lifetime(facts.timeoutMillis());
    long safeNanos = facts.dateNanos() + lifetimeNanos - WARNING - nowNanos;
    long leftNanos = Math.min(safeNanos, facts.heardNanos() + CLEANUP - nowNanos);
    boolean owesAnswer = phase == HALF_CLOSED || (phase.isServing() && is(Fact.HAS_UNANSWERED));
    if (owesAnswer && is(Fact.TAKES_HANG_UP_FOR_REFUSAL) && !is(Fact.LEASE_IS_VALID)) {
      fallSilentUntil(facts.heardNanos() + lifetimeNanos);
    } else if (phase != Phase.SERVING || leftNanos <= 0) {
      close();
    } else {
      hangUpNanos = OptionalLong.of(nowNanos + leftNanos);
      fallSilentUntil(nowNanos + Math.min(MAX_LOOK_UP, leftNanos));
      effects.add(Action.LOOK_UP_EVICTION);
    }
  }

  private void fallSilentUntil(long nanos) {
    enter(DISMISSED);
    effects.addAll(List.of(Action.DROP_BACKLOG, new TimeOutAt(nanos)));
  }

  private void closeSession() {
    enter(CLOSING);
    effects.addAll(List.of(Action.DROP_BACKLOG, Action.END_SESSION_AND_REPLY));
  }

  private void noteClose(CloseRequest next) {
    closeRequest = next;
    limitLastCalls();
  }

  /** C does not wait for its close's reply. Nor does a drain wait for a long batch. */
  private void limitLastCalls() {
    if (closeRequest == CloseRequest.ORPHANED
        || (isAsked() && phase.dropsCalls() && is(Fact.SERVER_DRAINS))) {
      Input next = phase.isAttaching() ? Input.STILL_ATTACHING : Input.LAST_CALLS_OVER;
      effects.add(new After(TIME_FOR_LAST_CALLS, next));
    }
  }

  /** A close that has come is carried out, though its turn never will. */
  private void endSessionIfAsked() {
    if (isAsked()) {
      effects.add(Action.END_SESSION);
    }
  }

  private void abort(Action how) {
    effects.add(how);
    close(phase.awaitsClientsClose());
  }

  private void close() {
    closeBetweenFrames(phase.awaitsClientsClose());
  }

  /**
   * Whatever the reason, a client that would keep a torn frame gets all that its link has been
   * given. It is served no more meanwhile, and its memory counts until it closes.
   */
  private void closeBetweenFrames(boolean givesUp) {
    if (wouldTearFrame()) {
      if (phase.isServing() && is(Fact.HAS_UNANSWERED)) {
        effects.add(Action.COUNT_CUT_OFF);
      }
      fallSilentUntil(lastFrameDueNanos());
      endOutput();
    } else {
      close(givesUp);
    }
  }

  private boolean wouldTearFrame() {
    return (phase.isServing() || phase == DISMISSED)
        && is(Fact.MAY_KEEP_TORN_FRAME)
        && is(Fact.HAS_UNTAKEN_BYTES)
        && lastFrameDueNanos() - nowNanos > 0;
  }

  /** When its session is due. Nothing that it sends after the end of the output puts that off. */
  private long lastFrameDueNanos() {
    long endedNanos = outputEndedNanos.orElse(nowNanos);
    return endedNanos
        + Math.min(0, facts.heardNanos() - endedNanos)
        + Deadlines.lifetime(facts.timeoutMillis());
  }

  /** It gives up if it was waiting for its client to show that it has had every answer. */
  private void close(boolean givesUp) {
    if (givesUp || (phase.isServing() && is(Fact.HAS_UNANSWERED))) {
      effects.add(Action.COUNT_CUT_OFF);
    }
    boolean owesLastReply = !givesUp && phase.compareTo(DRAINING) >= 0;
    effects.add(owesLastReply ? Action.CLOSE_BEHIND_LAST_REPLY : Action.CLOSE);
    enter(CLOSED);
  }

  private boolean is(Fact fact) {
    return facts.holds(fact);
  }

  private boolean isAsked() {
    return closeRequest != CloseRequest.NONE;
  }

  private boolean isWithin(long spanNanos, OptionalLong sinceNanos) {
    return sinceNanos.isPresent() && nowNanos - sinceNanos.getAsLong() < spanNanos;
  }
}
