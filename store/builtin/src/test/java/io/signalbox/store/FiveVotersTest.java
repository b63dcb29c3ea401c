package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.store.layout.Planner;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Five voters for three copies. Nodes 0 and 1 hold no data. */
class FiveVotersTest {
  private static final List<Integer> ALL = List.of(0, 1, 2, 3, 4);

  static Stream<Arguments> pairs() {
    return ALL.stream()
        .flatMap(
            one -> ALL.stream().filter(it -> !it.equals(one)).map(it -> Arguments.of(one, it)));
  }

  @ParameterizedTest
  @MethodSource("pairs")
  void oneNodeDownAndOneLossOfPowerNeedNoOperator(int dead, int restarted) {
    Story story = story(Shape.FIVE_VOTERS);
    story.write(20);
    story.cluster.losePower(dead);
    story.letPass(1500);
    story.write(20);
    story.cluster.losePower(restarted);
    story.letPass(1000);
    story.cluster.start(restarted);
    story.letPass(2000);

    assertThat(story.status().hasCaughtUp(restarted)).isTrue();
    story.write(20);
    story.assertNothingLost();
  }

  /** Only the dead replica still has the last writes. The voters without data know of them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondReplicaOnAnOldDiskMakesItWaitAndLoseNothing(boolean isWiped) {
    Story story = story(Shape.FIVE_VOTERS);
    story.write(20);
    story.letPass(500);
    SimulatedDisk old = story.cluster.disks[3].copy();
    story.cluster.losePower(4);
    story.letPass(1500);
    story.write(20);
    story.cluster.losePower(2);
    story.cluster.losePower(3);
    story.cluster.disks[3] = old;
    if (isWiped) {
      story.cluster.wipe(3);
    }
    List.of(3, 4).forEach(story.cluster::start);
    story.letPass(10_000);
    assertThat(story.status().health()).isEqualTo(StoreStatus.Health.UNAVAILABLE);

    story.cluster.start(2);
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  @Test
  void aReplicaLeadsAndACommitTakesOneSync() {
    Duration sync = Duration.ofMillis(20);
    Story story = new Story(Shape.FIVE_VOTERS, SimulatedCluster.CARRYING);
    ALL.forEach(node -> story.cluster.disks[node].setSyncTime(story.cluster.simulation, sync));
    story.write(1);
    story.letPass(8000);
    assertThat(story.leader()).isGreaterThan(1);

    Stream<Duration> times = IntStream.range(0, 41).mapToObj(_ -> story.time(() -> story.write(1)));
    assertThat(times.toList().stream().sorted().toList().get(20))
        .isBetween(sync, sync.multipliedBy(3).dividedBy(2));
  }

  @Test
  void threeVotersBecomeFiveAndThreeAgainAndNoDataMoves() {
    Story story = story(new Shape(5, 3, 0, 2));
    var placements = story.view().layout().placements();
    story.setVoters(5);
    story.writeUntilBalanced();
    assertThat(story.view().layout().voters()).isEqualTo(ALL);
    assertThat(story.status().render())
        .contains("keeps 3 copies", "Five nodes vote", "any one node");

    story.setVoters(3);
    story.writeUntilBalanced();
    assertThat(story.view().layout().voters()).hasSize(3);
    assertThat(story.view().layout().placements()).isEqualTo(placements);
    story.assertNothingLost();
  }

  /** Until the pair has come, a quorum still needs two of the first three. */
  @Test
  void statusSaysThatFiveVoteOnlyOnceAnyThreeAreAQuorum() {
    Story story = story(new Shape(5, 3, 0, 2));
    story.setVoters(5);
    StoreStatus status = story.status();
    for (int waited = 0; !status.layout().electorate().isPairing(); waited++) {
      assertThat(waited).isLessThan(1000);
      story.letPass(10);
      status = story.status();
    }

    assertThat(status.isBalanced()).isFalse();
    assertThat(status.render()).contains("changing the voters").doesNotContain("Five nodes vote");
    story.writeUntilBalanced();
    assertThat(story.view().layout().electorate().voterSets()).containsExactly(ALL);
  }

  @Test
  void theyVoteOnceTheStoreHasFiveNodes() {
    Story story = story(new Shape(3, 3, 0, 0, 5));
    assertThat(story.status().render()).contains("Five nodes will vote");
    story.cluster.add();
    story.cluster.add();
    story.letPass(1000);
    story.writeUntilBalanced();

    assertThat(story.view().layout().voters()).isEqualTo(ALL);
    story.assertNothingLost();
  }

  @Test
  void noneOfFiveIsRemovedUntilAnotherHasJoined() {
    Story story = story(Shape.FIVE_VOTERS);
    assertThat(Planner.objectionToRemoving(story.view().layout(), 0).orElseThrow())
        .contains("4 nodes for 5 voters");
    story.remove(0);
    story.letPass(1000);
    assertThat(story.view().layout().member(0).orElseThrow().leaving()).isFalse();

    story.cluster.losePower(0);
    story.cluster.add();
    story.letPass(2000);
    story.remove(0);
    story.letPass(1000);
    story.writeUntilBalanced();
    assertThat(story.view().layout().voters()).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void notBeforeTheUpgradeIsConfirmed() {
    Story story = story(Shape.of(3));
    story.foundInTheFormatOf02();
    story.setVoters(5);

    assertThat(story.view().layout().redundancy().voters()).isEqualTo(3);
    assertThat(Planner.objectionToVoters(story.view().layout(), 5).orElseThrow())
        .contains("upgrade --confirm");
  }

  @Test
  void norIfAZoneWouldHaveThreeOfThem() {
    Story story = story(new Shape(3, 3, 3, 0));
    story.cluster.setZoneOfNewNodes("a");
    story.cluster.add();
    story.cluster.add();
    story.letPass(2000);
    story.setVoters(5);

    assertThat(story.view().layout().redundancy().voters()).isEqualTo(3);
    assertThat(Planner.objectionToVoters(story.view().layout(), 5).orElseThrow())
        .contains("losing zone a");
  }

  private static Story story(Shape shape) {
    return new Story(shape, Story.NO_CHECKPOINTS);
  }
}
