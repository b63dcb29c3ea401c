package io.signalbox.server.limits;

import io.signalbox.server.config.MemoryShares;
import io.signalbox.server.txn.StoreContext;

/**
 * What all the serving loops of one server share, to keep their clients within bounds.
 *
 * @param loops how many there are
 * @param heaviestWrites the multis that each need all the room that the server has for a read
 */
public record ServerLimits(
    int loops,
    WatchBudget watches,
    BulkReader bulkReader,
    SizeQueues largeWrites,
    SizeQueues heaviestWrites,
    Backpressure backpressure) {
  /**
   * The bulk loop serves no connection, so a large request that holds it up delays no small one.
   */
  public static ServerLimits of(int loops, StoreContext bulk, StoreAlarm alarm) {
    MemoryShares memory = bulk.settings().limits().memory();
    Backpressure backpressure = new Backpressure();
    return new ServerLimits(
        loops,
        new WatchBudget(memory.watchBytes(), alarm, bulk.meters()),
        new BulkReader(bulk, memory.readBytes(), backpressure),
        ClientWork.queuesForLargeWrites(bulk.loop(), backpressure),
        SizeQueues.oneAtATime(bulk.loop(), backpressure),
        backpressure);
  }
}
