package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.runtime.SlowSender;
import io.signalbox.store.StoreStatus.Health;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that has been asked to stop, or that its clients cannot use. */
class HandoverTest {
  /** Well under the silence that it takes to start an election. */
  private static final Duration MAX_COMMIT = Duration.ofMillis(150);

  @ParameterizedTest
  @CsvSource({"3, 3", "5, 3", "5, 5"})
  void everyNodeRestartsInTurnAndNoCommitFailsOrWaitsForAnElection(int nodes, int copies) {
    Story story = new Story(new Shape(nodes, copies, 0, 0), SimulatedCluster.TINY);
    for (int node = 0; node < nodes; node++) {
      CompletableFuture<Boolean> handedOver = new CompletableFuture<>();
      story.cluster.node(node).prepareToStop(stopped -> handedOver.complete(stopped.handedOver()));
      while (!handedOver.isDone()) {
        writePromptly(story);
      }
      assertThat(handedOver).isCompletedWithValue(true);
      assertThat(story.status().describe(node)).isEqualTo("stopping");

      story.cluster.process(node).kill();
      for (int i = 0; i < 50; i++) {
        writePromptly(story);
      }
      story.cluster.start(node);
      story.awaitCaughtUp();
    }
    story.assertNothingLost();
  }

  @Test
  void aLeaderThatStopsHandsOverThoughEveryOtherVoterWouldLeadWorse() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    int leader = story.leader();
    List<Integer> others = List.of((leader + 1) % 3, (leader + 2) % 3);
    story.cluster.network.setSlowSender(
        SimulatedCluster.host(others.getFirst()), new SlowSender(Duration.ofMillis(30), 0));
    story.cluster.disks[others.getLast()].setSyncTime(
        story.cluster.simulation, Duration.ofMillis(30));
    story.letPass(10_000);
    assertThat(story.view().hasSlowLinks(others.getFirst())).isTrue();
    assertThat(story.view().hasSlowerDiskThanMost(others.getLast())).isTrue();

    assertThat(story.stop(leader).handedOver()).isTrue();
  }

  @Test
  void andThoughTheDataOfEveryOtherAreBehind() {
    Story story = new Story(3, Story.NO_CHECKPOINTS.withHighWaterMarks(Long.MAX_VALUE, 20 << 20));
    int leader = story.leader();
    story.cluster.disks[(leader + 1) % 3].setCapacityBytes(1 << 20);
    story.cluster.disks[(leader + 2) % 3].setCapacityBytes(1 << 20);
    story.letPass(2000);
    assertThat(story.view().layout().voters())
        .filteredOn(story.view()::isKeepingUp)
        .containsExactly(leader);

    assertThat(story.stop(leader).handedOver()).isTrue();
  }

  @Test
  void theLastNodeDoesNotWaitForASuccessor() {
    Story story = new Story(3, SimulatedCluster.TINY);
    int leader = story.leader();
    story.cluster.losePower((leader + 1) % 3);
    story.cluster.losePower((leader + 2) % 3);

    CompletableFuture<Boolean> handedOver = new CompletableFuture<>();
    story.cluster.node(leader).prepareToStop(stopped -> handedOver.complete(stopped.handedOver()));
    story.letPass(1000);
    assertThat(handedOver).isCompletedWithValue(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatComesBackMakesNobodysLinksSeemSlow(boolean wasFrozen) {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    for (int node = 0; node < 3; node++) {
      var sender = new SlowSender(Duration.ofMillis(8), 0);
      story.cluster.network.setSlowSender(SimulatedCluster.host(node), sender);
    }
    story.letPass(4000);
    int term = story.view().leadersLog().term();
    int away = (story.leader() + 1) % 3;

    if (wasFrozen) {
      story.cluster.process(away).pause();
      story.letPass(4000);
      story.cluster.process(away).resume();
    } else {
      story.cluster.losePower(away);
      story.letPass(4000);
      story.cluster.start(away);
    }
    story.letPass(5000);

    assertThat(story.view().leadersLog().term()).isEqualTo(term);
  }

  @Test
  void aLeaderThatIsBusyStaysThroughABacklogButNotForGood() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.letPass(4000);
    int leader = story.leader();
    int term = story.view().leadersLog().term();

    keepBusy(story, leader, 20);
    assertThat(story.view().leadersLog().term()).isEqualTo(term);

    keepBusy(story, leader, 15);
    assertThat(story.leader()).isNotEqualTo(leader);
  }

  @Test
  void aLeaderWhoseMainLoopAloneIsHeldUpGetsASecond() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.letPass(4000);
    int leader = story.leader();
    int term = story.view().leadersLog().term();

    story.cluster.loops(leader).get("store-main").stall(Duration.ofMillis(450));
    story.letPass(3000);
    assertThat(story.view().leadersLog().term()).isEqualTo(term);

    story.cluster.loops(leader).get("store-main").stall(Duration.ofMinutes(1));
    assertThat(story.time(() -> story.write(1))).isLessThan(Duration.ofMillis(1300));
  }

  /** The loops that serve its links take turns of 30 ms. */
  private static void keepBusy(Story story, int node, int seconds) {
    for (int millis = 0; millis < seconds * 1000; millis += 31) {
      story.cluster.loops(node).get("store-main").stall(Duration.ofMillis(30));
      story.cluster.loops(node).get("store-front-1").stall(Duration.ofMillis(30));
      story.letPass(31);
    }
  }

  enum Obstacle {
    CUT,
    LARGE_CALLS_LOST
  }

  @ParameterizedTest
  @EnumSource
  void aLeaderThatItsPeersHearButItsClientsCannotUseHandsOver(Obstacle obstacle) {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.letPass(2000);
    int leader = story.leader();
    String host = SimulatedCluster.host(leader);
    switch (obstacle) {
      case CUT -> story.cluster.network.cut("client-1", host);
      case LARGE_CALLS_LOST -> story.cluster.network.loseLargePackets("client-1", host);
    }
    var large = Transaction.blind(List.of(new Mutation.Set(Story.key(-1), new byte[2000])));

    long beganNanos = story.cluster.nowNanos();
    while (story.cluster.nowNanos() - beganNanos < Duration.ofSeconds(3).toNanos()) {
      story.commit(large);
      story.letPass(100);
    }

    assertThat(story.commit(large)).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void twoClientsThatEachMissAnotherNodeMoveTheLeadOnlyOnce() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.write(1);
    story.client = story.cluster.connect();
    story.write(1);
    int first = story.leader();
    story.cluster.network.cut("client-1", SimulatedCluster.host(first));
    story.cluster.network.cut("client-2", SimulatedCluster.host((first + 1) % 3));
    story.letPass(4000);
    int term = story.view().leadersLog().term();

    story.letPass(20_000);

    assertThat(story.leader()).isEqualTo((first + 2) % 3);
    assertThat(story.view().leadersLog().term()).isEqualTo(term);
    assertThat(story.status().health()).isEqualTo(Health.FRAGILE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLeaderThatIsOutOfReachDoesNotHandOverToADiskThatHangs(int offset) {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.write(1);
    int leader = story.leader();
    story.cluster.loops((leader + offset) % 3).get("store-sync-order").stall(Duration.ofDays(1));
    story.cluster.network.cut("client-1", SimulatedCluster.host(leader));
    story.letPass(3000);

    story.write(1);
  }

  @Test
  void theStatusCountsOnNoVoterThatClientsCannotUse() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.write(1);
    int leader = story.leader();
    int hidden = (leader + 1) % 3;
    story.cluster.network.cut("client-1", SimulatedCluster.host(hidden));
    story.letPass(3000);
    assertThat(story.status().health()).isEqualTo(Health.FRAGILE);
    assertThat(story.status().allAreInReach()).isFalse();
    assertThat(story.status().describe(hidden)).isEqualTo("no server reaches it");

    story.cluster.losePower(leader);
    story.letPass(3000);
    assertThat(story.tryFreshVersion()).isEmpty();
    assertThat(story.status().health()).isEqualTo(Health.UNAVAILABLE);

    story.cluster.network.healAll();
    story.cluster.start(leader);
    story.letPass(3000);
    assertThat(story.status().health()).isEqualTo(Health.REDUNDANT);
  }

  private static void writePromptly(Story story) {
    long beganNanos = story.cluster.nowNanos();
    story.write(1);
    assertThat(Duration.ofNanos(story.cluster.nowNanos() - beganNanos)).isLessThan(MAX_COMMIT);
  }
}
