package io.signalbox.server.txn;

import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.nodes.Holds;
import io.signalbox.server.schema.nodes.Holds.Side;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's rows among the {@link Holds}, from when they are sent until they are released.
 */
public final class Hold {
  private static final Duration POLL = Duration.ofMillis(20);

  private final TransactionRunner runner;
  private final Side side;
  private final Set<String> paths;
  private final long sentNanos;

  /** Zero unless it is known to be in the store. */
  private long versionstamp;

  private boolean isOver;
  private Runnable placed = () -> {};

  /** Places it, and removes the one that it replaces. */
  Hold(TransactionRunner runner, Side side, List<String> paths, long due, @Nullable Hold replaced) {
    this.runner = runner;
    this.side = side;
    this.paths = new LinkedHashSet<>(paths);
    this.sentNanos = runner.loop.nowNanos();
    TransactionBuilder builder = replaced == null ? new TransactionBuilder() : replaced.end();
    runner.tables.holds().place(side, paths, due, builder);
    if (builder.fits()) {
      runner.store.commit(builder.toTransaction(0, 1), this::onPlaced);
    }
  }

  /**
   * Waits until a side has no hold on the path that is due before the given version, or for as long
   * as there is time and a hold lasts.
   *
   * @param earliest from {@link Holds#earliest}
   * @param then hears whether the path is free
   */
  public static void await(
      TransactionRunner runner,
      RangeRead<Long> earliest,
      long due,
      BooleanSupplier hasTime,
      Consumer<Boolean> then) {
    long untilNanos = runner.loop.nowNanos() + Holds.LIFETIME.toNanos();
    poll(
        runner,
        earliest,
        due,
        () -> runner.loop.nowNanos() - untilNanos < 0 && hasTime.getAsBoolean(),
        then);
  }

  private static void poll(
      TransactionRunner runner,
      RangeRead<Long> earliest,
      long due,
      BooleanSupplier hasTime,
      Consumer<Boolean> then) {
    Runnable again = () -> poll(runner, earliest, due, hasTime, then);
    if (!hasTime.getAsBoolean()) {
      then.accept(false);
      return;
    }
    runner.store.readFresh(
        List.of(new Query.Scan(earliest.range(), earliest.limit())),
        result -> {
          if (result instanceof ReadResult.Found found
              && earliest.meaning().apply(found.pages().getFirst().rows()) >= due) {
            runner.tail.learn(found.version());
            then.accept(true);
          } else {
            runner.loop.schedule(POLL.plusNanos(runner.commitTime().nanos() / 8), again);
          }
        });
  }

  private void onPlaced(Outcome outcome) {
    versionstamp =
        outcome instanceof Outcome.Committed committed ? committed.firstVersionstamp() : 0;
    if (isOver || versionstamp == 0) {
      release();
    } else if (outcome instanceof Outcome.Committed committed) {
      runner.tail.learn(committed.version());
      placed.run();
    }
  }

  /** The task never runs if it has been placed already. */
  void whenPlaced(Runnable task) {
    placed = task;
  }

  boolean wasPlacedAfter(long version) {
    return versionstamp > version;
  }

  Side side() {
    return side;
  }

  boolean covers(List<String> others) {
    return !isOver && paths.containsAll(others);
  }

  /** Whether it has failed, or is so old that anybody may have removed it. */
  boolean mayBeGone() {
    return isOver || runner.loop.nowNanos() - sentNanos >= Holds.LIFETIME.toNanos();
  }

  /** If that fails, it lapses. */
  void release() {
    TransactionBuilder builder = end();
    if (!builder.changeNothing()) {
      runner.store.commit(builder.toTransaction(0, 1), _ -> {});
    }
  }

  private TransactionBuilder end() {
    TransactionBuilder builder = new TransactionBuilder();
    if (versionstamp != 0) {
      runner.tables.holds().release(side, paths, versionstamp, builder);
    }
    versionstamp = 0;
    isOver = true;
    return builder;
  }
}
