package io.signalbox.server.txn;

import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.WeighedResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs functions of a {@link ReadView} for one loop. Those that are ready in the same turn share a
 * read view: what they have in common is read once. Those that need a fresh version get it in the
 * same trip as their first rows.
 */
public final class ReadRunner {
  /** In place of a version: one that includes everything that anyone has seen by now. */
  public static final long FRESH = ReadView.FRESH;

  /** Past this many reads under way, those that need a fresh version wait. */
  private static final int MAX_UNDER_WAY = 1024;

  /**
   * The same for reads at low priority: few enough that the other reads do not feel them. A busy
   * loop makes over a thousand a second, which must still fit when the store is 50 ms away.
   */
  private static final int MAX_AT_LOW_PRIORITY = 192;

  private final Loop loop;
  private final Store store;
  private final Tables tables;
  private final int budgetBytes;
  private final Pool ordinary = new Pool(MAX_UNDER_WAY);
  private final Pool lowPriority = new Pool(MAX_AT_LOW_PRIORITY);

  private final Pool weighed;
  private final List<Pool> pools;
  private List<Reading<?>> ready = new ArrayList<>();
  private long readyVersion;

  private boolean startScheduled;
  private @Nullable ReadRunner forHandshakes;

  /** Reads wait here for room. There are no more of them than sessions. */
  private static final class Pool {
    private final Deque<Reading<?>> waiting = new ArrayDeque<>();
    private int room;
    private boolean isHeld;

    Pool(int room) {
      this.room = room;
    }

    boolean canAdmit() {
      return !isHeld && room > 0 && !waiting.isEmpty();
    }
  }

  /**
   * One caller's read. Its cost is the room that it takes in its pool, in bytes if it is weighed.
   */
  private record Reading<T>(
      Pool pool,
      int cost,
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

  ReadRunner(Loop loop, Store store, Tables tables, int budgetBytes) {
    this.budgetBytes = budgetBytes;
    this.weighed = new Pool(budgetBytes);
    this.pools = List.of(ordinary, lowPriority, weighed);
    this.loop = loop;
    this.store = store;
    this.tables = tables;
  }

  /**
   * Runs {@code look} on a view of the store at the given version or a later one, and keeps trying
   * for as long as the result is wanted. No callback runs inside this call.
   *
   * @param look must change nothing: it is run until it has no misses
   */
  public <T> void read(
      long version, BooleanSupplier wanted, Function<ReadView, T> look, Consumer<T> done) {
    Reading<T> reading = new Reading<>(ordinary, 1, version, wanted, look, done);
    if (version == FRESH) {
      ordinary.waiting.add(reading);
    } else {
      // It finishes a step that has already had its turn, and so does not wait.
      ordinary.room--;
      makeReady(reading);
    }
    scheduleStart();
  }

  /**
   * As {@link #read}, but behind a much tighter limit. It is for the reads with which clients set a
   * watch again, because one change can make thousands of sessions do that at once.
   */
  public <T> void readAtLowPriority(
      long version, BooleanSupplier wanted, Function<ReadView, T> look, Consumer<T> done) {
    lowPriority.waiting.add(new Reading<>(lowPriority, 1, version, wanted, look, done));
    scheduleStart();
  }

  /**
   * As {@link #read}, for a look that is {@linkplain ReadView#weigh weighed}. Such looks take
   * turns, so that their allowances together stay within a budget.
   */
  public <T> void readWithin(
      int allowanceBytes,
      long version,
      BooleanSupplier wanted,
      Function<ReadView, T> look,
      Consumer<WeighedResult<T>> done) {
    weighed.waiting.add(
        new Reading<>(
            weighed, allowanceBytes, version, wanted, at -> at.weigh(allowanceBytes, look), done));
    scheduleStart();
  }

  /** While they are held, reads at low priority wait, and all others go on. */
  public void holdLowPriority(boolean isHeld) {
    lowPriority.isHeld = isHeld;
    scheduleStart();
  }

  /**
   * A reader with its own room and its own batches. A session must be able to come back even if
   * clients' reads are stuck, on a part of the store that is out.
   */
  public ReadRunner forHandshakes() {
    if (forHandshakes == null) {
      forHandshakes = new ReadRunner(loop, store, tables, budgetBytes);
    }
    return forHandshakes;
  }

  private void makeReady(Reading<?> reading) {
    ready.add(reading);
    readyVersion = Math.max(readyVersion, reading.version);
  }

  private void scheduleStart() {
    if (!startScheduled
        && (!ready.isEmpty()
            || ordinary.canAdmit()
            || lowPriority.canAdmit()
            || weighed.canAdmit())) {
      startScheduled = true;
      loop.execute(this::start);
    }
  }

  private void start() {
    List<Reading<?>> asking = new ArrayList<>();
    pools.forEach(pool -> admit(pool, asking));
    startScheduled = false;
    askFresh(asking);
    if (!ready.isEmpty()) {
      List<Reading<?>> starting = ready;
      ready = new ArrayList<>();
      attempt(new ReadView(store, tables, readyVersion), starting);
    }
  }

  private void admit(Pool pool, List<Reading<?>> asking) {
    while (pool.canAdmit()) {
      Reading<?> reading = pool.waiting.remove();
      pool.room -= reading.cost;
      if (reading.version == FRESH) {
        asking.add(reading);
      } else {
        makeReady(reading);
      }
    }
  }

  private void askFresh(List<Reading<?>> readings) {
    if (!readings.isEmpty()) {
      attempt(new ReadView(store, tables, FRESH), readings);
    }
  }

  private void attempt(ReadView view, List<Reading<?>> readings) {
    List<Reading<?>> unfinished = dropFinished(readings, reading -> reading.attempt(view));
    if (!unfinished.isEmpty()) {
      view.load(() -> attempt(view, unfinished), () -> retry(unfinished));
    }
  }

  private void retry(List<Reading<?>> readings) {
    Predicate<Reading<?>> unwanted = reading -> !reading.wanted.getAsBoolean();
    pools.forEach(pool -> pool.waiting.removeIf(unwanted));
    askFresh(dropFinished(readings, unwanted));
  }

  private List<Reading<?>> dropFinished(List<Reading<?>> readings, Predicate<Reading<?>> finished) {
    List<Reading<?>> unfinished = new ArrayList<>();
    for (Reading<?> reading : readings) {
      if (finished.test(reading)) {
        reading.pool.room += reading.cost;
      } else {
        unfinished.add(reading);
      }
    }
    scheduleStart();
    return unfinished;
  }
}
