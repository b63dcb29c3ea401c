package io.signalbox.store;

import static io.signalbox.store.SimulatedCluster.address;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.runtime.Address;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store's only voter must know whom to ask at its next start, whatever its disk then is. */
class GrowingFromOneNodeTest {
  private final Story story = new Story(1, Story.NO_CHECKPOINTS);
  private final SimulatedCluster cluster = story.cluster;

  @Test
  void theOnlyVoterAdmitsOnlyNodesThatItsListNames() {
    story.write(5);
    cluster.add();
    cluster.add();
    cluster.node(0).setSeeds(List.of(address(0), address(1)));
    story.letPass(5000);
    assertThat(story.view().layout().members()).hasSize(2);
    assertThat(story.status().render())
        .contains("waiting to be admitted, for which store.nodes on store-1:2281 must name it");

    cluster.node(0).setSeeds(cluster.addresses());
    story.letPass(1000);
    story.writeUntilBalanced();
    assertThat(story.view().layout().voters()).hasSize(3);
    story.assertNothingLost();
  }

  @Test
  void newNodesDoNotSpeakForThoseOfItsList() {
    SimulatedDisk old = cluster.disks[0].copy();
    cluster.add();
    cluster.add();
    story.letPass(1000);
    story.writeUntilBalanced();
    List<Address> list = cluster.addresses();

    cluster.losePower(0);
    cluster.network.isolate(SimulatedCluster.host(1));
    cluster.network.isolate(SimulatedCluster.host(2));
    cluster.add();
    cluster.add();

    assertDoesNotServeFrom(old, list);
  }

  @Test
  void aMemberThatHasLongBeenCutOffDoesNotSpeakForThemEither() {
    cluster.add();
    story.letPass(1000);
    SimulatedDisk old = cluster.disks[0].copy();
    cluster.network.isolate(SimulatedCluster.host(1));
    cluster.add();
    cluster.add();
    story.letPass(30_000);
    assertThat(story.view().layout().voters()).containsExactly(0, 2, 3);
    story.write(5);

    cluster.losePower(0);
    cluster.network.isolate(SimulatedCluster.host(2));
    cluster.network.isolate(SimulatedCluster.host(3));
    cluster.network.reset(SimulatedCluster.host(0), SimulatedCluster.host(1));
    cluster.network.heal(SimulatedCluster.host(1));

    assertDoesNotServeFrom(old, cluster.addresses());
  }

  /** The operator switches the node off once it is no member, and edits the list only later. */
  @Test
  void theOnlyVoterStartsAgainAfterANodeOfItsListWasReplaced() {
    story.write(5);
    cluster.add();
    cluster.add();
    story.letPass(1000);
    // Nodes that start together are admitted in any order.
    int dead = story.status().nodeAt(address(2)).orElseThrow();
    cluster.losePower(2);
    cluster.add();
    story.remove(dead);
    for (int polls = 0; story.view().layout().member(dead).isPresent(); polls++) {
      assertThat(polls).isLessThan(1000);
      story.letPass(20);
    }

    cluster.losePower(0);
    cluster.start(0, cluster.addresses(), cluster.tuning);
    story.letPass(5000);
    assertThat(story.tryFreshVersion()).isPresent();
    story.assertNothingLost();
  }

  /** Every member has the broadcast groups, even one that has been given no data yet. */
  @Test
  void theOnlyHolderReplaysALongLogThoughANewMemberIsAheadOfIt() {
    StoreTuning keepingLittle =
        StoreTuning.small(1 << 10, 4 << 10, 16 << 10).withCheckpointBytes(1L << 40);
    story.write(5);
    cluster.add();
    story.letPass(3000);
    for (int i = 0; i < 100; i++) {
      story.commit(Transaction.blind(List.of(new Mutation.Set(Story.key(-1), new byte[50_000]))));
      story.letPass(50);
    }
    assertThat(story.view().layout().isOnlyHolder(0)).isTrue();

    cluster.losePower(0);
    cluster.start(0, cluster.addresses(), keepingLittle);
    cluster
        .process(0)
        .afterEachStep(
            loop -> {
              if (loop == cluster.loops(0).get("store-shard-0")) {
                loop.stall(Duration.ofMillis(100));
              }
            });
    story.letPass(10_000);
    cluster.process(0).afterEachStep(_ -> {});

    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  @Test
  void aNodeMayLeaveAStoreThatWillNotGetMoreVoters() {
    cluster.add();
    story.letPass(1000);
    story.remove(1);
    story.letPass(1000);
    assertThat(story.view().layout().ids()).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOnlyVoterWaitsIfItsLearnerKnowsOfWritesThatItsDiskLacks(boolean isFromWhenItWasAlone) {
    story.write(5);
    SimulatedDisk alone = cluster.disks[0].copy();
    cluster.add();
    story.letPass(3000);
    SimulatedDisk joined = cluster.disks[0].copy();
    story.write(5);
    story.letPass(100);
    cluster.losePower(0);
    SimulatedDisk newest = cluster.disks[0];

    cluster.disks[0] = isFromWhenItWasAlone ? alone : joined;
    cluster.start(0);
    story.letPass(5000);
    story.client = cluster.connect();
    assertThat(story.tryFreshVersion()).isEmpty();
    assertThat(story.status().describe(0)).contains("disk is an old copy");

    cluster.losePower(0);
    cluster.disks[0] = newest;
    cluster.start(0);
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  @Test
  void theOnlyVoterDoesNotWaitForEntriesThatItSentButNeverSynced() {
    cluster.add();
    story.letPass(3000);
    story.write(5);
    cluster.loops(0).get("store-sync-order").stall(Duration.ofSeconds(1));
    story.letPass(500);
    cluster.losePower(0);
    cluster.start(0);

    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  @Test
  void aStoreThatWasNotFoundedToGrowStartsByItselfAndNeverGrows() {
    foundAnew(StoreSettings.Growth.NEVER);
    story.write(5);
    // Too late: an image from before this would start by itself.
    cluster.setGrowth(StoreSettings.Growth.CONFIRMED_BY_OPERATOR);
    cluster.losePower(0);
    cluster.start(0);
    cluster.add();
    cluster.add();
    story.letPass(10_000);

    assertThat(story.view().layout().members()).hasSize(1);
    assertThat(story.status().render()).contains("must have begun with store.may-grow");
    story.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anImageOfTheFounderWaitsForTheOperatorOrTheOthers(boolean isEmpty) {
    foundAnew(StoreSettings.Growth.CONFIRMED_BY_OPERATOR);
    story.forceRejoin();
    story.awaitCaughtUp();
    story.write(5);
    SimulatedDisk image = cluster.disks[0].copy();
    cluster.add();
    cluster.add();
    story.letPass(1000);
    story.writeUntilBalanced();

    cluster.losePower(0);
    cluster.cut(0);
    cluster.disks[0] = isEmpty ? new SimulatedDisk(cluster.simulation.random()) : image;
    cluster.start(0, cluster.seeds, cluster.tuning);
    story.letPass(10_000);
    story.client = cluster.connect();
    assertThat(story.tryFreshVersion()).isEmpty();
    assertThat(story.status().describe(address(0))).contains("waiting for force-rejoin");

    cluster.network.healAll();
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  /** A script that starts the founder confirms it at once, before its learner has been heard. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPromptConfirmationGivesUpNoWrites(boolean isEmpty) {
    foundAnew(StoreSettings.Growth.CONFIRMED_BY_OPERATOR);
    story.forceRejoin();
    story.awaitCaughtUp();
    cluster.add();
    story.letPass(3000);
    SimulatedDisk old = cluster.disks[0].copy();
    story.write(5);
    story.letPass(100);

    cluster.losePower(0);
    cluster.cut(0);
    cluster.disks[0] = isEmpty ? new SimulatedDisk(cluster.simulation.random()) : old;
    cluster.start(0);
    story.forceRejoin();
    story.letPass(200);
    cluster.network.healAll();
    story.letPass(5000);

    story.client = cluster.connect();
    assertThat(story.tryFreshVersion()).isEmpty();
    assertThat(story.status().describe(0)).startsWith("rejoining");
  }

  private void foundAnew(StoreSettings.Growth growth) {
    cluster.losePower(0);
    cluster.wipe(0);
    cluster.setGrowth(growth);
    cluster.start(0);
    story.letPass(2000);
    story.client = cluster.connect();
  }

  private void assertDoesNotServeFrom(SimulatedDisk old, List<Address> list) {
    cluster.disks[0] = old;
    cluster.start(0, list, cluster.tuning);
    story.letPass(5000);
    story.client = cluster.connect();
    assertThat(story.tryFreshVersion()).isEmpty();

    cluster.network.healAll();
    story.letPass(5000);
    story.assertNothingLost();
  }
}
