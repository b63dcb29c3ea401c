package io.signalbox.store.disk;

import io.signalbox.store.disk.WriteAheadLog.Location;
import java.util.OptionalInt;

/**
 * Reads a {@link WriteAheadLog} again and again, so that damage is found while the data are still
 * in memory. It belongs to the log's owner, which ticks twenty times a second.
 */
final class LogScrubber {
  /** That is 2 MB a second. */
  private static final int STEP_BYTES = 1 << 20;

  private static final int STEP_TICKS = 10;

  /** Before each pass over the log. */
  private static final int REST_TICKS = 200;

  private final WriteAheadLog.Loops loops;
  private final SegmentReader reader;

  private Location next = new Location(0, Segment.START);
  private int restTicks = REST_TICKS;
  private boolean isReading;
  private long damagedSegment;

  LogScrubber(WriteAheadLog.Loops loops, SegmentReader reader) {
    this.loops = loops;
    this.reader = reader;
  }

  /** The last in which it has found damage, or zero. */
  long damagedSegment() {
    return damagedSegment;
  }

  /** The log is durable from the start of one segment up to a place in its open one. */
  void tick(long firstSegment, Location syncedEnd) {
    if (isReading || --restTicks > 0) {
      return;
    }
    // What is older than known damage goes with that.
    long oldest = Math.max(firstSegment, damagedSegment + 1);
    Location from = next.segment() < oldest ? new Location(oldest, Segment.START) : next;
    boolean isOpen = from.segment() >= syncedEnd.segment();
    if (from.segment() > syncedEnd.segment() || (isOpen && from.offset() >= syncedEnd.offset())) {
      endPass();
      return;
    }
    int end = isOpen ? syncedEnd.offset() : Integer.MAX_VALUE;
    isReading = true;
    loops
        .reads()
        .execute(
            () -> {
              OptionalInt reached = reader.check(from, end, STEP_BYTES);
              loops.owner().execute(() -> onChecked(from.segment(), reached, end));
            });
  }

  private void onChecked(long segment, OptionalInt reached, int end) {
    isReading = false;
    restTicks = STEP_TICKS;
    if (reached.isEmpty()) {
      damagedSegment = segment;
    } else if (reached.getAsInt() == SegmentReader.END) {
      next = new Location(segment + 1, Segment.START);
    } else if (reached.getAsInt() < end) {
      next = new Location(segment, reached.getAsInt());
    } else {
      endPass();
    }
  }

  private void endPass() {
    next = new Location(0, Segment.START);
    restTicks = REST_TICKS;
  }
}
