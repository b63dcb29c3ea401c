package io.signalbox.store.lane;

import io.microraft.executor.RaftNodeExecutor;
import io.signalbox.runtime.Loop;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * MicroRaft's executor and clock, on a lane's loop. Its settings take whole seconds, so its time
 * runs {@link #SPEED} times too fast. A task runs at once unless another is running, so a call into
 * Raft has had its effect when it returns.
 */
final class RaftTime extends Clock implements RaftNodeExecutor {
  static final int SPEED = 10;

  /** Raft takes time zero as when it last heard from a leader, so it must be long past. */
  private static final Instant ORIGIN = Instant.ofEpochSecond(1_000_000);

  private final Loop loop;

  private final Turns turns;
  private final long startNanos;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private boolean running;
  private boolean stopped;
  private RuntimeException failure;

  RaftTime(Loop loop, Turns turns) {
    this.loop = loop;

    this.turns = turns;
    this.startNanos = loop.nowNanos();
  }

  void stop() {
    stopped = true;
  }

  /** Runs our code inside Raft's, which would log an exception and carry on. */
  void guarded(Runnable action) {
    try {
      if (failure == null) {
        action.run();
      }
    } catch (RuntimeException thrown) {
      failure = thrown;
      stopped = true;
    }
  }

  /** Throws whatever our code threw inside Raft's. Nothing was written or sent after it. */
  void rethrow() {
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (!running) {
      running = true;
      while (!stopped && !tasks.isEmpty()) {
        tasks.remove().run();
      }
      running = false;
    }
  }

  /**
   * Raft submits only the task in which a leader would wait for its disk, and then count its whole
   * log as synced. {@link Consensus#countSynced} does that without waiting.
   */
  @Override
  public void submit(Runnable flush) {}

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    loop.schedule(Duration.ofNanos(unit.toNanos(delay) / SPEED), () -> enter(task));
  }

  private void enter(Runnable task) {
    if (!stopped) {
      turns.take(
          () -> {
            execute(task);
            rethrow();
          });
    }
  }

  @Override
  public Instant instant() {
    return ORIGIN.plusNanos((loop.nowNanos() - startNanos) * SPEED);
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public Clock withZone(ZoneId zone) {
    return this;
  }

  /** Runs an action as a turn of the lane, which then acts on whatever has changed. */
  interface Turns {
    void take(Runnable action);
  }
}
