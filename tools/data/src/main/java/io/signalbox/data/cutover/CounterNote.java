package io.signalbox.data.cutover;

import io.signalbox.data.access.BlockingStore;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.Margin;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.events.ChangeStream;
import java.time.Duration;
import java.time.InstantSource;
import java.util.function.LongConsumer;

/** Tells later restores how high a command sets counters, which their margins need not reach. */
public final class CounterNote {
  /**
   * A later restore adds the note to every parent. So it leaves out the names that a queue had used
   * before, if those are more than the restore of a backup of two days ago skips.
   */
  private static final long MAX_USED_NAMES = Margin.over(Duration.ofDays(2));

  private final BlockingStore store;
  private final Notes notes;
  private final InstantSource clock;
  private long highest;

  public CounterNote(BlockingStore store, Notes notes, InstantSource clock) {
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
  public void leave(long counter, long margin) {
    long names = counter - margin > MAX_USED_NAMES ? margin : counter;
    if (names > highest) {
      // Margins grow by the second, and not every write should need a new note.
      highest = names + names / 16;
      renew();
    }
  }

  /**
   * Takes the counters of a copy, and leaves those that lie further ahead than every loss skips.
   */
  public LongConsumer ofCopy() {
    long first = store.look(view -> NameOffsets.in(view.get(ChangeStream.markers()))).ofNewParent();
    long least = first + Margin.over(Duration.ZERO);
    return nextName -> {
      if (nextName > least) {
        leave(nextName - first, 0);
      }
    };
  }

  /** Call it after the last write, for a backup that was taken meanwhile. */
  public void renew() {
    if (highest > 0) {
      long zxid = store.look(ReadView::version);
      store
          .look(Timeline::in)
          .ifPresent(
              it -> notes.leave(LastRestore.ofSubtree(it, zxid, highest, clock.instant()), it));
    }
  }
}
