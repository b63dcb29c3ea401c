package io.signalbox.server.session;

import io.signalbox.server.schema.ChangeFeeds.Fence;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.session.StepQueue.Step;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.watch.EventKeeper;
import io.signalbox.server.watch.KeptLog;
import io.signalbox.server.watch.LogPacker;
import io.signalbox.server.watch.Pieces;
import io.signalbox.server.watch.SessionWatches;
import io.signalbox.server.watch.SubscriptionGc;
import io.signalbox.server.write.WriteBatch;
import java.util.List;

/** Carries out what a session's {@link SubscriptionGc} decides, as steps of that session. */
final class GarbageSteps {
  private final StoreContext context;
  private final Connection connection;
  private final Lease lease;
  private final StepQueue steps;
  private final RequestPipeline requests;
  private final SessionWatches watches;
  private final SubscriptionGc gc;
  private final EventKeeper eventKeeper;
  private final LogPacker logPacker;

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
    this.connection = connection;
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
    return gc.isDue(false) || logPacker.isReady();
  }

  /**
   * Begins a step if one is due, given that none is under way, and tells whether it has.
   *
   * @param isIdle no call is waiting
   */
  boolean begin(boolean isIdle, boolean isListOpen) {
    if (!watches.hasUndeliveredThrough(steps.cursor()) && gc.takeReplay()) {
      Step step = steps.begin(List.of());
      eventKeeper.save(gc.replayedThrough(steps.cursor()), steps.cursor(), at -> end(step, at));
      return true;
    }
    if (logPacker.isReady()) {
      Step step = steps.begin(List.of());
      logPacker.commit(steps.cursor(), at -> end(step, at));
      return true;
    }
    if (!isListOpen) {
      return gc.isDue(isIdle) && beginRound();
    }
    List<Watch> leftOver = gc.takeLeftOver();
    if (!leftOver.isEmpty()) {
      unsubscribe(steps.begin(List.of()), leftOver, 0);
    }
    return !leftOver.isEmpty();
  }

  private boolean beginRound() {
    // An idle session's cursor stands still, though the feeds have had nothing for it.
    long quietThrough = watches.hasUndelivered() ? 0 : context.tail().watermark();
    var garbage = gc.begin(Math.max(steps.cursor(), quietThrough), eventKeeper.canSave());
    logPacker.packThrough(garbage.packThrough());
    if (garbage.isEmpty()) {
      lease.noteReceived(garbage.received());
      return false;
    }
    context.meters().counter("signalbox.sessions.garbage.collections").increment();
    Step step = steps.begin(List.of());
    eventKeeper.save(
        garbage.unconfirmed(),
        steps.cursor(),
        version -> {
          lease.noteReceived(garbage.received());
          if (garbage.dropsAnything()) {
            unsubscribe(step, garbage.unused(), garbage.trimThrough());
          } else {
            end(step, version);
          }
        });
    return true;
  }

  /** Takes as many batches as it needs, and at least one. */
  private void unsubscribe(Step step, List<Watch> unused, long trimThrough) {
    int count = Pieces.countFitting(unused, Session.MAX_UPKEEP_PATH_CHARS);
    List<Watch> piece = unused.subList(0, count);
    requests.commitUpkeep(
        new WriteBatch.Upkeep(context.tail().feed(), List.of(), piece, trimThrough, false),
        version -> {
          if (count == unused.size()) {
            end(step, version);
          } else if (connection.isOpen()) {
            unsubscribe(step, unused.subList(count, unused.size()), trimThrough);
          }
        });
  }

  private void end(Step step, long version) {
    steps.end(step, version, () -> {});
  }
}
