package io.signalbox.layer.access;

import io.signalbox.contract.Store;
import io.signalbox.layer.data.Snapshot;
import io.signalbox.layer.data.Tables;
import io.signalbox.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * Runs functions of a {@link Snapshot} for one loop. Those that are ready in the same turn share a
 * snapshot: what they have in common is read once.
 */
public final class Reader {
  /** In place of a version: one that includes everything that anyone has seen by now. */
  public static final long FRESH = -1;

  private final Loop loop;
  private final Store store;
  private final Tables tables;
  private final Versions versions;
  private LongConsumer onEachVersion = _ -> {};
  private List<Reading<?>> needFresh = new ArrayList<>();
  private List<Reading<?>> ready = new ArrayList<>();
  private long readyVersion;

  private record Reading<T>(BooleanSupplier wanted, Function<Snapshot, T> look, Consumer<T> done) {
    /** Tells whether this is over. */
    boolean attempt(Snapshot snapshot) {
      if (!wanted.getAsBoolean()) {
        return true;
      }
      long misses = snapshot.misses();
      T seen = look.apply(snapshot);
      if (snapshot.misses() != misses) {
        return false;
      }
      done.accept(seen);
      return true;
    }
  }

  Reader(Loop loop, Store store, Tables tables, Versions versions) {
    this.loop = loop;
    this.store = store;
    this.tables = tables;
    this.versions = versions;
  }

  /**
   * Looks at the given version or a later one, and keeps trying for as long as the result is
   * wanted. No callback runs inside this call.
   *
   * @param look must change nothing: it is run until it has no misses
   */
  public <T> void read(
      long version, BooleanSupplier wanted, Function<Snapshot, T> look, Consumer<T> done) {
    enqueue(version, List.of(new Reading<>(wanted, look, done)));
  }

  /** Tells the one listener of each version that is about to be read at. */
  public void onEachVersion(LongConsumer listener) {
    onEachVersion = listener;
  }

  private void enqueue(long version, List<Reading<?>> readings) {
    if (needFresh.isEmpty() && ready.isEmpty()) {
      loop.execute(this::start);
    }
    (version == FRESH ? needFresh : ready).addAll(readings);
    readyVersion = Math.max(readyVersion, version);
  }

  private void start() {
    if (!ready.isEmpty()) {
      onEachVersion.accept(readyVersion);
    }
    List<Reading<?>> asking = needFresh;
    List<Reading<?>> starting = ready;
    needFresh = new ArrayList<>();
    ready = new ArrayList<>();
    if (!asking.isEmpty()) {
      versions.fresh(fresh -> enqueue(fresh, asking), () -> retry(asking));
    }
    if (!starting.isEmpty()) {
      attempt(new Snapshot(store, tables, readyVersion), starting);
    }
  }

  private void attempt(Snapshot snapshot, List<Reading<?>> readings) {
    List<Reading<?>> unfinished = new ArrayList<>();
    for (Reading<?> reading : readings) {
      if (!reading.attempt(snapshot)) {
        unfinished.add(reading);
      }
    }
    if (!unfinished.isEmpty()) {
      snapshot.load(() -> attempt(snapshot, unfinished), () -> retry(unfinished));
    }
  }

  private void retry(List<Reading<?>> readings) {
    readings.removeIf(reading -> !reading.wanted.getAsBoolean());
    if (!readings.isEmpty()) {
      enqueue(FRESH, readings);
    }
  }
}
