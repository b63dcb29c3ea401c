package io.signalbox.netty;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Lends a loop more threads for one task. Whoever is free takes the next part, the caller too, so
 * nobody waits for a helper that has yet to get a core.
 */
final class SideBySide {
  private static final Executor HELPERS =
      new ThreadPoolExecutor(
          0,
          Runtime.getRuntime().availableProcessors(),
          10,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("side-by-side").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private final Queue<Runnable> parts;
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final Semaphore ended = new Semaphore(0);

  private SideBySide(List<Runnable> parts) {
    this.parts = new ConcurrentLinkedQueue<>(parts);
  }

  /** Once all have ended, it throws what any of them has. */
  static void run(List<Runnable> parts) {
    SideBySide task = new SideBySide(parts);
    for (int helper = 1; helper < parts.size(); helper++) {
      HELPERS.execute(task::takeParts);
    }
    task.takeParts();
    task.ended.acquireUninterruptibly(parts.size());
    // A disk's failure is told from a bug by its class.
    if (task.failures.peek() instanceof RuntimeException failure) {
      throw failure;
    } else if (task.failures.peek() instanceof Error error) {
      throw error;
    }
  }

  private void takeParts() {
    while (parts.poll() instanceof Runnable part) {
      try {
        part.run();
      } catch (RuntimeException | Error failure) {
        failures.add(failure);
      } finally {
        ended.release();
      }
    }
  }
}
