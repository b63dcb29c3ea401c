package io.signalbox.server.txn;

import static java.util.Objects.requireNonNull;

import io.signalbox.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;

/**
 * Decides when each of one loop's transactions may begin. Work with a deadline has a {@link Lane},
 * and all the rest waits in order for room under the {@link ConcurrencyLimiter}.
 */
final class Scheduler {
  /** Where a transaction waits for room. It calls {@link #leave} once for each start. */
  interface Gate {
    /** The task runs later, when there is room. */
    void await(Runnable start);

    default void enter(int works) {}

    void leave(int works, long tookNanos);
  }

  private final Loop loop;
  private final ConcurrencyLimiter limiter = new ConcurrencyLimiter();
  private final Deque<Runnable> ready = new ArrayDeque<>();
  private final Map<Lane, LaneQueue> lanes = new EnumMap<>(Lane.class);
  private boolean startScheduled;

  private final Gate ordinary =
      new Gate() {
        @Override
        public void await(Runnable start) {
          ready.add(start);
          scheduleStart();
        }

        @Override
        public void enter(int works) {
          limiter.enter(works);
        }

        @Override
        public void leave(int works, long tookNanos) {
          limiter.leave(works, tookNanos);
          if (!ready.isEmpty()) {
            scheduleStart();
          }
        }
      };

  Scheduler(Loop loop, CommitTime commitTime) {
    this.loop = loop;
    for (Lane lane : Lane.values()) {
      lanes.put(lane, new LaneQueue(lane, commitTime));
    }
  }

  Gate ordinary() {
    return ordinary;
  }

  Gate in(Lane lane, String client) {
    LaneQueue queue = requireNonNull(lanes.get(lane));
    return new Gate() {
      @Override
      public void await(Runnable start) {
        queue.add(client, start);
        scheduleStart();
      }

      @Override
      public void leave(int works, long tookNanos) {
        queue.leave(client);
        if (queue.hasWaiting()) {
          scheduleStart();
        }
      }
    };
  }

  boolean isSlack() {
    return limiter.isSlack();
  }

  /** Whether ordinary work waits for room. */
  boolean hasBacklog() {
    return !ready.isEmpty();
  }

  private void scheduleStart() {
    if (!startScheduled) {
      startScheduled = true;
      loop.execute(this::start);
    }
  }

  private void start() {
    startScheduled = false;
    lanes.values().forEach(LaneQueue::start);
    while (!ready.isEmpty() && limiter.hasRoom()) {
      ready.remove().run();
    }
  }
}
