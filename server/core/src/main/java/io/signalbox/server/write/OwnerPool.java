package io.signalbox.server.write;

import io.signalbox.runtime.BatchingExecutor;
import io.signalbox.runtime.Loop;
import io.signalbox.server.flow.Lane;
import io.signalbox.server.schema.keys.Hashes;
import io.signalbox.server.schema.sessions.ClusterView;
import io.signalbox.server.txn.StoreContext;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Passes one serving loop's batches to the <i>owning</i> loops, which execute those whose routing
 * keys this server owns. They serve no client, because the writes of a contended node can go no
 * faster than their one loop. The <i>bulk</i> loop likewise executes batches that have no routing
 * key, but are too heavy for a serving loop.
 */
public final class OwnerPool {
  private record Owner(StoreContext context, Executor there, Executor back) {
    Owner(Loop asker, StoreContext context) {
      this(
          context,
          new BatchingExecutor(asker, context.loop()),
          new BatchingExecutor(context.loop(), asker));
    }
  }

  private final List<Owner> owners;
  private final Owner bulk;

  public OwnerPool(Loop asker, List<StoreContext> owners, StoreContext bulk) {
    this.owners = owners.stream().map(it -> new Owner(asker, it)).toList();
    this.bulk = new Owner(asker, bulk);
  }

  /** The result comes on the asker's loop. */
  void execute(
      WriteBatch batch, Route.Owned route, Supplier<Ranking> ranking, Consumer<BatchResult> done) {
    Owner owner = owners.get(Math.floorMod(Hashes.mix(route.key().hashCode()), owners.size()));
    var visit =
        new Visit(owner, batch, route, ranking.get().view(), done) {
          @Override
          public boolean shouldRetry() {
            return super.shouldRetry() && !ranking.get().isHandingOver((Route.Owned) this.route);
          }
        };
    owner.there.execute(visit::submit);
  }

  /** As {@link #execute}, for a batch that has no routing key. */
  void executeInBulk(WriteBatch batch, ClusterView clusterView, Consumer<BatchResult> done) {
    bulk.there.execute(new Visit(bulk, batch, Route.ANYWHERE, clusterView, done)::submit);
  }

  /** One batch's stay on another loop. */
  private class Visit extends BatchExecution {
    /**
     * Heavy batches share a commit queue, so that only one group of them is in memory at a time.
     */
    private static final String BULK_QUEUE = "bulk";

    private final Executor back;
    private final Consumer<BatchResult> done;
    private boolean hasMetOthers;
    private Runnable endTurn = () -> {};

    Visit(
        Owner owner,
        WriteBatch batch,
        Route route,
        ClusterView clusterView,
        Consumer<BatchResult> done) {
      super(owner.context, batch, BatchPlan.of(batch.calls()), route, clusterView);
      this.back = owner.back;
      this.done = done;
    }

    @Override
    void submit() {
      String key = route instanceof Route.Owned owned ? owned.key() : BULK_QUEUE;
      hasMetOthers = context.transactionRunner().isBusy(key);
      context.transactionRunner().submit(key, this);
    }

    @Override
    boolean hasMetOthers() {
      return hasMetOthers;
    }

    /** Meanwhile it is in no commit queue, so the other writers of its nodes go on. */
    @Override
    void tooHeavy() {
      endTurn =
          bulk.context
              .scheduler()
              .awaitFrom(context.loop(), Lane.HEAVIEST_WRITES, 0, this::readAlone);
    }

    @Override
    void ended(BatchResult result) {
      endTurn.run();
      back.execute(() -> done.accept(result));
    }
  }
}
