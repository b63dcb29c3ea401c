package io.signalbox.server.txn;

import io.signalbox.server.flow.Lane;
import io.signalbox.server.flow.Turn;
import io.signalbox.server.quota.SubtreeCount;
import io.signalbox.server.schema.ReadView;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Takes a {@link SubtreeCount} to its end. A loop reads one step of one count at a time, so counts
 * of any number and size hold a bounded amount. It reads at one version for as long as that lasts.
 */
public final class PacedCount {
  /** Steps grow to this while nodes are small, and fall back if they outweigh their allowance. */
  private static final int MAX_STEP_NODES = 1024;

  private static final int ALLOWANCE_BYTES = 16 << 20;

  private final StoreContext context;
  private final SubtreeCount count;
  private final Predicate<ReadView> goesOn;
  private final LongConsumer done;
  private Consumer<LongConsumer> renewal = goOn -> goOn.accept(ReadView.FRESH);
  private int stepNodes = SubtreeCount.STEP_WEIGHT;
  private boolean hasStepped;

  /**
   * @param goesOn is asked before each step, and may miss
   * @param done is given the last version
   */
  public PacedCount(
      StoreContext context, SubtreeCount count, Predicate<ReadView> goesOn, LongConsumer done) {
    this.context = context;
    this.count = count;
    this.goesOn = goesOn;
    this.done = done;
  }

  /** Has this choose the next version, within the count's turn, whenever one has grown too old. */
  PacedCount renewedBy(Consumer<LongConsumer> renewal) {
    this.renewal = renewal;
    return this;
  }

  /** The version may be {@link ReadView#FRESH}. No callback runs inside this call. */
  public void start(long version) {
    // Each step has a read view of its own, since a read view keeps all that it has read.
    var view = new ReadView(context.store(), context.tables(), version);
    context
        .scheduler()
        .await(Lane.SUBTREES, "", context.loop().nowNanos(), 0, turn -> step(view, turn));
  }

  private void step(ReadView view, Turn turn) {
    long misses = view.misses();
    boolean isGivenUp = !goesOn.test(view) && view.misses() == misses;
    if (!isGivenUp && !tryStep(view)) {
      view.load(
          () -> step(view, turn),
          () ->
              renewal.accept(
                  next -> {
                    turn.end();
                    start(next);
                  }));
      return;
    }
    turn.end();
    if (isGivenUp || count.isDone()) {
      done.accept(view.version());
    } else {
      if (view.loadedBytes() < ALLOWANCE_BYTES / 4) {
        stepNodes = Math.min(MAX_STEP_NODES, 2 * stepNodes);
      }
      start(view.version());
    }
  }

  private boolean tryStep(ReadView view) {
    if (stepNodes > SubtreeCount.STEP_WEIGHT) {
      var weighed = view.weigh(ALLOWANCE_BYTES, _ -> hasStepped = count.step(view, stepNodes));
      if (hasStepped || !weighed.isOverweight()) {
        return hasStepped;
      }
      stepNodes = SubtreeCount.STEP_WEIGHT;
    }
    return count.step(view);
  }
}
