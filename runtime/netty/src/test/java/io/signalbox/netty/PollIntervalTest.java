package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PollIntervalTest {
  private static final long MILLI = 1_000_000;

  private final PollInterval beat = new PollInterval(Duration.ofMillis(2), 0);
  private long nowNanos;

  @Test
  void aClientThatIsAloneNeverWaits() {
    assertThat(restAfterTurnsOf(1, 1000 * MILLI)).isZero();
  }

  @Test
  void clientsThatAskAgainAtOnceGetTheShortestBeatHoweverManyTheyAre() {
    assertThat(restAfterTurnsOf(500, MILLI)).isEqualTo(MILLI / 2);
    assertThat(beat.patienceNanos()).isZero();
  }

  @Test
  void quietOnesLengthenItWithTheirRateAndOnlyWhileTheyCome() {
    assertThat(restAfterTurnsOf(2, 1000 * MILLI)).isEqualTo(MILLI);
    assertThat(restAfterTurnsOf(500, 1000 * MILLI)).isEqualTo(2 * MILLI);
    assertThat(restAfterTurnsOf(16, MILLI)).isEqualTo(MILLI / 2);
  }

  @Test
  void aFewClientsThatAskAgainAtOnceNeverWait() {
    assertThat(restAfterTurnsOf(15, MILLI)).isZero();
  }

  private long restAfterTurnsOf(int sockets, long gapNanos) {
    for (int turn = 0; turn < 100; turn++) {
      nowNanos += MILLI;
      beat.beginTurn(nowNanos);
      beat.noteReady(sockets);
      for (int socket = 0; socket < sockets; socket++) {
        beat.noteInput(gapNanos);
      }
    }
    return beat.restNanos(nowNanos);
  }
}
