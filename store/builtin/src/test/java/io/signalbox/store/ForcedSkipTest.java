package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Page;
import io.signalbox.contract.ReadResult;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.runtime.SlowSender;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that were given up by force stay so, even if the node that has them is not wiped. */
class ForcedSkipTest {
  /** What else happens as that node comes back. */
  enum Return {
    IT_HAS_A_CHECKPOINT,
    IT_WAS_ONLY_PAUSED,
    IT_CRASHES_AGAIN_AND_AGAIN,
    A_PEER_REPLAYS_ITS_LOG,
    A_PEER_IS_WIPED
  }

  @ParameterizedTest
  @EnumSource
  void everyReplicaAnswersAlike(Return how) {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    SimulatedCluster cluster = story.cluster;
    if (how == Return.IT_HAS_A_CHECKPOINT) {
      cluster.losePower(2);
      cluster.start(2, cluster.addresses(), SimulatedCluster.TINY.withCheckpointBytes(1));
      story.awaitCaughtUp();
    }
    story.write(30);
    story.letPass(1000);
    if (how == Return.IT_WAS_ONLY_PAUSED) {
      cluster.process(2).pause();
    } else {
      cluster.losePower(2);
    }
    loseSectionsAndForce(story, 0, 1);
    story.write(30);

    if (how == Return.IT_WAS_ONLY_PAUSED) {
      cluster.process(2).resume();
    } else {
      cluster.start(2);
    }
    if (how == Return.IT_CRASHES_AGAIN_AND_AGAIN) {
      for (int millis = 100; millis < 600; millis += 25) {
        story.letPass(millis);
        cluster.losePower(2);
        cluster.start(2);
      }
    } else if (how == Return.A_PEER_REPLAYS_ITS_LOG || how == Return.A_PEER_IS_WIPED) {
      cluster.losePower(1);
      if (how == Return.A_PEER_IS_WIPED) {
        cluster.wipe(1);
      }
      cluster.start(1);
    }
    story.letPass(5000);
    assertAllAnswerAlike(story, 2);
  }

  @Test
  void soTheyDoWhileAnUpgradeIsUnconfirmed() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.foundInTheFormatOf02();
    story.write(30);
    story.letPass(1000);
    story.cluster.losePower(2);
    loseSectionsAndForce(story, 0, 1);
    story.write(30);

    story.cluster.start(2);
    story.letPass(5000);

    assertAllAnswerAlike(story, 3);
  }

  /** Neither has the entry that says what was given up, and they hear only each other. */
  @Test
  void aPeerWithAnOldOrderLogFetchesNoneOfThem() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    SimulatedCluster cluster = story.cluster;
    story.write(30);
    story.letPass(1000);
    cluster.losePower(2);
    SimulatedDisk old = cluster.disks[1].copy();
    old.list().stream().filter(name -> name.startsWith("sections")).forEach(old::delete);
    loseSectionsAndForce(story, 0, 1);
    story.write(30);

    cluster.losePower(1);
    cluster.disks[1] = old;
    cluster.cut(0);
    cluster.start(1);
    cluster.start(2);
    story.letPass(3000);
    cluster.network.healAll();
    story.letPass(10_000);

    assertAllAnswerAlike(story, 2);
  }

  static IntStream momentsAfterAForce() {
    return IntStream.range(0, 40).map(step -> step * 50);
  }

  /** Only the follower hears it, and takes the writes from it as the leader gives them up. */
  @ParameterizedTest
  @MethodSource("momentsAfterAForce")
  void aNodeThatReturnsInTheMomentOfTheForceSplitsNoReplicas(int millis) {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    SimulatedCluster cluster = story.cluster;
    story.write(3);
    story.letPass(1000);
    cluster.process(2).pause();
    loseSections(story, 0, 1);
    story.letPass(2000);
    story.awaitTheirLoss();
    story.storeOperator().forceRejoin(_ -> {});
    story.letPass(millis);

    int leader = leaderAsKnownTo(story, 0);
    cluster.network.cut(SimulatedCluster.host(leader), SimulatedCluster.host(2));
    cluster.network.setSlowSender(
        SimulatedCluster.host(1 - leader), new SlowSender(Duration.ofMillis(100), 0));
    cluster.process(2).resume();
    story.letPass(3000);
    cluster.network.healAll();
    story.letPass(5000);
    story.awaitCaughtUp();

    assertThat(answersOf(story, 0, 2))
        .isEqualTo(answersOf(story, 1, 3))
        .isEqualTo(answersOf(story, 2, 4));
  }

  /**
   * The follower fails as the writes are given up, so that is decided only long after the leader
   * has had them from the node that returns, and has been due for checkpoints.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForfeitThatCommitsLateLeavesACopyOfEveryPartition(boolean leaderRestarts) {
    for (int millis = 0; millis < 2000; millis += 50) {
      Story story = new Story(3, SimulatedCluster.TINY);
      SimulatedCluster cluster = story.cluster;
      story.write(300);
      cluster.losePower(2);
      loseSections(story, 0, 1);
      story.letPass(2000);
      story.awaitTheirLoss();
      story.storeOperator().forceRejoin(_ -> {});
      story.letPass(millis);
      int leader = leaderAsKnownTo(story, 0);
      cluster.losePower(1 - leader);
      story.letPass(1000);
      if (leaderRestarts) {
        cluster.losePower(leader);
        cluster.start(leader);
      }
      cluster.start(2);
      story.letPass(5000);
      cluster.wipe(1 - leader);
      cluster.start(1 - leader);
      story.letPass(10_000);

      assertThat(story.status().lostPartitions()).as("after %d ms", millis).isEmpty();
    }
  }

  /** At some of these moments there is a notice, and then nobody asks for its forfeit. */
  @Test
  void checkpointsGoOnIfTheWritesTurnUpInTheMomentOfTheForce() {
    for (int millis = 0; millis < 2000; millis += 50) {
      Story story = new Story(3, SimulatedCluster.TINY);
      story.write(3);
      story.letPass(1000);
      story.cluster.process(2).pause();
      loseSections(story, 0, 1);
      story.letPass(2000);
      story.awaitTheirLoss();
      story.storeOperator().forceRejoin(_ -> {});
      story.letPass(millis);
      story.cluster.process(2).resume();
      story.letPass(5000);
      long round = story.view().highestRound();

      story.write(600);
      story.letPass(1000);

      assertThat(story.view().checkpointedByMajority())
          .as("after %d ms", millis)
          .isGreaterThan(round);
    }
  }

  @Test
  void aForcedNodeThatIsLaterGivenAnOlderDiskAnswersAsItsPeersDo() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    SimulatedCluster cluster = story.cluster;
    story.write(30);
    story.letPass(1000);
    cluster.losePower(2);
    SimulatedDisk old = cluster.disks[1].copy();
    loseSectionsAndForce(story, 0, 1);
    story.write(30);
    cluster.wipe(2);
    cluster.start(2);
    story.letPass(10_000);

    cluster.losePower(1);
    cluster.disks[1] = old;
    cluster.start(1);
    story.letPass(10_000);

    assertAllAnswerAlike(story, 2);
  }

  /** To give them up one at a time took a third of a second for each. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void thousandsOfLostWritesAreGivenUpInSeconds(int nodes) {
    Story story = new Story(nodes, Story.NO_CHECKPOINTS);
    story.write(5000);
    loseSections(story, IntStream.range(0, nodes).toArray());
    story.letPass(12_000);

    story.forceRejoin();
    story.letPass(10_000);

    story.awaitCaughtUp();
    story.client = story.cluster.connect();
    story.write(1);
  }

  @Test
  void aForceIsKeptUntilTheNodeHasLoadedAndCaughtUp() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.write(30);
    loseSections(story, 0, 1, 2);
    for (int node = 0; node < 3; node++) {
      while (!story.cluster.loops(node).containsKey("store-shard-0")) {
        story.cluster.simulation.runFor(Duration.ofNanos(1000));
      }
      story.cluster.loops(node).get("store-shard-0").stall(Duration.ofSeconds(5));
    }
    story.letPass(2000);

    story.forceRejoin();
    story.letPass(10_000);

    story.awaitCaughtUp();
  }

  @Test
  void aPartitionOfWhichNoCopyIsLeftIsReportedAndNotMadeUp() {
    Story story = new Story(3, SimulatedCluster.TINY);
    SimulatedCluster cluster = story.cluster;
    story.write(300);
    story.letPass(2000);
    assertThat(story.status().lostPartitions()).isEmpty();
    cluster.crash();
    SimulatedDisk sound = cluster.disks[0].copy();
    IntStream.range(0, 3).forEach(node -> cluster.disks[node].delete("partition-0"));
    cluster.restart();
    story.letPass(2000);
    story.forceRejoin();
    story.letPass(10_000);

    assertThat(story.status().health()).isEqualTo(StoreStatus.Health.UNAVAILABLE);
    assertThat(story.status().render()).contains("usable copy of 1 of the", "restore a backup");

    cluster.losePower(0);
    cluster.disks[0] = sound;
    cluster.start(0);
    story.letPass(5000);
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  @Test
  void aForceThatSkipsNothingCostsTheAbsentNodeNoCopy() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.write(30);
    story.letPass(500);
    story.cluster.crash();
    story.cluster.start(0);
    story.cluster.start(1);
    story.letPass(2000);
    story.awaitTheirLoss();
    story.forceRejoin();
    story.letPass(3000);
    story.cluster.start(2);
    story.awaitCaughtUp();

    assertThat(story.cluster.disks[2].list()).noneMatch(name -> name.startsWith("partition-"));
    story.assertNothingLost();
  }

  private static void assertAllAnswerAlike(Story story, int nextClient) {
    story.awaitCaughtUp();
    for (int node = 0; node < 3; node++) {
      List<Boolean> has = answersOf(story, node, nextClient + node);
      assertThat(has.subList(0, 30)).as("node %d", node).containsOnly(false);
      assertThat(has.subList(30, 60)).as("node %d", node).containsOnly(true);
    }
  }

  private static int leaderAsKnownTo(Story story, int node) {
    CompletableFuture<StoreStatus> status = new CompletableFuture<>();
    story.cluster.node(node).status(status::complete);
    story.cluster.runUntil(status, Duration.ofSeconds(1));
    return status.join().leader().orElse(node);
  }

  private static void loseSectionsAndForce(Story story, int... nodes) {
    loseSections(story, nodes);
    story.letPass(2000);
    story.forceRejoin();
    story.letPass(10_000);
  }

  private static void loseSections(Story story, int... nodes) {
    IntStream.of(nodes).forEach(story.cluster::losePower);
    for (int node : nodes) {
      SimulatedDisk disk = story.cluster.disks[node];
      disk.list().stream().filter(name -> name.startsWith("sections")).forEach(disk::delete);
      story.cluster.start(node);
    }
  }

  /** Whether each key is there, for a new client that reaches only this node. */
  private static List<Boolean> answersOf(Story story, int node, int client) {
    story.client = story.cluster.connect();
    long version = story.tryFreshVersion().orElseThrow();
    IntStream.range(0, 3)
        .filter(other -> other != node)
        .forEach(
            other -> story.cluster.network.cut("client-" + client, SimulatedCluster.host(other)));
    return ((ReadResult.Found) story.readAll(version))
        .pages().stream().map(Page::value).map(value -> value != null).toList();
  }
}
