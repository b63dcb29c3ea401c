package io.signalbox.server.write;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Outcome;
import io.signalbox.server.schema.sessions.Receipt;
import io.signalbox.server.schema.sessions.Sessions;
import io.signalbox.server.schema.sessions.SharedReceipt;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.txn.EarlyTrip;
import io.signalbox.server.txn.Predecessor;
import org.jspecify.annotations.Nullable;

/**
 * A batch's first execution, on its own loop, which is all that nearly every batch needs. Its first
 * attempt has no other copy, so a transaction that several share needs only one receipt
 * (journal/decisions/requests/one-receipt-for-a-transaction.md). That attempt's replies stay here
 * and not in the store, since the connection that awaits them cannot outlive this loop.
 */
final class FirstExecution extends LocalExecution {
  // As they were submitted.
  private final WriteBatch whole;
  private final BatchPlan wholePlan;
  private final long sentAtTick;

  private boolean mayShareReceipt;

  /** That of its last run, until that is known to have failed. */
  private @Nullable SharedReceipt shared;

  /** That of the first attempt which was sent. */
  private @Nullable Receipt kept;

  FirstExecution(
      Router router,
      WriteBatch batch,
      BatchPlan plan,
      Predecessor progress,
      WriteListener listener) {
    super(router, batch, plan, progress, listener);
    this.whole = batch;
    this.wholePlan = plan;
    this.sentAtTick = router.ticks();
  }

  /** Its rows have been asked for already, so it has a transaction to itself. */
  void submit(EarlyTrip trip) {
    trip.submit(this, this::submit);
  }

  @Override
  void submitShared() {
    mayShareReceipt = whole.hint() instanceof LivenessHint.Through;
    if (router.prefetcher().claim(whole) instanceof EarlyTrip trip) {
      trip.submit(this, super::submitShared);
    } else {
      super.submitShared();
    }
  }

  @Override
  boolean goesWithoutReceipt(boolean couldDoWithout, TreeTransaction txn) {
    shared = null;
    if (mayShareReceipt && txn.sharedReceipt() == null) {
      shared = txn.shareReceiptOf(whole.id());
    } else if (mayShareReceipt && couldDoWithout) {
      shared = requireNonNull(txn.sharedReceipt());
      shared.rely();
      return true;
    }
    return false;
  }

  @Override
  Receipt toStore(Receipt drafted) {
    return kept == null ? drafted.withoutReplies() : drafted;
  }

  @Override
  void onSent() {
    kept = kept == null ? receipt() : kept;
  }

  @Override
  public void failed(Outcome failure) {
    super.failed(failure);
    mayShareReceipt = false;
    boolean isInDoubt =
        failure instanceof Outcome.Unknown
            && wasExecuted()
            && shared != null
            && shared.isReliedOn();
    shared = isInDoubt ? shared : null;
  }

  @Override
  public boolean shouldRetry() {
    return shared == null && super.shouldRetry();
  }

  @Override
  void ended(BatchResult result) {
    if (result instanceof BatchResult.Executed executed) {
      listener.executed(executed);
    } else if (result instanceof BatchResult.Abandoned && shared != null) {
      router.doubtAbout(shared).add(this);
    } else {
      rerouter().accept(result);
    }
  }

  @Override
  void tooHeavy() {
    rerouter().onTooHeavy();
  }

  boolean isAwaited() {
    return listener.isAwaitingResult();
  }

  void settle(UnknownCommitResolver.Answer answer) {
    switch (answer) {
      case UnknownCommitResolver.Answer.Committed(long version, long firstVersionstamp) ->
          new ReceiptRecovery(context, whole, listener)
              .complete(version, new Sessions.Versionstamped(firstVersionstamp, receipt()));
      case UnknownCommitResolver.Answer.Aborted _ ->
          rerouter().accept(new BatchResult.Abandoned(true));
      case UnknownCommitResolver.Answer.Erased _ -> {
        context.meters().counter("signalbox.replies.forgotten").increment();
        listener.lost();
      }
    }
  }

  private BatchRerouter rerouter() {
    return new BatchRerouter(router, whole, wholePlan, progress(), listener, sentAtTick, kept);
  }
}
