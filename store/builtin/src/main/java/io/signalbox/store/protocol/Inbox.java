package io.signalbox.store.protocol;

import io.signalbox.runtime.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * The way in to one part of a node, from any loop. While that part reads its files, on a loop that
 * may wait for the disk, its tasks are held back, and the other parts go on with the loop.
 */
public final class Inbox {
  private final Loop loop;
  private final List<Runnable> held = new ArrayList<>();
  private boolean isRecovering;

  public Inbox(Loop loop) {
    this.loop = loop;
  }

  public void execute(Runnable task) {
    loop.execute(
        () -> {
          if (isRecovering) {
            held.add(task);
          } else {
            task.run();
          }
        });
  }

  /** Lends the part to the other loop, between the tasks that were given before and after this. */
  public void recoverOn(Loop diskLoop, Runnable recovery) {
    execute(
        () -> {
          isRecovering = true;
          diskLoop.execute(
              () -> {
                recovery.run();
                loop.execute(this::release);
              });
        });
  }

  private void release() {
    isRecovering = false;
    held.forEach(Runnable::run);
    held.clear();
  }
}
