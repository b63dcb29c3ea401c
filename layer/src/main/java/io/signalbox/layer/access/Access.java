package io.signalbox.layer.access;

import io.micrometer.core.instrument.MeterRegistry;
import io.signalbox.contract.Store;
import io.signalbox.layer.LayerSettings;
import io.signalbox.layer.data.Tables;
import io.signalbox.runtime.Loop;
import java.time.InstantSource;

/** One loop's access to the store. */
public record Access(
    Loop loop,
    Store store,
    Tables tables,
    Reader reader,
    Committer committer,
    LayerSettings settings,
    MeterRegistry meters) {
  public static Access of(
      Loop loop,
      Store untimed,
      LayerSettings settings,
      InstantSource wallClock,
      MeterRegistry meters) {
    Store store = new TimedStore(loop, untimed, meters);
    Tables tables = Tables.of(store.stamps());
    Versions versions = new Versions(loop, store);
    return new Access(
        loop,
        store,
        tables,
        new Reader(loop, store, tables, versions),
        new Committer(loop, store, tables, versions, wallClock, settings.tuning(), meters),
        settings,
        meters);
  }
}
