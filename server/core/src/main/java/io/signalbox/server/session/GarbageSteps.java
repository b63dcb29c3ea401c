package io.signalbox.server.session;

import io.signalbox.server.schema.ChangeFeeds.Fence;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.session.StepQueue.Step;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.watch.EventKeeper;
import io.signalbox.server.watch.KeptLog;
import io.signalbox.server.watch.LogPacker;
import io.signalbox.server.watch.SessionWatches;
import io.signalbox.server.watch.SubscriptionGc;
import io.signalbox.server.write.WriteBatch;
import java.util.List;
import java.util.function.LongConsumer;

/** Carries out what a session's {@link SubscriptionGc} decides, as steps of that session. */
final class GarbageSteps {
  /** Shows a {@link SubscriptionGc} how far a connection's client has got. */
  record ClientProgress(Connection connection) implements SubscriptionGc.Client {
    @Override
    public long processedNanos() {
      return connection.processedNanos();
    }

    @Override
    public long sentBytes() {
      return connection.outbox().sentBytes();
    }

    @Override
    public long takenBytes() {
      return connection.outbox().takenBytes();
    }
  }

  private final StoreContext context;
  private final Lease lease;
  private final StepQueue steps;
  private final RequestPipeline requests;
  private final SessionWatches watches;
  private final SubscriptionGc gc;
  private final EventKeeper eventKeeper;
  private final LogPacker logPacker;
  private boolean isCallsTurn;

  GarbageSteps(
      StoreContext context,
      Connection connection,
      Lease lease,
      StepQueue steps,
      RequestPipeline requests,
      SessionWatches watches,
      KeptLog keptLog,
      SubscriptionGc gc) {
    this.context = context;
    this.lease = lease;
    this.steps = steps;
    this.requests = requests;
    this.watches = watches;
    this.gc = gc;
    Fence fence = new Fence(lease.session(), lease.epoch());
    this.eventKeeper = new EventKeeper(context, fence, connection::isOpen);
    this.logPacker = new LogPacker(context, fence, keptLog, connection::isOpen, connection::flush);
  }

  /** Whether a step should begin even if calls are waiting. */
  boolean isDue() {
    return gc.isDue(false) || gc.hasUnused() || logPacker.isReady();
  }

  /**
   * Begins a step if one is due, given that none is under way, and tells whether it has.
   *
   * @param isIdle no call is waiting
   */
  boolean begin(boolean isIdle, boolean isListOpen) {
    if (!watches.hasUndeliveredThrough(steps.cursor()) && gc.takeReplay()) {
      Step step = steps.begin(List.of());
      eventKeeper.save(
          gc.replayedThrough(steps.cursor()), steps.cursor(), at -> steps.end(step, at));
      return true;
    }
    if (logPacker.isReady()) {
      Step step = steps.begin(List.of());
      logPacker.commit(steps.cursor(), at -> steps.end(step, at));
      return true;
    }
    if (isListOpen) {
      gc.findLeftOver();
    } else if (gc.isDue(isIdle) && beginRound()) {
      return true;
    }
    boolean yields = isCallsTurn && !isIdle;
    isCallsTurn = false;
    return !yields && beginToUnsubscribe();
  }

  private boolean beginRound() {
    // An idle session's cursor stands still, though the feeds have had nothing for it.
    long quietThrough = watches.hasUndelivered() ? 0 : context.tail().watermark();
    var garbage = gc.begin(Math.max(steps.cursor(), quietThrough), eventKeeper.canSave());
    logPacker.packThrough(garbage.packThrough());
    if (garbage.isEmpty() && !gc.hasUnused()) {
      lease.noteReceived(garbage.received());
      return false;
    }
    context.meters().counter("signalbox.sessions.garbage.collections").increment();
    Step step = steps.begin(List.of());
    eventKeeper.save(
        garbage.unconfirmed(),
        steps.cursor(),
        version -> {
          // That frees the shared feed, for which copies stand in only once the log is trimmed.
          LongConsumer end =
              at -> {
                lease.noteReceived(garbage.received());
                steps.end(step, at);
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
      Step step = steps.begin(List.of());
      unsubscribe(0, 0, at -> steps.end(step, at));
    }
    return hasUnused;
  }

  /** Takes one batch, so that a call waits for no more however many are to go. */
  private void unsubscribe(long trimThrough, long dropCopiesThrough, LongConsumer end) {
    List<Watch> piece = gc.takeUnused(Session.MAX_UPKEEP_PATH_CHARS);
    if (piece.isEmpty() && trimThrough == 0 && dropCopiesThrough == 0) {
      context.loop().execute(() -> end.accept(steps.cursor()));
      return;
    }
    isCallsTurn = true;
    requests.commitUpkeep(
        new WriteBatch.Upkeep(
            context.tail().feed(), List.of(), piece, trimThrough, dropCopiesThrough, false),
        end);
  }
}
