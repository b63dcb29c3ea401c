package io.signalbox.server.session;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Handshake;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.schema.ChangeFeeds.Fence;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.session.StepQueue.Step;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.watch.CatchUp;
import io.signalbox.server.watch.EventKeeper;
import io.signalbox.server.watch.Examination;
import io.signalbox.server.watch.ListEnd;
import io.signalbox.server.watch.SessionWatches;
import io.signalbox.server.watch.TallyKeeper;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The steps that give a reconnected client's watches what they have missed: the catch-up, and the
 * pieces of its list. A session has one only until it {@linkplain #isOver is over}, and again if a
 * piece comes later.
 */
final class Restoration {
  private final StoreContext context;
  private final Connection connection;
  private final Lease lease;
  private final Handshake handshake;
  private final StepQueue steps;
  private final RequestPipeline requests;
  private final SessionWatches watches;
  private final CatchUp catchUp;

  /** Null unless a watch of an earlier connection has yet to be listed or ruled out. */
  private @Nullable ListEnd listEnd;

  /** A piece has been examined. As in ZooKeeper, its events go ahead of its reply. */
  private boolean owesReply;

  /** The version at which the list showed that it cannot be served, until that is acted on. */
  private long lostTrackAt;

  Restoration(
      StoreContext context,
      Connection connection,
      Lease lease,
      Handshake handshake,
      StepQueue steps,
      RequestPipeline requests,
      SessionWatches watches) {
    this.context = context;
    this.connection = connection;
    this.lease = lease;
    this.handshake = handshake;
    this.steps = steps;
    this.requests = requests;
    this.watches = watches;
    this.catchUp = new CatchUp(context, lease.session(), watches);
  }

  /**
   * The subscriptions have named this loop's feed since the version, so the session needs its log
   * only for what came before.
   */
  void resume(List<Watch> subscriptions, long trimmedZxid, long version, TallyKeeper tallies) {
    catchUp.add(subscriptions, Math.max(0, handshake.lastZxidSeen()), version, trimmedZxid);
    if (watches.hasUnlisted()) {
      var client = new ListingClient(connection, this::knownZxid);
      listEnd =
          new ListEnd(
              context,
              client,
              watches,
              tallies,
              handshake,
              lease.previousEpoch(),
              lease.timeoutNanos());
    }
  }

  /** Given that no step is under way. */
  boolean isOver() {
    return listEnd == null && !owesReply && catchUp.isFinished();
  }

  /** Whether a step should begin even if calls are waiting. */
  boolean isDue() {
    return catchUp.isDue();
  }

  /**
   * Sees to a step under way that waits for the client, and tells whether it has let one go on.
   *
   * @param isNewest whether the client is known to have made no later connection
   */
  boolean advance(BooleanSupplier isNewest) {
    if (lostTrackAt > 0 && isNewest.getAsBoolean()) {
      new EventKeeper(context, new Fence(lease.session(), lease.epoch()), connection::isOpen)
          .giveUpSession(lostTrackAt, connection::close);
      lostTrackAt = 0;
    }
    boolean goesOn = steps.awaitsList() && decideOnList(true);
    if (goesOn) {
      steps.noteListEnded();
    }
    return goesOn;
  }

  /** Takes a step if one is due, given that none is under way, and tells whether it has. */
  boolean beginStep() {
    if (catchUp.isDue()) {
      steps.beginRestoring();
      catchUp.readOn(steps.cursor(), connection::isOpen, steps::finish);
      return true;
    }
    if (owesReply) {
      owesReply = false;
      connection.answer(knownZxid(), Reply.EMPTY);
    } else if (listEnd == null || !decideOnList(holdsUpNextCall())) {
      return false;
    }
    steps.finish();
    return true;
  }

  /** Whether its reply would overtake an event that the client may yet ask for. */
  boolean holdsUpNextCall() {
    return connection.nextCall() instanceof Call call
        && !(call.request() instanceof Request.SetWatches
            || call.request() instanceof Request.Proof
            || call.request() instanceof Request.Close)
        && watches.hasUnlisted()
        && watches.hasUndeliveredThrough(steps.cursor());
  }

  /** A ping does not end the list while a frame from before it has yet to be decoded. */
  private boolean decideOnList(boolean isHeldUp) {
    if (listEnd == null || !watches.hasUnlisted()) {
      close();
      return true;
    }
    Call next = connection.nextCall();
    return (next != null || !connection.hasCalls()) && listEnd.decide(next, isHeldUp);
  }

  void noteLogin() {
    if (listEnd != null) {
      listEnd.noteLogin();
    }
  }

  /** Serves the oldest call. There must be room for its watches. */
  void serve(Request.SetWatches piece) {
    if (listEnd != null) {
      listEnd.noteTurn(connection.oldest().call());
    }
    subscribe(piece, steps.beginRestoring());
  }

  private void subscribe(Request.SetWatches piece, Step step) {
    List<Watch> unknown =
        watches.subscribe(Examination.watchesOf(piece), Session.MAX_UPKEEP_PATH_CHARS);
    if (unknown.isEmpty()) {
      examine(
          new Examination(context, watches, catchUp, piece, lease.session(), lease.received()),
          step);
      return;
    }
    requests.commitUpkeep(
        requests.subscribing(unknown),
        _ -> {
          if (connection.isOpen()) {
            subscribe(piece, step);
          }
        });
  }

  /** It is all one step, so that the piece's events are given out in order. */
  private void examine(Examination examination, Step step) {
    examination.readOn(
        connection::isOpen,
        version -> {
          if (examination.hasLostTrack()) {
            lostTrackAt = version;
            connection.flush();
          } else if (examination.isFinished()) {
            steps.endRead(step, version, this::noteExamined);
          } else {
            connection.recount();
            examine(examination, step);
          }
        });
  }

  private void noteExamined() {
    owesReply = true;
    if (listEnd != null) {
      listEnd.noteExamined();
    }
  }

  /**
   * For the reply to a piece. A newer zxid would tell the client that it has had the later pieces'
   * events too. Nor will zero do: the Node.js client keeps it, and would claim at its next
   * reconnect to have seen nothing.
   */
  long knownZxid() {
    return Math.max(handshake.lastZxidSeen(), connection.outbox().answeredZxid());
  }

  /** Stops waiting for the list. */
  void close() {
    if (listEnd != null) {
      listEnd.close();
      listEnd = null;
    }
  }
}
