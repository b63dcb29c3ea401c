package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Limits;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Neither the store nor its status counts on a node that cannot do its part. */
class AilingNodeTest {
  private static final int MARK_BYTES = 20 << 20;

  @Test
  void noNodeMayBeStoppedIfWritesThenFailBesideANearlyFullDisk() {
    Story story = new Story(3, StoreTuning.DEFAULT.withHighWaterMarks(Long.MAX_VALUE, MARK_BYTES));
    story.cluster.disks[0].setCapacityBytes(MARK_BYTES);
    story.letPass(1000);
    story.write(10);

    checkItsPromiseOfAFailure(story, 1);
  }

  @Test
  void norBesideAVoterWhoseDiskHangs() {
    Story story = new Story(new Shape(4, 3, 0, 1), StoreTuning.DEFAULT);
    story.write(10);
    hangDisk(story, 0);
    story.letPass(20_000);

    checkItsPromiseOfAFailure(story, story.view().layout().voters().getLast());
  }

  @Test
  void anEmptiedStoreTakesWritesBesideAHungDisk() {
    Story story = new Story(3, StoreTuning.DEFAULT.withHighWaterMarks(MARK_BYTES, 0));
    story.write(10);
    int taken = 0;
    while (story.commit(set(taken)) != Outcome.Aborted.FULL) {
      assertThat(++taken).isLessThan(1000);
    }
    hangDisk(story, (story.leader() + 1) % 3);
    for (int i = 0; i < 1000; i++) {
      story.commit(set(0).asEssential());
      story.letPass(100);
    }
    for (int i = 0; i < taken; i++) {
      story.commit(Transaction.blind(List.of(new Mutation.Clear(Story.key(-1 - i)))).asEssential());
    }
    story.letPass(60_000);

    assertThat(story.commit(set(0))).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void theStatusFindsTheStoreOnceItsFirstNodesHaveBeenReplaced() {
    Story story = new Story(3, SimulatedCluster.TINY);
    StoreOperator operator = story.storeOperator();
    List<StoreStatus> answers = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      story.cluster.add();
      story.letPass(3000);
      story.remove(node);
      story.writeUntilBalanced();
      operator.status(answers::add);
      story.letPass(5000);
      story.cluster.losePower(node);
    }
    assertThat(story.status().health())
        .as("with every address")
        .isEqualTo(StoreStatus.Health.REDUNDANT);
    operator.status(answers::add);
    story.letPass(5000);

    assertThat(answers.getLast().health()).isEqualTo(StoreStatus.Health.REDUNDANT);
  }

  private static void checkItsPromiseOfAFailure(Story story, int victim) {
    boolean isPromised = story.status().survivableFailures() > 0;
    story.cluster.losePower(victim);
    story.letPass(10_000);
    Outcome outcome = story.commit(set(0));

    assertThat(!isPromised || outcome instanceof Outcome.Committed)
        .as("%s after a failure that it could survive", outcome)
        .isTrue();
  }

  private static void hangDisk(Story story, int node) {
    story
        .cluster
        .loops(node)
        .forEach(
            (name, loop) -> {
              if (name.startsWith("store-sync")) {
                loop.stall(Duration.ofHours(1));
              }
            });
  }

  private static Transaction set(int number) {
    return Transaction.blind(
        List.of(new Mutation.Set(Story.key(-1 - number), new byte[Limits.MAX_VALUE_BYTES])));
  }
}
