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
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andBesideANodeThatMissedTheDeletesUnlessWhatIsLeftWouldFillIt(boolean isEmptied) {
    Story story = new Story(3, StoreTuning.DEFAULT.withHighWaterMarks(MARK_BYTES, 0));
    story.write(10);
    int taken = 0;
    while (story.commit(set(taken)) != Outcome.Aborted.FULL) {
      assertThat(++taken).isLessThan(1000);
    }
    story.letPass(5000);
    stall(story, (story.leader() + 1) % 3, "store-shard");
    for (int i = 0; i < (isEmptied ? taken : 1); i++) {
      story.commit(Transaction.blind(List.of(new Mutation.Clear(Story.key(-1 - i)))).asEssential());
    }
    story.letPass(30_000);

    assertThat(story.commit(set(0)) instanceof Outcome.Committed).isEqualTo(isEmptied);
  }

  @Test
  void writesGoOnThoughNoCheckpointEndsForMinutes() {
    Story story =
        new Story(3, StoreTuning.small(1 << 12, 8 << 20, 1 << 20).withCheckpointBytes(4 << 20));
    story.write(10);
    for (int node = 0; node < 3; node++) {
      stall(story, node, "store-checkpoints");
    }

    for (int i = 0; i < 120; i++) {
      var write = new Mutation.Set(Story.key(-1), new byte[50_000]);
      assertThat(story.commit(Transaction.blind(List.of(write))))
          .as("write %d", i)
          .isInstanceOf(Outcome.Committed.class);
      story.letPass(1000);
    }
  }

  @Test
  void slowSyncsDoNotHoldACheckpointToAMegabyteEach() {
    Story story =
        new Story(1, StoreTuning.small(1 << 12, 4 << 20, 1 << 30).withCheckpointBytes(400 << 20));
    for (int i = 0; i < 900; i++) {
      story.commit(set(i % 600));
    }
    story.cluster.disks[0].setSyncTime(story.cluster.simulation, Duration.ofMillis(400));
    IntPredicate isSaved = partition -> story.view().data(0).fileRound(partition) > 0;
    assertThat(IntStream.range(0, 12).filter(isSaved)).isEmpty();
    for (int second = 0; second < 100 && IntStream.range(0, 12).noneMatch(isSaved); second++) {
      story.letPass(1000);
    }
    story.letPass(18_000);

    assertThat(IntStream.range(0, 12).filter(isSaved)).hasSize(12);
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
    stall(story, node, "store-sync");
  }

  private static void stall(Story story, int node, String loops) {
    story
        .cluster
        .loops(node)
        .forEach(
            (name, loop) -> {
              if (name.startsWith(loops)) {
                loop.stall(Duration.ofHours(1));
              }
            });
  }

  private static Transaction set(int number) {
    return Transaction.blind(
        List.of(new Mutation.Set(Story.key(-1 - number), new byte[Limits.MAX_VALUE_BYTES])));
  }
}
