package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node's answer to "may I stop now?", beside what happens when it does. */
class MayStopTest {
  /** For every pair of nodes: with the first down, the second says yes just if that is so. */
  @ParameterizedTest
  @CsvSource({"3, 3, 0, 3", "4, 3, 0, 3", "6, 3, 0, 3", "5, 3, 2, 5", "5, 5, 0, 5"})
  void theAnswerIsWhatHappens(int nodes, int copies, int orderOnly, int voters) {
    for (int first = 0; first < nodes; first++) {
      for (int second = first + 1; second < nodes; second++) {
        Story story = story(new Shape(nodes, copies, 0, orderOnly, voters));
        assertThat(thoseThatMayStop(story, nodes)).hasSize(nodes);
        story.stop(first);
        story.letPass(2000);
        story.write(5);

        Optional<String> objection = ownObjection(story, second);
        assertThat(story.status().objectionToStopping(SimulatedCluster.address(second)).isEmpty())
            .isEqualTo(objection.isEmpty());
        story.stop(second);
        story.letPass(3000);

        if (objection.isEmpty()) {
          story.write(40);
          story.assertNothingLost();
        } else {
          assertThat(objection.get()).contains("cannot count on node " + (first + 1));
          assertThat(story.status().health()).isEqualTo(StoreStatus.Health.UNAVAILABLE);
        }
      }
    }
  }

  @Test
  void nobodyCountsOnANodeThatIsAboutToStopThoughItServes() {
    Story story = story(Shape.of(3));
    story.letPass(3000);
    int leader = story.leader();
    int other = (leader + 1) % 3;
    story.cluster.node(leader).expectStop();
    story.letPass(20);

    assertThat(ownObjection(story, other)).isPresent();
    assertThat(story.status().objectionToStopping(SimulatedCluster.address(other)).orElseThrow())
        .contains("cannot count on node %d (stopping)".formatted(leader + 1));

    story.cluster.losePower(other);
    story.letPass(7000);
    story.write(20);
    assertThat(story.status().health()).isEqualTo(StoreStatus.Health.FRAGILE);
    story.assertNothingLost();
  }

  @Test
  void threeOfFourMayNotStopUntilTheFourthIsRemoved() {
    Story story = story(Shape.of(4));
    story.stop(3);
    story.letPass(2000);
    assertThat(thoseThatMayStop(story, 3)).isEmpty();
    assertThat(story.status().objectionToStopping(SimulatedCluster.address(3))).isEmpty();

    story.remove(3);
    story.letPass(300);
    story.writeUntilBalanced();
    story.awaitCaughtUp();

    assertThat(thoseThatMayStop(story, 3)).hasSize(3);
  }

  /** Each node in turn loses power at its first yes, while the one before is still coming back. */
  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "4, false", "6, true"})
  void theFirstYesIsSafe(int nodes, boolean losesDisk) {
    Story story = story(Shape.of(nodes));
    for (int node = 0; node < nodes; node++) {
      for (int waited = 0; ownObjection(story, node).isPresent(); waited++) {
        assertThat(waited).isLessThan(3000);
        story.letPass(10);
      }
      story.cluster.losePower(node);
      story.letPass(1500);
      story.write(30);
      if (losesDisk) {
        story.cluster.wipe(node);
      }
      story.cluster.start(node);
    }
    story.assertNothingLost();
  }

  @Test
  void onlyAQuorumCanTellThatASilentNodeIsNotNeeded() {
    Story story = story(Shape.of(3));
    story.cluster.cut(0);
    story.letPass(2000);
    story.cluster.network.cut("operator", SimulatedCluster.host(0));
    assertThat(story.status().objectionToStopping(SimulatedCluster.address(0))).isEmpty();

    story.cluster.network.heal("operator", SimulatedCluster.host(0));
    story.cluster.network.cut("operator", SimulatedCluster.host(1));
    story.cluster.network.cut("operator", SimulatedCluster.host(2));
    story.write(1);

    assertThat(story.status().objectionToStopping(SimulatedCluster.address(1)).orElseThrow())
        .contains("too few nodes can be asked");
  }

  @Test
  void aDeadNodeOfAStoreThatIsOutMayBeRestarted() {
    Story story = story(Shape.of(3));
    story.cluster.losePower(1);
    story.cluster.losePower(2);
    story.letPass(2000);

    assertThat(story.status().objectionToStopping(SimulatedCluster.address(1))).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "A yes reserves nothing", withExceptions = KnownBug.class)
  void ofTwoThatAskTogetherOnlyOneIsToldYes() {
    List<Integer> toldYes = thoseThatMayStop(story(Shape.of(3)), 2);

    assertThat(toldYes).isNotEmpty();
    KnownBug.showsIn(() -> assertThat(toldYes).hasSize(1));
  }

  @Test
  void theOnlyNodeMayNeverStop() {
    assertThat(ownObjection(story(Shape.of(1)), 0).orElseThrow()).contains("too few nodes");
  }

  @Test
  void onlyTheDiskOfARemovedNodeIsEmptiedAndItThenJoinsAnew() {
    Story story = story(Shape.of(4));
    story.stop(3);
    assertThat(Founding.emptyIfRemoved(story.cluster.disks[3])).isFalse();
    story.cluster.start(3);
    story.awaitCaughtUp();
    story.remove(3);
    story.letPass(300);
    story.writeUntilBalanced();
    story.letPass(10_000);
    story.cluster.losePower(3);

    assertThat(Founding.emptyIfRemoved(story.cluster.disks[3])).isTrue();
    story.cluster.start(3);
    story.letPass(3000);
    story.writeUntilBalanced();

    assertThat(story.view().layout().ids()).containsExactly(0, 1, 2, 4);
    story.assertNothingLost();
  }

  private static Story story(Shape shape) {
    Story story = new Story(shape, Story.NO_CHECKPOINTS);
    story.write(20);
    story.letPass(500);
    return story;
  }

  private static List<Integer> thoseThatMayStop(Story story, int nodes) {
    return IntStream.range(0, nodes)
        .filter(it -> ownObjection(story, it).isEmpty())
        .boxed()
        .toList();
  }

  private static Optional<String> ownObjection(Story story, int node) {
    CompletableFuture<StoreStatus> status = new CompletableFuture<>();
    story.cluster.node(node).status(status::complete);
    story.cluster.runUntil(status, Duration.ofSeconds(1));
    return status.join().objectionToStopping(SimulatedCluster.address(node));
  }
}
