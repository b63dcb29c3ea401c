package io.signalbox.store.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PacerTest {
  private final Simulation simulation = new Simulation(1);
  private final Loop loop = simulation.newProcess().newLoop();
  private final Pacer pacer = new Pacer(loop, () -> this.sends++);
  private int sends;

  @Test
  void aCallerThatIsAloneNeverWaits() {
    assertThat(sendsOf400In100Millis(1, Duration.ofMillis(9))).isEqualTo(400);
  }

  @Test
  void aBusyClientSendsTwiceWhileAnAnswerIsOnItsWay() {
    assertThat(sendsOf400In100Millis(100, Duration.ofMillis(3))).isBetween(57, 68);
  }

  @Test
  void slowAnswersWidenTheGapOnlySoFar() {
    assertThat(sendsOf400In100Millis(100, Duration.ofSeconds(1))).isBetween(23, 26);
  }

  @Test
  void patientCallersShareASendForEachBeatUntilTheyHaveGone() {
    pacer.post(() -> {}, Duration.ofMillis(2).toNanos());
    assertThat(sendsOf400In100Millis(1, Duration.ZERO)).isBetween(45, 51);

    for (int post = 0; post < 100; post++) {
      pacer.post(() -> {}, 0);
    }
    simulation.runFor(Duration.ofMillis(2));
    sends = 0;
    assertThat(sendsOf400In100Millis(1, Duration.ZERO)).isEqualTo(400);
  }

  private int sendsOf400In100Millis(int requestsUnderWay, Duration answerTime) {
    for (int answer = 0; answer < 500; answer++) {
      pacer.onAnswer(answerTime.toNanos());
    }
    for (int call = 0; call < 400; call++) {
      loop.execute(() -> pacer.sendSoon(requestsUnderWay));
      simulation.runFor(Duration.ofNanos(250_000));
    }
    return sends;
  }
}
