package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One loop's thread runs another's tasks. No moment is sure to be idle, so these keep trying. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HandOverTest {
  private final CompletableFuture<Throwable> broken = new CompletableFuture<>();
  private final NettyRuntime host = new NettyRuntime(broken::complete);
  private final Loop caller = host.newLoop("caller");
  private final Loop loop = host.newLoop("visited", Duration.ofMillis(2));

  // Deliberately plain: only the loop guards them.
  private int inOrder;
  private int sentFrames;

  @BeforeEach
  void needEpoll() {
    assumeTrue(Transport.best() == Transport.EPOLL, "visits need epoll");
  }

  @AfterEach
  void stop() {
    host.close();
    assertThat(broken).isNotDone();
  }

  @Test
  void theCallersThreadRunsTheTaskAndThenThoseThatFollow() {
    List<String> steps;
    do {
      List<String> seen = new ArrayList<>();
      CompletableFuture<Void> done = new CompletableFuture<>();
      handOver(
          () -> {
            loop.executeLast(
                () -> {
                  seen.add("second on " + Thread.currentThread().getName());
                  done.complete(null);
                });
            seen.add("first");
          });
      done.join();
      steps = seen;
      assertThat(steps).startsWith("first");
    } while (!steps.contains("second on caller"));
  }

  @Test
  void aVisitThatWouldNeverEndIsLeftToTheOwnThread() {
    CompletableFuture<String> home = new CompletableFuture<>();
    visit(() -> repeatUntilHome(home));

    assertThat(home.join()).isEqualTo("visited");
  }

  @Test
  void aTimerThatAVisitorSetsFires() {
    CompletableFuture<Void> fired = new CompletableFuture<>();
    visit(() -> loop.schedule(Duration.ofMillis(1), () -> fired.complete(null)));

    assertThat(fired).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void tasksNeverOverlapAndKeepEachCallersOrder() throws Exception {
    int callers = 3;
    int tasks = 5000;
    int[] next = new int[2 * callers];
    CountDownLatch done = new CountDownLatch(callers);
    List<Loop> loops = List.of(caller, host.newLoop("second"), host.newLoop("third"));
    for (int j = 0; j < tasks; j++) {
      for (int i = 0; i < callers; i++) {
        int number = j;
        int who = i;
        Runnable follower =
            () -> {
              inOrder += next[callers + who]++ == number ? 1 : 0;
              if (number == tasks - 1) {
                done.countDown();
              }
            };
        Runnable task =
            () -> {
              inOrder += next[who]++ == number ? 1 : 0;
              loop.execute(follower);
            };
        loops.get(i).execute(j % 7 == 0 ? () -> loop.execute(task) : () -> loop.handOver(task));
      }
      LockSupport.parkNanos(20_000);
    }
    done.await();

    assertThat(inOrder).isEqualTo(2 * callers * tasks);
  }

  @Test
  void framesStayInOrderWhoeverSendsThemThoughTheKernelIsFull() throws Exception {
    CompletableFuture<Link> accepted = new CompletableFuture<>();
    var acceptor =
        new Network.Acceptor(
            loop,
            link -> {
              return new Link.Receiver() {
                @Override
                public void onFrame(ByteBuffer frame) {
                  link.limitKernelBuffer(Link.MAX_UNSENT_BYTES);
                  accepted.complete(link);
                }

                @Override
                public void onClosed() {}
              };
            });
    Address address =
        host.network().listen(new Address("127.0.0.1", 0), 100, List.of(acceptor)).address();
    try (Socket peer = new Socket(address.host(), address.port())) {
      peer.getOutputStream().write(new byte[] {0, 0, 0, 1, 0});
      Link link = accepted.join();
      var in = new DataInputStream(peer.getInputStream());
      int received = 0;
      for (int round = 0; round < 3; round++) {
        while (CompletableFuture.supplyAsync(link::isWritable, loop).join()) {
          visit(() -> send(link, 30_000));
          loop.execute(() -> send(link, 4));
        }
        received = receiveAll(in, received);
      }
      visit(
          () -> {
            send(link, 4);
            link.close();
          });
      receiveAll(in, received);

      assertThat(in.read()).isEqualTo(-1);
    }
  }

  @Test
  void aLoopHasTimeToSpareWhileItWorksForLessThanTwoThirdsOfIt() {
    assertThat(hasTimeLeft(600_000)).isTrue();
    assertThat(hasTimeLeft(750_000)).isFalse();
  }

  @Test
  void itHasTimeAgainSoonAfterAnyLoad() {
    SpareTime time = new SpareTime(0);
    time.noteWork(60_000_000_000L, 60_000_000_000L);

    assertThat(time.isLeft(60_010_000_000L)).isFalse();
    assertThat(time.isLeft(60_030_000_000L)).isTrue();
  }

  private static boolean hasTimeLeft(long workOfAMillisecond) {
    SpareTime time = new SpareTime(0);
    for (int millis = 1; millis <= 100; millis++) {
      time.noteWork(workOfAMillisecond, millis * 1_000_000L);
    }
    return time.isLeft(100_000_000);
  }

  private void send(Link link, int bytes) {
    link.send(ByteBuffer.allocate(bytes).putInt(0, sentFrames++));
  }

  private int receiveAll(DataInputStream in, int first) throws IOException {
    int end = CompletableFuture.supplyAsync(() -> sentFrames, loop).join();
    for (int number = first; number < end; number++) {
      assertThat(ByteBuffer.wrap(in.readNBytes(in.readInt())).getInt()).isEqualTo(number);
    }
    return end;
  }

  private void repeatUntilHome(CompletableFuture<String> home) {
    if (isOnCallersThread()) {
      loop.execute(() -> repeatUntilHome(home));
    } else {
      home.complete(Thread.currentThread().getName());
    }
  }

  /** Runs the task once, in a visit. */
  private void visit(Runnable task) {
    CompletableFuture<Boolean> hasRun;
    do {
      CompletableFuture<Boolean> attempt = new CompletableFuture<>();
      handOver(
          () -> {
            if (isOnCallersThread()) {
              task.run();
            }
            attempt.complete(isOnCallersThread());
          });
      hasRun = attempt;
    } while (!hasRun.join());
  }

  private void handOver(Runnable task) {
    LockSupport.parkNanos(500_000);
    caller.execute(() -> loop.handOver(task));
  }

  private static boolean isOnCallersThread() {
    return Thread.currentThread().getName().equals("caller");
  }
}
