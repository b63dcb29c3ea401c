package io.signalbox.store.replica;

import java.nio.ByteBuffer;

/**
 * Lets a shard's pages be read at the versions of the last few seconds, by recording how to undo
 * each change. Before a record's change, a page had the same first and last bytes as after, and
 * between those the bytes in the record. So an append keeps no bytes at all.
 *
 * <p>Versions are whole rounds, so a record also serves the later changes of its round that stay
 * between the same bounds.
 */
final class UndoLog {
  // A record's fields: the page's previous record and its round, then three lengths, then bytes.
  private static final int PREVIOUS = 0;
  private static final int PREVIOUS_ROUND = PREVIOUS + Long.BYTES;
  private static final int SAME_HEAD = PREVIOUS_ROUND + Long.BYTES;
  private static final int SAME_TAIL = SAME_HEAD + Integer.BYTES;
  private static final int LENGTH = SAME_TAIL + Integer.BYTES;
  private static final int BYTES = LENGTH + Integer.BYTES;

  final Tape tape;

  private final Slabs slabs;

  /** The slab in which a page is taken back. */
  private int undone = Slabs.NOWHERE;

  UndoLog(Slabs slabs) {
    this.slabs = slabs;
    this.tape = new Tape(slabs);
  }

  /** Notes that a part of a page is about to be replaced, and gives the page's last record. */
  long record(Page page, int from, int to, long round) {
    int first = from;
    int last = to;
    long past = page.past();
    if (page.round() == round) {
      ByteBuffer log = tape.regionOf(past);
      int record = tape.offsetOf(past);
      int changedFrom = page.start + log.getInt(record + SAME_HEAD);
      int changedTo = page.end - log.getInt(record + SAME_TAIL);
      int length = log.getInt(record + LENGTH);
      int more = to - changedTo;
      if (from >= changedFrom && more <= 0) {
        return past;
      }
      if (from >= changedFrom && past + BYTES + length == tape.end() && tape.hasRoomFor(more)) {
        tape.append(more, round);
        log.putInt(record + SAME_TAIL, page.end - to).putInt(record + LENGTH, length + more);
        log.put(record + BYTES + length, page.bytes, changedTo, more);
        return past;
      }
      first = Math.min(from, changedFrom);
      last = Math.max(to, changedTo);
    }
    long place = tape.append(BYTES + last - first, round);
    ByteBuffer log = tape.regionOf(place);
    int record = tape.offsetOf(place);
    log.putLong(record + PREVIOUS, past).putLong(record + PREVIOUS_ROUND, page.round());
    log.putInt(record + SAME_HEAD, first - page.start).putInt(record + SAME_TAIL, page.end - last);
    log.putInt(record + LENGTH, last - first).put(record + BYTES, page.bytes, first, last - first);
    return place;
  }

  /**
   * Makes a page that has changed since a living round show a copy of its rows at that round, until
   * the next call. That needs no record that has expired.
   */
  void undo(Page page, long round) {
    if (undone == Slabs.NOWHERE) {
      undone = slabs.take();
    }
    ByteBuffer copy = slabs.regionOf(undone);
    int start = slabs.offsetOf(undone);
    int size = page.size();
    copy.put(start, page.bytes, page.start, size);
    for (long place = page.past(), changed = page.round(); changed > round; ) {
      ByteBuffer log = tape.regionOf(place);
      int record = tape.offsetOf(place);
      int head = log.getInt(record + SAME_HEAD);
      int tail = log.getInt(record + SAME_TAIL);
      int length = log.getInt(record + LENGTH);
      copy.put(start + head + length, copy, start + size - tail, tail);
      copy.put(start + head, log, record + BYTES, length);
      size = head + length + tail;
      place = log.getLong(record + PREVIOUS);
      changed = log.getLong(record + PREVIOUS_ROUND);
    }
    page.show(copy, start, size, 0);
  }
}
