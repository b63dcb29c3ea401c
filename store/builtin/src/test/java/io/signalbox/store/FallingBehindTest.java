package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Transaction;
import io.signalbox.runtime.Stalled;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is behind while the writes go on catches up, or else stops and says so. */
class FallingBehindTest {
  private static final StoreTuning SMALL_LOG =
      new StoreTuning(12, 1 << 10, 64 << 10, 256 << 10, 1 << 20, 64 << 10, 16 << 10, 1L << 40, 0);

  private boolean isWriting = true;
  private int written;
  private int reads;

  /** Good reasons to stand still. */
  enum Reason {
    PARTITION,
    PAUSE,
    HUNG_SYNCS,
    HUNG_READS,
    NO_QUORUM
  }

  /** The writes that are still in memory then lie just ahead of those that it must read. */
  @Test
  void aNodeThatIsASecondBehindHeavyWritesCatchesUp() {
    long cacheBytes = 20 << 20;
    Story story =
        new Story(
            3,
            new StoreTuning(
                12, 1 << 10, 16 << 20, 64 << 20, 1L << 30, cacheBytes, 256 << 10, 1L << 40, 0));
    int behind = (story.leader() + 1) % 3;
    keepWriting(story, 80_000, Duration.ofMillis(2));
    story.cluster.losePower(behind);
    story.letPass(300);
    startWithReadsOf(story, behind, Duration.ofMillis(10), Duration.ofMillis(2000));

    story.letPass(4000);
    int readsSoFar = reads;
    story.letPass(1000);

    assertThat(reads - readsSoFar).as("steps of the loop that reads").isLessThan(10);
    assertThat(story.status().describe(behind)).isEqualTo("serving");
  }

  @Test
  void aNodeThatCannotReadItsLogAsFastAsItGrowsCopiesInstead() {
    Story story = new Story(3, SMALL_LOG);
    int behind = (story.leader() + 1) % 3;
    story.write(20);
    keepWriting(story, 40_000, Duration.ofMillis(20));
    story.cluster.loops(behind).get("store-reads").stall(Duration.ofSeconds(30));
    story.cluster.delay(story.leader(), "store-main", behind, Duration.ofMillis(200));

    for (int second = 0; second < 30; second++) {
      story.letPass(1000);
      assertThat(story.view().data(behind).logBytes()).isLessThan(20L << 20);
    }

    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  /** Each file takes so long that the oldest of them would hold back a minute of the log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLogOfANodeWithSlowCheckpointsOrCopiesStaysBounded(boolean isWiped) {
    Story story = new Story(3, SMALL_LOG);
    int slow = (story.leader() + 1) % 3;
    story.write(200);
    keepWriting(story, 10_000, Duration.ofMillis(20));
    story.letPass(15_000);
    if (isWiped) {
      story.cluster.losePower(slow);
      story.cluster.wipe(slow);
      story.cluster.start(slow);
    }
    boolean[] isSlow = {true};
    story
        .cluster
        .process(slow)
        .afterEachStep(
            loop -> {
              var files = story.cluster.loops(slow).get("store-checkpoints");
              if (loop == files && isSlow[0]) {
                files.stall(Duration.ofMillis(1500));
              }
            });

    for (int second = 0; second < 120; second++) {
      story.letPass(1000);
      assertThat(story.cluster.disks[slow].usedBytes()).isLessThan(12L << 20);
    }

    isSlow[0] = false;
    story.cluster.losePower(slow);
    story.cluster.start(slow);
    story.awaitCaughtUp();
    story.cluster.losePower((slow + 1) % 3);
    story.letPass(2000);
    story.assertNothingLost();
  }

  @Test
  void aNodeThatStaysALittleBehindStillTrimsItsLog() {
    Story story = new Story(3, SMALL_LOG);
    int behind = (story.leader() + 1) % 3;
    keepWriting(story, 1000, Duration.ofMillis(5));
    story.cluster.delay(story.leader(), "store-main", behind, Duration.ofMillis(800));

    story.letPass(30_000);

    assertThat(story.view().data(behind).logBytes()).isLessThan(2L << 20);
  }

  @Test
  void theStoreIsNotSaidToSurviveAFailureWhileANodeIsBehind() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    int behind = (story.leader() + 1) % 3;
    story.cluster.loops(behind).get("store-sync-sections").stall(Duration.ofSeconds(10));
    story.write(1);
    story.letPass(5000);

    assertThat(story.status().render())
        .contains("behind: catching up, or cut off", "CANNOT survive one more failure");
  }

  @Test
  void aNodeThatAppliesNothingForAMinuteStopsAndSaysWhy() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.cluster.loops((story.leader() + 1) % 3).get("store-shard-0").stall(Duration.ofDays(1));
    story.letPass(55_000);

    assertThatThrownBy(() -> story.letPass(10_000))
        .isInstanceOf(Stalled.class)
        .hasMessageContaining("has applied nothing for 60 s");
  }

  @Test
  void soDoesOneWhoseMainThreadHangs() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.cluster.loops(story.leader()).get("store-main").stall(Duration.ofDays(1));
    story.letPass(55_000);

    assertThatThrownBy(() -> story.letPass(10_000))
        .isInstanceOf(Stalled.class)
        .hasMessageContaining("its main thread hangs");
  }

  @ParameterizedTest
  @EnumSource
  void oneThatHasAReasonGoesOn(Reason reason) {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    SimulatedCluster cluster = story.cluster;
    int leader = story.leader();
    int node = (leader + 1) % 3;
    Duration time = Duration.ofSeconds(150);
    keepWriting(story, 100, Duration.ofMillis(20));
    switch (reason) {
      case PARTITION -> cluster.cut(node);
      case PAUSE -> cluster.process(node).pause();
      case HUNG_SYNCS ->
          List.of("store-sync-order", "store-sync-sections")
              .forEach(name -> cluster.loops(node).get(name).stall(time));
      case HUNG_READS -> {
        cluster.losePower(node);
        story.letPass(500);
        startWithReadsOf(story, node, Duration.ZERO, time);
      }
      case NO_QUORUM -> {
        cluster.process(leader).pause();
        cluster.process((leader + 2) % 3).pause();
      }
    }
    story.letPass((int) time.toMillis());

    cluster.network.healAll();
    List.of(0, 1, 2).forEach(it -> cluster.process(it).resume());
    isWriting = false;
    story.letPass(5000);
    story.awaitCaughtUp();
  }

  private void keepWriting(Story story, int valueBytes, Duration gap) {
    var set = new Mutation.Set(Story.key(-1 - written++ % 10), new byte[valueBytes]);
    story
        .client
        .loop()
        .schedule(
            gap,
            () -> {
              story.client.store().commit(Transaction.blind(List.of(set)), _ -> {});
              if (isWriting) {
                keepWriting(story, valueBytes, gap);
              }
            });
  }

  /** It can apply nothing at first, and meanwhile logs more than it keeps in memory. */
  private void startWithReadsOf(Story story, int node, Duration each, Duration first) {
    story.cluster.start(node);
    var loops = story.cluster.loops(node);
    story.cluster.simulation.runUntil(
        () -> loops.containsKey("store-reads"), Duration.ofSeconds(2));
    var reader = loops.get("store-reads");
    reader.stall(first);
    List.of((node + 1) % 3, (node + 2) % 3)
        .forEach(
            peer -> story.cluster.loops(peer).get("store-reads").stall(Duration.ofMillis(700)));
    story
        .cluster
        .process(node)
        .afterEachStep(
            loop -> {
              if (loop == reader) {
                reads++;
                reader.stall(each);
              }
            });
  }
}
