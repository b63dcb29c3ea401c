package io.signalbox.server.lifecycle;

import io.signalbox.protocol.Call;
import io.signalbox.server.serve.Check;
import io.signalbox.server.serve.Connection;
import io.signalbox.server.serve.Hold;
import java.util.List;

/**
 * What a server finds out while a client sends nothing, though replies or events are waiting for
 * it. It lasts until that client's next frame.
 *
 * <p>Only a client's own frames may keep its ephemerals. So a session that turns out to own none
 * may live by the frames that its machine takes, and creates none until it speaks again.
 *
 * <p>An owner's replies stop with its lease. Some clients then ping, because they hear nothing, and
 * others never do, and are hung up on. Only a lull tells them apart. If the owner's batch cannot
 * end within the lease anyway, that lull begins early, so that the hang-up leaves time to come back
 * (journal/decisions/sessions/a-lull-tells-clients-apart.md).
 */
final class ClientSilence implements Check {
  /** Fewer looks that found new replies may only have met the ends of a stall. */
  private static final int MIN_LOOKS_FOR_PACE = 3;

  private enum State {
    /** It has not been looked up. It cannot be while a call creates an ephemeral. */
    UNKNOWN,
    LOOKING,
    OWNS_NOTHING,
    OWNS,
    /** It owns or creates an ephemeral, and is sent nothing. */
    LULL
  }

  private final Connection connection;
  private State state = State.UNKNOWN;
  private long lookedNanos;
  private long answeredCalls;
  private int looksWithReplies;
  private long leastNanosPerCall = Long.MAX_VALUE;

  ClientSilence(Connection connection) {
    this.connection = connection;
    this.lookedNanos = connection.nowNanos();
    this.answeredCalls = connection.answeredCalls();
  }

  /** Does nothing if that has been done, or cannot be. The task runs if it owns nothing. */
  void lookUpOwnership(Runnable ownsNothing) {
    if (state == State.UNKNOWN && !Ownership.anyCreatesEphemeral(connection.calls())) {
      enter(State.LOOKING);
      connection
          .serving
          .context()
          .readRunner()
          .read(
              connection.handler().version(),
              connection::isOpen,
              view -> Ownership.ownsAny(connection.lease().session(), view),
              owns -> {
                state = owns ? State.OWNS : State.OWNS_NOTHING;
                if (!owns) {
                  ownsNothing.run();
                }
              });
    }
  }

  private void enter(State next) {
    state = next;
    connection.holdFor(Hold.SILENCE, this);
  }

  @Override
  public int admit(List<Call> calls) {
    return Ownership.countBeforeEphemeral(calls);
  }

  @Override
  public boolean admitsSecond(Call first, Call second) {
    return false;
  }

  boolean ownsNothing() {
    return state == State.OWNS_NOTHING;
  }

  boolean owns() {
    return state == State.OWNS;
  }

  boolean isLull() {
    return state == State.LULL;
  }

  /** Keeps the best pace at which calls were answered between two looks. */
  void notePace(long nowNanos) {
    long calls = connection.answeredCalls() - answeredCalls;
    if (calls > 0) {
      looksWithReplies++;
      leastNanosPerCall = Math.min(leastNanosPerCall, (nowNanos - lookedNanos) / calls);
    }
    answeredCalls += calls;
    lookedNanos = nowNanos;
  }

  /** Given that it has tried to {@link #lookUpOwnership}. */
  void beginLullUnlessDoneIn(long nanos) {
    int calls = connection.callCount() + connection.backloggedFrames();
    if ((state == State.OWNS || state == State.UNKNOWN)
        && looksWithReplies >= MIN_LOOKS_FOR_PACE
        && calls * leastNanosPerCall > nanos) {
      enter(State.LULL);
    }
  }
}
