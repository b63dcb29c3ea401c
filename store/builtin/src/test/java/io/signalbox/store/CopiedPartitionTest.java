package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.ReadResult;
import java.time.Duration;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/**
 * A copy of a partition has none of its past, and yet a version stays readable for its lifetime.
 */
class CopiedPartitionTest {
  @Test
  void aReadFromBeforeTheCopyGoesToAnotherReplica() {
    Story story = new Story(3, SimulatedCluster.TINY);
    story.write(300);
    story.letPass(1000);
    long version = story.tryFreshVersion().orElseThrow();
    story.write(100);
    story.cluster.losePower(2);
    story.cluster.wipe(2);
    story.cluster.start(2);
    story.awaitCaughtUp();

    for (int i = 0; i < 20; i++) {
      assertThat(story.readAll(version)).isInstanceOf(ReadResult.Found.class);
    }
  }

  @Test
  void aVersionThatNoReplicaHasIsTooOldAtOnce() {
    Story story = new Story(1, SimulatedCluster.TINY);
    story.write(1);
    long version = story.tryFreshVersion().orElseThrow();
    story.write(300);
    story.letPass(200);
    story.cluster.crash();
    story.cluster.restart();
    story.awaitCaughtUp();

    assertThat(story.readAll(version)).isEqualTo(ReadResult.Failed.TOO_OLD);
  }

  /** From three nodes to six, half of the partitions get three new replicas. */
  @Test
  void aPartitionMovesToNewNodesOnlyOnceOneOfThemHasEveryLiveVersion() {
    Story story = new Story(3, SimulatedCluster.TINY);
    story.write(50);
    for (int i = 0; i < 3; i++) {
      story.cluster.add();
    }
    story.letPass(500);

    ArrayDeque<Long> versions = new ArrayDeque<>();
    for (int i = 0; !story.status().isBalanced(); i++) {
      assertThat(i).isLessThan(200);
      versions.add(story.tryFreshVersion().orElseThrow());
      long fourSecondsOld = versions.size() > 20 ? versions.removeFirst() : versions.getFirst();
      assertThat(story.readAll(fourSecondsOld)).isInstanceOf(ReadResult.Found.class);
      story.letPass(200);
    }
  }

  @Test
  void aVersionThatOnlyADeadReplicaHadIsTooOldAtOnce() {
    Story story = new Story(3, SimulatedCluster.TINY);
    story.write(1);
    long version = story.tryFreshVersion().orElseThrow();
    story.write(300);
    story.letPass(200);
    story.cluster.crash();
    story.cluster.restart();
    story.awaitCaughtUp();
    story.cluster.losePower(2);

    Duration took =
        story.time(() -> assertThat(story.readAll(version)).isEqualTo(ReadResult.Failed.TOO_OLD));
    assertThat(took).isLessThan(Duration.ofMillis(100));
  }
}
