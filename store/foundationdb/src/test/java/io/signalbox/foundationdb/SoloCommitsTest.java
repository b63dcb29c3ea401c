package io.signalbox.foundationdb;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SoloCommitsTest {
  private final Simulation simulation = new Simulation(1);
  private final SoloCommits solos = new SoloCommits(simulation.newProcess().newLoop());
  private final List<String> sent = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();
  private boolean hasStatus;

  @Test
  void fewAreUnderWayAndHeartbeatsPassButLeaveAShare() {
    add("write", false, 10);
    add("beat", true, 10);
    assertThat(sent).containsExactly("write", "write");
    sent.clear();

    for (int i = 0; i < 5; i++) {
      solos.leave();
    }

    assertThat(sent).containsExactly("beat", "beat", "beat", "write", "beat");
  }

  @Test
  void aStatusLetsAllGo() {
    add("write", false, 10);
    hasStatus = true;
    simulation.runFor(ofMillis(100));

    assertThat(sent).hasSize(10);
  }

  @Test
  void noneWaitsUntilItsVersionIsTooOld() {
    add("write", false, 10);
    simulation.runFor(ofSeconds(3));
    solos.leave();

    assertThat(sent).hasSize(2);
    assertThat(refused).hasSize(8);
  }

  private void add(String name, boolean isUrgent, int count) {
    for (int i = 0; i < count; i++) {
      solos.await(
          isUrgent,
          new SoloCommits.Commit(() -> hasStatus, () -> sent.add(name), () -> refused.add(name)));
    }
  }
}
