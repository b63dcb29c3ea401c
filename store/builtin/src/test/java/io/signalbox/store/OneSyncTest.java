package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A store that has little to do carries the sections in its order log. */
class OneSyncTest {
  private static final Duration STALL = Duration.ofMillis(100);

  private final Story story = new Story(3, SimulatedCluster.CARRYING.withCheckpointBytes(1L << 40));

  @Test
  void aCommitWaitsForTheOrderLogAlone() {
    assertThat(waitsFor("store-sync-sections")).isFalse();
    assertThat(waitsFor("store-sync-order")).isTrue();
  }

  @Test
  void itOutlastsAPowerFailureThoughNoReplicaHasSyncedItsSection() {
    story.write(1);
    story.letPass(200);
    stall("store-sync-sections", Duration.ofMinutes(1));
    story.write(50);
    int leader = story.leader();
    story.cluster.crash();
    story.cluster.wipe(leader);
    story.cluster.restart();
    story.awaitCaughtUp();

    story.assertNothingLost();
  }

  @Test
  void notWhileTheLogIsKeptForANodeThatIsAway() {
    story.cluster.losePower((story.leader() + 1) % 3);

    assertThat(waitsFor("store-sync-sections")).isTrue();
  }

  @Test
  void aBusyStoreKeepsItsBytesOutOfTheOrderLog() {
    var large = Transaction.blind(List.of(new Mutation.Set(Story.key(-1), new byte[10_000])));
    for (int i = 0; i < 400; i++) {
      assertThat(story.commit(large)).isInstanceOf(Outcome.Committed.class);
      story.letPass(10);
      assertThat(story.view().leadersLog().logBytes())
          .isLessThan(3 * SimulatedCluster.CARRYING.carriedBytesPerSecond());
    }

    story.letPass(2000);
    assertThat(waitsFor("store-sync-sections")).isFalse();
  }

  @Test
  void clientsInAHurryHaveMoreCarriedOnlyWhileTheDataAreFew() {
    StoreTuning tuning = StoreTuning.DEFAULT;
    long room = tuning.maxOrderBytes();

    assertThat(tuning.hurriedBytesPerSecond(100 << 20, room)).isEqualTo(8 << 20);
    assertThat(tuning.hurriedBytesPerSecond(512 << 20, room)).isEqualTo(2 << 20);
    for (long dataBytes : List.of(1L << 30, 16L << 30)) {
      assertThat(tuning.hurriedBytesPerSecond(dataBytes, room))
          .isEqualTo(tuning.carriedBytesPerSecond(dataBytes, room));
    }
  }

  private boolean waitsFor(String loop) {
    story.write(1);
    story.letPass(1000);
    stall(loop, STALL);
    return story.time(() -> story.write(1)).compareTo(STALL) >= 0;
  }

  private void stall(String loop, Duration duration) {
    for (int node = 0; node < 3; node++) {
      story.cluster.loops(node).get(loop).stall(duration);
    }
  }
}
