package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The order log is in every node's heap, so it has a bound even while it may not be trimmed. */
class FullOrderLogTest {
  private static final StoreTuning TUNING = StoreTuning.small(1 << 10, 4 << 10, 0);

  /** The least that any tuning allows, and what is appended before the leader next looks. */
  private static final long BOUND_BYTES = (1 << 20) + (32 << 10);

  /** Their entries would weigh half as much again as the bound. */
  private static final int WRITES = 8000;

  @Test
  void itStopsGrowingWhileAReplicaSetLacksAMajorityAndGoesOnWhenThatIsBack() {
    Story story = new Story(6, TUNING);
    story.write(50);
    Transaction write = writeTo(story, 0);
    story.cluster.losePower(4);
    story.cluster.losePower(5);
    story.letPass(1000);

    writeUntilRefused(story, write);
    long logBytes = story.view().order(0).logBytes();
    long sectionBytes = story.view().data(0).logBytes();
    for (int i = 0; i < 10; i++) {
      assertThat(story.commit(write)).isEqualTo(Outcome.Aborted.REFUSED);
    }
    assertThat(story.view().order(0).logBytes()).isLessThan(BOUND_BYTES).isEqualTo(logBytes);
    assertThat(story.view().data(0).logBytes()).isLessThanOrEqualTo(sectionBytes);
    assertThat(story.tryFreshVersion()).isPresent();

    story.cluster.start(4);
    story.cluster.start(5);
    story.awaitCaughtUp();
    story.write(50);
    story.assertNothingLost();
  }

  /** Rounds are the store's clock, so a move must not wait for them to pass. */
  @Test
  void itGoesOnOnceTheLostReplicasAreReplacedEvenIfTheirPartitionsMoveToNewNodesOnly() {
    Story story = new Story(9, TUNING);
    story.write(50);
    Transaction write = writeTo(story, 0);
    story.cluster.losePower(3);
    story.cluster.losePower(4);
    story.letPass(1000);
    writeUntilRefused(story, write);

    story.cluster.add();
    story.cluster.add();
    story.remove(3);
    story.remove(4);
    story.letPass(60_000);

    assertThat(story.view().layout().ids()).doesNotContain(3, 4);
    story.write(50);
    story.assertNothingLost();
  }

  /** All the nodes answer, so only the leader can say why nothing commits. */
  @Test
  void itStopsGrowingWhileCheckpointsHangAndTheStatusSaysSo() {
    Story story = new Story(3, TUNING);
    story.write(50);
    Duration stall = Duration.ofSeconds(60);
    story.cluster.loops(1).get("store-checkpoints").stall(stall);
    story.cluster.loops(2).get("store-checkpoints").stall(stall);

    writeUntilRefused(story, writeTo(story, 0));
    assertThat(story.status().health()).isEqualTo(StoreStatus.Health.UNAVAILABLE);
    assertThat(story.status().render()).contains("Its order log is full");

    story.cluster.simulation.runFor(stall);
    story.write(50);
    story.assertNothingLost();
  }

  /** Nodes may differ in their sizes, and a log that has stopped makes no checkpoint due. */
  @Test
  void aFullLogMakesReplicasCheckpointWhateverTheirOwnSizes() {
    Story story = new Story(new Shape(6, 3, 0, 3), TUNING);
    for (int node = 3; node < 6; node++) {
      story.cluster.losePower(node);
      story.cluster.start(node, story.cluster.seeds, Story.NO_CHECKPOINTS);
      story.awaitCaughtUp();
    }

    story.write(WRITES);
    story.assertNothingLost();
  }

  @Test
  void theyCheckpointBeforeTheSmallestNodesLogIsFull() {
    Story story = new Story(new Shape(6, 3, 0, 3), TUNING);
    for (int node = 3; node < 6; node++) {
      story.cluster.losePower(node);
      story.cluster.start(node, story.cluster.seeds, Story.NO_CHECKPOINTS);
      story.awaitCaughtUp();
    }

    for (int i = 0; i < 2 * WRITES; i++) {
      assertThat(story.time(() -> story.write(1))).isLessThan(Duration.ofMillis(50));
    }
  }

  @Test
  void aNodeThatCannotHearMostOfAReplicaSetTrimsWhatTheLeaderHas() {
    Story story = new Story(6, TUNING);
    int deaf = (story.leader() + 1) % 3;
    story.cluster.network.cut(SimulatedCluster.host(deaf), SimulatedCluster.host(4));
    story.cluster.network.cut(SimulatedCluster.host(deaf), SimulatedCluster.host(5));
    story.letPass(1000);

    story.write(WRITES);
    assertThat(story.view().order(deaf).logBytes()).isLessThan(BOUND_BYTES);
  }

  /** The others checkpoint and trim, so the leader's bound does not hold the log back. */
  @Test
  void itStopsGrowingOnAFollowerWhoseDiskHangs() {
    Story story = new Story(3, TUNING);
    story.write(50);
    int follower = (story.leader() + 1) % 3;
    story.cluster.loops(follower).get("store-sync-order").stall(Duration.ofSeconds(120));

    story.write(2 * WRITES);
    assertThat(story.view().order(follower).logBytes()).isLessThan(BOUND_BYTES);

    story.letPass(120_000);
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  private static void writeUntilRefused(Story story, Transaction write) {
    for (int i = 0; story.commit(write) instanceof Outcome.Committed; i++) {
      assertThat(i).as("writes that the order log took").isLessThan(WRITES);
    }
  }

  private static Transaction writeTo(Story story, int node) {
    GossipView view = story.view();
    KeyHasher hasher = new KeyHasher(view.report(node).orElseThrow().clusterId(), view.layout());
    Key key =
        IntStream.range(1, 100)
            .mapToObj(i -> Story.key(-i))
            .filter(it -> view.layout().holds(node, hasher.partitionOf(it)))
            .findFirst()
            .orElseThrow();
    return Transaction.blind(List.of(new Mutation.Set(key, new byte[1])));
  }
}
