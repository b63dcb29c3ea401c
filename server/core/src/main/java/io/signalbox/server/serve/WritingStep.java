package io.signalbox.server.serve;

import io.signalbox.protocol.Call;
import io.signalbox.runtime.Loop;
import io.signalbox.server.txn.EarlyTrip;
import io.signalbox.server.write.BatchResult;
import io.signalbox.server.write.Batching;
import io.signalbox.server.write.LivenessHint;
import io.signalbox.server.write.WriteBatch;
import io.signalbox.server.write.WriteListener;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A step that commits a write batch. */
class WritingStep extends Step implements WriteListener {
  /** However late it is, a step waits for this part of half its session's timeout. */
  private static final int LEAST_WAITS = 8;

  private final Session session;

  /** Whether it takes a turn among the loop's writes, as the oldest step does. */
  private final boolean hasTurn;

  private int parity;

  /** Null unless it waits for its turn, and may give that up. */
  private Loop.@Nullable Timer patience;

  WritingStep(Session session, List<Call> calls, boolean hasTurn) {
    super(calls);
    this.hasTurn = hasTurn;
    this.session = session;
  }

  /**
   * Commits a change to the session's own records, as a part of some other step, and gives a
   * version that includes it.
   */
  static void commit(Session session, WriteBatch.Upkeep upkeep, LongConsumer done) {
    new WritingStep(session, List.of(), false) {
      @Override
      void end(BatchResult.Executed result) {
        done.accept(result.version());
      }
    }.submit(upkeep, null);
  }

  /**
   * Starts the oldest step, as soon as there is room for it.
   *
   * @param early has set out for its rows, unless it is null
   * @param mayGiveUp whether nothing has been done for its calls yet
   */
  final void start(WriteBatch.Upkeep upkeep, @Nullable EarlyTrip early, boolean mayGiveUp) {
    int bytes = Batching.weightBytes(calls);
    int nodes = Batching.namedNodes(calls);
    if (session.connection.tryWrite(calls.size(), nodes, bytes)) {
      submit(upkeep, early);
    } else {
      session.connection.awaitWrite(calls.size(), nodes, bytes, count -> submitLate(count, upkeep));
      if (mayGiveUp && session.connection.mayGiveUpWrite()) {
        giveUpInTime();
      }
    }
  }

  /** Its client leaves after a silence of two thirds of its timeout, and some batches are slow. */
  private void giveUpInTime() {
    Connection connection = session.connection;
    long sentNanos = connection.sentNanos();
    long halfNanos = connection.lease().timeoutNanos() / 2;
    long leftNanos =
        sentNanos + halfNanos - connection.expectedWriteNanos() - connection.nowNanos();
    Runnable look =
        () -> {
          endPatience();
          if (connection.isOpen()
              && (connection.sentNanos() != sentNanos || !session.giveUp(this))) {
            giveUpInTime();
          }
        };
    Duration wait = Duration.ofNanos(Math.max(leftNanos, halfNanos / LEAST_WAITS));
    patience = session.context.loop().schedule(wait, look);
  }

  private void endPatience() {
    if (patience != null) {
      patience.cancel();
      patience = null;
    }
  }

  private void submitLate(int count, WriteBatch.Upkeep upkeep) {
    endPatience();
    keepFirst(count);
    session.connection.charge(StageMarks.ADMISSION, session.connection.nowNanos());
    submit(upkeep, null);
  }

  final void submit(WriteBatch.Upkeep upkeep, @Nullable EarlyTrip early) {
    session.router().submit(newBatch(upkeep), this, this, early);
  }

  /** Makes one attempt while another step is under way, and any more in its turn. */
  final void startBehind(Step ahead, WriteBatch.Upkeep upkeep) {
    WriteBatch batch = newBatch(upkeep);
    Runnable again =
        () ->
            session
                .router()
                .submit(batch.from(session.cursor()).with(LivenessHint.Absent.NONE), this, this);
    session.router().pipeline(batch, ahead, this, this, () -> session.inTurn(this, again));
  }

  private WriteBatch newBatch(WriteBatch.Upkeep upkeep) {
    WriteBatch batch = session.newBatch(calls, upkeep);
    parity = batch.id().parity();
    return batch;
  }

  /** A second step's time counts as its wait behind the first, and upkeep as its own step's. */
  private boolean isTimed() {
    return session.isOldest(this) && !calls.isEmpty();
  }

  @Override
  protected final void onSent() {
    if (isTimed()) {
      session.connection.mark(StageMarks.COMMIT, session.context.commitTime().lastSentNanos());
    }
  }

  @Override
  public final void conflicted() {
    if (isTimed()) {
      session.connection.charge(StageMarks.CONTENTION, session.connection.nowNanos());
    }
  }

  /** Its owner tells no times. All that it took beyond the usual commit was its wait there. */
  @Override
  public final void metOwner(boolean hasCommitted) {
    if (hasCommitted && isTimed()) {
      long sentNanos = session.connection.nowNanos() - session.context.commitTime().nanos();
      session.connection.charge(StageMarks.CONTENTION, sentNanos);
      session.connection.mark(StageMarks.COMMIT, sentNanos);
    } else {
      conflicted();
    }
  }

  @Override
  public final boolean isAwaitingResult() {
    return session.connection.isOpen();
  }

  @Override
  public final boolean isAnothers(long zxid) {
    return session.batching.isAnothers(zxid);
  }

  @Override
  public final void executed(BatchResult.Executed result) {
    session.noteExecuted(parity, calls.size(), result);
    if (hasTurn) {
      session.connection.finishWrite();
    }
    end(result);
  }

  void end(BatchResult.Executed result) {
    if (session.isOldest(this)) {
      session.endWrite(this, result.version(), result.firstZxid(), result.replies());
    } else {
      session.inTurn(this, () -> end(result));
    }
  }

  /** Closing gives the client CONNECTIONLOSS, which means that the outcome is unknown. */
  @Override
  public final void lost() {
    session.connection.end(Ending.SESSION_LOST);
  }
}
