package io.signalbox.fakes;

import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Virtual time, and any number of processes that run in it, all in the caller's thread. The same
 * seed and the same calls give the same run. An exception in a task comes out of the call that was
 * running the simulation.
 */
public final class Simulation {
  /** A real loop takes about 50 ms over so many {@linkplain Loop#noteWork items}. */
  private static final int MAX_ITEMS_OF_A_TASK = 250_000;

  private final PriorityQueue<Task> tasks = new PriorityQueue<>();

  /** Most tasks are due at once, and so come in their order without the cost of the heap. */
  private final Queue<Task> immediate = new ArrayDeque<>();

  private final RandomGenerator random;
  private long nowNanos;
  private long nextSequence;
  private long itemCount;
  private SimulatedLoop lastLoop;

  /** The loop whose task is running, or null. */
  private SimulatedLoop runningLoop;

  /** For how long the running task has {@linkplain #block blocked} so far. */
  private long blockedNanos;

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

  /** How many tasks have been made so far. Two runs that differ at all soon differ in this. */
  public long taskCount() {
    return nextSequence;
  }

  /** How many {@linkplain Loop#noteWork items} its loops have handled so far. */
  public long itemCount() {
    return itemCount;
  }

  /** The process whose task ran last, and so the one that threw. Null if it was nobody's task. */
  public Process lastProcess() {
    return lastLoop == null ? null : lastLoop.process;
  }

  /** Starts a process. Its clock has an origin of its own, as a real one's has. */
  public Process newProcess() {
    return new Process();
  }

  /** Runs a task that belongs to no process, such as a packet's flight or a fault. */
  public void after(Duration delay, Runnable action) {
    add(null, delay.toNanos(), action);
  }

  /**
   * Lets the running task take time, as a blocking call does. Its loop is held up and sees its
   * clock move, and whatever the task hands on from here arrives that much later. Outside a loop's
   * task this does nothing.
   */
  public void block(Duration duration) {
    if (runningLoop != null) {
      blockedNanos += duration.toNanos();
      runningLoop.stall(Duration.ofNanos(blockedNanos));
    }
  }

  /** The time that the running task has reached. */
  long taskNanos() {
    return nowNanos + blockedNanos;
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs until the condition holds or the time is up, and tells whether it holds. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    long endNanos = nowNanos + limit.toNanos();
    while (!condition.getAsBoolean()) {
      Queue<Task> next = queueOfNextTask();
      if (next.isEmpty() || next.peek().dueNanos > endNanos) {
        nowNanos = endNanos;
        return condition.getAsBoolean();
      }
      Task task = next.remove();
      nowNanos = Math.max(nowNanos, task.dueNanos);
      lastLoop = task.loop;
      task.run();
    }
    return true;
  }

  private Queue<Task> queueOfNextTask() {
    return immediate.isEmpty() || (!tasks.isEmpty() && tasks.peek().compareTo(immediate.peek()) < 0)
        ? tasks
        : immediate;
  }

  private Task add(SimulatedLoop loop, long delayNanos, Runnable action) {
    Task task = new Task(loop, taskNanos() + Math.max(0, delayNanos), nextSequence++, action);
    (task.dueNanos == nowNanos ? immediate : tasks).add(task);
    return task;
  }

  /** Loops that share a clock and a fate. */
  @SuppressWarnings("AvoidCommonTypeNames") // It is always named as Simulation.Process.
  public final class Process {
    private final List<Task> held = new ArrayList<>();
    private final List<Runnable> killListeners = new ArrayList<>();
    private long clockAtLastChangeNanos = random.nextLong(-1L << 60, 1L << 60) + nowNanos;
    private long clockChangedNanos = nowNanos;
    private double clockRate = 1;
    private Consumer<RuntimeException> onThrow =
        thrown -> {
          throw thrown;
        };
    private Consumer<SimulatedLoop> stepListener = _ -> {};
    private boolean paused;
    private boolean killed;

    private Process() {}

    public SimulatedLoop newLoop() {
      return new SimulatedLoop(this);
    }

    /** Runs between any two of its tasks, where a fault at a set time would hardly ever fall. */
    public void afterEachStep(Consumer<SimulatedLoop> listener) {
      stepListener = listener;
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

    /** Takes what this process's tasks throw, which would otherwise end the simulation. */
    public void onThrow(Consumer<RuntimeException> handler) {
      onThrow = handler;
    }

    /** Makes the clock jump, and then run at this rate. Timers that are already set stay put. */
    public void setClock(Duration jump, double rate) {
      clockAtLastChangeNanos = clockNanos() + jump.toNanos();
      clockChangedNanos = nowNanos;
      clockRate = rate;
    }

    private long clockNanos() {
      return clockAtLastChangeNanos + (long) ((taskNanos() - clockChangedNanos) * clockRate);
    }
  }

  /** A loop of a simulated process. */
  public final class SimulatedLoop implements Loop {
    private final Process process;
    private long stalledUntilNanos;
    private long patienceNanos;
    private boolean isGathering;
    private int queued;
    private long itemsOfTask;
    private boolean running;

    private SimulatedLoop(Process process) {
      this.process = process;
    }

    public Process process() {
      return process;
    }

    public void setPatience(Duration patience) {
      patienceNanos = patience.toNanos();
    }

    public void setGathering(boolean gathering) {
      isGathering = gathering;
    }

    @Override
    public boolean isGathering() {
      return isGathering;
    }

    @Override
    public long patienceNanos() {
      return patienceNanos;
    }

    /** Holds up this loop alone, as a slow disk or a busy processor holds up a thread. */
    public void stall(Duration duration) {
      stalledUntilNanos = Math.max(stalledUntilNanos, nowNanos + duration.toNanos());
    }

    @Override
    public void execute(Runnable task) {
      queued++;
      add(this, 0, task).isQueued = true;
    }

    /** Takes either way at random, so that logic can depend on neither. */
    @Override
    public void executeEagerly(Runnable task) {
      boolean idle = queued == 0 && !running && stalledUntilNanos <= nowNanos && blockedNanos == 0;
      if (idle && !process.paused && !process.killed && random.nextBoolean()) {
        run(task);
      } else {
        execute(task);
      }
    }

    private void run(Runnable task) {
      SimulatedLoop caller = runningLoop;
      runningLoop = this;
      running = true;
      itemsOfTask = 0;
      try {
        task.run();
      } finally {
        running = false;
        runningLoop = caller;
        if (caller == null) {
          blockedNanos = 0;
        } else if (blockedNanos > 0) {
          caller.stall(Duration.ofNanos(blockedNanos));
        }
      }
    }

    @Override
    public void noteWork(int items) {
      itemCount += items;
      itemsOfTask += items;
      if (itemsOfTask > MAX_ITEMS_OF_A_TASK) {
        throw new AssertionError("one task has handled " + itemsOfTask + " items");
      }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      return add(this, (long) Math.ceil(delay.toNanos() / process.clockRate), task);
    }

    @Override
    public long nowNanos() {
      return process.clockNanos();
    }
  }

  private final class Task implements Loop.Timer, Comparable<Task> {
    private final SimulatedLoop loop;
    private final long sequence;
    private long dueNanos;
    private Runnable action;

    /** Whether its loop counts it as waiting, which it does not a timer. */
    private boolean isQueued;

    Task(SimulatedLoop loop, long dueNanos, long sequence, Runnable action) {
      this.loop = loop;
      this.dueNanos = dueNanos;
      this.sequence = sequence;
      this.action = action;
    }

    void run() {
      if (action == null || (loop != null && loop.process.killed)) {
        return;
      }
      if (loop == null) {
        action.run();
      } else if (loop.process.paused) {
        loop.process.held.add(this);
      } else if (loop.stalledUntilNanos > dueNanos) {
        // Tasks that are put off to one moment run in the order in which they were given.
        dueNanos = loop.stalledUntilNanos;
        tasks.add(this);
      } else {
        loop.queued -= isQueued ? 1 : 0;
        try {
          loop.run(action);
        } catch (RuntimeException thrown) {
          loop.process.onThrow.accept(thrown);
        }
        loop.process.stepListener.accept(loop);
      }
    }

    @Override
    public int compareTo(Task other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(sequence, other.sequence);
    }

    @Override
    public void cancel() {
      action = null;
    }
  }
}
