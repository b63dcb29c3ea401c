package io.signalbox.store;

import static io.signalbox.store.SimulatedCluster.address;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.store.order.LogsOnDisk;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One failure, in a store whose voters are changing or have changed. */
class MembershipTrapsTest {
  /** The others need its vote, and it has the longest log: section 4.2.2 of Ongaro's thesis. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoterThatAloneHasItsOwnRemovalDoesNotBlockElections(boolean leaderComesBackEmpty) {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    SimulatedCluster cluster = story.cluster;
    story.write(5);
    cluster.network.setDelay(Duration.ofMillis(3), Duration.ofMillis(4));
    cluster.add();
    story.letPass(5000);
    int leader = story.leader();
    int leaving = (leader + 1) % 3;
    story.remove(leaving);
    for (int waited = 0; !LogsOnDisk.endsVotingOf(cluster.disks[leader], leaving); waited++) {
      assertThat(waited).isLessThan(20_000);
      story.letPass(1);
    }

    // The entry is on its way, and reaches only the node that it removes.
    List<String> others =
        List.of(SimulatedCluster.host((leader + 2) % 3), SimulatedCluster.host(3));
    others.forEach(host -> cluster.network.cut(SimulatedCluster.host(leader), host));
    story.letPass(20);
    assertThat(LogsOnDisk.endsVotingOf(cluster.disks[3], leaving)).isFalse();
    cluster.losePower(leader);
    if (leaderComesBackEmpty) {
      others.forEach(host -> cluster.network.reset(SimulatedCluster.host(leader), host));
      cluster.network.healAll();
      cluster.wipe(leader);
      cluster.start(leader);
    }
    story.letPass(20_300);

    assertThat(story.status().leader()).as(story.status().render()).isPresent();
    story.write(5);
    story.assertNothingLost();
  }

  /** Two of the last three voters are a majority, and the other two know only of four voters. */
  @Test
  void aVoterWithAnOldDiskDoesNotTrustHalfOfFourVoters() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    SimulatedCluster cluster = story.cluster;
    story.write(5);
    int added = cluster.add();
    story.letPass(500);
    int leader = story.leader();
    int leaving = (leader + 1) % 3;
    int forgetful = (leader + 2) % 3;
    story.remove(leaving);
    awaitVoters(story, 4);
    story.letPass(700);
    SimulatedDisk old = cluster.disks[forgetful].copy();

    separate(cluster, List.of(leader, forgetful), List.of(leaving, added));
    awaitVoters(story, 3);
    story.write(5);

    assertNoWrongAnswerAfterOldDisk(story, forgetful, old, leader);

    cluster.network.healAll();
    story.letPass(5000);
    story.write(5);
    story.assertNothingLost();
  }

  /** The two with whole votes commit alone, and the two that share one know of none of it. */
  @Test
  void aVoterWithAnOldDiskDoesNotTrustTheTwoThatShareAVote() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    SimulatedCluster cluster = story.cluster;
    story.write(5);
    int added = cluster.add();
    story.letPass(500);
    int leader = story.leader();
    int leaving = (leader + 1) % 3;
    int forgetful = (leader + 2) % 3;
    story.remove(leaving);
    awaitVoters(story, 4);
    story.letPass(200);
    SimulatedDisk old = cluster.disks[forgetful].copy();

    separate(cluster, List.of(leader, forgetful), List.of(leaving, added));
    story.write(5);
    assertThat(story.view().layout().electorate().sharers()).containsExactly(leaving, added);

    assertNoWrongAnswerAfterOldDisk(story, forgetful, old, leader);

    cluster.network.healAll();
    story.letPass(5000);
    story.write(5);
    story.assertNothingLost();
  }

  /**
   * The first and the third voter are a majority, and the second knows only of two voters. The data
   * still has one copy, so the last writes are gone, but the store must not go on without them.
   */
  @Test
  void aVoterWithAnOldDiskDoesNotTrustTheOtherOfTwoVoters() {
    Story story = new Story(1, Story.NO_CHECKPOINTS);
    SimulatedCluster cluster = story.cluster;
    story.write(5);
    cluster.add();
    cluster.add();
    awaitVoters(story, 2);
    int second = story.view().layout().member(1).orElseThrow().address().equals(address(1)) ? 1 : 2;
    int third = 3 - second;
    story.letPass(700);
    SimulatedDisk old = cluster.disks[0].copy();

    separate(cluster, List.of(0, third), List.of(second));
    awaitVoters(story, 3);
    story.write(5);

    assertNoWrongAnswerAfterOldDisk(story, 0, old, third);
  }

  @Test
  void theFounderDoesNotServeAloneFromADiskOfWhenItWasAlone() {
    Story story = new Story(1, Story.NO_CHECKPOINTS);
    story.write(5);
    SimulatedDisk old = story.cluster.disks[0].copy();
    growToThree(story);
    story.write(5);

    story.cluster.losePower(0);
    story.cluster.disks[0] = old;
    story.cluster.cut(0);
    story.cluster.start(0);
    story.client = story.cluster.connect();

    var set = List.<Mutation>of(new Mutation.Set(Story.key(-1), new byte[1]));
    assertThat(story.commit(Transaction.blind(set))).isNotInstanceOf(Outcome.Committed.class);
    story.cluster.network.healAll();
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  @Test
  void theFounderComesBackEmptyWhileTheLogStillBeginsWhenItWasAlone() {
    Story story = new Story(1, StoreTuning.small(1 << 10, 512 << 10, 0).withCheckpointBytes(4096));
    for (int i = 0; i < 100 && (i == 0 || hasFirstSegment(story.cluster.disks[0])); i++) {
      story.write(50);
      story.letPass(100);
    }
    assertThat(hasFirstSegment(story.cluster.disks[0])).isFalse();
    growToThree(story);

    story.cluster.losePower(0);
    story.cluster.wipe(0);
    story.cluster.start(0);

    story.letPass(3000);
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  /** The node comes back while the only other one with the last writes cannot be reached. */
  private static void assertNoWrongAnswerAfterOldDisk(
      Story story, int node, SimulatedDisk old, int witness) {
    SimulatedCluster cluster = story.cluster;
    cluster.losePower(node);
    cluster.network.isolate(SimulatedCluster.host(witness));
    cluster.disks[node] = old;
    for (int other = 0; other < cluster.addresses().size(); other++) {
      if (other != witness) {
        cluster.network.reset(SimulatedCluster.host(node), SimulatedCluster.host(other));
        cluster.network.heal(SimulatedCluster.host(node), SimulatedCluster.host(other));
      }
    }
    cluster.start(node);
    story.letPass(5000);
    story.client = cluster.connect();
    if (story.tryFreshVersion().isPresent()) {
      story.assertNothingLost();
    }
  }

  private static void awaitVoters(Story story, int count) {
    for (int waited = 0; story.view().layout().voters().size() != count; waited++) {
      assertThat(waited).isLessThan(1000);
      story.letPass(10);
    }
  }

  private static void separate(SimulatedCluster cluster, List<Integer> some, List<Integer> others) {
    for (int one : some) {
      others.forEach(
          other -> cluster.network.cut(SimulatedCluster.host(one), SimulatedCluster.host(other)));
    }
  }

  private static void growToThree(Story story) {
    story.cluster.add();
    story.cluster.add();
    story.letPass(1000);
    story.writeUntilBalanced();
    assertThat(story.view().layout().voters()).hasSize(3);
  }

  private static boolean hasFirstSegment(SimulatedDisk disk) {
    return disk.list().contains("order.log.000000000001");
  }
}
