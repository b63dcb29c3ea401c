package io.signalbox.data.load;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Limits;
import io.signalbox.contract.Row;
import io.signalbox.contract.Store;
import io.signalbox.data.access.Progress;
import io.signalbox.data.item.Item;
import io.signalbox.data.item.ItemChange;
import io.signalbox.data.item.ItemFormat;
import io.signalbox.data.item.ItemScan;
import io.signalbox.data.item.Items;
import io.signalbox.data.item.LoadedQuotas;
import io.signalbox.data.snapshot.Inventory;
import io.signalbox.data.snapshot.Listeners;
import io.signalbox.runtime.Invariant;
import io.signalbox.runtime.Loop;
import io.signalbox.server.recovery.TransferAccess;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.rules.Rule;
import io.signalbox.server.rules.Rules;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.WatchRows;
import io.signalbox.server.schema.cluster.RuleTable;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.events.SubscriberLayout;
import io.signalbox.server.schema.keys.ItemId;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.sessions.ImportLock;
import io.signalbox.server.tree.TreeTransaction;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Fills an empty store with items, whether or not its servers are running.
 *
 * <p>It takes the {@link ImportLock}, moves the store's versionstamps past the items' zxids, writes
 * them, reads them all back, starts the sessions' clocks, and only then releases the lock. Until
 * then the items may be {@linkplain #update updated}, for as long as their source goes on changing.
 * Another load may take over at any point. Every transaction checks that the import lock is still
 * this load's, so one that was only paused can do no harm.
 *
 * <p>Call it on its loop, and begin each step only when the last has completed.
 */
public final class BulkLoad {
  /** Transactions in flight. Each stream counts its own, which makes them happen exactly once. */
  private static final int STREAMS = 24;

  /** About the size of a transaction: large enough to be cheap, and far from any store's limit. */
  private static final int BATCH_BYTES = 512 * 1024;

  private static final int SESSION_BYTES = 128;

  private record Ending(
      ImportLock.State importLock, long lastOrder, Rules ordered, boolean hasAllBatches) {}

  private record Turn(ImportLock.State importLock, long batches) {}

  private final CompletableFuture<Void> outcome = new CompletableFuture<>();
  private final TransferAccess access;
  private final Tables tables;
  private final long id;
  private final Inventory expected;
  private final Consumer<Progress> progress;
  private final long[] batches = new long[STREAMS];
  private CompletableFuture<Void> step = CompletableFuture.completedFuture(null);

  /** Null until the tree is whole, since a quota may come after the nodes that it limits. */
  private @Nullable LoadedQuotas quotas;

  /**
   * One that has not started.
   *
   * @param id not zero, and unlike any other load's
   * @param expected the inventory of the items that will be given, which it keeps up to date
   */
  public BulkLoad(
      Loop loop, Store store, long id, Inventory expected, Consumer<Progress> progress) {
    this.access = new TransferAccess(loop, store, outcome);
    this.tables = access.tables();
    this.id = id;
    this.expected = expected;
    this.progress = progress;
    outcome.exceptionally(
        failure -> {
          step.completeExceptionally(failure);
          return null;
        });
  }

  /**
   * The first step: shuts clients out, writes the items and verifies them.
   *
   * @param aboveZxid new zxids will lie above this, and above the items' own in any case
   */
  public CompletableFuture<Void> fill(Iterator<Item> items, long aboveZxid) {
    long zxid = Math.max(aboveZxid, expected.zxid());
    TransferAccess.requireRoomAbove(zxid);
    return step(
        done ->
            access.transact(
                Occupancy::of,
                this::takeLock,
                () -> access.skipPast(zxid, () -> write(items, done))));
  }

  /**
   * The same in a store that has just been emptied, and locked under this load's id. The rules are
   * left to the caller.
   */
  public CompletableFuture<Void> fillLocked(Iterator<Item> items) {
    return step(done -> access.skipPast(expected.zxid(), () -> write(items, done)));
  }

  /** Brings the items up to a later zxid, and verifies those that changed. None may come twice. */
  public CompletableFuture<Void> update(List<ItemChange> changes, long zxid) {
    TransferAccess.requireRoomAbove(zxid);
    expected.update(changes, zxid);
    return step(done -> access.skipPast(zxid, () -> writeChanges(changes, done)));
  }

  /** Gives the sessions whatever watches have come with them, and starts their clocks. */
  public CompletableFuture<Void> startSessions(Listeners listeners, Iterable<Row> watchRows) {
    expected.requireWhole();
    return step(
        done ->
            access.lookAfresh(
                StoredFormat::layoutOf,
                layout ->
                    writeListeners(
                        listeners, layout, () -> writeWatchRows(watchRows, layout, done))));
  }

  /** The last step. Once the result has come, the store serves. */
  public CompletableFuture<Void> open(Opening opening) {
    return step(done -> releaseLock(opening, done));
  }

  private CompletableFuture<Void> step(Consumer<Runnable> work) {
    Invariant.check(step.isDone() && !outcome.isDone(), "a load's last step has succeeded");
    CompletableFuture<Void> next = new CompletableFuture<>();
    step = next;
    work.accept(() -> next.complete(null));
    return next;
  }

  private TransactionBuilder takeLock(Occupancy store) {
    TransactionBuilder builder = new TransactionBuilder();
    if (store.importLock().loader() != id) {
      store.requireEmpty();
      store.emptyAndLock(id, expected.zxid(), tables, builder);
    }
    return builder;
  }

  private void write(Iterator<Item> items, Runnable done) {
    new BatchedWrite<>(
            items,
            BulkLoad::weightBytes,
            (item, into) -> {
              // The next load would not clear the rules, so they come with the last transaction.
              if (!(item instanceof Item.Rules)) {
                Items.write(ItemChange.adding(item), tables, quotas, into);
              }
            },
            count -> progress.accept(new Progress("Writing", count, expected.size())))
        .start(() -> access.refresh(() -> verify(() -> countQuotas(done))));
  }

  private void writeChanges(List<ItemChange> changes, Runnable done) {
    new BatchedWrite<>(
            changes.iterator(),
            change ->
                Math.max(
                    change.before().map(BulkLoad::weightBytes).orElse(0),
                    change.after().map(BulkLoad::weightBytes).orElse(0)),
            (change, into) -> Items.write(change, tables, quotas, into),
            _ -> {})
        .start(() -> access.refresh(() -> verifyChanges(changes, () -> countQuotas(done))));
  }

  private void countQuotas(Runnable done) {
    LoadedQuotas.count(
        access,
        Integer.MAX_VALUE,
        found -> {
          quotas = found;
          new BatchedWrite<>(
                  found.counted().iterator(), TreeTransaction::weightBytes, found::correct, _ -> {})
              .start(done);
        });
  }

  private static int weightBytes(Item item) {
    return item instanceof Item.Node node
        ? TreeTransaction.weightBytes(node.path()) + ItemFormat.maxBytes(node)
        : SESSION_BYTES;
  }

  private void verify(Runnable done) {
    Inventory found = new Inventory(expected.zxid());
    ItemScan scan =
        new ItemScan(
            access,
            ItemScan.MAX_BATCHES,
            (_, item) -> {
              item.ifPresent(found::add);
              progress.accept(new Progress("Verifying", found.size(), expected.size()));
            });
    scan.addTree();
    expected.rules().ifPresent(found::add);
    expected.sessions().forEach(session -> scan.add(new ItemId.Session(session.id())));
    scan.run(
        () -> {
          if (!found.matches(expected)) {
            throw new TransferFailure(
                "the store does not hold what was written, and will not be served: it has "
                    + found);
          }
          done.run();
        });
  }

  private void verifyChanges(List<ItemChange> changes, Runnable done) {
    Map<ItemId, Optional<Item>> written = HashMap.newHashMap(changes.size());
    ItemScan scan =
        new ItemScan(
            access,
            ItemScan.MAX_BATCHES,
            (itemId, found) -> {
              if (!found
                  .map(ItemFormat::encode)
                  .equals(requireNonNull(written.get(itemId)).map(ItemFormat::encode))) {
                throw new TransferFailure(
                    "the store does not hold what was written, and will not be served: it differs in "
                        + itemId);
              }
            });
    for (ItemChange change : changes) {
      written.put(change.itemId(), change.after());
      scan.add(change.itemId());
    }
    scan.run(done);
  }

  private void writeListeners(Listeners listeners, SubscriberLayout layout, Runnable done) {
    Set<Long> live = expected.liveSessions();
    WatchRows rows = new WatchRows(tables);
    new BatchedWrite<>(
            listeners.all().stream().filter(it -> live.contains(it.session())).iterator(),
            Listeners.Listener::weightBytes,
            (listener, into) -> listener.write(expected.zxid(), tables, rows, layout, into),
            _ -> {})
        .start(done);
  }

  private void writeWatchRows(Iterable<Row> rows, SubscriberLayout layout, Runnable done) {
    WatchLoad watches = new WatchLoad(tables, expected.sessions(), expected.zxid(), layout);
    new BatchedWrite<>(
            rows.iterator(),
            WatchLoad::weightBytes,
            watches::write,
            count -> progress.accept(new Progress("Writing watches", count, 0)))
        .start(() -> writeHeartbeats(watches.unstarted(), done));
  }

  /** Last of all, so that each client has its whole timeout in which to come. */
  private void writeHeartbeats(Collection<Item.Session> sessions, Runnable done) {
    new BatchedWrite<>(
            sessions.iterator(),
            _ -> SESSION_BYTES,
            (session, into) -> Items.writeHeartbeat(session, expected.zxid(), tables, into),
            count -> progress.accept(new Progress("Starting sessions", count, sessions.size())))
        .start(done);
  }

  private void releaseLock(Opening opening, Runnable done) {
    access.transact(
        view ->
            new Ending(
                view.get(tables.importLock().state()),
                view.get(RuleTable.lastOrder()),
                Rules.in(view),
                hasAllBatches(view)),
        ending -> {
          ImportLock.State importLock = ending.importLock;
          TransactionBuilder builder = new TransactionBuilder();
          if (importLock.isLocked() || importLock.loadedZxid() != expected.zxid()) {
            requireOwn(importLock, builder);
            requireKept(ending.hasAllBatches);
            opening.write(id, expected.zxid(), tables, builder);
            if (expected.rules().orElse(null) instanceof Item.Rules loaded) {
              RuleTable.writeRules(merge(loaded, ending.ordered), builder);
              RuleTable.announce(ending.lastOrder + 1, builder);
            }
          }
          return builder;
        },
        () -> {
          outcome.complete(null);
          done.run();
        });
  }

  /** What an operator has ordered on this store counts for more than what is loaded. */
  private static byte[] merge(Item.Rules loaded, Rules ordered) {
    Rules all = Rules.decode(loaded.bytes());
    for (Rule rule : ordered.all()) {
      all = all.with(rule);
    }
    byte[] bytes = all.encode();
    if (bytes.length > Limits.MAX_VALUE_BYTES) {
      throw new TransferFailure(
          "there is no room for the limits and bans of both this store and the backup: remove this store's, and restore again");
    }
    return bytes;
  }

  /** For a moment at which none is under way. It may miss. */
  private boolean hasAllBatches(ReadView view) {
    boolean hasAll = true;
    for (int stream = 0; stream < STREAMS; stream++) {
      hasAll &= view.get(tables.importLock().batches(stream)) >= batches[stream];
    }
    return hasAll;
  }

  /** A process that was paused through a loss has no other sign of it. */
  private static void requireKept(boolean isKept) {
    if (!isKept) {
      throw new TransferFailure(
          "the store has lost writes that it had confirmed, and will not be served: run this again");
    }
  }

  private void requireOwn(ImportLock.State importLock, TransactionBuilder builder) {
    if (importLock.loader() != id) {
      throw new TransferFailure("another import or restore has taken this store over");
    }
    tables.importLock().dependOn(builder);
  }

  /** Writes some things in batches, through all the streams. */
  private final class BatchedWrite<T> {
    private final Iterator<T> things;
    private final ToIntFunction<T> weightBytes;
    private final BiConsumer<T, TransactionBuilder> write;
    private final LongConsumer onCount;
    private long count;
    private int busyStreams = STREAMS;

    BatchedWrite(
        Iterator<T> things,
        ToIntFunction<T> weightBytes,
        BiConsumer<T, TransactionBuilder> write,
        LongConsumer onCount) {
      this.onCount = onCount;
      this.things = things;
      this.weightBytes = weightBytes;
      this.write = write;
    }

    void start(Runnable done) {
      for (int stream = 0; stream < STREAMS; stream++) {
        writeNext(stream, done);
      }
    }

    private void writeNext(int stream, Runnable done) {
      TransactionBuilder batch = new TransactionBuilder();
      long before = count;
      for (int bytes = 0; bytes < BATCH_BYTES && things.hasNext(); count++) {
        T thing = things.next();
        bytes += weightBytes.applyAsInt(thing);
        write.accept(thing, batch);
      }
      if (count > before) {
        onCount.accept(count);
        commit(stream, batch, () -> writeNext(stream, done));
      } else if (--busyStreams == 0) {
        done.run();
      }
    }

    private void commit(int stream, TransactionBuilder batch, Runnable done) {
      long number = ++batches[stream];
      ImportLock importLock = tables.importLock();
      access.transact(
          view -> new Turn(view.get(importLock.state()), view.get(importLock.batches(stream))),
          turn -> {
            TransactionBuilder builder = new TransactionBuilder();
            requireOwn(turn.importLock, builder);
            requireKept(turn.batches >= number - 1);
            if (turn.batches < number) {
              importLock.writeBatches(stream, number, builder);
              builder.addAll(batch);
            }
            return builder;
          },
          done);
    }
  }
}
