package io.signalbox.layer.access;

import io.signalbox.contract.Store;
import io.signalbox.layer.data.Snapshot;
import io.signalbox.layer.data.Tables;
import io.signalbox.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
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

  /**
   * Past this many readings under way, those that need a fresh version wait. They are what begins a
   * step, while the others finish one or confirm a heartbeat.
   */
  private static final int MAX_UNDER_WAY = 1024;

  private final Loop loop;
  private final Store store;
  private final Tables tables;
  private final Versions versions;
  private final Deque<Reading<?>> needFresh = new ArrayDeque<>();
  private LongConsumer onEachVersion = _ -> {};

  private List<Reading<?>> ready = new ArrayList<>();
  private long readyVersion;
  private int underWay;
  private boolean startScheduled;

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
    Reading<T> reading = new Reading<>(wanted, look, done);
    if (version == FRESH) {
      needFresh.add(reading);
      scheduleStart();
    } else {
      underWay++;
      makeReady(version, List.of(reading));
    }
  }

  /** Tells the one listener of each version that is about to be read at. */
  public void onEachVersion(LongConsumer listener) {
    onEachVersion = listener;
  }

  private void makeReady(long version, List<Reading<?>> readings) {
    ready.addAll(readings);
    readyVersion = Math.max(readyVersion, version);
    scheduleStart();
  }

  private void scheduleStart() {
    if (!startScheduled && !(ready.isEmpty() && needFresh.isEmpty())) {
      startScheduled = true;
      loop.execute(this::start);
    }
  }

  private void start() {
    if (!ready.isEmpty()) {
      onEachVersion.accept(readyVersion);
    }
    startScheduled = false;
    List<Reading<?>> asking = new ArrayList<>();
    for (; !needFresh.isEmpty() && underWay < MAX_UNDER_WAY; underWay++) {
      asking.add(needFresh.remove());
    }
    askFresh(asking);
    if (!ready.isEmpty()) {
      List<Reading<?>> starting = ready;
      ready = new ArrayList<>();
      attempt(new Snapshot(store, tables, readyVersion), starting);
    }
  }

  private void askFresh(List<Reading<?>> readings) {
    if (!readings.isEmpty()) {
      versions.fresh(fresh -> makeReady(fresh, readings), () -> retry(readings));
    }
  }

  private void attempt(Snapshot snapshot, List<Reading<?>> readings) {
    List<Reading<?>> unfinished = new ArrayList<>();
    for (Reading<?> reading : readings) {
      if (!reading.attempt(snapshot)) {
        unfinished.add(reading);
      }
    }
    makeRoom(readings.size() - unfinished.size());
    if (!unfinished.isEmpty()) {
      snapshot.load(() -> attempt(snapshot, unfinished), () -> retry(unfinished));
    }
  }

  private void retry(List<Reading<?>> readings) {
    int before = readings.size();
    readings.removeIf(reading -> !reading.wanted.getAsBoolean());
    makeRoom(before - readings.size());
    needFresh.removeIf(reading -> !reading.wanted.getAsBoolean());
    askFresh(readings);
  }

  private void makeRoom(int readings) {
    underWay -= readings;
    if (readings > 0) {
      scheduleStart();
    }
  }
}
