package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SocketLineTest {
  private final List<String> served = new ArrayList<>();
  private long nowNanos;
  private final SocketLine line = new SocketLine(3, () -> nowNanos);

  @Test
  void aFloodIsNotAheadOfAnotherHost() {
    add("stranger", 1000, Duration.ZERO);
    add("friend", 1, Duration.ZERO);

    line.runSome();

    assertThat(served).containsExactly("stranger", "friend", "stranger");
  }

  @Test
  void aLoopThatIsShortOfACoreDoesLessInATurn() {
    add("stranger", 1000, Duration.ofMillis(30));

    line.runSome();

    assertThat(served).hasSize(1);
  }

  @Test
  void theShareGrowsWithWhatOtherSocketsTakeOfATurn() {
    add("fleet", 1000, Duration.ofNanos(400_000));

    line.runSome(100, Duration.ofMillis(20).toNanos());
    assertThat(served).hasSize(50);

    line.runSome(100, Duration.ofMillis(80).toNanos());
    assertThat(served).hasSize(150);
  }

  @Test
  void andWithWhatTasksTakeOfItUpToABound() {
    add("fleet", 1000, Duration.ZERO);

    line.runSome(0, Duration.ofMillis(1).toNanos());
    assertThat(served).hasSize(10);

    line.runSome(0, Duration.ofSeconds(1).toNanos());
    assertThat(served).hasSize(10 + 24);
  }

  /** Nothing that waits here is heard, so a longer wait would expire its session. */
  @ParameterizedTest
  @ValueSource(ints = {20, 100})
  void thousandsAreThroughInSecondsHoweverLongTheTurnsAre(int turnMillis) {
    for (int socket = 0; socket < 1000; socket++) {
      rejoin("host-" + socket);
    }

    for (int millis = 0; millis < 2000; millis += turnMillis) {
      line.runInTime(Duration.ofMillis(turnMillis).toNanos());
    }

    assertThat(served.stream().distinct()).hasSize(1000);
  }

  @Test
  void butAFloodLeavesShortTurnsShort() {
    add("stranger", 1000, Duration.ZERO);

    line.runInTime(Duration.ofMillis(4).toNanos());

    assertThat(served).hasSize(3);
  }

  private void rejoin(String host) {
    line.add(
        host,
        () -> {
          served.add(host);
          rejoin(host);
        });
  }

  private void add(String host, int tasks, Duration each) {
    for (int number = 0; number < tasks; number++) {
      line.add(
          host,
          () -> {
            served.add(host);
            nowNanos += each.toNanos();
          });
    }
  }
}
