package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BusyPollTest {
  private final BusyPoll poll = new BusyPoll();

  @Test
  void aStreamOfShortWaitsMakesItDueIfItIsAllowed() {
    waitFor(50, 200);
    assertThat(poll.isDue()).isFalse();

    poll.setAllowed(true);
    assertThat(poll.isDue()).isTrue();
  }

  @Test
  void shortWaitsThatAreMostOfTheWaitsButLittleOfTheTimeNeverDo() {
    poll.setAllowed(true);
    for (int tick = 0; tick < 100; tick++) {
      waitFor(8, 200);
      assertThat(poll.isDue()).isFalse();
      waitFor(1, 5_000);
    }
  }

  @Test
  void itOutlastsASlowCommitButNotALull() {
    poll.setAllowed(true);
    waitFor(100_000, 200);

    waitFor(1, 3_000);
    assertThat(poll.isDue()).isTrue();
    waitFor(1, 10_000);
    assertThat(poll.isDue()).isFalse();
  }

  /** Whether it polls at any one moment is up to the machine. Nothing may be lost either way. */
  @Test
  void aLoopThatMayPollMissesNoTaskOrTimerAndStillStops() {
    CompletableFuture<Throwable> broken = new CompletableFuture<>();
    try (NettyRuntime host = new NettyRuntime(broken::complete)) {
      Loop loop = host.newLoop("polling");
      host.allowPolling(_ -> true);
      for (int round = 0; round < 500; round++) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        loop.execute(() -> loop.schedule(Duration.ofNanos(200_000), () -> done.complete(null)));
        done.join();
      }
    }
    assertThat(broken).isNotDone();
  }

  private void waitFor(int times, long micros) {
    for (int i = 0; i < times; i++) {
      poll.noteWait(micros * 1000);
    }
  }
}
