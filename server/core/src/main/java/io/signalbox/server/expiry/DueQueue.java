package io.signalbox.server.expiry;

import io.signalbox.server.clock.StoreClock;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Items in the order in which they fall due by the store clock. By the loop's clock, all that are
 * nearly due would need new places whenever the loop was too busy to tick.
 */
final class DueQueue<T extends DueQueue.Item> {
  interface Item {
    /** It changes only when the store clock does. */
    long leftNanos();

    /** One that waits no more is dropped. */
    boolean isWaiting();
  }

  private record Place<T>(long dueNanos, T item) {}

  private final StoreClock clock;
  private final Queue<Place<T>> places =
      new PriorityQueue<>((one, other) -> Long.compare(one.dueNanos, other.dueNanos));

  DueQueue(StoreClock clock) {
    this.clock = clock;
  }

  void add(T item) {
    places.add(new Place<>(clock.nowNanos() + item.leftNanos(), item));
  }

  /** With those that have yet to be dropped. */
  int size() {
    return places.size();
  }

  @Nullable T peek() {
    while (!places.isEmpty() && !places.element().item.isWaiting()) {
      places.remove();
    }
    return places.isEmpty() ? null : places.element().item;
  }

  /** Takes the first, if it is due so soon. */
  @Nullable T poll(long withinNanos) {
    while (peek() instanceof T first) {
      if (first.leftNanos() <= withinNanos) {
        return places.remove().item;
      } else if (places.element().dueNanos - clock.nowNanos() > withinNanos) {
        break;
      }
      // The clock has left a wait out of its age.
      add(places.remove().item);
    }
    return null;
  }
}
