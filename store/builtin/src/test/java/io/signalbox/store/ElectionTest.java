package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.SlowSender;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A silent leader is given up after 200 ms, and yet an election may take much longer than that. */
class ElectionTest {
  private final Story story = new Story(3, Story.NO_CHECKPOINTS);
  private final int old = story.leader();

  /** The slow disk is the candidate's, or its voter's, or both are slow. */
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2", "1, 2"})
  void disksThatTakeASecondElectALeaderInTheNextTerm(int first, int last) {
    int term = story.view().leadersLog().term();
    for (int i = first; i <= last; i++) {
      story.cluster.disks[(old + i) % 3].setSyncTime(
          story.cluster.simulation, Duration.ofSeconds(1));
    }
    story.cluster.losePower(old);
    for (int waited = 0; story.status().leader().isEmpty(); waited++) {
      assertThat(waited).isLessThan(400);
      story.letPass(10);
    }

    assertThat(story.view().leadersLog().term()).isEqualTo(term + 1);
  }

  /** It has the whole log in memory, and its turn to stand comes first, or second. */
  @ParameterizedTest
  @CsvSource({"0, 0, 3500", "0, 5000, 600", "1, 0, 3500", "1, 5000, 600"})
  void aVoterWhoseDiskHangsHoldsUpNoElection(int rank, int hungMillis, int allowedMillis) {
    Story five = new Story(new Shape(5, 5, 0, 0), Story.NO_CHECKPOINTS);
    int leader = five.leader();
    hangDisk(five, follower(leader, rank));
    five.write(5);
    five.letPass(hungMillis);

    five.cluster.losePower(leader);
    five.letPass(allowedMillis);

    five.write(1);
    five.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 25, 50, 75})
  void aLeaderThatPausesBesideAHungDiskIsReplaced(int phaseMillis) {
    hangDisk(story, follower(old, 0));
    story.write(5);
    story.letPass(phaseMillis);

    story.cluster.process(old).pause();
    story.letPass(1000);
    story.cluster.process(old).resume();
    story.letPass(3000);

    story.write(1);
    story.assertNothingLost();
  }

  /** The candidate's disk is slower than its voter's first patience, and no other can win. */
  @Test
  void aVoterWaitsLongerForEachCandidateThatItHasGivenUp() {
    int slow = follower(old, 0);
    int behind = follower(old, 1);
    story.cluster.network.cut(SimulatedCluster.host(old), SimulatedCluster.host(behind));
    story.write(1);
    story.cluster.disks[slow].setSyncTime(story.cluster.simulation, Duration.ofSeconds(4));
    int term = story.view().leadersLog().term();
    story.cluster.losePower(old);

    for (int waited = 0; story.view().leadersLog().term() <= term; waited++) {
      assertThat(waited).isLessThan(300);
      story.letPass(100);
    }
  }

  @Test
  void linksWhoseRoundTripIsUpToTwiceTheTimeoutElectALeaderInThreeSeconds() {
    for (int millis = 100; millis <= 200; millis += 5) {
      Story slow = new Story(3, Story.NO_CHECKPOINTS);
      slow.letPass(millis * 7 % 100);
      slow.cluster.losePower(slow.leader());
      SlowSender slowness = new SlowSender(Duration.ofMillis(millis), 0);
      for (int node = 0; node < 3; node++) {
        slow.cluster.network.setSlowSender(SimulatedCluster.host(node), slowness);
      }
      slow.letPass(3000);

      assertThat(slow.status().leader()).as("with %s", slowness).isPresent();
      slow.write(1);
    }
  }

  /** There is time for a candidate's timeout to outgrow the round trip, and for nothing more. */
  @ParameterizedTest
  @ValueSource(ints = {110, 115, 120, 125, 130, 135})
  void followersThatStandAtOnceOnSlowLinksDoNotSplitTheVote(int millis) {
    story.cluster.losePower(old);
    for (int node = 0; node < 3; node++) {
      story.cluster.network.setSlowSender(
          SimulatedCluster.host(node), new SlowSender(Duration.ofMillis(millis), 0));
    }
    story.letPass(2000);

    assertThat(story.status().leader()).isPresent();
  }

  private static int follower(int leader, int rank) {
    return rank < leader ? rank : rank + 1;
  }

  private static void hangDisk(Story of, int node) {
    for (String loop : List.of("store-sync-order", "store-sync-sections")) {
      of.cluster.loops(node).get(loop).stall(Duration.ofDays(1));
    }
  }
}
