package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.SlowSender;
import io.signalbox.store.StoreStatus.Health;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One connection between two nodes stops delivering, while the others between them work. */
class StuckLinkTest {
  private final Story story = new Story(3, Story.NO_CHECKPOINTS);
  private final int leader = story.leader();
  private final int one = (leader + 1) % 3;
  private final int other = (leader + 2) % 3;

  @Test
  void followersWhoseLinkIsStuckStillReplaceTheirLeader() {
    story.write(5);
    story.cluster.stick(one, "store-main", other);
    story.cluster.losePower(leader);
    story.letPass(2000);

    story.write(1);
    story.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(strings = {"store-main", "store-control"})
  void aStoreWithAStuckLinkBetweenEachTwoNodesIsSoonWhole(String loop) {
    story.write(5);
    for (int node = 0; node < 3; node++) {
      story.cluster.stick(node, loop, (node + 1) % 3);
    }
    story.letPass(3000);

    story.write(1);
    assertThat(story.status().health()).isEqualTo(Health.REDUNDANT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"store-main", "store-control"})
  void statusClaimsNoSpareNodeWhileTheFollowersDoNotReachEachOther(String loop) {
    story.write(5);
    story.cluster.stickForGood(one, loop, other);
    story.letPass(1600);

    StoreStatus status = story.status();
    assertThat(status.health()).isEqualTo(Health.FRAGILE);
    assertThat(status.allHaveCaughtUp()).isFalse();
    assertThat(status.render()).contains("do not reach each other");

    story.cluster.stick(one, loop, other);
    story.letPass(3000);
    assertThat(story.status().health()).isEqualTo(Health.REDUNDANT);
  }

  @Test
  void linksThatAreOnlySlowAreKept() {
    for (int millis = 50; millis <= 800; millis += 50) {
      for (int node = 0; node < 3; node++) {
        story.cluster.network.setSlowSender(
            SimulatedCluster.host(node), new SlowSender(Duration.ofMillis(millis), 0));
      }
      story.letPass(2000);
    }
    story.letPass(10_000);
    long made = story.cluster.linksMade();

    story.letPass(30_000);

    assertThat(story.cluster.linksMade()).isEqualTo(made);
  }
}
