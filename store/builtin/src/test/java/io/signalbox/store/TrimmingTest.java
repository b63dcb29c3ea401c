package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.signalbox.contract.CountResult;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the two logs must keep, and what is said of that which they have dropped. */
class TrimmingTest {
  /** With no room for the logs, they are trimmed as soon as the rules allow. */
  private static final StoreTuning NO_ROOM = StoreTuning.small(1 << 10, 1 << 10, 0);

  @Test
  void sectionsAreKeptUntilACheckpointCoversThem() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.write(200);
    story.letPass(10_000);
    story.cluster.crash();
    story.cluster.restart();
    story.letPass(1000);

    story.assertNothingLost();
  }

  @Test
  void aNodeThatKeepsRestartingInMidCheckpointGetsToEveryPartition() {
    Story story = new Story(3, SimulatedCluster.TINY);
    int node = (story.leader() + 1) % 3;
    story.cluster.loops(node).get("store-checkpoints").stall(Duration.ofDays(1));
    story.write(300);

    for (int start = 0; start < SimulatedCluster.TINY.partitions(); start++) {
      story.cluster.losePower(node);
      story.cluster.start(node);
      var loops = story.cluster.loops(node);
      int[] steps = {0};
      story
          .cluster
          .process(node)
          .afterEachStep(
              loop -> {
                if (loop == loops.get("store-checkpoints") && ++steps[0] == 20) {
                  loop.stall(Duration.ofDays(1));
                }
              });
      story.letPass(2000);
    }

    assertThat(story.view().data(node).fileRounds()).isNotEmpty().doesNotContain(0L);
  }

  @Test
  void entriesAreKeptUntilMostReplicasHaveACheckpointPastThem() {
    Story story = new Story(3, NO_ROOM);
    story.cluster.loops(1).get("store-checkpoints").stall(Duration.ofMinutes(1));
    story.cluster.loops(2).get("store-checkpoints").stall(Duration.ofMinutes(1));
    story.write(200);
    story.letPass(3000);

    story.cluster.crash();
    story.cluster.wipe(0);
    story.cluster.restart();
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  @Test
  void theSumOfACountWhoseEntryHasGoneIsForgottenAndNotZero() {
    Story story = new Story(1, NO_ROOM);
    long version = story.tryFreshVersion().orElseThrow();
    var count = List.<Mutation>of(new Mutation.Count(Story.key(-1), 5));
    var transaction = new Transaction(version, List.of(), List.of(), count, 1);
    story.commit(transaction);
    long versionstamp = ((Outcome.Committed) story.commit(transaction)).firstVersionstamp();
    assertThat(figureAt(story, version, versionstamp)).isEqualTo(new CountResult.Found(5));

    story.letPass(60_000);
    story.write(200);
    story.letPass(1000);
    assertThat(figureAt(story, version, versionstamp)).isEqualTo(CountResult.Failed.FORGOTTEN);
  }

  @Test
  void anEntryWithCountsIsKeptForTheirLifetimeThoughCheckpointsCoverIt() {
    Story story = new Story(3, NO_ROOM);
    long version = story.tryFreshVersion().orElseThrow();
    var count = List.<Mutation>of(new Mutation.Count(Story.key(-1), 5));
    var transaction = new Transaction(version, List.of(), List.of(), count, 1);
    story.commit(transaction);
    long versionstamp = ((Outcome.Committed) story.commit(transaction)).firstVersionstamp();
    story.write(200);
    story.letPass(9000);

    assertThat(figureAt(story, version, versionstamp)).isEqualTo(new CountResult.Found(5));
  }

  /** The partitions that stay where they are have no checkpoint, and only their sections. */
  @Test
  void installingACopyOfOnePartitionDropsNoSection() {
    Story story = new Story(4, Story.NO_CHECKPOINTS);
    story.write(500);
    story.letPass(6000);
    story.remove(3);
    story.letPass(500);
    story.writeUntilBalanced();
    story.cluster.crash();
    IntStream.range(0, 3).forEach(story.cluster::start);

    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  /** Until it has replayed them, a replica does not know which of its sections were ordered. */
  @Test
  void aSectionsDeadlineOutlastsARestart() {
    Story story = new Story(1, NO_ROOM);
    story.letPass(2000);
    story.write(100);
    story.letPass(300);
    story.cluster.loops(0).get("store-checkpoints").stall(Duration.ofMinutes(1));
    story.write(100);
    story.cluster.crash();
    story.cluster.restart();
    var loops = story.cluster.loops(0);
    story.cluster.simulation.runUntil(
        () -> loops.containsKey("store-reads"), Duration.ofSeconds(2));
    loops.get("store-reads").stall(Duration.ofMillis(500));

    assertThatNoException().isThrownBy(() -> story.letPass(3000));
    story.assertNothingLost();
  }

  /**
   * Unlike a lone node, one that has peers may trim its log while it replays it. A loss shows only
   * once new segments have made it durable, and a second crash has emptied the memory.
   */
  @Test
  void aSectionsDeadlineOutlastsARestartOfEveryReplica() {
    Story story = new Story(3, NO_ROOM);
    story.letPass(5000);
    story.write(100);
    story.letPass(300);
    for (int node = 0; node < 3; node++) {
      story.cluster.loops(node).get("store-checkpoints").stall(Duration.ofMinutes(1));
    }
    story.write(100);
    story.cluster.crash();
    story.cluster.restart();
    for (int node = 0; node < 3; node++) {
      var loops = story.cluster.loops(node);
      story.cluster.simulation.runUntil(
          () -> loops.containsKey("store-reads"), Duration.ofSeconds(2));
      loops.get("store-reads").stall(Duration.ofMillis(500));
      loops.get("store-checkpoints").stall(Duration.ofMinutes(1));
    }
    story.letPass(3000);
    story.write(100);
    story.cluster.crash();
    story.cluster.restart();

    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aRestartDoesNotPutOffTheCheckpointThatIsDue(int nodes) {
    Story story = new Story(nodes, SimulatedCluster.TINY.withCheckpointBytes(1 << 20));
    for (int life = 0; life < 5; life++) {
      overwrite(story, 9);
      story.cluster.crash();
      story.cluster.restart();
      story.awaitCaughtUp();
    }

    assertThat(story.view().data(0).fileRounds()).allMatch(round -> round > 0);
  }

  @Test
  void aLightLoadIsCheckpointedBeforeItsLogIsLarge() {
    Story story = new Story(1, SimulatedCluster.TINY.withCheckpointBytes(4 << 20));
    overwrite(story, 9);
    story.letPass(65_000);

    assertThat(story.view().data(0).fileRounds()).allMatch(round -> round > 0);
  }

  private static void overwrite(Story story, int times) {
    var set = Transaction.blind(List.of(new Mutation.Set(Story.key(-1), new byte[90_000])));
    IntStream.range(0, times).forEach(_ -> story.commit(set));
  }

  private static CountResult figureAt(Story story, long version, long versionstamp) {
    return story.call((store, done) -> store.counted(Story.key(-1), version, versionstamp, done));
  }
}
