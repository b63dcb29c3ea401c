package io.signalbox.server.txn;

import io.micrometer.core.instrument.MeterRegistry;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Store;
import io.signalbox.contract.derived.HedgedStore;
import io.signalbox.runtime.Loop;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.flow.CommitTime;
import io.signalbox.server.flow.ReadWindow;
import io.signalbox.server.flow.Scheduler;
import io.signalbox.server.quota.Reserve;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.keys.TransactionBuilder;
import java.time.InstantSource;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * All that one loop needs in order to use the store: its handle, the tables, the view of its tail,
 * and the runners of its reads and transactions.
 */
public record StoreContext(
    Loop loop,
    Store store,
    Tables tables,
    TailView tail,
    Scheduler scheduler,
    ReadRunner readRunner,
    TransactionRunner transactionRunner,
    Supplier<ServerSettings> currentSettings,
    MeterRegistry meters) {
  /** Of a {@link HedgedStore}. */
  public static final int MAX_COPIES = 32;

  /** For a loop whose part of the heap has so many bytes. */
  public static StoreContext of(
      Loop loop,
      Store untimed,
      TailReader tailReader,
      Reserve reserve,
      Supplier<ServerSettings> currentSettings,
      long heapBytes,
      InstantSource wallClock,
      MeterRegistry meters) {
    ServerSettings settings = currentSettings.get();
    CommitTime commitTime = new CommitTime();
    long budgetBytes = settings.tuning().readBudgetBytes();
    var scheduler =
        new Scheduler(loop, wallClock, commitTime, budgetBytes, heapBytes, untimed.hasDearReads());
    UnaryOperator<Store> pacing =
        it -> paced(loop, it, scheduler.queries(false), tailReader::prefetch);
    TimedStore store = new TimedStore(loop, untimed, pacing, commitTime, meters);
    Tables tables = Tables.of(store.versionstamps());
    TailView tail = new TailView(loop, store, tables, tailReader);
    return new StoreContext(
        loop,
        store,
        tables,
        tail,
        scheduler,
        new ReadRunner(loop, store, tables, scheduler),
        new TransactionRunner(
            loop, store, tables, tail, scheduler, wallClock, settings.tuning(), reserve, meters),
        currentSettings,
        meters);
  }

  public CommitTime commitTime() {
    return transactionRunner.store.commitTime();
  }

  public InstantSource wallClock() {
    return transactionRunner.wallClock;
  }

  /**
   * The same, with runners of its own whose calls are hedged. A session must be able to come back
   * whenever sessions age: while many calls fail, and while other reads are stuck on a part of the
   * store that is out.
   */
  public StoreContext forHandshakes() {
    return through(it -> urgent(new HedgedStore(loop, it, MAX_COPIES)));
  }

  /** The same for the cleanup after dead sessions, whose queries go ahead of clients'. */
  public StoreContext forCleanups() {
    return store.hasDearReads() ? through(it -> new SharedScans(loop, urgent(it))) : this;
  }

  /** A handle whose queries wait for no others, for a caller that makes only a few at a time. */
  public Store unpacedStore() {
    return transactionRunner.store.through(it -> it, meters);
  }

  private static Store paced(Loop loop, Store store, ReadWindow window, LongConsumer onVersion) {
    return store.hasDearReads() ? new PacedStore(loop, store, window, onVersion) : store;
  }

  private Store urgent(Store plain) {
    return paced(loop, plain, scheduler.queries(true), tail::prefetch);
  }

  private StoreContext through(UnaryOperator<Store> wrapper) {
    TransactionRunner usual = transactionRunner;
    TimedStore own = usual.store.through(wrapper, meters);
    return new StoreContext(
        loop,
        own,
        tables,
        tail,
        scheduler,
        new ReadRunner(loop, own, tables, scheduler),
        new TransactionRunner(
            loop,
            own,
            tables,
            tail,
            scheduler,
            usual.wallClock,
            usual.tuning,
            usual.reserve(),
            meters),
        currentSettings,
        meters);
  }

  /** Makes one attempt, for a job whose next look mends whatever has failed. */
  public void commitOnce(
      long readVersion, Consumer<TransactionBuilder> changes, Consumer<Outcome> done) {
    TransactionBuilder builder = new TransactionBuilder();
    changes.accept(builder);
    store.commit(builder.toTransaction(readVersion, 1), done);
  }

  public void commitOnce(long readVersion, Consumer<TransactionBuilder> changes) {
    commitOnce(readVersion, changes, _ -> {});
  }

  /** As they are now, since an operator may reload some. */
  public ServerSettings settings() {
    return currentSettings.get();
  }
}
