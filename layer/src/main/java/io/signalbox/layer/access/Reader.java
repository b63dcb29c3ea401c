package io.signalbox.layer.access;

import io.signalbox.contract.Store;
import io.signalbox.layer.data.Snapshot;
import io.signalbox.layer.data.Tables;
import io.signalbox.runtime.Loop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs functions of a {@link Snapshot} for one loop. Those that are ready in the same turn, for the
 * same version, share a snapshot: what they have in common is read once.
 */
public final class Reader {
  /** In place of a version: one that includes everything that anyone has seen by now. */
  public static final long FRESH = -1;

  private final Loop loop;
  private final Store store;
  private final Tables tables;
  private final Versions versions;
  private Map<Long, List<Reading<?>>> ready = new LinkedHashMap<>();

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
   * Looks at the given version or, if that fails, at a fresh one, and keeps trying for as long as
   * the result is wanted. No callback runs inside this call.
   *
   * @param look must change nothing: it is run until it has no misses
   */
  public <T> void read(
      long version, BooleanSupplier wanted, Function<Snapshot, T> look, Consumer<T> done) {
    readyAt(version).add(new Reading<>(wanted, look, done));
  }

  private List<Reading<?>> readyAt(long version) {
    if (ready.isEmpty()) {
      loop.execute(this::startReady);
    }
    return ready.computeIfAbsent(version, _ -> new ArrayList<>());
  }

  private void startReady() {
    Map<Long, List<Reading<?>>> starting = ready;
    ready = new LinkedHashMap<>();
    starting.forEach(
        (version, readings) -> {
          if (version == FRESH) {
            versions.fresh(fresh -> readyAt(fresh).addAll(readings), () -> retry(readings));
          } else {
            attempt(new Snapshot(store, tables, version), readings);
          }
        });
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
      readyAt(FRESH).addAll(readings);
    }
  }
}
