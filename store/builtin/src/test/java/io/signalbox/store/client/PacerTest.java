package io.signalbox.store.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.Simulation;
import io.signalbox.fakes.Simulation.SimulatedLoop;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PacerTest {
  private static final Duration BEAT = Duration.ofMillis(2);

  private final Simulation simulation = new Simulation(1);
  private final Loop loop = simulation.newProcess().newLoop();
  private final Pacer pacer = new Pacer(loop, () -> this.sends++);
  private int sends;

  @Test
  void aCallerThatIsAloneNeverWaits() {
    assertThat(sendsOf400In100Millis(1, Duration.ofMillis(9))).isEqualTo(400);
  }

  @Test
  void norDoAFewThatAreInAHurry() {
    assertThat(sendsOf400In100Millis(32, Duration.ofMillis(9))).isEqualTo(400);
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
    pacer.inboxFor(caller(BEAT)).execute(() -> {});
    assertThat(sendsOf400In100Millis(1, Duration.ZERO)).isBetween(36, 41);

    for (int post = 0; post < 100; post++) {
      pacer.inboxFor(caller(Duration.ZERO)).execute(() -> {});
    }
    simulation.runFor(Duration.ofMillis(2));
    sends = 0;
    assertThat(sendsOf400In100Millis(1, Duration.ZERO)).isEqualTo(400);
  }

  @Test
  void theirSendLeavesAsSoonAsTheLastHasEndedItsTurn() {
    List<SimulatedLoop> loops = Stream.generate(() -> caller(BEAT)).limit(3).toList();
    List<Executor> inboxes = loops.stream().map(pacer::inboxFor).toList();
    List<Integer> sendsAfterEach = new ArrayList<>();

    for (int beat = 0; beat < 10; beat++) {
      loops.forEach(it -> it.setGathering(true));
      for (int i = 0; i < loops.size(); i++) {
        sends = 0;
        loops.get(i).setGathering(false);
        inboxes.get(i).execute(() -> pacer.sendSoon(100));
        simulation.runFor(BEAT.dividedBy(6));
        sendsAfterEach.add(sends);
      }
      simulation.runFor(BEAT.dividedBy(2));
    }

    assertThat(sendsAfterEach).endsWith(0, 0, 1, 0, 0, 1, 0, 0, 1);
  }

  private SimulatedLoop caller(Duration patience) {
    SimulatedLoop caller = simulation.newProcess().newLoop();
    caller.setPatience(patience);
    return caller;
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
