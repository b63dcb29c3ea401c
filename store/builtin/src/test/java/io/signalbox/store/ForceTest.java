package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes have lost their disks, and the third, which has everything, is silent for a while. */
class ForceTest {
  private final Story story = new Story(3, Story.NO_CHECKPOINTS);
  private final SimulatedCluster cluster = story.cluster;

  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 9000})
  void aNodeThatWasHeardInTheTenSecondsBeforeAForceIsNeverGivenUp(int silentMillis) {
    writeAndWipeTwo();
    story.letPass(20_000);
    cluster.process(2).pause();
    story.letPass(silentMillis);

    story.storeOperator().forceRejoin(_ -> {});
    story.letPass(60_000);
    assertThat(story.status().leader()).isEmpty();

    cluster.process(2).resume();
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  @Test
  void nodesThatHaveJustStartedFirstListenForTenSeconds() {
    story.write(1);
    SimulatedDisk[] old = {cluster.disks[0].copy(), cluster.disks[1].copy()};
    story.write(100);
    cluster.process(2).pause();
    for (int node = 0; node < 2; node++) {
      cluster.losePower(node);
      cluster.disks[node] = old[node];
      cluster.start(node);
    }

    for (int second = 0; second < 9; second++) {
      story.storeOperator().forceRejoin(_ -> {});
      story.letPass(1000);
    }

    cluster.process(2).resume();
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  private void writeAndWipeTwo() {
    story.write(100);
    story.letPass(1000);
    for (int node = 0; node < 2; node++) {
      cluster.losePower(node);
      cluster.wipe(node);
      cluster.start(node);
    }
  }
}
