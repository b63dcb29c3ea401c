package io.signalbox.data.undo;

import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.cutover.LastRestore;
import io.signalbox.data.cutover.Notes;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.Timeline;
import java.time.InstantSource;
import java.util.function.LongSupplier;

/** Tells later restores how high an undo sets counters, which their margins need not reach. */
final class CounterNote {
  private final BlockingStore store;
  private final Notes notes;
  private final InstantSource clock;
  private long highest;

  CounterNote(BlockingStore store, Notes notes, InstantSource clock) {
    this.store = store;
    this.notes = notes;
    this.clock = clock;
  }

  /** Call it before any write. It does nothing once there is a note. */
  void leave(LongSupplier highestCounter) {
    if (highest == 0) {
      highest = highestCounter.getAsLong();
      renew();
    }
  }

  /** Call it after the last write, for a backup that was taken meanwhile. */
  void renew() {
    if (highest > 0) {
      long zxid = store.look(ReadView::version);
      store
          .look(Timeline::in)
          .ifPresent(
              it -> notes.leave(LastRestore.ofSubtree(it, zxid, highest, clock.instant()), it));
    }
  }
}
