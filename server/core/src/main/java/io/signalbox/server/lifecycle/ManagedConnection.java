package io.signalbox.server.lifecycle;

import static java.util.Objects.requireNonNull;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Handshake;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Link;
import io.signalbox.server.expiry.SessionTermination;
import io.signalbox.server.lifecycle.ConnectionState.Action;
import io.signalbox.server.lifecycle.ConnectionState.CloseRequest;
import io.signalbox.server.lifecycle.ConnectionState.Effect;
import io.signalbox.server.serve.Connection;
import io.signalbox.server.serve.Deadlines;
import io.signalbox.server.serve.Ending;
import io.signalbox.server.serve.Hold;
import io.signalbox.server.serve.Phase.Input;
import io.signalbox.server.serve.Session;
import io.signalbox.server.tenants.Enforcer;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.watch.Watcher;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A {@link Connection} that feeds its {@link ConnectionState}, and carries out the effects. */
final class ManagedConnection extends Connection implements ConnectionState.Facts {
  private final Liveness liveness;
  private final ConnectionRegistry registry;
  private final Enforcer enforcer;
  private final BiConsumer<ManagedConnection, Handshake> greeter;
  private final ClientProfile profile = new ClientProfile(this);
  private final ConnectionState state = new ConnectionState(this);

  /** Null until it is admitted. */
  private @Nullable Watcher watcher;

  /** Whether a request that arrived at some time may be answered before it is admitted. */
  private LongPredicate coversEarly = _ -> false;

  ManagedConnection(
      ConnectionRegistry registry,
      Heartbeats heartbeats,
      Enforcer enforcer,
      Link link,
      BiConsumer<ManagedConnection, Handshake> greeter) {
    super(registry.serving(), link);
    this.registry = registry;
    this.greeter = greeter;
    this.enforcer = enforcer;
    this.liveness = new Liveness(heartbeats, this, link);
    registry.add(this);
  }

  @Override
  public Liveness lease() {
    return liveness;
  }

  ClientProfile profile() {
    return profile;
  }

  private Watcher watcher() {
    return requireNonNull(watcher, "it has no session yet");
  }

  @Override
  protected void greet(Handshake handshake) {
    greeter.accept(this, handshake);
  }

  /** Answers the handshake while its {@link SessionAttach} is being committed. */
  void welcomeEarly(ByteBuffer answer, int timeoutMillis, LongPredicate covers) {
    coversEarly = covers;
    addWelcome(answer);
    sendWithoutLease(nowNanos());
    // Its client now waits as for any reply, and may be in a login that a hang-up would end.
    liveness.closeAt(nowNanos() + Deadlines.lifetime(timeoutMillis));
    answerEarly();
  }

  /** kazoo waits no longer for a plain login, which shows no data. One that fails has to wait. */
  @Override
  protected void answerEarly() {
    while (nextCall() instanceof Call call
        && call.request() instanceof Request.Auth auth
        && !owesPong()
        && coversEarly.test(oldestArrivalNanos())
        && foresee(auth)) {
      answer(0, Reply.EMPTY);
      sendWithoutLease(nowNanos());
    }
  }

  /** Begins to serve, with the answer to the handshake unless that has gone. */
  void admit(Session session, ByteBuffer answer) {
    if (!wasWelcomed()) {
      addWelcome(answer);
    }
    setHandler(session);
    watcher = session.watcher();
    coversEarly = _ -> false;
    on(Input.ATTACHED);
    profile.showWatches(watcher().held());
    enforcer.noteAdmitted(this);
    flush();
  }

  /** Says that the session is over, in answer to the handshake, and closes. */
  void refuse(ByteBuffer answer) {
    addWelcome(answer);
    sendWithoutLease(nowNanos());
    end(Ending.ALL_SENT);
  }

  @Override
  protected void noteLogin() {
    enforcer.noteLogin(this);
  }

  @Override
  public void onClosed() {
    on(Input.LINK_CLOSED);
  }

  @Override
  public void onFrameRefused(int length) {
    registry.noteTooLong(link.peer(), length);
  }

  @Override
  public boolean hasAskedToClose() {
    return state.closeRequest() != CloseRequest.NONE;
  }

  @Override
  protected long takenBytes() {
    return state.closeRequest() == CloseRequest.ORPHANED ? 0 : sentBytes() - link.untakenBytes();
  }

  @Override
  public boolean holds(ConnectionState.Fact fact) {
    return switch (fact) {
      case WAS_WELCOMED -> wasWelcomed();
      case HAS_REPLIED -> answeredZxid() > 0;
      case HAS_CALLS -> hasCalls();
      case HAS_UNANSWERED -> hasUnanswered();
      case HAS_UNSENT_BYTES -> link.unsentBytes() > 0;
      case HAS_UNTAKEN_BYTES -> link.untakenBytes() > 0;
      case HAS_BACKLOGGED_LIST -> hasBackloggedWatchList();
      case AWAITS_LIST -> watcher().awaitsList();
      case HAS_SUBSCRIPTIONS -> watcher().hasSubscriptions();
      case HAS_UNCONFIRMED_EVENTS -> callCount() == 0 && watcher().hasEventsAfterLastReply();
      case IS_BORROWED -> link.place() == Link.Place.BORROWED;
      case SERVER_DRAINS -> registry.isDraining();
      case LEASE_IS_VALID -> liveness.isValidAt(nowNanos());
      case MAY_BEGIN_SASL -> receivedFrames() == 1 && login().offersSasl();
      case LOGIN_IS_UNDER_WAY -> login().isUnderWay();
      case TAKES_HANG_UP_FOR_REFUSAL -> traits().takesHangUpForRefusal();
      case MAY_KEEP_TORN_FRAME -> traits().mayKeepTornFrame();
      case HAS_FULL_SHORT_QUEUE -> traits().needsShortQueue() && link.unsentBytes() > 0;
      case KEEPS_WATCHES -> traits().keepsWatches();
    };
  }

  @Override
  public long dateNanos() {
    return liveness.dateNanos();
  }

  @Override
  public int timeoutMillis() {
    return liveness.timeoutMillis();
  }

  @Override
  public void end(Ending reason) {
    perform(state.end(reason, nowNanos()));
  }

  @Override
  public void on(Input input) {
    perform(state.on(input, nowNanos()));
  }

  private void perform(List<Effect> effects) {
    setPhase(state.phase());
    for (Effect effect : effects) {
      switch (effect) {
        case ConnectionState.After(long nanos, Input input) ->
            serving.loop().schedule(Duration.ofNanos(nanos), () -> on(input));
        case ConnectionState.TimeOutAt(long nanos) -> liveness.closeAt(nanos);
        case Action.FLUSH -> flush();
        case Action.DROP_BACKLOG -> dropBacklog();
        case Action.END_QUEUE -> addEnd();
        case Action.END_OUTPUT -> link.endOutput();
        case Action.LOOK_UP_EVICTION -> lookUpEviction();
        case Action.END_SESSION -> endSession(_ -> {});
        case Action.END_SESSION_AND_REPLY -> {
          watcher().noteClosing();
          endSession(it -> it.ifPresentOrElse(this::answerClose, () -> end(Ending.CUT_OFF)));
        }
        case Action.COUNT_CUT_OFF -> registry.noteCallsCutOff();
        case Action.RESET -> {
          link.resetAtClose();
          link.abort();
        }
        case Action.ABORT -> link.abort();
        // A closed link would keep more, and no budget would count it.
        case Action.CLOSE -> close(2 * Link.MAX_UNSENT_BYTES);
        case Action.CLOSE_BEHIND_LAST_REPLY -> close(Long.MAX_VALUE);
      }
    }
  }

  private void lookUpEviction() {
    serving
        .context()
        .readRunner()
        .read(
            ReadRunner.FRESH,
            this::isOpen,
            view -> Ownership.isEvictedOwner(liveness.session(), view),
            isEvicted -> {
              if (isEvicted) {
                on(Input.EVICTED_OWNER);
              } else {
                end(Ending.TIMED_OUT);
              }
            });
  }

  /** Ends the session, unless it has moved. Only the first call counts, and is told the outcome. */
  private void endSession(Consumer<OptionalLong> ended) {
    if (watcher != null && !isHeldFor(Hold.SESSION_END)) {
      holdFor(Hold.SESSION_END);
      Runnable release = registry.holdDrain();
      SessionTermination.close(
          serving.context(),
          liveness.session(),
          liveness.epoch(),
          handler().version(),
          ended.andThen(_ -> release.run()));
    }
  }

  /** As in ZooKeeper, this follows the ephemerals' events. It needs no lease. */
  private void answerClose(long version) {
    watcher().noteSessionClosed();
    Runnable answer =
        () -> {
          if (isOpen() && !lacksLogin() && !watcher().deliverLast(version)) {
            end(Ending.CUT_OFF);
          } else if (isOpen()) {
            replyToOldest(version, Reply.EMPTY, nowNanos());
            sendWithoutLease(nowNanos());
            end(Ending.ALL_SENT);
          }
        };
    serving.context().tail().whenReached(version, answer);
  }

  private void close(long maxUnsentBytes) {
    liveness.noteClosed();
    timeUnanswered();
    dropBacklog();
    registry.remove(this);
    while (callCount() > 0) {
      audit().abandoned(removeOldest());
    }
    setLimiter(null);
    closeAccount();
    if (link.unsentBytes() <= maxUnsentBytes) {
      link.close();
    } else {
      link.abort();
    }
    if (hasAskedToClose()) {
      endSession(_ -> {});
    }
    if (watcher != null) {
      watcher.close();
    }
  }
}
