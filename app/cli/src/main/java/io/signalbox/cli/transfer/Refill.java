package io.signalbox.cli.transfer;

import io.signalbox.cli.config.Configuration;
import io.signalbox.server.transfer.BulkLoad;
import io.signalbox.server.transfer.Inventory;
import io.signalbox.server.transfer.Item;
import java.time.Instant;
import java.util.Optional;

/**
 * The items of a lost tree, with which to fill an empty store.
 *
 * @param zxid the moment that they show
 * @param date a time that the tree had reached by then
 */
record Refill(long zxid, Optional<Instant> date, Iterable<Item> items) {
  /** Returns once the store serves them. The task runs before the store is changed. */
  Inventory load(Configuration configuration, Recovery.Plan plan, Runnable first, Report report) {
    long lastZxid = Math.max(zxid, plan.leap().aboveZxid());
    BulkLoad.requireRoomAbove(lastZxid);
    try (Target target = new Target(configuration, lastZxid)) {
      target.requireEmpty();
      // The inventory keeps the items' own zxid, by which sessions are judged.
      Inventory inventory = Inventory.of(zxid, new RaisedItems(items.iterator(), plan.leap()));
      inventory.noteAncestry(plan.ancestry());
      date.filter(Instant.now()::isAfter)
          .ifPresent(it -> inventory.noteSourceTime(it.toEpochMilli()));
      first.run();
      RaisedItems raised = new RaisedItems(items.iterator(), plan.leap());
      target.load(inventory, raised, lastZxid, report);
      raised.explain(report);
      return inventory;
    }
  }
}
