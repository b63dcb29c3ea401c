package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.contract.ReadResult;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.DiskException;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.store.StoreStatus.Health;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the store refuses to do by itself, and what it tells the operator. */
class OperatorTest {
  @Test
  void aNodeThatIsCutOffWithTheOperatorDoesNotSpeakForTheStore() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.cluster.cut(0);
    story.cluster.network.cut("operator", SimulatedCluster.host(1));
    story.letPass(2000);
    assertThat(story.status().mayServeUnseen()).isFalse();

    story.cluster.network.cut("operator", SimulatedCluster.host(2));
    story.write(1);
    assertThat(story.status().mayServeUnseen()).isTrue();

    // A machine that refuses the connection shows that its node is not running.
    story.cluster.network.healAll();
    story.cluster.losePower(1);
    story.cluster.losePower(2);
    assertThat(story.status().mayServeUnseen()).isFalse();
  }

  /** Without a route or a name server, a link fails as quickly as one that is refused. */
  @Test
  void norDoesOneWhoseZoneHasLostItsRoutes() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.cluster.cut(0);
    story.letPass(2000);
    Network zone = story.cluster.network.host("operator");
    Network routeless =
        new Network() {
          @Override
          public Listener listen(Address address, int maxFrameBytes, List<Acceptor> acceptors) {
            throw new UnsupportedOperationException();
          }

          @Override
          public Link connect(Loop loop, Address to, int maxFrameBytes, Link.Receiver receiver) {
            if (to.equals(SimulatedCluster.address(0))) {
              return zone.connect(loop, to, maxFrameBytes, receiver);
            }
            loop.execute(receiver::onUnreachable);
            return zone.connect(loop, new Address(to.host(), 1), maxFrameBytes, receiver);
          }
        };
    Loop loop = story.cluster.simulation.newProcess().newLoop();
    List<StoreStatus> answers = new ArrayList<>();

    new StoreOperator(loop, routeless, "test", story.cluster.seeds).status(answers::add);
    story.letPass(1000);

    assertThat(answers).singleElement().matches(StoreStatus::mayServeUnseen);
  }

  @Test
  void aRestartedNodeWaitsForALostPeerUntilItIsForced() {
    Story story = new Story(3, SimulatedCluster.TINY);
    story.write(50);
    assertThat(story.status().health()).isEqualTo(Health.REDUNDANT);
    story.cluster.losePower(2);
    story.letPass(1000);
    assertThat(story.status().health()).isEqualTo(Health.FRAGILE);
    story.write(50);

    story.cluster.losePower(1);
    story.cluster.start(1);
    assertThat(story.tryFreshVersion()).isEmpty();
    assertThat(story.status().health()).isEqualTo(Health.UNAVAILABLE);
    assertThat(story.status().render()).contains("rejoining: waiting to hear from node 3");

    story.awaitTheirLoss();
    story.forceRejoin();
    story.assertNothingLost();
  }

  @Test
  void aNodeThatHasYetToHearOfItsRemovalIsNotTakenForAnotherClusters() {
    Story story = new Story(4, SimulatedCluster.TINY);
    story.write(5);
    for (int node = 0; node < 3; node++) {
      story.cluster.network.cut(SimulatedCluster.host(node), SimulatedCluster.host(3));
    }
    story.remove(3);
    story.writeUntilBalanced();

    assertThat(story.status().render()).contains("not a member").doesNotContain("another cluster");
  }

  /** The order log tells it what it must hold. */
  @Test
  void aReplicaThatIsNoVoterNeedsNoWordFromALostPeerOfItsSet() {
    Story story = new Story(6, SimulatedCluster.TINY);
    story.write(50);
    story.cluster.losePower(5);
    story.write(50);
    story.cluster.losePower(4);
    story.cluster.start(4);

    story.write(50);
    story.cluster.losePower(3);
    story.letPass(1000);
    story.assertNothingLost();
  }

  @Test
  void aNodeThatComesBackWithWritesThatWereGivenUpByForceStops() {
    Story story = new Story(3, SimulatedCluster.TINY);
    story.write(20);
    int missing = story.leader();
    int forgetful = (missing + 1) % 3;
    int laggard = (missing + 2) % 3;
    SimulatedDisk oldDisk = story.cluster.disks[forgetful].copy();
    story.cluster.losePower(laggard);
    story.write(400);
    story.cluster.losePower(missing);
    story.cluster.losePower(forgetful);
    story.cluster.disks[forgetful] = oldDisk;
    story.cluster.start(forgetful);
    story.cluster.start(laggard);
    story.letPass(1000);
    story.endClient();
    story.awaitTheirLoss();
    story.forceRejoin();
    story.letPass(3000);

    // Otherwise it would answer reads from a checkpoint that has those writes.
    story.cluster.start(missing);
    assertThatThrownBy(() -> story.letPass(1000))
        .isInstanceOf(DiskException.class)
        .hasMessageContaining("wipe");
  }

  /** The command says to wipe that node. See also {@link ForcedSkipTest}. */
  @Test
  void aNodeThatComesBackWithSectionsThatWereGivenUpByForceAnswersAsItsPeersDo() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.write(1);
    story.letPass(500);
    story.cluster.crash();
    for (int node = 0; node < 2; node++) {
      SimulatedDisk disk = story.cluster.disks[node];
      disk.list().stream().filter(name -> name.startsWith("sections")).forEach(disk::delete);
      story.cluster.start(node);
    }
    story.letPass(2000);
    story.awaitTheirLoss();
    story.forceRejoin();
    story.letPass(3000);
    byte[] peers = story.valueAt(story.tryFreshVersion().orElseThrow(), Story.key(0));

    story.cluster.start(2);
    story.awaitCaughtUp();
    long version = story.tryFreshVersion().orElseThrow();
    story.client = story.cluster.connect();
    story.cluster.network.cut("client-2", SimulatedCluster.host(0));
    story.cluster.network.cut("client-2", SimulatedCluster.host(1));
    assertThat(story.valueAt(version, Story.key(0))).isEqualTo(peers);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void nodesThatAreAmongTheirOwnSeedsJoinWhileAMemberIsDead(int count) {
    Story story = new Story(3, SimulatedCluster.TINY);
    story.cluster.losePower(1);
    story.cluster.listAddedNodesAsSeeds();
    IntStream.range(0, count).forEach(_ -> story.cluster.add());
    story.letPass(3000);

    assertThat(story.view().reports()).hasSize(2 + count);
  }

  @Test
  void suchANodeAlsoJoinsIfItIsRestartedAsItIsAdmitted() {
    Story story = new Story(3, SimulatedCluster.TINY);
    story.cluster.losePower(1);
    story.cluster.listAddedNodesAsSeeds();
    int added = story.cluster.add();
    story.letPass(3000);
    story.cluster.losePower(added);
    story.cluster.wipe(added);
    story.cluster.start(added);
    story.letPass(3000);

    assertThat(story.view().reports()).hasSize(3);
  }

  @Test
  void twoEmptyDisksOfThreeAreNotTakenForANewStore() {
    Story story = new Story(3, SimulatedCluster.TINY);
    story.write(200);
    story.letPass(500);
    for (int node : new int[] {0, 1}) {
      story.cluster.losePower(node);
      story.cluster.wipe(node);
      story.cluster.start(node);
    }
    assertThat(story.tryFreshVersion()).isEmpty();
    assertThat(story.status().render()).contains("most replicas have lost their logs");

    story.forceRejoin();
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  /** They are all the voters, or else all the replicas of some partitions. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void threeEmptyDisksOfALargerStoreAreNotTakenForNewOnes(int first) {
    Story story = new Story(9, Story.NO_CHECKPOINTS);
    story.write(90);
    int[] lost = {first, first + 1, first + 2};
    for (int node : lost) {
      story.cluster.losePower(node);
      story.cluster.wipe(node);
    }
    for (int node : lost) {
      story.cluster.start(node);
    }
    story.letPass(8000);
    assertThat(story.status().health()).isEqualTo(Health.UNAVAILABLE);
    if (first == 0) {
      assertThat(story.tryFreshVersion()).isEmpty();
      assertThat(story.status().render()).contains("most replicas have lost their logs");
    } else {
      assertThat(story.readAll(story.tryFreshVersion().orElseThrow()))
          .isEqualTo(ReadResult.Failed.UNAVAILABLE);
      assertThat(story.status().render()).contains("waiting for writes that no peer in reach has");
    }
  }

  @Test
  void leadershipLeavesASlowDiskAndStaysAway() {
    Story story = new Story(3, SimulatedCluster.TINY);
    story.letPass(6000);
    int slow = story.leader();
    story.cluster.disks[slow].onSync(
        () -> story.cluster.process(slow).setClock(Duration.ofMillis(10), 1));
    story.write(300);
    for (int second = 0; second < 12; second++) {
      story.letPass(1000);
      assertThat(story.leader()).isNotEqualTo(slow);
    }
    assertThat(story.status().render()).contains("follower, slow disk");
    story.assertNothingLost();
  }

  @Test
  void aDiskThatIsQuickOnAverageButOftenStallsIsSlow() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    int node = story.leader();
    AtomicInteger syncs = new AtomicInteger();
    story.cluster.disks[node].onSync(
        () -> {
          // A write syncs each log in turn. An odd number stalls both, whichever comes first.
          if (syncs.incrementAndGet() % 51 == 0) {
            story.cluster.process(node).setClock(Duration.ofMillis(50), 1);
          }
        });
    story.write(150);
    story.letPass(300);
    assertThat(story.leader()).as("one stall is forgiven").isEqualTo(node);

    story.write(1000);
    assertThat(story.leader()).isNotEqualTo(node);
    story.assertNothingLost();
  }

  @Test
  void aClientNeverTakesANewClusterForTheOneThatItKnew() {
    Story story = new Story(1, SimulatedCluster.TINY);
    story.write(1);
    story.cluster.losePower(0);
    story.cluster.wipe(0);
    story.cluster.start(0);
    story.awaitCaughtUp();
    assertThat(story.tryFreshVersion()).isEmpty();
  }

  @Test
  void aNodeRefusesAnotherNodesDisk() {
    Story story = new Story(3, SimulatedCluster.TINY);
    story.cluster.losePower(0);
    story.cluster.disks[0] = story.cluster.disks[1].copy();
    assertThatThrownBy(() -> story.cluster.start(0))
        .isInstanceOf(DiskException.class)
        .hasMessageContaining("this disk belongs to node 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "order.log", "sections.log", "partition-3"})
  void aLoneNodeStopsAtDamageAndNamesTheFile(String prefix) {
    Story story = new Story(1, SimulatedCluster.TINY);
    story.write(200);
    story.letPass(500);
    story.cluster.losePower(0);
    String name =
        story.cluster.disks[0].list().stream()
            .filter(each -> each.startsWith(prefix) && !each.endsWith(".draft"))
            .findFirst()
            .orElseThrow();
    story.cluster.disks[0].flipBit(name, 10);
    assertThatThrownBy(
            () -> {
              story.cluster.start(0);
              story.letPass(2000);
            })
        .isInstanceOf(DiskException.class)
        .hasMessageContaining(name + " is corrupt");
    assertThat(story.cluster.disks[0].list()).contains(name);
  }

  @Test
  void aLoneNodeStopsOnAFullDiskAndLosesNothing() {
    Story story = new Story(1, SimulatedCluster.TINY);
    story.write(100);
    story.cluster.disks[0].setCapacityBytes(0);
    assertThatThrownBy(() -> story.letPass(1000))
        .isInstanceOf(DiskException.class)
        .hasMessageContaining("No space left");
    story.cluster.losePower(0);
    story.cluster.disks[0].setCapacityBytes(Long.MAX_VALUE);
    story.cluster.start(0);
    story.assertNothingLost();
  }

  @Test
  void votersWhoseDisksAreAllOldWaitIfALearnerKnowsBetter() {
    Story story = new Story(4, Story.NO_CHECKPOINTS);
    SimulatedDisk[] old = new SimulatedDisk[3];
    IntStream.range(0, 3).forEach(node -> old[node] = story.cluster.disks[node].copy());
    story.write(20);
    story.letPass(100);
    IntStream.range(0, 3).forEach(story.cluster::losePower);
    System.arraycopy(old, 0, story.cluster.disks, 0, 3);
    IntStream.range(0, 3).forEach(story.cluster::start);
    story.letPass(5000);

    story.client = story.cluster.connect();
    assertThat(story.tryFreshVersion()).isEmpty();
    assertThat(story.status().render()).contains("disk is an old copy");
  }

  @Test
  void aForceForALostVoterDoesNotGiveUpWhatALearnerKnows() {
    Story story = new Story(4, Story.NO_CHECKPOINTS);
    SimulatedCluster cluster = story.cluster;
    SimulatedDisk[] old = {cluster.disks[0].copy(), cluster.disks[1].copy()};
    story.write(20);
    story.letPass(100);
    IntStream.range(0, 3).forEach(cluster::losePower);
    System.arraycopy(old, 0, cluster.disks, 0, 2);
    IntStream.range(0, 2).forEach(cluster::start);
    story.letPass(5000);
    assertThat(story.status().describe(0)).contains("waiting to hear from node 3");

    story.awaitTheirLoss();
    story.forceRejoin();
    story.letPass(5000);
    assertThat(story.status().describe(0)).contains("disk is an old copy");

    // Either the learner is elected first, or it stops for having writes that were given up.
    cluster.process(3).onThrow(_ -> cluster.process(3).kill());
    story.forceRejoin();
    story.letPass(5000);
    assertThat(story.status().leader()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneForceEndsTheWaitOfAnEmptyDiskBesideALostNode(boolean survivorRestarts) {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.write(5);
    story.letPass(500);
    story.cluster.losePower(2);
    story.cluster.losePower(1);
    story.cluster.wipe(1);
    story.cluster.start(1);
    if (survivorRestarts) {
      story.cluster.losePower(0);
      story.cluster.start(0);
    }
    story.letPass(5000);
    assertThat(story.tryFreshVersion()).isEmpty();

    story.forceRejoin();
    story.letPass(5000);
    story.write(5);
    story.assertNothingLost();
  }

  @Test
  void aForceEndsTheWaitOfAnOnlyVoterForALostLearner() {
    Story story = new Story(1, Story.NO_CHECKPOINTS);
    story.cluster.add();
    story.letPass(3000);
    story.write(5);
    story.cluster.crash();
    story.cluster.start(0);
    story.letPass(5000);
    assertThat(story.tryFreshVersion()).isEmpty();

    story.forceRejoin();
    story.letPass(1000);
    story.assertNothingLost();
  }

  @Test
  void aStoreTakesWritesAfterAForceHasGivenUpALayout() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    SimulatedCluster cluster = story.cluster;
    story.write(5);
    story.letPass(1000);
    SimulatedDisk old = cluster.disks[1].copy();
    cluster.losePower(2);
    int added = cluster.add();
    story.letPass(1000);
    cluster.losePower(0);
    cluster.losePower(1);
    cluster.disks[1] = old;
    cluster.start(1);
    cluster.start(2);
    story.letPass(3000);
    cluster.losePower(added);
    story.endClient();
    story.awaitTheirLoss();
    story.forceRejoin();
    story.letPass(3000);

    story.client = cluster.connect();
    story.write(5);
    for (int node : new int[] {0, added}) {
      cluster.wipe(node);
      cluster.start(node);
    }
    story.letPass(3000);
    story.writeUntilBalanced();
    story.awaitCaughtUp();
    assertThat(story.view().layout().ids()).containsExactly(0, 1, 2, added);
    story.assertNothingLost();
  }
}
