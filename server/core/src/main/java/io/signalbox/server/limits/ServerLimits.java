package io.signalbox.server.limits;

import io.signalbox.server.config.MemoryShares;
import io.signalbox.server.flow.Scheduler;
import io.signalbox.server.read.HeavyReads;
import io.signalbox.server.txn.StoreContext;

/**
 * What all the serving loops of one server share, to keep their clients within bounds.
 *
 * @param loops how many there are
 * @param bulk the bulk loop's scheduler, where the largest requests of all loops take turns
 */
public record ServerLimits(int loops, WatchBudget watches, HeavyReads bulkReads, Scheduler bulk) {
  /**
   * The bulk loop serves no connection, so a large request that holds it up delays no small one.
   */
  public static ServerLimits of(int loops, StoreContext bulk, StoreAlarm alarm) {
    MemoryShares memory = bulk.settings().limits().memory();

    return new ServerLimits(
        loops,
        new WatchBudget(memory.watchBytes(), alarm, bulk.meters()),
        new HeavyReads(bulk),
        bulk.scheduler());
  }
}
