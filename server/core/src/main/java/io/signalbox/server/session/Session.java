package io.signalbox.server.session;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Frames;
import io.signalbox.protocol.Handshake;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Invariant;
import io.signalbox.server.expiry.SessionTermination;
import io.signalbox.server.limits.WatchBudget;
import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.ChangeFeeds;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.SessionState;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.watch.AbandonedWatches;
import io.signalbox.server.watch.EventKeeper;
import io.signalbox.server.watch.Examination;
import io.signalbox.server.watch.FeedReader;
import io.signalbox.server.watch.KeptLog;
import io.signalbox.server.watch.Resubscription;
import io.signalbox.server.watch.SessionWatches;
import io.signalbox.server.watch.SubscriptionGc;
import io.signalbox.server.watch.TallyKeeper;
import io.signalbox.server.write.Batching;
import io.signalbox.server.write.Router;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one session on one connection. It decides what the session does next: deliver events,
 * {@linkplain Restoration catch up} after a reconnect, drop unused subscriptions, or pass the
 * client's calls to its {@link RequestPipeline}. Each of those is a step in its {@link StepQueue},
 * which keeps replies and events in order.
 */
final class Session implements FeedReader.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);

  /** Bounds the subscriptions that one batch adds or drops. No store finds that too large. */
  static final int MAX_UPKEEP_PATH_CHARS = 64 * 1024;

  private record Found(SessionState state, Resubscription.Page subscriptions) {}

  private final StoreContext context;
  private final Connection connection;
  private final Lease lease;
  private final WriteGate writeGate;
  private final long id;
  private final Handshake handshake;
  private final FeedReader feedReader;
  private final WatchBudget.Share share;
  private final AbandonedWatches abandoned;
  private final SessionWatches watches;
  private final SubscriptionGc subscriptionGc;
  private final GarbageSteps garbageSteps;
  private final TallyKeeper tallyKeeper;
  private final StepQueue steps;
  private final RequestPipeline requests;

  /** The last step that served no reads or writes. */
  private StepQueue.Step backgroundStep;

  /** Null unless its watches are being restored. */
  private @Nullable Restoration restoration;

  private boolean isProving;
  private boolean wasFull;
  private long offeredThrough;

  Session(
      StoreContext context,
      Router router,
      FeedReader feedReader,
      Connection connection,
      Lease lease,
      Handshake handshake,
      WriteGate writeGate) {
    boolean isResumed = handshake.sessionId() != 0;
    this.feedReader = feedReader;
    this.share = connection.registry().watchBudget().newShare(lease.session(), lease.epoch());
    Duration timeout = Duration.ofNanos(lease.timeoutNanos());
    this.abandoned = new AbandonedWatches(context, lease.session(), lease.epoch(), timeout, share);
    this.watches = new SessionWatches(feedReader, this, share);
    this.context = context;
    this.connection = connection;
    connection.showWatches(watches, this::delaysEventsThrough);
    this.lease = lease;
    this.writeGate = writeGate;
    this.id = lease.session();
    this.handshake = handshake;
    this.steps = new StepQueue(context, connection, watches);
    this.requests =
        new RequestPipeline(context, router, connection, lease, watches, steps, isResumed);
    this.tallyKeeper =
        new TallyKeeper(
            context, fence(), lease.previousEpoch(), watches, handshake, lease.timeoutNanos());
    KeptLog keptLog = new KeptLog(share.events(), feedReader);
    this.subscriptionGc =
        new SubscriptionGc(
            id,
            lease.timeoutNanos(),
            new GarbageSteps.ClientProgress(connection),
            writeGate::isSurelyNewest,
            watches,
            keptLog,
            isResumed);
    this.garbageSteps =
        new GarbageSteps(
            context, connection, lease, steps, requests, watches, keptLog, subscriptionGc);
    feedReader.enrol(fence(), this);
    backgroundStep = steps.beginRestoring();
  }

  /** Picks up where earlier connections left off, at a version that shows this one attached. */
  void start(long version) {
    tallyKeeper.noteAttached(version);
    var state = context.tables().sessions().state(id);
    var resubscription =
        new Resubscription(context, fence(), handshake, watches, connection::isOpen, this::resume);
    context
        .readRunner()
        .forHandshakes()
        .read(
            Math.max(version, context.tail().watermark()),
            connection::isOpen,
            at -> new Found(at.get(state), resubscription.firstPage(at)),
            found -> {
              if (found.state.admits(lease.epoch())) {
                lease.enrolled();
                resubscription.accept(found.subscriptions);
              } else {
                dismissed();
              }
            });
  }

  private void resume(List<Watch> subscriptions, long trimmedZxid, long version) {
    share.noteRestored();
    restoration().resume(subscriptions, trimmedZxid, version, tallyKeeper);
    steps.end(backgroundStep, version);
  }

  private Restoration restoration() {
    if (restoration == null) {
      restoration =
          new Restoration(context, connection, lease, handshake, steps, requests, watches);
    }
    return restoration;
  }

  /** Takes the next step, if one is due and may begin. */
  void advance() {
    if (!connection.isOpen()) {
      stopListening();
    }
    if (!connection.isServing()) {
      return;
    }
    tallyKeeper.noteProgress(steps.cursor());
    if (restoration != null && restoration.advance(writeGate::isSurelyNewest)) {
      return;
    }
    if (steps.isIdle() && connection.isReady() && !isProving) {
      beginStep();
    }
    proveWhileRestoring();
    // A session whose steps always overlapped would never get round to anything else.
    if (!steps.isIdle()
        && connection.isReady()
        && writeGate.isOpen()
        && (restoration == null || !restoration.isDue())
        && !garbageSteps.isDue()) {
      requests.overlap();
    }
  }

  @Override
  public boolean offer(Watch watch, Change change, boolean isShared) {
    subscriptionGc.noteLogged(isShared);
    return watches.offer(watch, change, !steps.isIdle());
  }

  @Override
  public int offeredThrough(long version) {
    int waiting = watches.undeliveredCount();
    offeredThrough = version;
    connection.flush();
    return waiting - watches.undeliveredCount();
  }

  /**
   * Restoring watches does not count, since it would begin again if the client left. Nor do events
   * that wait for the client's list of watches.
   */
  private boolean delaysEventsThrough(long version) {
    return watches.hasUndeliveredThrough(version)
        && (steps.isIdle()
            ? feedReader.hasYetToTell(this)
            : !steps.isRestoring() && !steps.awaitsList());
  }

  /** The client will reconnect, and learn from the handshake whether its session is still live. */
  @Override
  public void dismissed() {
    connection.liveness().hangUpSafely();
  }

  private void beginStep() {
    Call call = connection.nextCall();
    if (offeredThrough > steps.cursor()) {
      steps.advanceTo(offeredThrough);
      steps.finish();
    } else if (!beginToRestore()
        && !garbageSteps.begin(call == null, watches.hasUnlisted())
        && call != null
        && (restoration == null || !restoration.holdsUpNextCall())) {
      serve(call);
    }
  }

  private boolean beginToRestore() {
    if (restoration != null && restoration.isOver()) {
      restoration = null;
    }
    return restoration != null && restoration.beginStep();
  }

  private @Nullable Request nextRequest() {
    return connection.nextCall() instanceof Call call ? call.request() : null;
  }

  private void serve(Call call) {
    if (call.request() instanceof Request.Write && !writeGate.isOpen()) {
      holdWrite();
      return;
    }
    if (call.request() instanceof Request.Read || call.request() instanceof Request.Write) {
      serve(requests.nextBatch());
      return;
    }
    if (call.request() instanceof Request.SetWatches piece
        && checkRoomFor(Examination.watchesOf(piece)) == ErrorCode.OK) {
      restoration().serve(piece);
      return;
    }
    beginBackgroundStep();
    switch (call.request()) {
      // No client heeds an error here, and it must not wait for events that will never come.
      case Request.SetWatches _ -> refuseAndHangUp(ErrorCode.BAD_ARGUMENTS);
      case Request.Close _ -> close(call);
      case Request.Proof proof -> prove(proof, steps::finish);
      case Request.WhoAmI _ ->
          observe(
              ReadRunner.FRESH,
              _ -> connection.login().whoAmI(),
              ids -> steps.answer(steps.cursor(), ids));
      case Request.Malformed _ -> refuse(ErrorCode.MARSHALLING_ERROR);
      case Request.Reconfig _ -> refuse(ErrorCode.RECONFIG_DISABLED);
      default -> refuseAndHangUp(ErrorCode.UNIMPLEMENTED);
    }
  }

  /** The refusal's zxid is from this connection, so the client's next handshake is not suspect. */
  private void holdWrite() {
    if (!writeGate.hold()) {
      beginBackgroundStep();
      refuseAndHangUp(ErrorCode.CONNECTION_LOSS);
    }
  }

  private void serve(List<Call> calls) {
    List<Watch> asked = RequestPipeline.watchesAskedFor(calls);
    ErrorCode room = checkRoomFor(asked);
    if (room == ErrorCode.OK) {
      requests.serve(calls, asked);
    } else if (calls.size() > 1) {
      serve(Batching.firstAlone(calls));
    } else if (!garbageSteps.beginToUnsubscribe()) {
      beginBackgroundStep();
      observe(ReadRunner.FRESH, _ -> room, it -> steps.answer(steps.cursor(), Reply.refusal(it)));
    }
  }

  private ErrorCode checkRoomFor(List<Watch> asked) {
    ErrorCode room = watches.checkRoomFor(asked, context.settings().limits().watches());
    if (room == ErrorCode.BAD_ARGUMENTS && !wasFull) {
      wasFull = true;
      LOG.warn(
          "Session 0x{} has all the watches that session.max-watches allows", Long.toHexString(id));
    }
    return room;
  }

  /** As in ZooKeeper, the reply waits until the ephemerals are gone, and follows their events. */
  private void close(Call call) {
    connection.beginClosing();
    tallyKeeper.close(false);
    feedReader.withdraw(fence());
    SessionTermination.close(
        context,
        id,
        lease.epoch(),
        steps.cursor(),
        closed -> closed.ifPresentOrElse(version -> closed(call, version), connection::close));
  }

  private void closed(Call call, long version) {
    abandoned.noteClosed();
    context
        .tail()
        .whenReached(
            version,
            () -> {
              if (connection.isOpen()) {
                watches.deliver(version, connection::tell);
                connection.closeWith(Frames.reply(call.xid(), version, Reply.EMPTY));
              }
            });
  }

  /** A client sends no ping until it has logged in, so its lease would not last out that wait. */
  private void proveWhileRestoring() {
    if (steps.isRestoring()
        && !isProving
        && connection.isReady()
        && nextRequest() instanceof Request.Proof proof) {
      prove(proof, connection::flush);
    }
  }

  private void prove(Request.Proof proof, Runnable then) {
    isProving = true;
    connection
        .login()
        .answer(
            proof,
            context.loop(),
            Duration.ofNanos(lease.timeoutNanos()),
            connection::isOpen,
            reply -> reply.ifPresentOrElse(it -> proved(it, then), connection::close));
  }

  private void proved(Reply reply, Runnable then) {
    isProving = false;
    connection.answer(0, reply);
    if (restoration != null) {
      restoration.noteLogin();
    }
    if (!reply.isOk()) {
      context.meters().counter("signalbox.auth.failed").increment();
      connection.closeAfterQueued();
    }
    then.run();
  }

  /** Answers a call that needs nothing of the store. */
  private void refuse(ErrorCode error) {
    if (nextRequest() instanceof Request.SetWatches) {
      connection.answer(restoration().knownZxid(), Reply.refusal(error));
    } else {
      steps.answer(steps.cursor(), Reply.refusal(error));
    }
    context.loop().execute(steps::finish);
  }

  private void refuseAndHangUp(ErrorCode error) {
    refuse(error);
    connection.closeAfterQueued();
  }

  private ChangeFeeds.Fence fence() {
    return new ChangeFeeds.Fence(id, lease.epoch());
  }

  private void beginBackgroundStep() {
    Invariant.check(steps.isIdle(), "only reads and writes overlap");
    backgroundStep = steps.begin(List.of());
  }

  /** Ends the background step, by looking at the given version or a later one. */
  private <T> void observe(long version, Function<ReadView, T> look, Consumer<T> then) {
    steps.observe(backgroundStep, version, look, then);
  }

  /** A client that has fallen silent may have closed without reading what its machine had taken. */
  private void noteArrivedEvents() {
    if (context.loop().nowNanos() - connection.heardNanos() < 2 * lease.timeoutNanos() / 3) {
      var keeper = new EventKeeper(context, fence(), () -> true);
      Supplier<Runnable> pending = connection.registry()::holdDrain;
      connection
          .outbox()
          .arrivedThrough()
          .ifPresent(last -> keeper.noteArrived(last, watches, steps.cursor(), pending));
    }
  }

  private void stopListening() {
    if (restoration != null) {
      restoration.close();
    }
    noteArrivedEvents();
    tallyKeeper.close(true);
    watches.close();
    share.events().keep(0);
    share.copies().keep(0);
    abandoned.begin();
    feedReader.withdraw(fence());
  }
}
