package io.signalbox.server.session;

import static java.util.Objects.requireNonNull;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Handshake;
import io.signalbox.protocol.Reply;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.server.audit.ConnectionAudit;
import io.signalbox.server.auth.Login;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.limits.ClientAccount;
import io.signalbox.server.report.ClientStats;
import io.signalbox.server.report.ConnectedSession;
import io.signalbox.server.report.SessionQuery;
import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.LogPosition;
import io.signalbox.server.watch.HeldWatches;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One client's link: the calls that wait for its session, and the frames that wait in its {@link
 * Outbox}. It answers pings itself, in their turn unless the client is out of {@link Patience}.
 *
 * <p>Both queues are bounded. Calls that find the inbox full wait in the {@link Backlog}. The
 * session takes no step while anything is unsent, so a client that never reads gets no service and
 * in the end expires.
 */
final class Connection implements Link.Receiver {
  private enum State {
    NEW,
    GREETED,
    SERVING,
    /** It has asked for its session to end, and waits only to be told that it has. */
    CLOSING,
    CLOSED
  }

  private final Loop loop;
  private final ConnectionRegistry registry;
  private final Link link;
  private final ServerSettings settings;
  private final BiConsumer<Connection, Handshake> greeter;
  private final Deque<Waiting> inbox = new ArrayDeque<>(2);
  private final Backlog backlog;
  private final ClientAccount account;
  private final Outbox outbox;
  private final ClientLibrary library = new ClientLibrary();
  private final Liveness liveness;
  private final EarlyWelcome earlyWelcome;
  private final long openedNanos;
  private State state = State.NEW;
  private @Nullable Login login;
  private @Nullable ConnectionAudit audit;
  private @Nullable Lease lease;
  private Runnable onChange = () -> {};
  private LongPredicate delaysEventsThrough = _ -> false;
  private long waitingBytes;
  private boolean processScheduled;
  private OptionalLong pingedNanos = OptionalLong.empty();
  private boolean retiring;

  /** It takes no more calls, and its client has yet to show that it has had every answer. */
  private boolean awaitsClientsClose;

  /** Whether its last call is a login or a list of watches, behind which even C pings. */
  private boolean isSettingUp;

  private long receivedFrames;
  private long receivedCalls;
  private HeldWatches watches = HeldWatches.NONE;

  Connection(
      ConnectionRegistry registry,
      Link link,
      ServerSettings settings,
      BiConsumer<Connection, Handshake> greeter) {
    this.loop = registry.loop();
    this.registry = registry;
    this.link = link;
    this.settings = settings;
    this.greeter = greeter;
    this.backlog = new Backlog(loop, link);
    this.account = new ClientAccount(registry.buffers(), this::evict);
    this.openedNanos = loop.nowNanos();
    this.outbox = new Outbox(loop, link, openedNanos);
    this.liveness = new Liveness(this, link, outbox, library);
    this.earlyWelcome = new EarlyWelcome(this, outbox);
    registry.add(this);
  }

  @Override
  public void onFrame(ByteBuffer frame) {
    receivedFrames++;
    switch (state) {
      case NEW -> {
        liveness.noteFrame();
        state = State.GREETED;
        login = new Login(settings.secrets(), link);
        audit = new ConnectionAudit(settings.audit(), login);
        Handshake.decode(frame).ifPresentOrElse(this::greet, this::close);
      }
      case GREETED, SERVING -> receive(frame);
      case CLOSING, CLOSED -> liveness.noteFrame();
    }
  }

  private void greet(Handshake handshake) {
    library.noteHandshake(handshake);
    greeter.accept(this, handshake);
  }

  private void receive(ByteBuffer frame) {
    if (Call.isPing(frame)) {
      liveness.notePing(hasCalls() && !isSettingUp);
      outbox.owePong(receivedCalls, heardNanos());
      pingedNanos = OptionalLong.of(heardNanos());
    } else {
      receiveCall(frame);
    }
    recount();
    // Calls that came together are served together, so the session hears of them after the last.
    if (!processScheduled) {
      processScheduled = true;
      loop.execute(this::process);
    }
  }

  private void receiveCall(ByteBuffer frame) {
    liveness.noteFrame();
    receivedCalls++;
    isSettingUp = Call.isWatchList(frame) || Call.isAuth(frame);
    if (retiring) {
      // It is dropped, but still renews the lease that the answers ahead of it need.
    } else if (backlog.isEmpty() && hasRoom(frame.remaining())) {
      enter(frame, heardNanos());
    } else {
      backlog.add(frame, heardNanos());
    }
  }

  private boolean hasRoom(int frameBytes) {
    return (inbox.isEmpty() || registry.hasRoomInInbox(inbox.size(), waitingBytes))
        && registry.decoding().admits(this, frameBytes);
  }

  private void enter(ByteBuffer frame, long sinceNanos) {
    registry.decoding().decode(frame).ifPresentOrElse(call -> enter(call, sinceNanos), this::close);
  }

  private void enter(Call call, long sinceNanos) {
    liveness.noteCall(call);
    library.noteCall(call);
    inbox.add(new Waiting(call, heardNanos(), sinceNanos));
    waitingBytes += call.weightBytes();
    registry.noteWaiting(call.weightBytes());
  }

  /** Acts on a sign of life. */
  private void process() {
    processScheduled = false;
    if (state == State.SERVING) {
      lease().renewIfDue();
      flush();
    } else if (state == State.GREETED) {
      earlyWelcome.answerLogins();
    }
  }

  @Override
  public void onWritable() {
    flush();
  }

  @Override
  public void onBuffersChanged() {
    if (state == State.NEW) {
      // It has buffered Link.GRAIN_BYTES or more, and no handshake is that long.
      registry.buffers().noteOversizedHandshake();
      close();
    } else {
      recount();
    }
  }

  @Override
  public void onFrameRefused(int length) {
    registry.noteTooLong(link.peer(), length);
  }

  /** Reports its memory to the budget, which may then close this connection or another. */
  void recount() {
    // Events that wait only for the lease of a quiet client are not that client's fault.
    boolean isHeldUp = outbox.isEmpty() || !link.isWritable();
    account.hold(
        link.unfinishedBytes(),
        backlog.heldBytes() + waitingBytes,
        outbox.bytes() + (isHeldUp ? watches.undeliveredBytes() : 0),
        link.unsentBytes());
  }

  ClientAccount account() {
    return account;
  }

  ConnectionRegistry registry() {
    return registry;
  }

  private void evict() {
    link.abort();
    close();
  }

  @Override
  public void onClosed() {
    awaitsClientsClose &= link.unsentBytes() > 0;
    close();
  }

  EarlyWelcome earlyWelcome() {
    return earlyWelcome;
  }

  /**
   * Begins to serve, with the answer to the handshake unless that has gone.
   *
   * @param changed runs whenever there may be a step for the session to take, and on closing
   */
  void admit(Lease granted, ByteBuffer answer, Runnable changed) {
    state = State.SERVING;
    lease = granted;
    onChange = changed;
    liveness.admit(granted);
    if (!earlyWelcome.wasSent()) {
      outbox.add(answer);
    }
    lease().renewIfDue();
    flush();
  }

  boolean isOpen() {
    return state != State.CLOSED;
  }

  boolean isServing() {
    return state == State.SERVING;
  }

  boolean takesCalls() {
    return isServing() && !retiring;
  }

  /** Whether all that was queued has gone out, and the client is keeping up. */
  boolean isReady() {
    return state == State.SERVING && outbox.isEmpty() && link.isWritable();
  }

  Liveness liveness() {
    return liveness;
  }

  long heardNanos() {
    return liveness.heardNanos();
  }

  long processedNanos() {
    return liveness.processedNanos();
  }

  Login login() {
    return requireNonNull(login, "there has been no handshake");
  }

  ConnectionAudit audit() {
    return requireNonNull(audit, "there has been no handshake");
  }

  private Lease lease() {
    return requireNonNull(lease, "it has no session yet");
  }

  /** When its last ping came. */
  OptionalLong pingedNanos() {
    return pingedNanos;
  }

  boolean hasCalls() {
    return !inbox.isEmpty() || !backlog.isEmpty();
  }

  /** Whether the client may be waiting for a reply, or for the answer to its handshake. */
  boolean owesAnswer() {
    return isServing()
        && (awaitsClientsClose || hasCalls() || outbox.hasReply() || outbox.sentFrames() == 0);
  }

  Backlog backlog() {
    return backlog;
  }

  /** The oldest unanswered call, given that there is one. */
  Waiting oldest() {
    return inbox.getFirst();
  }

  /** How many unanswered calls have been decoded. */
  int callCount() {
    return inbox.size();
  }

  /** Those calls, oldest first, less the first few. */
  Iterator<Call> callsAfter(int skipped) {
    return Waiting.callsAfter(skipped, inbox);
  }

  /** The oldest unanswered call, or null. */
  @Nullable Call nextCall() {
    return inbox.isEmpty() ? null : inbox.getFirst().call();
  }

  /** Queues the reply to the oldest unanswered call. */
  void answer(long zxid, Reply reply) {
    Waiting answered = inbox.remove();
    waitingBytes -= answered.call().weightBytes();
    if (isOpen()) {
      registry.noteWaiting(-answered.call().weightBytes());
      audit().answered(answered.call(), zxid, reply);
    }
    registry.noteAnswered(answered.call().request(), reply, answered.sinceNanos());
    account.noteReply(reply.body().length);
    Reply adapted = library.adapt(answered.call().request(), reply);
    outbox.addReply(answered.call().xid(), zxid, adapted, answered.arrivedNanos());
  }

  Outbox outbox() {
    return outbox;
  }

  /** Queues an event, if the client may read its node, and tells whether it may. */
  boolean tell(Change change) {
    boolean isVisible = registry.isVisible(change, login().credentials());
    if (isVisible) {
      outbox.addEvent(library.event(change), new LogPosition.At(change.zxid(), change.ordinal()));
    }
    return isVisible;
  }

  /** Closes once all that is queued has gone out. */
  void closeAfterQueued() {
    outbox.addEnd();
  }

  /** Sends what the lease allows, and lets the session go on. */
  void flush() {
    if (state != State.SERVING) {
      return;
    }
    liveness.noteFlushing();
    long sentReplies = outbox.sentReplies();
    boolean hasEnded = !awaitsClientsClose && liveness.allowsFrame() && outbox.sendCovered(lease());
    if (outbox.sentReplies() > sentReplies) {
      liveness.noteServed();
    }
    // Events that wait for a silent client's lease are no reason to stay: its next server has them.
    if (hasEnded || (retiring && inbox.isEmpty() && !outbox.hasReply())) {
      hangUp();
    }
    while (!backlog.isEmpty() && hasRoom(backlog.oldestBytes())) {
      long sinceNanos = backlog.oldestArrivalNanos();
      enter(backlog.remove(), sinceNanos);
    }
    recount();
    onChange.run();
    answerPings();
  }

  /**
   * A client that gets an answer to a ping takes its watches for up to date. So the answer waits
   * for the events from before the heartbeat that covers it. If those take long, the client hears
   * nothing and tries another server.
   */
  private void answerPings() {
    if (state == State.SERVING
        && outbox.owesPong()
        && lease().allowsFrameAt(loop.nowNanos())
        && !delaysEventsThrough.test(lease().heartbeatVersion())
        && liveness.allowsFrame()) {
      outbox.sendCoveredPongs(lease(), false);
      // One that goes ahead is to keep the client here, where no event may be stuck.
      if (outbox.owesPong()
          && liveness.cannotWaitForPong()
          && !delaysEventsThrough.test(Long.MAX_VALUE)) {
        outbox.sendCoveredPongs(lease(), true);
      }
    }
  }

  /**
   * Takes no more calls, answers what is in its inbox, and closes. So a request that loses its
   * connection this way has had no effect.
   */
  void retire() {
    retiring = true;
    backlog.clear();
    // An answer to its handshake would start kazoo's SASL, in which a hang-up stops it for good.
    if (state == State.NEW || (state == State.GREETED && !earlyWelcome.wasSent())) {
      close();
    }
    flush();
  }

  /**
   * @param delaysEvents tells whether events through a version are waiting for this server
   */
  void showWatches(HeldWatches held, LongPredicate delaysEvents) {
    watches = held;
    delaysEventsThrough = delaysEvents;
  }

  boolean matches(SessionQuery query) {
    return isServing()
        && (query.ids().contains(lease().session())
            || query.watches().stream().anyMatch(watches::holds));
  }

  ConnectedSession describeSession(SessionQuery query) {
    return new ConnectedSession(
        lease().session(),
        lease().epoch(),
        link.peer().toString(),
        login().credentials().provenNames(),
        (loop.nowNanos() - openedNanos) / 1_000_000,
        (loop.nowNanos() - heardNanos()) / 1_000_000,
        inbox.size() + backlog.frames(),
        watches.count(),
        query.listsWatches()
            ? watches.held().limit(SessionQuery.MAX_LISTED).toList()
            : query.watches().stream().filter(watches::holds).toList());
  }

  ClientStats.Client describe() {
    return new ClientStats.Client(
        link.peer(),
        lease == null ? 0 : lease().session(),
        backlog.isReading(),
        inbox.size(),
        backlog.frames(),
        receivedFrames,
        outbox.sentFrames(),
        watches.count());
  }

  /** Stops listening and renewing, and waits for {@link #closeWith}. */
  void beginClosing() {
    state = State.CLOSING;
    awaitsClientsClose = true;
    backlog.clear();
  }

  /** Sends what is queued, and a last frame that says the session is over. That needs no lease. */
  void closeWith(ByteBuffer frame) {
    outbox.sendAll(frame);
    hangUp();
  }

  /**
   * Replies that the link has taken may be seconds from their client, and only its own close shows
   * that they have come. Meanwhile its memory counts and its lease is renewed, as ever. {@link
   * Liveness} ends that wait as for any link that is not writable.
   */
  private void hangUp() {
    if (isOpen() && outbox.answeredZxid() > 0 && (retiring || registry.isDraining())) {
      retiring = true;
      awaitsClientsClose = true;
      backlog.clear();
      outbox.endOutput();
    } else {
      awaitsClientsClose = false;
      close();
    }
  }

  void closeIfOverdue() {
    if (outbox.isCloseOverdue()) {
      close();
    }
  }

  void close() {
    if (state != State.CLOSED) {
      if (awaitsClientsClose || owesAnswer()) {
        registry.noteCallsCutOff();
      }
      boolean owesLastReply = !awaitsClientsClose && (retiring || state == State.CLOSING);
      state = State.CLOSED;
      liveness.close();
      backlog.clear();
      registry.remove(this);
      inbox.forEach(waiting -> registry.noteWaiting(-waiting.call().weightBytes()));
      inbox.forEach(waiting -> audit().abandoned(waiting.call()));
      account.close();
      if (link.unsentBytes() <= 2 * Link.MAX_UNSENT_BYTES || owesLastReply) {
        link.close();
      } else {
        // A closed link would keep these bytes, and no budget would count them.
        link.abort();
      }
      onChange.run();
    }
  }
}
