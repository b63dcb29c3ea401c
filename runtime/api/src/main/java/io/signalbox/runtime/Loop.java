package io.signalbox.runtime;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * An event loop: one logical thread and its monotonic clock. State belongs to one loop and is
 * touched only by that loop's tasks, so a simulator can run all loops in one thread. Loops pass
 * each other immutable messages. The few exceptions are counters and queues, which say that they
 * are shared.
 *
 * <p>A task that throws has found a broken invariant, and stops the process.
 */
public interface Loop extends Executor {
  /**
   * Runs the task later, never inside this call. Other loops may call this, {@link #executeEagerly}
   * and {@link #handOver} alone, and the tasks of one caller run in the order given.
   */
  @Override
  void execute(Runnable task);

  /**
   * As {@link #execute}, except that if this loop has nothing to do, the task may run at once,
   * inside this call and on the caller's thread. Waking a thread costs more than most tasks do. The
   * caller's own loop waits meanwhile, so the task must be short, and must not wait for a disk.
   */
  default void executeEagerly(Runnable task) {
    execute(task);
  }

  /**
   * As {@link #executeEagerly}, for the next step of a request, which another loop passes on. The
   * caller's thread then also runs the tasks that follow from it, and sends what they send. That
   * happens only while both loops have time to spare, so busy loops still work side by side.
   */
  default void handOver(Runnable task) {
    execute(task);
  }

  /**
   * As {@link #execute}, for a task that hands on what a turn has gathered. It may run after tasks
   * that are given later, but before the loop rests. Only this loop may call it.
   */
  default void executeLast(Runnable task) {
    execute(task);
  }

  /**
   * As {@link #execute}, for the next slice of long work. The loop first reads its sockets and runs
   * its timers, but does not rest. Only this loop may call it.
   */
  default void executeNextTurn(Runnable task) {
    execute(task);
  }

  /**
   * The running task has handled so many items, of work whose amount clients choose. Virtual time
   * cannot see a long task, so a simulated loop counts these instead, and fails past a bound.
   */
  default void noteWork(int items) {}

  /**
   * Runs them inside this call, on as many threads as there are cores for. They are parts of one
   * long task of this loop, and change nothing that another of them touches. They may call no loop.
   * Another loop may call this for parts of its own task.
   */
  default void runSideBySide(List<Runnable> parts) {
    parts.forEach(Runnable::run);
  }

  /** Runs the task no sooner than {@code delay} from now, unless it is cancelled first. */
  Timer schedule(Duration delay, Runnable task);

  /** Monotonic time from an arbitrary origin, which all the loops of one process share. */
  long nowNanos();

  /**
   * For how long this loop now lets work gather between its turns, because its clients are many and
   * none is in a hurry. Whoever works for it may gather for about as long.
   */
  default long patienceNanos() {
    return 0;
  }

  /**
   * Whether a patient loop is in the part of its turn before {@link #executeLast}, so that it is
   * worth waiting for. It is only a hint, and any loop may ask.
   */
  default boolean isGathering() {
    return false;
  }

  /** A scheduled task. */
  interface Timer {
    /** Makes sure that the task will not run. Harmless if it already has. */
    void cancel();
  }
}
