package io.signalbox.server.watch;

import io.signalbox.server.schema.Watch;
import io.signalbox.server.txn.StoreContext;
import java.util.List;
import java.util.function.LongConsumer;

/** Carries out what a session's {@link SubscriptionGc} decides, as steps of that session. */
final class GarbageSteps {
  private final StoreContext context;
  private final Watcher watcher;
  private final WatchClient client;
  private final SessionWatches watches;
  private final SubscriptionGc gc;
  private final EventKeeper eventKeeper;
  private final LogPacker logPacker;
  private boolean isCallsTurn;
  private boolean isRoundDue;

  GarbageSteps(Watcher watcher, KeptLog keptLog) {
    Watcher.Identity identity = watcher.identity;
    this.context = watcher.context;
    this.watcher = watcher;
    this.client = watcher.client;
    this.watches = watcher.watches;
    this.gc =
        new SubscriptionGc(
            identity.session(),
            identity.timeoutNanos(),
            client,
            client::isSurelyNewest,
            watches,
            keptLog,
            identity.handshake().sessionId() != 0);
    this.eventKeeper = new EventKeeper(context, identity.fence(), client::isOpen);
    this.logPacker =
        new LogPacker(context, identity.fence(), keptLog, client::isOpen, watcher::wake);
  }

  void noteLogged(boolean isShared) {
    gc.noteLogged(isShared);
  }

  /** Tells whether it is time for a round. */
  boolean checkRound() {
    isRoundDue = !watches.hasUnlisted() && gc.isDue();
    return isRoundDue;
  }

  /** Whether a step should begin even if calls are waiting. */
  boolean isDue() {
    return isRoundDue || gc.hasUnused() || gc.hasReplay() || logPacker.isReady();
  }

  /**
   * Begins a step if one is due, given that none is under way, and tells whether it has.
   *
   * @param isIdle no call is waiting
   */
  boolean begin(boolean isIdle) {
    if (!watches.hasUndeliveredThrough(client.cursor()) && gc.takeReplay()) {
      watcher.beginStep(Watcher.Step.COLLECTING);
      eventKeeper.save(gc.replayedThrough(client.cursor()), client.cursor(), watcher::endStep);
      return true;
    }
    if (logPacker.isReady()) {
      watcher.beginStep(Watcher.Step.COLLECTING);
      logPacker.commit(client.cursor(), watcher::endStep);
      return true;
    }
    if (watches.hasUnlisted()) {
      gc.findLeftOver();
    } else if (gc.isDue() && beginRound()) {
      return true;
    }
    boolean yields = isCallsTurn && !isIdle;
    isCallsTurn = false;
    return !yields && beginToUnsubscribe();
  }

  private boolean beginRound() {
    isRoundDue = false;
    // An idle session's cursor stands still, though the feeds have had nothing for it.
    long quietThrough = watches.hasUndelivered() ? 0 : context.tail().watermark();
    var garbage = gc.begin(Math.max(client.cursor(), quietThrough));
    logPacker.packThrough(garbage.packThrough());
    if (garbage.isEmpty() && !gc.hasUnused()) {
      client.noteReceived(garbage.received());
      return false;
    }
    context.meters().counter("signalbox.sessions.garbage.collections").increment();
    watcher.beginStep(Watcher.Step.COLLECTING);
    eventKeeper.save(
        garbage.unconfirmed(),
        client.cursor(),
        version -> {
          // That frees the shared feed, for which copies stand in only once the log is trimmed.
          LongConsumer end =
              at -> {
                client.noteReceived(garbage.received());
                watcher.endStep(at);
              };
          if (garbage.dropsAny() || gc.hasUnused()) {
            unsubscribe(garbage.trimThrough(), garbage.dropCopiesThrough(), end);
          } else {
            end.accept(version);
          }
        });
    return true;
  }

  /** Begins to drop some unused subscriptions, if there are any, and tells whether it has. */
  boolean beginToUnsubscribe() {
    boolean hasUnused = gc.hasUnused();
    if (hasUnused) {
      watcher.beginStep(Watcher.Step.COLLECTING);
      unsubscribe(0, 0, watcher::endStep);
    }
    return hasUnused;
  }

  /** Takes one batch, so that a call waits for no more however many are to go. */
  private void unsubscribe(long trimThrough, long dropCopiesThrough, LongConsumer end) {
    List<Watch> piece = gc.takeUnused(Watcher.MAX_UPKEEP_PATH_CHARS);
    if (piece.isEmpty() && trimThrough == 0 && dropCopiesThrough == 0) {
      context.loop().execute(() -> end.accept(client.cursor()));
      return;
    }
    isCallsTurn = true;
    client.commitUpkeep(
        List.of(),
        piece,
        trimThrough,
        version -> eventKeeper.dropCopies(dropCopiesThrough, version, end));
  }
}
