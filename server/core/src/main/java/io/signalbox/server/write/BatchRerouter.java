package io.signalbox.server.write;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.OpCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Release;
import io.signalbox.server.schema.sessions.Receipt;
import io.signalbox.server.txn.Predecessor;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sees a batch through that goes to another loop, or whose first execution has failed. When in
 * doubt it simply sends the batch again, since no {@link BatchExecution} can make it take effect
 * twice. It hears how each of those has ended.
 */
final class BatchRerouter implements Consumer<BatchResult> {
  /**
   * An owner gives up on a batch after two seconds. If the store clock ticked fewer times than this
   * meanwhile, the store was out and the owner is not to blame.
   */
  private static final int MIN_TICKS_TO_BLAME_OWNER = 4;

  /**
   * A wide multi that has been tried in vain for so many ticks of a working store is refused. It
   * loses to what no mark can route, such as cleanups and the store's false conflicts, or it cannot
   * be read while a version lasts.
   */
  private static final int MIN_TICKS_TO_REFUSE = 200;

  /** No execution counts for more, since it may have spent its time in a queue. */
  private static final int MAX_TICKS_OF_A_FAILURE = MIN_TICKS_TO_REFUSE / 2;

  /** Less for one that has found where to go next, as any wide multi may have to a few times. */
  private static final int MAX_TICKS_OF_A_REDIRECT = MIN_TICKS_TO_REFUSE / 5;

  private final Router router;

  /** As it was submitted. An earlier copy may have executed more than the current one has. */
  private final WriteBatch whole;

  private final List<NodeAccess> accesses;
  private final Predecessor progress;
  private final WriteListener listener;

  /** That of a first attempt which may have committed, and has stored no replies. */
  private final @Nullable Receipt kept;

  private WriteBatch batch;
  private Route route = Route.ANYWHERE;
  private @Nullable BatchExecutor owner;
  private @Nullable BatchExecutor avoided;
  private long sentAtTick;
  private int timesOutrunHere;
  private long fruitlessTicks;
  private boolean isHeavy;

  BatchRerouter(
      Router router,
      WriteBatch batch,
      BatchPlan plan,
      Predecessor progress,
      WriteListener listener,
      long sentAtTick,
      @Nullable Receipt kept) {
    this.router = router;
    this.whole = batch;
    this.batch = batch;
    this.accesses = plan.accesses();
    this.progress = progress;
    this.listener = listener;
    this.sentAtTick = sentAtTick;
    this.kept = kept;
  }

  /** For a batch that has not been tried yet. */
  void begin(Route destination, boolean isForBulk) {
    isHeavy = isForBulk;
    sendTo(destination);
  }

  @Override
  public void accept(BatchResult result) {
    if (route instanceof Route.Owned || result instanceof BatchResult.Redirected) {
      listener.metOwner(result instanceof BatchResult.Executed);
    }
    switch (result) {
      case BatchResult.Executed executed -> {
        router.routes.remember(accesses, executed.replies().size(), executed.route());
        noteCut(executed.replies().size());
        listener.executed(executed);
      }
      case BatchResult.Settled(long version, Route found) -> {
        router.routes.remember(accesses, 0, found);
        if (route instanceof Route.Owned) {
          // Its time so far was spent at owners, and not on the read that follows.
          progress.conflicted();
        }
        new ReceiptRecovery(router.context, whole, listener).start(version, kept);
      }
      case BatchResult.Redirected(long version, Route found) -> {
        router.routes.remember(accesses, 0, found);
        router.redirected.increment();
        fruitlessTicks += Math.min(ticksAway(), MAX_TICKS_OF_A_REDIRECT);
        batch = batch.from(version);
        sendAgain(found, true);
      }
      case BatchResult.Abandoned(boolean wasTried) -> {
        router.abandoned.increment();
        fruitlessTicks += wasTried ? Math.min(ticksAway(), MAX_TICKS_OF_A_FAILURE) : 0;
        onAbandoned();
      }
    }
  }

  /** An owner does not say why it has ended a batch before a read. Most often its node was busy. */
  private void noteCut(int executed) {
    if (route instanceof Route.Owned
        && executed < batch.calls().size()
        && batch.calls().get(executed).request() instanceof Request.Lookup read) {
      router.busy.add(read.path());
    }
  }

  void onTooHeavy() {
    isHeavy = true;
    sendAgain(Route.ANYWHERE, true);
  }

  /**
   * An owner that fails while the store commits is losing to a rival, which other servers have put
   * in its place. That rival is the next in rank. If this server keeps losing and cannot reach it,
   * the client must go elsewhere, since its events wait behind this batch.
   */
  private void onAbandoned() {
    boolean wasOutrun =
        route instanceof Route.Owned owned
            && ticksAway() >= MIN_TICKS_TO_BLAME_OWNER
            && !(owner == router.thisServer && router.ranking().isHandingOver(owned));
    timesOutrunHere += wasOutrun && owner == router.thisServer ? 1 : 0;
    avoided = wasOutrun ? owner : null;
    if (timesOutrunHere > 0
        && !router.peers().isEmpty()
        && (timesOutrunHere > 1 || router.peers().stream().noneMatch(Peer::isAnswering))) {
      listener.lost();
    } else {
      sendAgain(route, route instanceof Route.Anywhere);
    }
  }

  private void sendAgain(Route destination, boolean isLastCopyOver) {
    if (listener.isAwaitingResult()) {
      progress.retrying();
      batch = batch.afterSetback(isLastCopyOver);
      sendTo(destination);
    }
  }

  private void sendTo(Route destination) {
    boolean isHopeless = isHopeless();
    route = isHopeless ? Route.ANYWHERE : destination;
    sentAtTick = router.ticks();
    if (isHopeless) {
      // The refusal has a receipt, so it cannot commit as well as an earlier attempt.
      executeHere(BatchPlan.of(batch.calls()).refused(Reply.refusal(ErrorCode.BAD_ARGUMENTS)));
    } else if (route instanceof Route.Owned owned) {
      owner =
          mayBeForwarded()
              ? router.ownerOf(owned, timesOutrunHere > 0, avoided)
              : router.thisServer;
      if (owner != router.thisServer) {
        router.forwarded.increment();
      }
      owner.execute(batch, owned, this);
    } else if (isHeavy) {
      router.large.increment();
      // The bulk loop does not tail the revocations.
      batch = batch.with(batch.hint().next(true));
      router.owners.executeInBulk(batch, router.clusterView(), this);
    } else {
      executeHere(BatchPlan.of(batch.calls()));
    }
  }

  private void executeHere(BatchPlan plan) {
    new LocalExecution(router, batch, plan, progress, listener) {
      @Override
      void ended(BatchResult result) {
        accept(result);
      }

      @Override
      void tooHeavy() {
        onTooHeavy();
      }
    }.submit();
  }

  /** No server of 0.5 can read Keeper's requests. A second owner would only conflict. */
  private boolean mayBeForwarded() {
    return router.context.tail().format() >= Release.FORMAT_0_6
        || batch.calls().stream().map(Call::request).noneMatch(BatchRerouter::isKeepers);
  }

  private static boolean isKeepers(Request request) {
    return request instanceof Request.Multi multi
        ? multi.hasKeepersStep()
        : request instanceof Request.Step step && OpCode.isKeepers(step.opCode());
  }

  private boolean isHopeless() {
    // A heavy pipeline may have been cut down to a call that is light.
    return fruitlessTicks >= MIN_TICKS_TO_REFUSE
        && (whole.calls().size() == 1 ? isHeavy : BatchPlan.of(batch.calls()).isWideMulti());
  }

  private long ticksAway() {
    return router.ticks() - sentAtTick;
  }
}
