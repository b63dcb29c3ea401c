package io.signalbox.server.watch;

import static java.util.Objects.requireNonNull;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.txn.StoreContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The steps that give a reconnected client's watches what they have missed: the catch-up, and the
 * pieces of its list. A session has one only until it {@linkplain #isOver is over}, and again if a
 * piece comes later.
 */
final class Restoration {
  private final StoreContext context;
  private final Watcher watcher;
  private final WatchClient client;
  private final Watcher.Identity identity;
  private final SessionWatches watches;
  private final CatchUp catchUp;

  /** Null unless a watch of an earlier connection has yet to be listed or ruled out. */
  private @Nullable ListEnd listEnd;

  /** A piece has been examined. As in ZooKeeper, its events go ahead of its reply. */
  private boolean owesReply;

  /** The version at which the list showed that it cannot be served, until that is acted on. */
  private long lostTrackAt;

  /** Answers calls, if that waits for the client's list of watches. */
  private @Nullable Runnable heldUp;

  Restoration(Watcher watcher) {
    this.context = watcher.context;
    this.watcher = watcher;
    this.client = watcher.client;
    this.identity = watcher.identity;
    this.watches = watcher.watches;
    this.catchUp = new CatchUp(context, identity.session(), watches);
  }

  /**
   * The subscriptions have named this loop's feed since the version, so the session needs its log
   * only for what came before.
   */
  void resume(List<Watch> subscriptions, long trimmedZxid, long version, TallyKeeper tallies) {
    catchUp.add(
        subscriptions, Math.max(0, identity.handshake().lastZxidSeen()), version, trimmedZxid);
    if (watches.hasUnlisted()) {
      listEnd = new ListEnd(watcher, tallies);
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

  void holdUp(Runnable replies) {
    heldUp = replies;
  }

  /** Whether replies wait until it is known whether the client is owed an event. */
  boolean holdsUp() {
    return heldUp != null;
  }

  /** Sees to a step under way that waits for the client, and tells whether it has let one go on. */
  boolean advance() {
    if (lostTrackAt > 0 && client.isSurelyNewest()) {
      new EventKeeper(context, identity.fence(), client::isOpen)
          .giveUpSession(lostTrackAt, client::close);
      lostTrackAt = 0;
    }
    Runnable replies = heldUp;
    if (replies == null || !decideOnList(true)) {
      return false;
    }
    heldUp = null;
    replies.run();
    return true;
  }

  /** Takes a step if one is due, given that none is under way, and tells whether it has. */
  boolean beginStep() {
    if (catchUp.isDue()) {
      watcher.beginStep(Watcher.Step.RESTORING);
      catchUp.readOn(client.cursor(), client::isOpen, watcher::finishStep);
      return true;
    }
    if (owesReply) {
      owesReply = false;
      client.answer(watcher.knownZxid(), Reply.EMPTY);
    } else if (listEnd == null || !decideOnList(holdsUpNextCall())) {
      return false;
    }
    watcher.finishStep();
    return true;
  }

  /** Whether its reply would overtake an event that the client may yet ask for. */
  boolean holdsUpNextCall() {
    return client.nextCall() instanceof Call call
        && !(call.request() instanceof Request.SetWatches
            || call.request() instanceof Request.Proof
            || call.request() instanceof Request.Close)
        && watches.hasUnlisted()
        && watches.hasUndeliveredThrough(client.cursor());
  }

  /** A ping does not end the list while a frame from before it has yet to be decoded. */
  private boolean decideOnList(boolean isHeldUp) {
    if (listEnd == null || !watches.hasUnlisted()) {
      close();
      return true;
    }
    Call next = client.nextCall();
    return (next != null || !client.hasCalls()) && listEnd.decide(next, isHeldUp);
  }

  void noteLogin() {
    if (listEnd != null) {
      listEnd.noteLogin();
    }
  }

  /** Serves the oldest call. There must be room for its watches. */
  void serve(Request.SetWatches piece) {
    if (listEnd != null) {
      listEnd.noteTurn(requireNonNull(client.nextCall()));
    }
    watcher.beginStep(Watcher.Step.RESTORING);
    subscribe(piece);
  }

  private void subscribe(Request.SetWatches piece) {
    List<Watch> unknown =
        watches.subscribe(Examination.watchesOf(piece), Watcher.MAX_UPKEEP_PATH_CHARS);
    if (unknown.isEmpty()) {
      examine(
          new Examination(context, watches, catchUp, piece, identity.session(), client.received()));
      return;
    }
    client.commitUpkeep(
        unknown,
        List.of(),
        0,
        _ -> {
          if (client.isOpen()) {
            subscribe(piece);
          }
        });
  }

  /** It is all one step, so that the piece's events are given out in order. */
  private void examine(Examination examination) {
    examination.readOn(
        client::isOpen,
        version -> {
          if (examination.hasLostTrack()) {
            lostTrackAt = version;
            client.wake();
          } else if (examination.isFinished()) {
            watcher.endStep(version, this::noteExamined);
          } else {
            client.wake();
            examine(examination);
          }
        });
  }

  private void noteExamined() {
    owesReply = true;
    if (listEnd != null) {
      listEnd.noteExamined();
    }
  }

  /** Stops waiting for the list. */
  void close() {
    if (listEnd != null) {
      listEnd.close();
      listEnd = null;
    }
  }
}
