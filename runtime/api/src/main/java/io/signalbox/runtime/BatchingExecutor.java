package io.signalbox.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Takes the tasks of one turn of its loop to another loop, together and in order, since waking a
 * loop costs more than most tasks do. Only its own loop may call it.
 */
public final class BatchingExecutor implements Executor {
  private final Loop from;
  private final Executor to;
  private List<Runnable> tasks = new ArrayList<>();

  public BatchingExecutor(Loop from, Executor to) {
    this.from = from;
    this.to = to;
  }

  @Override
  public void execute(Runnable task) {
    if (tasks.isEmpty()) {
      from.executeLast(this::leave);
    }
    tasks.add(task);
  }

  private void leave() {
    List<Runnable> taken = tasks;
    tasks = new ArrayList<>();
    to.execute(() -> taken.forEach(Runnable::run));
  }
}
