package io.signalbox.server.txn;

import io.micrometer.core.instrument.MeterRegistry;
import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.flow.Scheduler;
import io.signalbox.server.quota.Reserve;
import io.signalbox.server.schema.Tables;
import java.time.InstantSource;
import java.util.function.Supplier;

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
  public static StoreContext of(
      Loop loop,
      Store untimed,
      TailReader tailReader,
      Reserve reserve,
      Supplier<ServerSettings> currentSettings,
      InstantSource wallClock,
      MeterRegistry meters) {
    ServerSettings settings = currentSettings.get();
    TimedStore store = new TimedStore(loop, untimed, meters);
    Tables tables = Tables.of(store.versionstamps());
    TailView tail = new TailView(loop, store, tables, tailReader);
    var scheduler =
        new Scheduler(loop, wallClock, store.commitTime(), settings.tuning().readBudgetBytes());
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

  /** As they are now, since an operator may reload some. */
  public ServerSettings settings() {
    return currentSettings.get();
  }
}
