package io.signalbox.server.session;

import static java.util.Objects.requireNonNull;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Frames;
import io.signalbox.protocol.Handshake;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Invariant;
import io.signalbox.server.expiry.SessionTermination;
import io.signalbox.server.schema.ChangeFeeds;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.watch.FeedReader;
import io.signalbox.server.watch.Watcher;
import io.signalbox.server.write.Batching;
import io.signalbox.server.write.Router;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves one session on one connection. It passes the client's calls to its {@link
 * RequestPipeline}, unless its {@link Watcher} has something to do first. Its {@link StepQueue}
 * keeps replies and events in order.
 */
final class Session {
  private final StoreContext context;
  private final Connection connection;
  private final Lease lease;
  private final WriteGate writeGate;
  private final long id;
  private final Watcher watcher;
  private final StepQueue steps;
  private final RequestPipeline requests;

  private boolean isProving;

  Session(
      StoreContext context,
      Router router,
      FeedReader feedReader,
      Connection connection,
      Lease lease,
      Handshake handshake,
      WriteGate writeGate) {
    boolean isResumed = handshake.sessionId() != 0;
    this.context = context;
    this.connection = connection;
    this.lease = lease;
    this.writeGate = writeGate;
    this.id = lease.session();
    var fence = new ChangeFeeds.Fence(id, lease.epoch());
    this.watcher =
        new Watcher(
            context,
            feedReader,
            connection.registry().watchBudget(),
            new WatchingClient(this, connection, lease, writeGate),
            new Watcher.Identity(fence, lease.previousEpoch(), handshake, lease.timeoutNanos()));
    this.steps = new StepQueue(context, connection, watcher);
    this.requests =
        new RequestPipeline(context, router, connection, lease, watcher, steps, isResumed);
    connection.showWatches(watcher.held(), watcher::delaysEventsThrough);
  }

  /** Picks up where earlier connections left off, at a version that shows this one attached. */
  void start(long version) {
    watcher.start(version, lease::enrolled);
  }

  StepQueue steps() {
    return steps;
  }

  RequestPipeline requests() {
    return requests;
  }

  void noteWatcherBusy() {
    steps.isWatcherBusy = true;
  }

  boolean isReady() {
    return connection.isReady() && !isProving;
  }

  /** Takes the next step, if one is due and may begin. */
  void advance() {
    if (!connection.isOpen()) {
      stopListening();
    }
    if (!connection.isServing()) {
      return;
    }
    if (steps.isWatcherBusy) {
      if (watcher.advance()) {
        proveWhileRestoring();
        return;
      }
      steps.isWatcherBusy = watcher.isBusy();
    }
    if (steps.isIdle() && isReady() && connection.nextCall() instanceof Call call) {
      serve(call);
    }
    if (!steps.isIdle() && connection.isReady() && writeGate.isOpen()) {
      requests.overlap();
    }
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
    if (call.request() instanceof Request.SetWatches piece) {
      if (!watcher.serve(piece)) {
        connection.closeAfterQueued();
        connection.flush();
      }
      return;
    }
    beginBackgroundStep();
    switch (call.request()) {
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
    ErrorCode room = watcher.checkRoomFor(asked);
    if (room == ErrorCode.OK) {
      requests.serve(calls, asked);
    } else if (calls.size() > 1) {
      serve(Batching.firstAlone(calls));
    } else if (!watcher.beginToMakeRoom()) {
      beginBackgroundStep();
      observe(ReadRunner.FRESH, _ -> room, it -> steps.answer(steps.cursor(), Reply.refusal(it)));
    }
  }

  /** As in ZooKeeper, the reply waits until the ephemerals are gone, and follows their events. */
  private void close(Call call) {
    connection.beginClosing();
    watcher.noteClosing();
    SessionTermination.close(
        context,
        id,
        lease.epoch(),
        steps.cursor(),
        closed -> closed.ifPresentOrElse(version -> closed(call, version), connection::close));
  }

  private void closed(Call call, long version) {
    watcher.noteSessionClosed();
    context
        .tail()
        .whenReached(
            version,
            () -> {
              if (connection.isOpen()) {
                watcher.deliver(version);
                connection.closeWith(Frames.reply(call.xid(), version, Reply.EMPTY));
              }
            });
  }

  /** A client sends no ping until it has logged in, so its lease would not last out that wait. */
  private void proveWhileRestoring() {
    if (watcher.isRestoring()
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
    watcher.noteLogin();
    if (!reply.isOk()) {
      context.meters().counter("signalbox.auth.failed").increment();
      connection.closeAfterQueued();
    }
    then.run();
  }

  /** Answers a call that needs nothing of the store. */
  private void refuse(ErrorCode error) {
    steps.answer(steps.cursor(), Reply.refusal(error));
    context.loop().execute(steps::finish);
  }

  private void refuseAndHangUp(ErrorCode error) {
    refuse(error);
    connection.closeAfterQueued();
  }

  private void beginBackgroundStep() {
    Invariant.check(steps.isIdle(), "only reads and writes overlap");
    steps.begin(List.of());
  }

  /** Ends the background step, by looking at the given version or a later one. */
  private <T> void observe(long version, Function<ReadView, T> look, Consumer<T> then) {
    steps.observe(requireNonNull(steps.only()), version, look, then);
  }

  /** A client that has fallen silent may have closed without reading what its machine had taken. */
  private void stopListening() {
    if (context.loop().nowNanos() - connection.heardNanos() < 2 * lease.timeoutNanos() / 3) {
      connection
          .outbox()
          .arrivedThrough()
          .ifPresent(last -> watcher.noteArrived(last, connection.registry()::holdDrain));
    }
    watcher.close();
  }
}
