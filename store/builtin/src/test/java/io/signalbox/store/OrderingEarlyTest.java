package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.Simulation;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.OrderMessage;
import io.signalbox.storechecker.Client;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that is too busy to carry its sections syncs them beside the order log. */
class OrderingEarlyTest {
  private static final String SECTIONS = "store-sync-sections";
  private static final Duration SYNC = Duration.ofMillis(20);
  private static final Duration LONG = Duration.ofSeconds(60);
  private static final int OTHER_KEY = -1;

  private Story story = new Story(3, Story.NO_CHECKPOINTS);
  private final List<Outcome> outcomes = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aCommitTakesOneSync(int copies) {
    story = new Story(new Shape(copies, copies, 0, 0), SimulatedCluster.CARRYING);
    IntStream.range(0, copies)
        .forEach(node -> story.cluster.disks[node].setSyncTime(story.cluster.simulation, SYNC));
    var large = Transaction.blind(List.of(new Mutation.Set(Story.key(-1), new byte[20_000])));
    List<Duration> times =
        IntStream.range(0, 101).mapToObj(_ -> story.time(() -> story.commit(large))).toList();

    assertThat(times.stream().skip(20).sorted().skip(40).findFirst().orElseThrow())
        .isBetween(SYNC, SYNC.multipliedBy(3).dividedBy(2));
  }

  @Test
  void noEntryIsEarlyBeforeTheUpgradeIsConfirmed() {
    List<Message> early = new ArrayList<>();
    story.foundInTheFormatOf02();
    story.cluster.onSent(
        frame -> {
          if (Message.CODEC.decode(frame) instanceof Message.Stamped it
              && it.message() instanceof OrderMessage.AppendEarly) {
            early.add(it);
          }
        });
    warmUp();
    story.write(20);
    assertThat(early).isEmpty();

    story.raiseFormat(6);
    story.letPass(500);
    story.write(20);
    assertThat(early).isNotEmpty();
  }

  @Test
  void aCommitWaitsForMostReplicasToSyncItsSection() {
    warmUp();
    followers().forEach(node -> stall(node, Duration.ofMillis(300)));

    assertThat(story.time(() -> story.write(1))).isGreaterThanOrEqualTo(Duration.ofMillis(300));
  }

  /** Every order log has the entry, and any of them may be the new leader's. */
  @Test
  void anEntryWhoseSectionsNoDiskHasIsDroppedAfterAPowerFailure() {
    warmUp();
    IntStream.range(0, 3).forEach(node -> stall(node, LONG));
    begin(story.client);
    story.letPass(50);
    assertThat(outcomes).isEmpty();
    story.cluster.crash();
    story.cluster.restart();
    story.endClient();
    story.client = story.cluster.connect();
    story.awaitCaughtUp();

    story.write(5);
    story.assertNothingLost();
    assertThat(otherValue()).isNull();
  }

  @Test
  void aLeaderWhoseLogIsAheadOfItsSectionsLosesNothingThatTheOthersCommitted() {
    warmUp();
    int leader = story.leader();
    stall(leader, LONG);
    story.write(20);
    story.cluster.crash();
    story.cluster.wipe((leader + 1) % 3);
    story.cluster.restart();
    story.awaitCaughtUp();

    story.assertNothingLost();
  }

  /** Neither survivor has synced the section, and only the one that must win has it at all. */
  @Test
  void aNewLeaderWhoseLogIsAheadOfItsSyncedSectionsCommitsItsLog() {
    warmUp();
    int leader = story.leader();
    List<Integer> followers = followers();
    Client other = connectAnother();
    story.cluster.network.cut("client-2", SimulatedCluster.host(followers.get(1)));
    story.cluster.network.cut(
        SimulatedCluster.host(leader), SimulatedCluster.host(followers.get(1)));
    stall(followers.get(0), Duration.ofSeconds(1));
    begin(other);
    story.letPass(10);
    story.cluster.losePower(leader);
    ((Simulation.SimulatedLoop) other.loop()).process().kill();
    story.letPass(1500);

    story.write(5);
    story.cluster.losePower(followers.get(0));
    story.cluster.wipe(leader);
    story.cluster.network.healAll();
    List.of(leader, followers.get(0)).forEach(story.cluster::start);
    story.awaitCaughtUp();
    story.assertNothingLost();
    assertThat(otherValue()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBundleThatADeadServerHalfSentHoldsUpNobody(boolean reachedTheLeader) {
    warmUp();
    Client dying = connectAnother();
    int leader = story.leader();
    (reachedTheLeader ? followers() : List.of(leader))
        .forEach(node -> story.cluster.network.cut("client-2", SimulatedCluster.host(node)));
    begin(dying);
    story.letPass(1);
    ((Simulation.SimulatedLoop) dying.loop()).process().kill();

    for (int i = 0; i < 20; i++) {
      assertThat(story.time(() -> story.write(1))).isLessThan(Duration.ofMillis(10));
    }
    story.cluster.crash();
    story.cluster.wipe(leader);
    story.cluster.restart();
    story.awaitCaughtUp();
    story.assertNothingLost();
    assertThat(otherValue() != null).isEqualTo(reachedTheLeader);
  }

  @Test
  void aServerThatReachesOnlyTheLeaderDelaysOneEntryASecond() {
    warmUp();
    Client lame = connectAnother();
    followers().forEach(node -> story.cluster.network.cut("client-2", SimulatedCluster.host(node)));
    int slow = 0;
    for (int i = 0; i < 50; i++) {
      begin(lame);
      slow += story.time(() -> story.write(1)).compareTo(Duration.ofMillis(4)) > 0 ? 1 : 0;
    }

    assertThat(slow).isLessThanOrEqualTo(2);
  }

  @Test
  void aSectionThatWasOnlyLateCostsTheOneSyncForAMoment() {
    warmUp();
    Client late = connectAnother();
    IntStream.range(0, 3)
        .forEach(node -> story.cluster.disks[node].setSyncTime(story.cluster.simulation, SYNC));
    story.letPass(1000);
    followers().forEach(node -> story.cluster.network.cut("client-2", SimulatedCluster.host(node)));
    begin(late);
    story.letPass(10);
    story.cluster.network.healAll();
    story.letPass(150);
    List<Duration> times =
        IntStream.range(0, 11).mapToObj(_ -> story.time(() -> story.write(1))).sorted().toList();

    assertThat(times.get(5)).isLessThan(SYNC.multipliedBy(3).dividedBy(2));
  }

  @Test
  void aServerThatGoesOnReachingOnlyTheLeaderSoonDelaysOneEntryASecond() {
    warmUp();
    Client lame = connectAnother();
    followers().forEach(node -> story.cluster.network.cut("client-2", SimulatedCluster.host(node)));
    int slow = 0;
    for (int i = 0; i < 200; i++) {
      begin(lame);
      slow += story.time(() -> story.write(1)).compareTo(Duration.ofMillis(4)) > 0 ? 1 : 0;
      story.letPass(20);
    }

    assertThat(slow).isLessThanOrEqualTo(7);
  }

  /** The two logs of each node are torn at different places, again and again. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void whatWasAcknowledgedOutlastsTornFilesEverywhere(long seed) {
    story = new Story(seed, Shape.of(3), Story.NO_CHECKPOINTS);
    var random = story.cluster.simulation.random();
    for (int outage = 0; outage < 8; outage++) {
      warmUp();
      stall(random.nextInt(3), LONG);
      story.write(3);
      for (int node = 0; node < 3; node++) {
        Simulation.Process process = story.cluster.process(node);
        process.onThrow(_ -> process.kill());
        story.cluster.disks[node].failAfterChanges(random.nextInt(8));
      }
      outcomes.clear();
      begin(story.client, OTHER_KEY, outage);
      story.letPass(20);
      boolean wasAcknowledged = outcomes.stream().anyMatch(Outcome.Committed.class::isInstance);
      story.endClient();
      story.cluster.crash();
      story.cluster.restart();
      story.client = story.cluster.connect();
      story.awaitCaughtUp();

      story.assertNothingLost();
      if (wasAcknowledged) {
        assertThat(otherValue()).containsExactly(outage);
      }
    }
  }

  /** Three voters have quick disks, but only one of them is a replica. */
  @Test
  void aVoterWithoutDataNeverCountsForASection() {
    story = new Story(Shape.FIVE_VOTERS, SimulatedCluster.CARRYING);
    story.letPass(8000);
    for (int quick = 2; quick < 5; quick++) {
      warmUp();
      for (int node = 2; node < 5; node++) {
        stall(node, Duration.ofMillis(node == quick ? 0 : 300));
      }

      assertThat(story.time(() -> story.write(1))).isGreaterThanOrEqualTo(Duration.ofMillis(300));
    }
  }

  private void warmUp() {
    story.write(5);
    story.letPass(1200);
  }

  private List<Integer> followers() {
    int leader = story.leader();
    return List.of((leader + 1) % 3, (leader + 2) % 3);
  }

  private void stall(int node, Duration duration) {
    story.cluster.loops(node).get(SECTIONS).stall(duration);
  }

  private void begin(Client client) {
    begin(client, OTHER_KEY, 1);
  }

  /** Its host is client-2. */
  private Client connectAnother() {
    Client client = story.cluster.connect();
    begin(client, OTHER_KEY - 1, 0);
    story.letPass(100);
    return client;
  }

  private void begin(Client client, int key, int value) {
    var set = new Mutation.Set(Story.key(key), new byte[] {(byte) value});
    client
        .loop()
        .execute(() -> client.store().commit(Transaction.blind(List.of(set)), outcomes::add));
  }

  private byte[] otherValue() {
    return story.valueAt(story.tryFreshVersion().orElseThrow(), Story.key(OTHER_KEY));
  }
}
