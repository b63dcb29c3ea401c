package io.signalbox.data.cutover;

import static java.util.Objects.requireNonNull;

import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.access.Progress;
import io.signalbox.data.item.Item;
import io.signalbox.data.item.ItemChange;
import io.signalbox.data.load.BulkLoad;
import io.signalbox.data.load.Occupancy;
import io.signalbox.data.load.Opening;
import io.signalbox.data.snapshot.Inventory;
import io.signalbox.data.snapshot.Listeners;
import io.signalbox.data.snapshot.TakenSeats;
import io.signalbox.server.recovery.CounterJump;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.Timeline;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An empty store as the {@link Destination} of an import, whose source fills it while it prepares.
 * A load that was interrupted begins afresh, and empties the store again.
 */
public class Load implements Destination {
  final BlockingStore store;
  private final long id;
  private final Consumer<Progress> progress;
  private @Nullable BulkLoad load;
  private @Nullable Inventory inventory;

  public Load(BlockingStore store, RandomGenerator random, Consumer<Progress> progress) {
    this.store = store;
    this.id = random.nextLong(1, Long.MAX_VALUE);
    this.progress = progress;
  }

  /** As {@link BulkLoad#fill}. */
  public void fill(Inventory expected, Iterator<Item> items, long aboveZxid) {
    inventory = expected;
    load = store.make((loop, handle) -> new BulkLoad(loop, handle, id, expected, progress));
    take(it -> it.fill(items, aboveZxid));
  }

  /** The same for ZooKeeper's items, all of whose quotas must bind here too. */
  public void fillFromZooKeeper(List<Item> items, long zxid) {
    Inventory expected = Inventory.of(zxid, items.iterator());
    expected.requireQuotasWithinLimits();
    fill(expected, items.iterator(), 0);
  }

  /** As {@link BulkLoad#update}, for ZooKeeper's items. */
  public void update(List<ItemChange> changes, long zxid) {
    take(it -> it.update(changes, zxid));
    inventory().requireQuotasWithinLimits();
  }

  /** What the store holds, once it has been filled. */
  public Inventory inventory() {
    return requireNonNull(inventory);
  }

  /** Filling checks this too. Asking first spares the operator the wait for the source. */
  @Override
  public Cutover.Phase claim(Instant now) {
    store.look(Occupancy::of).requireEmpty();
    return Cutover.Phase.PREPARING;
  }

  @Override
  public Plan plan(Instant now) {
    long zxid = inventory().zxid();
    var copy = new Plan.Copy(Timeline.first(zxid, now), zxid, now, now);
    return new Plan(
        copy, zxid, Timeline.Cause.MOVE, CounterJump.NONE, Duration.ZERO, Notes.NONE, now);
  }

  /** The store is past the items' zxids already. The tree needs a name for its cold starts. */
  @Override
  public Optional<Timeline> jump(Plan plan) {
    return Optional.of(Timeline.named(store.look(ReadView::version), plan.date()));
  }

  @Override
  public void keepSessions() {
    take(it -> it.startSessions(Listeners.NONE, List.of()));
  }

  /** Their items have come without their passwords and places. */
  @Override
  public void endSessions() {
    take(it -> it.startSessions(Listeners.NONE, List.of()));
  }

  @Override
  public void open(Optional<Timeline> branch, int graceMillis) {
    var opening =
        new Opening(
            branch, Optional.empty(), graceMillis, Optional.empty(), TakenSeats.NONE, false);
    take(it -> it.open(opening));
  }

  void take(Function<BulkLoad, CompletableFuture<Void>> step) {
    store.run(() -> step.apply(requireNonNull(load)));
  }
}
