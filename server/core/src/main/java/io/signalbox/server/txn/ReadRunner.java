package io.signalbox.server.txn;

import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import io.signalbox.server.flow.Lane;
import io.signalbox.server.flow.Scheduler;
import io.signalbox.server.flow.Turn;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.WeighedResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the server's own reads for one loop, each a function of a {@link ReadView}. Those that are
 * ready in the same turn share a read view: what they have in common is read once. Those that need
 * a fresh version get it in the same trip as their first rows.
 */
public final class ReadRunner {
  /** In place of a version: one that includes everything that anyone has seen by now. */
  public static final long FRESH = ReadView.FRESH;

  private final Loop loop;
  private final Store store;
  private final Tables tables;
  private final Scheduler scheduler;

  /** There are no more of them than a few for each session. */
  private final List<Reading<?>> ready = new ArrayList<>();

  private long readyVersion;
  private @Nullable ReadRunner forHandshakes;

  private record Reading<T>(
      @Nullable Turn turn,
      long version,
      BooleanSupplier wanted,
      Function<ReadView, T> look,
      Consumer<T> done) {
    /** Tells whether this is over. */
    boolean attempt(ReadView view) {
      if (!wanted.getAsBoolean()) {
        return true;
      }
      long misses = view.misses();
      // Even a look that reads nothing must wait for its version.
      view.version();
      T seen = look.apply(view);
      if (view.misses() != misses) {
        return false;
      }
      done.accept(seen);
      return true;
    }
  }

  ReadRunner(Loop loop, Store store, Tables tables, Scheduler scheduler) {
    this.loop = loop;
    this.store = store;
    this.tables = tables;
    this.scheduler = scheduler;
  }

  /**
   * Runs {@code look} on a view of the store at the given version or a later one, and keeps trying
   * for as long as the result is wanted. No callback runs inside this call.
   *
   * @param look must change nothing: it is run until it has no misses
   */
  public <T> void read(
      long version, BooleanSupplier wanted, Function<ReadView, T> look, Consumer<T> done) {
    add(new Reading<>(null, version, wanted, look, done));
  }

  /** As {@link #read}, for what nobody waits for. */
  public <T> void readAtLowPriority(
      long version, BooleanSupplier wanted, Function<ReadView, T> look, Consumer<T> done) {
    scheduler.await(
        Lane.UPKEEP, "", 0, 0, turn -> add(new Reading<>(turn, version, wanted, look, done)));
  }

  /** As {@link #read}, for a look that is {@linkplain ReadView#weigh weighed}, in its turn. */
  public <T> void readWithin(
      int allowanceBytes,
      long version,
      BooleanSupplier wanted,
      Function<ReadView, T> look,
      Consumer<WeighedResult<T>> done) {
    Function<ReadView, WeighedResult<T>> weighed = at -> at.weigh(allowanceBytes, look);
    scheduler.await(
        Lane.PAGES,
        "",
        0,
        allowanceBytes,
        turn -> add(new Reading<>(turn, version, wanted, weighed, done)));
  }

  /**
   * A reader with its own batches. A session must be able to come back even if other reads are
   * stuck, on a part of the store that is out.
   */
  public ReadRunner forHandshakes() {
    if (forHandshakes == null) {
      forHandshakes = new ReadRunner(loop, store, tables, scheduler);
    }
    return forHandshakes;
  }

  private void add(Reading<?> reading) {
    if (ready.isEmpty()) {
      loop.execute(this::start);
    }
    ready.add(reading);
    readyVersion = Math.max(readyVersion, reading.version);
  }

  private void start() {
    List<Reading<?>> fresh = new ArrayList<>();
    List<Reading<?>> dated = new ArrayList<>();
    boolean mustWait = scheduler.hasWaitingQueries();
    ready.forEach(reading -> (mustWait || reading.version == FRESH ? fresh : dated).add(reading));
    ready.clear();
    start(FRESH, fresh);
    start(readyVersion, dated);
  }

  private void start(long version, List<Reading<?>> readings) {
    if (!readings.isEmpty()) {
      attempt(new ReadView(store, tables, version), readings);
    }
  }

  private void attempt(ReadView view, List<Reading<?>> readings) {
    List<Reading<?>> left = dropFinished(readings, reading -> reading.attempt(view));
    if (!left.isEmpty()) {
      view.load(
          () -> attempt(view, left),
          () -> start(FRESH, dropFinished(left, reading -> !reading.wanted.getAsBoolean())));
    }
  }

  private static List<Reading<?>> dropFinished(
      List<Reading<?>> readings, Predicate<Reading<?>> finished) {
    List<Reading<?>> unfinished = new ArrayList<>();
    for (Reading<?> reading : readings) {
      if (!finished.test(reading)) {
        unfinished.add(reading);
      } else if (reading.turn != null) {
        reading.turn.end();
      }
    }
    return unfinished;
  }
}
