package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.store.layout.Member;
import io.signalbox.store.layout.Placement;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.StoreTuning;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No change of the layout gives a node more than it can hold. */
class RoomToMoveTest {
  private static final int MARK_BYTES = 4 << 20;
  private static final int VALUE_BYTES = 10_000;

  private static final StoreTuning TUNING =
      new StoreTuning(96, 1 << 10, 64 << 10, 256 << 10, 0, 1 << 20, 256 << 10, MARK_BYTES, 0);

  @Test
  void ofSeveralRemovalsThoseThatDoNotFitAreRefusedBeforeTheyBegin() {
    Story story = new Story(6, TUNING);
    fill(story, 1.4);

    IntStream.of(5, 4, 3).forEach(story::remove);
    story.letPass(1000);
    assertThat(story.view().layout().members()).filteredOn(Member::leaving).hasSize(1);
    awaitBalance(story, 5);

    GossipView view = story.view();
    assertThat(view.capacities().objectionToRemoving(view.layout(), 0).orElseThrow())
        .contains("would have to hold", "add a node");
    assertThat(view.isFull()).isFalse();
  }

  @Test
  void aRemovalIsRefusedIfOneNodeHasASmallerHeapOrDisk() {
    Story story = new Story(4, TUNING);
    fill(story, 0.5);
    restart(story, 2, TUNING.withHighWaterMarks(MARK_BYTES * 45L / 100, 0));
    assertThat(objectionToRemoving(story, 3)).startsWith("node 3 would have to hold");

    restart(story, 2, TUNING.withHighWaterMarks(MARK_BYTES, 100 << 20));
    story.cluster.disks[2].setCapacityBytes(101 << 20);
    story.letPass(1500);
    assertThat(objectionToRemoving(story, 3)).startsWith("node 3 would have to hold");
  }

  @Test
  void aFullStoreCanReplaceADeadNodeAndGrow() {
    Story story = new Story(3, TUNING);
    fill(story, 2);
    story.cluster.losePower(2);
    story.cluster.add();
    story.letPass(2000);
    story.remove(2);
    awaitBalance(story, 3);

    story.cluster.add();
    story.cluster.add();
    story.letPass(2000);
    awaitBalance(story, 5);
  }

  /** During a move a node has its old partitions and its new ones together. */
  @Test
  void aStoreThatIsThreeQuartersFullTakesWritesWhileALiveNodeIsReplaced() {
    Story story = new Story(6, TUNING);
    fill(story, 1.5);

    story.cluster.add();
    story.letPass(2000);
    writeUntilBalanced(story);
    story.remove(0);
    story.letPass(300);
    writeUntilBalanced(story);

    assertThat(story.view().layout().ids()).containsExactly(1, 2, 3, 4, 5, 6);
  }

  @Test
  void andWhileADeadOneIs() {
    Story story = new Story(6, TUNING);
    fill(story, 1.5);
    story.cluster.losePower(0);
    story.letPass(3000);

    story.cluster.add();
    story.letPass(1000);
    story.remove(0);
    story.letPass(300);
    writeUntilBalanced(story);

    assertThat(story.view().layout().ids()).containsExactly(1, 2, 3, 4, 5, 6);
  }

  private static void writeUntilBalanced(Story story) {
    for (int i = 0; !story.status().isBalanced(); i++) {
      assertThat(i).as(story.status().render()).isLessThan(240);
      story.write(1);
      story.letPass(500);
    }
  }

  /** With three zones each holds a whole copy, even one that has a single node. */
  @Test
  void zonesThatWouldOverfillANodeMoveNothingUntilThereIsRoom() {
    Story story = new Story(new Shape(6, 3, 2, 0), TUNING);
    fill(story, 1.4);
    story.cluster.setZoneOfNewNodes("c");
    story.cluster.add();
    story.letPass(8000);

    assertThat(story.status().render()).contains("the move waits, since node 7 would have to hold");
    assertThat(story.view().layout().placements()).noneMatch(Placement::isMoving);

    story.cluster.add();
    story.letPass(2000);
    awaitBalance(story, 8);
  }

  /** Its machine has been replaced by a smaller one. */
  @Test
  void aNodeStopsCopyingBeforeItsHeapRunsOut() {
    Story story = new Story(3, TUNING);
    fill(story, 0.8);
    story.cluster.losePower(2);
    story.cluster.wipe(2);
    story.cluster.start(
        2, story.cluster.addresses(), TUNING.withHighWaterMarks(MARK_BYTES / 10, 0));
    story.letPass(10_000);

    assertThat(story.view().data(2).usedBytes()).isLessThan(MARK_BYTES / 5);
  }

  /** Its peers have taken no checkpoint yet, so it could have all the data from their logs. */
  @Test
  void aNodeStopsReplayingBeforeItsHeapRunsOut() {
    StoreTuning large = TUNING.withCheckpointBytes(1L << 40).withHighWaterMarks(1L << 40, 0);
    Story story = new Story(3, large);
    fill(story, 12);
    story.write(20);
    story.cluster.losePower(2);
    story.cluster.wipe(2);
    story.cluster.start(2, story.cluster.addresses(), large.withHighWaterMarks(3 * MARK_BYTES, 0));
    story.letPass(10_000);
    assertThat(story.view().data(2).usedBytes()).isLessThan(6 * MARK_BYTES);

    restart(story, 2, large);
    story.assertNothingLost();
  }

  /** What it had fits, and what it has missed does not. */
  @Test
  void soDoesOneThatHasCheckpoints() {
    StoreTuning large = TUNING.withCheckpointBytes(1L << 40).withHighWaterMarks(1L << 40, 0);
    Story story = new Story(3, large);
    restart(story, 2, large.withCheckpointBytes(1));
    story.write(1500);
    story.letPass(2000);
    story.cluster.losePower(2);
    assertThat(story.cluster.disks[2].list()).anyMatch(name -> name.startsWith("partition-"));
    fill(story, 12);
    story.cluster.start(2, story.cluster.addresses(), large.withHighWaterMarks(3 * MARK_BYTES, 0));
    story.letPass(10_000);
    assertThat(story.view().data(2).usedBytes()).isLessThan(6 * MARK_BYTES);

    restart(story, 2, large);
    story.assertNothingLost();
  }

  /** It could not copy all of that back. */
  @Test
  void aNodeThatRestartsWithMoreThanItsLimitKeepsWhatItHas() {
    StoreTuning large = SimulatedCluster.TINY.withCheckpointBytes(64 << 10);
    Story story = new Story(3, large);
    fill(story, 0.1);
    story.cluster.losePower(2);
    story.letPass(5000);
    story.write(20);

    restart(story, 2, large.withHighWaterMarks(MARK_BYTES / 50, 0));
    assertThat(story.view().data(2).obstacle()).isEmpty();
  }

  /** What it fetched long ago says nothing of what a replay now brings. */
  @Test
  void soItDoesWhenItIsCutOffLater() {
    StoreTuning large = SimulatedCluster.TINY.withCheckpointBytes(64 << 10);
    Story story = new Story(3, large);
    fill(story, 0.1);
    restart(story, 2, large.withHighWaterMarks(MARK_BYTES / 50, 0));
    story.cluster.network.cut("client-1", SimulatedCluster.host(2));
    overwrite(story, 3 * VALUE_BYTES);
    story.letPass(1000);

    story.cluster.cut(2);
    overwrite(story, 1);
    story.letPass(5000);
    story.cluster.network.healAll();
    story.cluster.bottleneck().narrow(2, 300);
    story.letPass(2000);
    story.cluster.bottleneck().narrow(2, Long.MAX_VALUE);
    story.letPass(5000);

    assertThat(story.view().data(2).obstacle()).isEmpty();
  }

  private static void overwrite(Story story, int bytes) {
    var set = new Mutation.Set(Story.key(-1), new byte[bytes]);
    assertThat(story.commit(Transaction.blind(List.of(set)).asEssential()))
        .isInstanceOf(Outcome.Committed.class);
  }

  private static String objectionToRemoving(Story story, int node) {
    GossipView view = story.view();
    return view.capacities().objectionToRemoving(view.layout(), node).orElse("none");
  }

  private static void restart(Story story, int node, StoreTuning tuning) {
    story.cluster.losePower(node);
    story.cluster.start(node, story.cluster.addresses(), tuning);
    story.awaitCaughtUp();
    story.letPass(1500);
  }

  private static void awaitBalance(Story story, int members) {
    for (int i = 0; !story.status().isBalanced(); i++) {
      assertThat(i).as(story.status().render()).isLessThan(120);
      story.letPass(500);
    }
    assertThat(story.view().layout().members()).hasSize(members);
  }

  /** Writes so many times the mark, or until the store is full. */
  private static void fill(Story story, double marks) {
    for (int i = 0; i < marks * MARK_BYTES / VALUE_BYTES; i++) {
      var set = new Mutation.Set(Story.key(-1 - i), new byte[VALUE_BYTES]);
      if (story.commit(Transaction.blind(List.of(set))) == Outcome.Aborted.FULL) {
        break;
      }
      story.letPass(10);
    }
    story.letPass(1500);
  }
}
