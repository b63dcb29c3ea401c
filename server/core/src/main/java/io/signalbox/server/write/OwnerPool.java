package io.signalbox.server.write;

import io.signalbox.runtime.BatchingExecutor;
import io.signalbox.runtime.Loop;
import io.signalbox.server.flow.Lane;
import io.signalbox.server.schema.ClusterView;
import io.signalbox.server.schema.Hashes;
import io.signalbox.server.txn.StoreContext;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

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
      WriteBatch batch, Route.Owned route, ClusterView clusterView, Consumer<BatchResult> done) {
    Owner owner = owners.get(Math.floorMod(Hashes.mix(route.key().hashCode()), owners.size()));
    new Visit(owner, done).begin(batch, route, clusterView);
  }

  /** As {@link #execute}, for a batch that has no routing key. */
  void executeInBulk(WriteBatch batch, ClusterView clusterView, Consumer<BatchResult> done) {
    new Visit(bulk, done).begin(batch, Route.ANYWHERE, clusterView);
  }

  /** One batch's stay on another loop. */
  private final class Visit implements BatchExecution.Listener {
    private final Owner owner;
    private final Consumer<BatchResult> done;
    private Runnable endTurn = () -> {};

    Visit(Owner owner, Consumer<BatchResult> done) {
      this.owner = owner;
      this.done = done;
    }

    void begin(WriteBatch batch, Route route, ClusterView clusterView) {
      List<NodeAccess> accesses = NodeAccess.of(batch.calls());
      var execution = new BatchExecution(owner.context, batch, accesses, route, clusterView, this);
      owner.there.execute(execution::submit);
    }

    /** Meanwhile it is in no commit queue, so the other writers of its nodes go on. */
    @Override
    public void awaitTurn(BatchExecution execution) {
      endTurn =
          bulk.context
              .scheduler()
              .awaitFrom(owner.context.loop(), Lane.HEAVIEST_WRITES, 0, execution::submit);
    }

    @Override
    public void ended(BatchResult result) {
      endTurn.run();
      owner.back.execute(() -> done.accept(result));
    }
  }
}
