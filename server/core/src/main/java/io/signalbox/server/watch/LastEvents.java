package io.signalbox.server.watch;

import static io.signalbox.server.watch.SubscriptionGc.LONGEST_LAG;
import static io.signalbox.server.watch.SubscriptionGc.MAX_BYTES_IN_FLIGHT;

import io.signalbox.protocol.EventType;
import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.Paths;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The last events that a session's persistent watches were sent. A client that only listens never
 * shows that it has had them, so they outlast its log for as long as they could be on their way.
 * When they grow too many, each path keeps its last event of each type, which is enough to show
 * what has become of it.
 *
 * <p>Those that a reconnect sends again are on their way anew, and are in no log. So they are also
 * saved apart, where no later event can crowd them out.
 */
final class LastEvents {
  /** About a hundred events. Thousands of listeners may each have a copy of the same ones. */
  private static final int MAX_BYTES = 4096;

  private static final int EVENT_BYTES = 16;

  /**
   * A link of 1 kB a second. No event is late for want of any traffic, since a client that hears
   * nothing for two thirds of its timeout hangs up.
   */
  private static final long MAX_NANOS_A_BYTE = 1_000_000;

  private record Kind(EventType type, String path) {}

  /** The time is {@link Long#MAX_VALUE} until the next round. */
  private record Sent(Change event, long arrivedByNanos) {}

  private List<Sent> events = new ArrayList<>(0);
  private List<Change> inherited = List.of();
  private int bytes;
  private long droppedThrough;

  /** Of all frames until the last round. Any frame can hold up a later event. */
  private long frameBytes;

  /** When the slowest link would have carried those before it. */
  private long drainedNanos;

  /** These of an earlier connection stand in for the part of the log that has been trimmed. */
  void inherit(List<Change> earlier) {
    inherited = earlier;
  }

  /** Gives them out once, to be saved when the stored last events are first replaced. */
  List<Change> takeInherited() {
    List<Change> taken = inherited;
    inherited = List.of();
    return taken;
  }

  void add(Change event) {
    events.add(new Sent(event, Long.MAX_VALUE));
    bytes += sizeOf(event);
    if (bytes > MAX_BYTES) {
      thinOut();
    }
  }

  /** Leaves some room, so that this is not done for each event. */
  private void thinOut() {
    List<Sent> kept = new ArrayList<>();
    Set<Kind> kinds = new HashSet<>();
    bytes = 0;
    for (Sent sent : events.reversed()) {
      Change event = sent.event;
      if (bytes < MAX_BYTES * 3 / 4 && kinds.add(new Kind(event.type(), event.path()))) {
        kept.add(sent);
        bytes += sizeOf(event);
      } else {
        droppedThrough = Math.max(droppedThrough, event.zxid());
      }
    }
    events = new ArrayList<>(kept.reversed());
  }

  /** Called in each round. Tells whether there were any. */
  boolean dropArrived(long nowNanos, long sentBytes) {
    long aheadNanos =
        Math.max(0, drainedNanos - nowNanos) + (sentBytes - frameBytes) * MAX_NANOS_A_BYTE;
    frameBytes = sentBytes;
    drainedNanos = nowNanos + Math.min(aheadNanos, MAX_BYTES_IN_FLIGHT * MAX_NANOS_A_BYTE);
    long byNanos = drainedNanos + LONGEST_LAG.toNanos();
    events.replaceAll(it -> it.arrivedByNanos > byNanos ? new Sent(it.event, byNanos) : it);
    return events.removeIf(it -> it.arrivedByNanos <= nowNanos);
  }

  /** Those after a reply. A client that lacks the earlier ones is known by its zxid. */
  List<Change> after(long answeredZxid) {
    for (Sent sent : events) {
      long zxid = sent.event.zxid();
      droppedThrough = zxid <= answeredZxid ? Math.max(droppedThrough, zxid) : droppedThrough;
    }
    events.removeIf(it -> it.event.zxid() <= answeredZxid);
    bytes = events.stream().mapToInt(it -> sizeOf(it.event)).sum();
    return events.stream().map(Sent::event).toList();
  }

  /** It has all later events that could still be on their way. */
  long droppedThrough() {
    return droppedThrough;
  }

  static int sizeOf(Change event) {
    return EVENT_BYTES + Paths.sizeBytes(event.path()) + event.acl().length;
  }
}
