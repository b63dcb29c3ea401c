package io.signalbox.store;

import io.signalbox.runtime.Loop;
import io.signalbox.store.protocol.NodeContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A loop that waits for the disk where no commit does, so that nothing else would show that it
 * hangs. Each of its tasks may make only a few calls to the disk. Another loop watches it by
 * counting ticks, so a pause of the process blames nobody.
 */
final class DiskLoop implements Loop {
  private static final long PATIENCE_TICKS = Duration.ofSeconds(4).dividedBy(NodeContext.TICK);

  /** It is given an empty task once it has done none for so long. */
  private static final long PROBE_TICKS = Duration.ofSeconds(1).dividedBy(NodeContext.TICK);

  private final Loop loop;
  private final AtomicLong tasksDone = new AtomicLong();

  /** These two belong to the loop that watches. */
  private long tasksSeen;

  private long silentTicks;

  DiskLoop(Loop loop) {
    this.loop = loop;
  }

  void tick() {
    long before = tasksSeen;
    tasksSeen = tasksDone.get();
    silentTicks = tasksSeen == before ? silentTicks + 1 : 0;
    if (silentTicks == PROBE_TICKS) {
      execute(() -> {});
    }
  }

  boolean hangs() {
    return silentTicks > PROBE_TICKS + PATIENCE_TICKS;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(counted(task));
  }

  @Override
  public void runSideBySide(List<Runnable> parts) {
    loop.runSideBySide(parts);
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return loop.schedule(delay, counted(task));
  }

  @Override
  public long nowNanos() {
    return loop.nowNanos();
  }

  private Runnable counted(Runnable task) {
    return () -> {
      task.run();
      tasksDone.incrementAndGet();
    };
  }
}
