package io.signalbox.server.watch;

import io.signalbox.server.limits.EventBudget;
import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.LogPosition;
import io.signalbox.server.schema.UnconfirmedEvents.Copy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * All that a session's persistent watches were sent, for as long as its log would be kept, and as
 * far as there is room. If other clients' writes take the room of that log, as they can in the
 * shared feed, these are saved in its place. So a session is weighed by its own events, and the
 * store gets no copy until one is needed.
 */
final class EventCopies {
  private static final int MAX_COPY_BYTES = 4096;

  private final EventBudget.Account account;
  private final Deque<Copy> copies = new ArrayDeque<>(1);

  /** The events of the next copy. */
  private List<Change> pending = new ArrayList<>(0);

  private int pendingBytes;
  private LogPosition last = new LogPosition.EndOf(0);
  private long bytes;
  private long droppedThrough;
  private long savedThrough;
  private long inheritedThrough;

  EventCopies(EventBudget.Account account) {
    this.account = account;
  }

  /** The store has an earlier connection's copies, for a log that is trimmed through the zxid. */
  void inherit(long trimmedZxid) {
    inheritedThrough = trimmedZxid;
  }

  /** Zero if there are none. */
  long inheritedThrough() {
    return inheritedThrough;
  }

  /** An event comes once for each watch that it fires, and out of order for a late list. */
  void add(Change event) {
    if (event.compareTo(last) < 0) {
      droppedThrough = Math.max(droppedThrough, event.zxid());
    } else if (event.compareTo(last) > 0) {
      last = event;
      pending.add(event);
      pendingBytes += LastEvents.sizeOf(event);
      if (pendingBytes >= MAX_COPY_BYTES) {
        dropThrough(0);
      }
    }
  }

  /** Drops the copies that end by the zxid, and then the oldest that there is no room for. */
  void dropThrough(long zxid) {
    if (!pending.isEmpty()) {
      copies.add(Copy.of(pending));
      bytes += copies.getLast().storedBytes();
      pending = new ArrayList<>(0);
      pendingBytes = 0;
    }
    while (!copies.isEmpty()
        && (copies.getFirst().last().zxid() <= Math.max(zxid, droppedThrough)
            || !account.keep(bytes))) {
      Copy oldest = copies.remove();
      bytes -= oldest.storedBytes();
      droppedThrough = Math.max(droppedThrough, oldest.last().zxid());
    }
    account.keep(bytes);
  }

  /** It has all later events. */
  long droppedThrough() {
    return droppedThrough;
  }

  /** Gives out, each once, those through the last event of a round. */
  List<Copy> takeUnsaved(long throughZxid) {
    long afterZxid = savedThrough;
    savedThrough = throughZxid;
    return copies.stream()
        .filter(it -> it.last().zxid() > afterZxid && it.last().zxid() <= throughZxid)
        .toList();
  }

  /** The store has no copy of a later event. */
  long storedThrough() {
    return Math.max(savedThrough, inheritedThrough);
  }
}
