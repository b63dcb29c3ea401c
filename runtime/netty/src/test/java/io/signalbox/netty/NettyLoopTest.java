package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyLoopTest {
  private final CompletableFuture<Throwable> broken = new CompletableFuture<>();
  private final NettyRuntime host = new NettyRuntime(broken::complete);
  private final Loop loop = host.newLoop("test");

  /** Deliberately plain: only the loop guards it. */
  private long total;

  @AfterEach
  void stop() {
    host.close();
    assertThat(broken).isNotDone();
  }

  @Test
  void anIdleLoopRunsAnEagerTaskAtOnceButNeverInsideAnotherOfItsOwn() {
    List<String> steps = new ArrayList<>();
    CompletableFuture<Thread> ran = new CompletableFuture<>();
    CompletableFuture<Void> inner = new CompletableFuture<>();
    loop.executeEagerly(
        () -> {
          loop.executeEagerly(
              () -> {
                steps.add("inner");
                inner.complete(null);
              });
          steps.add("outer");
          ran.complete(Thread.currentThread());
        });

    assertThat(ran).isCompletedWithValue(Thread.currentThread());
    inner.join();
    assertThat(steps).containsExactly("outer", "inner");
  }

  /** As a link's frames are, once a socket that has waited for its turn goes on. */
  @Test
  void whatIsGatheredAtTheStartOfATurnIsHandedOnBeforeTheLoopSleeps() {
    NettyLoop beating = (NettyLoop) host.newLoop("beating", Duration.ofMillis(2));
    long beganNanos = beating.nowNanos();

    // Many, since Netty wakes a loop after a second in any case.
    for (int turn = 0; turn < 20; turn++) {
      CompletableFuture<Void> handedOn = new CompletableFuture<>();
      beating.executeForNewSocket("host", () -> beating.executeLast(() -> handedOn.complete(null)));
      handedOn.join();
    }

    assertThat(Duration.ofNanos(beating.nowNanos() - beganNanos))
        .isLessThan(Duration.ofSeconds(10));
  }

  /** The timer is due, and its thread waits only for the eager task to end. */
  @Test
  void aTimerThatAnEagerTaskCancelsDoesNotFire() {
    Thread own = CompletableFuture.supplyAsync(Thread::currentThread, loop).join();
    CompletableFuture<Void> fired = new CompletableFuture<>();
    CompletableFuture<Void> cancelled = new CompletableFuture<>();
    while (!cancelled.isDone()) {
      loop.executeEagerly(
          () -> {
            if (Thread.currentThread() != own) {
              Loop.Timer timer = loop.schedule(Duration.ZERO, () -> fired.complete(null));
              while (LockSupport.getBlocker(own) == null) {
                Thread.onSpinWait();
              }
              timer.cancel();
              cancelled.complete(null);
            }
          });
      CompletableFuture.runAsync(() -> {}, loop).join();
    }

    assertThat(fired).isNotDone();
  }

  @Test
  void tasksNeverOverlapAndKeepEachCallersOrderHoweverTheyAreGiven() throws Exception {
    int callers = 4;
    int tasks = 200_000;
    int[] next = new int[callers];
    CountDownLatch done = new CountDownLatch(callers);
    for (int i = 0; i < callers; i++) {
      int caller = i;
      host.newLoop("caller")
          .execute(
              () -> {
                for (int j = 0; j < tasks; j++) {
                  int number = j;
                  Runnable task =
                      () -> {
                        total += next[caller]++ == number ? 1 : 0;
                      };
                  if (j % 1000 == 0) {
                    loop.execute(task);
                  } else {
                    loop.executeEagerly(task);
                  }
                }
                loop.execute(done::countDown);
              });
    }
    done.await();
    assertThat(total).isEqualTo((long) callers * tasks);
  }
}
