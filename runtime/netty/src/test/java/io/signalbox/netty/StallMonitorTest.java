package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The monitor is told the time, so nothing here depends on the machine's speed. */
class StallMonitorTest {
  private final NettyRuntime runtime = new NettyRuntime();
  private final Loop loop = runtime.newLoop("worker");
  private final List<String> logged = new ArrayList<>();
  private final StallMonitor monitor =
      new StallMonitor(List.of((NettyLoop) loop), _ -> true, logged::add, 0);
  private final CompletableFuture<Void> begun = new CompletableFuture<>();
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private long nowNanos;

  @AfterEach
  void close() {
    released.complete(null);
    runtime.close();
  }

  @Test
  void aTaskThatHoldsItsLoopIsNamedOnceItHasEnded() {
    beginTask();
    look(12, 100);
    endTask();
    look(5, 100);

    assertThat(logged)
        .singleElement()
        .asString()
        .startsWith("The thread worker was held up for about 1200 ms, in ")
        .contains("StallMonitorTest.awaitRelease");
  }

  @Test
  void anIdleLoopAndAShortTaskAreNotLogged() {
    look(20, 100);
    beginTask();
    look(2, 100);
    endTask();
    look(20, 100);

    assertThat(logged).isEmpty();
  }

  @Test
  void aPauseOfTheProcessIsBlamedOnNoLoop() {
    beginTask();
    look(1, 100);
    look(1, 1600);
    endTask();
    look(5, 100);

    assertThat(logged)
        .singleElement()
        .asString()
        .startsWith("This process did not run for 1500 ms");
  }

  private void look(int times, int millisApart) {
    for (int i = 0; i < times; i++) {
      nowNanos += Duration.ofMillis(millisApart).toNanos();
      monitor.look(nowNanos);
    }
  }

  private void beginTask() {
    loop.execute(this::awaitRelease);
    begun.join();
  }

  private void awaitRelease() {
    begun.complete(null);
    released.join();
  }

  private void endTask() {
    released.complete(null);
    CompletableFuture.runAsync(() -> {}, loop).join();
    while (((NettyLoop) loop).hasWork()) {
      Thread.onSpinWait();
    }
  }
}
