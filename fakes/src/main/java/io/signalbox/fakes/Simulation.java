package io.signalbox.fakes;

import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Virtual time, and any number of processes that run in it, all in the caller's thread. The same
 * seed and the same calls give the same run. An exception in a task comes out of the call that was
 * running the simulation.
 */
public final class Simulation {
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.<Task>comparingLong(task -> task.dueNanos)
              .thenComparingLong(task -> task.sequence));
  private final RandomGenerator random;
  private long nowNanos;
  private long nextSequence;

  public Simulation(long seed) {
    random = new SplittableRandom(seed);
  }

  public RandomGenerator random() {
    return random;
  }

  /** The time since the simulation began. */
  public long nowNanos() {
    return nowNanos;
  }

  /** Starts a process. Its clock has an origin of its own, as a real one's has. */
  public Process newProcess() {
    return new Process();
  }

  /** Runs a task that belongs to no process, such as a packet's flight or a fault. */
  public void after(Duration delay, Runnable action) {
    add(null, delay.toNanos(), action);
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs until the condition holds or the time is up, and tells whether it holds. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    long endNanos = nowNanos + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (tasks.isEmpty() || tasks.peek().dueNanos > endNanos) {
        nowNanos = endNanos;
        return condition.getAsBoolean();
      }
      Task task = tasks.remove();
      nowNanos = Math.max(nowNanos, task.dueNanos);
      task.run();
    }
    return true;
  }

  private Task add(Process process, long delayNanos, Runnable action) {
    Task task = new Task(process, nowNanos + Math.max(0, delayNanos), nextSequence++, action);
    tasks.add(task);
    return task;
  }

  /** Loops that share a clock and a fate. */
  public final class Process {
    private final long clockOriginNanos = random.nextLong(-1L << 60, 1L << 60);
    private final List<Task> held = new ArrayList<>();
    private final List<Runnable> killListeners = new ArrayList<>();
    private boolean paused;
    private boolean killed;

    private Process() {}

    public SimulatedLoop newLoop() {
      return new SimulatedLoop(this);
    }

    /** Nothing runs until {@link #resume}, though the clock goes on. */
    public void pause() {
      paused = true;
    }

    public void resume() {
      paused = false;
      tasks.addAll(held);
      held.clear();
    }

    /** Nothing of this process runs ever again. */
    public void kill() {
      killed = true;
      held.clear();
      killListeners.forEach(Runnable::run);
      killListeners.clear();
    }

    /** Lets a fake do what an operating system does for a dead process, such as close sockets. */
    public void onKill(Runnable listener) {
      killListeners.add(listener);
    }

    public boolean isKilled() {
      return killed;
    }
  }

  /** A loop of a simulated process. */
  public final class SimulatedLoop implements Loop {
    private final Process process;

    private SimulatedLoop(Process process) {
      this.process = process;
    }

    public Process process() {
      return process;
    }

    @Override
    public void execute(Runnable task) {
      add(process, 0, task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      return add(process, delay.toNanos(), task);
    }

    @Override
    public long nowNanos() {
      return process.clockOriginNanos + nowNanos;
    }
  }

  private static final class Task implements Loop.Timer {
    private final Process process;
    private final long dueNanos;
    private final long sequence;
    private Runnable action;

    Task(Process process, long dueNanos, long sequence, Runnable action) {
      this.process = process;
      this.dueNanos = dueNanos;
      this.sequence = sequence;
      this.action = action;
    }

    void run() {
      if (action == null || (process != null && process.killed)) {
        return;
      }
      if (process != null && process.paused) {
        process.held.add(this);
      } else {
        action.run();
      }
    }

    @Override
    public void cancel() {
      action = null;
    }
  }
}
