package io.signalbox.server.txn;

import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides when each of one loop's transactions may begin. Work with a deadline has a {@link Lane},
 * and all the rest waits in order for room under the {@link ConcurrencyLimiter}.
 */
public final class Scheduler {
  /** Where a transaction waits for room. It calls {@link #leave} once for each start. */
  interface Gate {
    /** The task runs later, when there is room. */
    void await(Runnable start);

    default void enter(int works) {}

    void leave(int works, long tookNanos, boolean isDone);
  }

  private final Loop loop;
  private final CommitTime commitTime;
  private final ConcurrencyLimiter limiter = new ConcurrencyLimiter();
  private final Deque<Runnable> ready = new ArrayDeque<>();
  private final List<LaneQueue> lanes;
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
        public void leave(int works, long tookNanos, boolean isDone) {
          limiter.leave(works, tookNanos);
          if (!ready.isEmpty()) {
            scheduleStart();
          }
        }
      };

  Scheduler(Loop loop, CommitTime commitTime) {
    this.loop = loop;
    this.commitTime = commitTime;
    this.lanes = Stream.of(Lane.values()).map(it -> new LaneQueue(loop, it, commitTime)).toList();
  }

  public CommitTime commitTime() {
    return commitTime;
  }

  /** Whether the lane has had work for so long, and finished none. */
  public boolean isStalled(Lane lane, Duration time) {
    return lanes.get(lane.ordinal()).stalledNanos() > time.toNanos();
  }

  Gate ordinary() {
    return ordinary;
  }

  Gate in(Lane lane, String client) {
    LaneQueue queue = lanes.get(lane.ordinal());
    return new Gate() {
      @Override
      public void await(Runnable start) {
        queue.add(client, start);
        scheduleStart();
      }

      @Override
      public void leave(int works, long tookNanos, boolean isDone) {
        queue.leave(client, isDone);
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
    lanes.forEach(LaneQueue::start);
    while (!ready.isEmpty() && limiter.hasRoom()) {
      ready.remove().run();
    }
  }
}
