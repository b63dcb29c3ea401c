package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.runtime.DiskException;
import io.signalbox.storechecker.Client;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A store has grown from one node to three. Its founder then comes back with an empty disk or one
 * from when it was alone, and with the {@code store.nodes} of that time too.
 */
class FounderTest {
  private final Story story = new Story(1, Story.NO_CHECKPOINTS);
  private final SimulatedCluster cluster = story.cluster;
  private SimulatedDisk oldDisk;

  @BeforeEach
  void growAndLoseTheFounder() {
    story.write(5);
    oldDisk = cluster.disks[0].copy();
    cluster.add();
    cluster.add();
    story.letPass(1000);
    story.writeUntilBalanced();
    story.write(5);
    cluster.losePower(0);
    story.letPass(1000);
    story.write(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itHearsFromTheOthersInTimeAndRejoinsThem(boolean isEmpty) {
    // Their first word takes longer than it would to found a store and elect oneself.
    cluster.cut(0);
    startFounder(isEmpty);
    story.letPass(300);
    assertThat(story.status().view().orElseThrow().order(0).leading()).isFalse();
    cluster.network.healAll();
    story.awaitCaughtUp();

    cluster.losePower(1);
    story.letPass(1000);
    story.write(5);
    story.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ifItBeganAloneItStopsWhenItHearsFromThemAndItsDiskIsNeverTakenIn(boolean isEmpty) {
    cluster.cut(0);
    startFounder(isEmpty);
    story.letPass(3000);
    cluster.network.healAll();
    assertThatThrownBy(() -> story.letPass(3000))
        .isInstanceOf(DiskException.class)
        .hasMessageContaining("has grown");

    cluster.losePower(0);
    cluster.start(0);
    assertThatThrownBy(() -> story.letPass(3000))
        .isInstanceOf(DiskException.class)
        .hasMessageContaining("belongs to another cluster");
    cluster.losePower(0);
    story.write(5);
    story.assertNothingLost();
  }

  /** Whatever supervises the process starts it again, perhaps when the others are cut off. */
  @Test
  void aDiskThatIsKnownToBeOldNeverServesAgainEvenIfNobodyCanReachIt() {
    cluster.cut(0);
    startFounder(false);
    story.letPass(3000);
    cluster.network.healAll();
    assertThatThrownBy(() -> story.letPass(3000)).isInstanceOf(DiskException.class);

    cluster.losePower(0);
    cluster.cut(0);
    cluster.start(0, cluster.seeds, cluster.tuning);
    assertThatThrownBy(() -> story.letPass(3000))
        .isInstanceOf(DiskException.class)
        .hasMessageContaining("has grown");
  }

  @Test
  void aClientThatKnowsOfTheOthersTakesNoVersionFromItAlone() {
    Client client = story.client;
    cluster.cut(0);
    cluster.network.cut("client-1", SimulatedCluster.host(1));
    cluster.network.cut("client-1", SimulatedCluster.host(2));
    story.client = connectThroughTheOthers();
    story.write(5);
    startFounder(false);
    story.letPass(5000);

    story.client = client;
    assertThat(story.tryFreshVersion()).isEmpty();
  }

  private Client connectThroughTheOthers() {
    var loop = cluster.simulation.newProcess().newLoop();
    return new Client(
        loop, new StoreClient(loop, cluster.network.host("other"), "test", cluster.addresses()));
  }

  private void startFounder(boolean isEmpty) {
    cluster.disks[0] = isEmpty ? new SimulatedDisk(cluster.simulation.random()) : oldDisk;
    cluster.start(0, cluster.seeds, cluster.tuning);
  }
}
