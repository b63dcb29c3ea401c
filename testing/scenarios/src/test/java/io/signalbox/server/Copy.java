package io.signalbox.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Row;
import io.signalbox.data.access.Progress;
import io.signalbox.data.item.Item;
import io.signalbox.data.load.BulkLoad;
import io.signalbox.data.load.Opening;
import io.signalbox.data.snapshot.Backup;
import io.signalbox.data.snapshot.Inventory;
import io.signalbox.data.snapshot.Listeners;
import io.signalbox.data.snapshot.TakenSeats;
import io.signalbox.fakes.ModelStore;
import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Loop;
import io.signalbox.server.schema.keys.ItemId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** A backup of a rig's store, into memory, by a process of its own. */
final class Copy implements Backup.Sink {
  final Map<ItemId, Item> items = new LinkedHashMap<>();
  final Simulation.Process process;
  final ModelStore.Handle store;
  final CompletableFuture<Long> zxid;
  Progress progress = new Progress("", 0, 0);
  private final Rig rig;
  private final LongConsumer passed;

  /** A load of the copy into a rig's store, by a process of its own. */
  static final class Loading {
    Simulation.Process process;
    CompletableFuture<Void> outcome;
    String stage = "";
  }

  Copy(Rig rig) {
    this(rig, _ -> {}, Duration.ZERO);
  }

  Copy(Rig rig, LongConsumer passed, Duration delay) {
    this.passed = passed;
    this.rig = rig;
    process = rig.simulation.newProcess();
    Loop loop = process.newLoop();
    store = rig.store.connect(loop);
    store.setExtraDelay(delay);
    zxid = Backup.start(loop, store, newId(rig), this, told -> progress = told);
  }

  /** Returns once it has succeeded. */
  Copy finish() {
    rig.await(zxid::isDone);
    assertThat(zxid).isCompleted();
    return this;
  }

  Item.Node node(String path) {
    return (Item.Node) items.get(new ItemId.Path(path));
  }

  Inventory inventory() {
    return Inventory.of(zxid.join(), items.values().iterator());
  }

  Loading beginToLoad(Rig into) {
    return beginToLoad(into, inventory());
  }

  Loading beginToLoad(Rig into, Inventory expected) {
    return beginToLoad(into, expected, List.of(), opening(true));
  }

  /** The last steps of an import. */
  static CompletableFuture<Void> open(BulkLoad load) {
    return load.startSessions(Listeners.NONE, List.of())
        .thenCompose(_ -> load.open(opening(false)));
  }

  static Opening opening(boolean isRestore) {
    return new Opening(
        Optional.empty(), Optional.empty(), 0, Optional.empty(), TakenSeats.NONE, isRestore);
  }

  Loading beginToLoad(Rig into, Inventory expected, Iterable<Row> watchRows, Opening opening) {
    Loading loading = new Loading();
    loading.process = into.simulation.newProcess();
    Loop loop = loading.process.newLoop();
    BulkLoad load =
        new BulkLoad(
            loop,
            into.store.connect(loop),
            newId(into),
            expected,
            told -> loading.stage = told.stage());
    loading.outcome =
        load.fill(items.values().iterator(), 0)
            .thenCompose(_ -> load.startSessions(Listeners.NONE, watchRows))
            .thenCompose(_ -> load.open(opening));
    return loading;
  }

  /** Returns once it has ended, well or not. */
  CompletableFuture<Void> load(Rig into) {
    Loading loading = beginToLoad(into);
    into.await(loading.outcome::isDone);
    return loading.outcome;
  }

  @Override
  public void add(Item item) {
    assertThat(items.put(item.itemId(), item)).as("an earlier first copy").isNull();
  }

  @Override
  public void revise(ItemId itemId, Optional<Item> item) {
    items.compute(itemId, (_, _) -> item.orElse(null));
  }

  @Override
  public void pass(long version) {
    passed.accept(version);
  }

  private static long newId(Rig rig) {
    return rig.simulation.random().nextLong(1, Long.MAX_VALUE);
  }
}
