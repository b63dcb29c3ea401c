package io.signalbox.layer.transfer;

import io.signalbox.contract.Store;
import io.signalbox.layer.data.Effects;
import io.signalbox.layer.data.Expiry;
import io.signalbox.layer.data.Gate;
import io.signalbox.layer.data.Subject;
import io.signalbox.layer.data.Tables;
import io.signalbox.layer.tree.Draft;
import io.signalbox.runtime.Loop;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * Fills an empty store with items, whether or not its servers are running.
 *
 * <p>It shuts the {@link Gate}, moves the number line past the items' zxids, writes them, reads
 * them all back, starts the sessions' clocks, and only then opens the gate. Another load may take
 * over at any point. Every transaction checks that the gate is still this load's, so one that was
 * only paused can do no harm.
 */
public final class Load {
  /** Transactions in flight. Each stream counts its own, which makes them happen exactly once. */
  private static final int STREAMS = 24;

  /** About the size of a transaction: large enough to be cheap, and far from any store's limit. */
  private static final int BATCH_BYTES = 512 * 1024;

  private static final int SESSION_BYTES = 128;

  private record Turn(Gate.State gate, long batches) {}

  private final CompletableFuture<Void> outcome = new CompletableFuture<>();
  private final TransferAccess access;
  private final Tables tables;
  private final long id;
  private final Inventory expected;
  private final Consumer<Progress> progress;
  private final long[] batches = new long[STREAMS];

  /**
   * One that has not started.
   *
   * @param id not zero, and unlike any other load's
   * @param expected the inventory of the items that will be given
   */
  public Load(Loop loop, Store store, long id, Inventory expected, Consumer<Progress> progress) {
    this.access = new TransferAccess(loop, store, outcome);
    this.tables = access.tables();
    this.id = id;
    this.expected = expected;
    this.progress = progress;
  }

  /**
   * Starts it, on its loop. Once the result has come, the store serves.
   *
   * @param aboveZxid new zxids will lie above this, and above the items' own in any case
   */
  public CompletableFuture<Void> start(Iterator<Item> items, long aboveZxid) {
    long zxid = Math.max(aboveZxid, expected.zxid());
    access.transact(Occupancy::of, this::shutGate, () -> access.skipPast(zxid, () -> write(items)));
    return outcome;
  }

  private Effects shutGate(Occupancy store) {
    Effects effects = new Effects();
    if (store.gate().loader() == id) {
      return effects;
    }
    store.requireEmpty();
    if (!store.gate().isShut()) {
      // Nothing changes a tree that is empty but a session, and each has a heartbeat.
      for (int slice = 0; slice < Expiry.SLICES; slice++) {
        tables.expiry().dependOnSlice(slice, effects);
      }
    }
    tables.gate().dependOn(effects);
    tables.gate().emptyAndShut(id, expected.zxid(), effects);
    return effects;
  }

  private void write(Iterator<Item> items) {
    new BatchedWrite<>(
            new Progress("Writing", 0, expected.size()),
            items,
            Load::weightBytes,
            (item, into) -> Items.write(item, tables, into))
        .start(() -> access.refresh(this::verify));
  }

  private static int weightBytes(Item item) {
    return item instanceof Item.Node node
        ? Draft.weightBytes(node.path()) + ItemFormat.maxBytes(node)
        : SESSION_BYTES;
  }

  private void verify() {
    Inventory found = new Inventory(expected.zxid());
    Walk walk =
        new Walk(
            access,
            Walk.MAX_BATCHES,
            (_, item) -> {
              item.ifPresent(found::add);
              progress.accept(new Progress("Verifying", found.size(), expected.size()));
            });
    walk.addTree();
    expected.sessions().forEach(session -> walk.add(new Subject.Session(session.id())));
    walk.run(
        () -> {
          if (!found.matches(expected)) {
            throw new TransferFailure(
                "the store does not hold what was written, and will not be served: it has "
                    + found);
          }
          startSessions();
        });
  }

  /** Last of all, so that each client has its whole timeout in which to come. */
  private void startSessions() {
    List<Item.Session> sessions = expected.sessions();
    new BatchedWrite<>(
            new Progress("Starting sessions", 0, sessions.size()),
            sessions.iterator(),
            _ -> SESSION_BYTES,
            (session, into) -> {
              int timeoutMillis = session.live() ? session.timeoutMillis() : 0;
              tables.expiry().beat(session.id(), timeoutMillis, expected.zxid(), into);
            })
        .start(this::openGate);
  }

  private void openGate() {
    access.transact(
        snapshot -> snapshot.get(tables.gate().state()),
        gate -> {
          Effects effects = new Effects();
          if (gate.isShut() || gate.loadedZxid() != expected.zxid()) {
            requireOwn(gate, effects);
            tables.gate().open(expected.zxid(), effects);
          }
          return effects;
        },
        () -> outcome.complete(null));
  }

  private void requireOwn(Gate.State gate, Effects effects) {
    if (gate.loader() != id) {
      throw new TransferFailure("another import or restore has taken this store over");
    }
    tables.gate().dependOn(effects);
  }

  /** Writes some things in batches, through all the streams. */
  private final class BatchedWrite<T> {
    private final Iterator<T> things;
    private final ToIntFunction<T> weightBytes;
    private final BiConsumer<T, Effects> write;
    private Progress written;
    private int busyStreams = STREAMS;

    BatchedWrite(
        Progress start,
        Iterator<T> things,
        ToIntFunction<T> weightBytes,
        BiConsumer<T, Effects> write) {
      this.written = start;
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
      Effects batch = new Effects();
      int count = 0;
      for (int bytes = 0; bytes < BATCH_BYTES && things.hasNext(); count++) {
        T thing = things.next();
        bytes += weightBytes.applyAsInt(thing);
        write.accept(thing, batch);
      }
      if (count > 0) {
        written = new Progress(written.stage(), written.done() + count, written.total());
        progress.accept(written);
        commit(stream, batch, () -> writeNext(stream, done));
      } else if (--busyStreams == 0) {
        done.run();
      }
    }

    private void commit(int stream, Effects batch, Runnable done) {
      long number = ++batches[stream];
      Gate gate = tables.gate();
      access.transact(
          snapshot -> new Turn(snapshot.get(gate.state()), snapshot.get(gate.batches(stream))),
          turn -> {
            Effects effects = new Effects();
            requireOwn(turn.gate, effects);
            if (turn.batches < number) {
              gate.writeBatches(stream, number, effects);
              effects.addAll(batch);
            }
            return effects;
          },
          done);
    }
  }
}
