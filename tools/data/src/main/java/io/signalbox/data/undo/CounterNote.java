package io.signalbox.data.undo;

import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.cutover.LastRestore;
import io.signalbox.data.cutover.Notes;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.Timeline;
import java.time.InstantSource;

/** Tells later restores how high an undo sets counters, which their margins need not reach. */
final class CounterNote {
  /**
   * A later restore adds the note to every parent, so it has no more than this of the names that a
   * busy queue had used before.
   */
  private static final long MAX_USED_NAMES = 10_000_000;

  private final BlockingStore store;
  private final Notes notes;
  private final InstantSource clock;
  private long highest;

  CounterNote(BlockingStore store, Notes notes, InstantSource clock) {
    this.store = store;
    this.notes = notes;
    this.clock = clock;
  }

  /**
   * Call it before each write.
   *
   * @param counter the highest that the write sets
   * @param margin the most of that which is skipped, and was never given out
   */
  void leave(long counter, long margin) {
    long names = Math.min(counter, margin + MAX_USED_NAMES);
    if (names > highest) {
      // Margins grow by the second, and not every write should need a new note.
      highest = names + names / 16;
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
