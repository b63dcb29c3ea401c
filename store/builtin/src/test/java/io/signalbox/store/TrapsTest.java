package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.fakes.Simulation;
import io.signalbox.fakes.Simulation.SimulatedLoop;
import io.signalbox.store.protocol.StoreTuning;
import io.signalbox.storechecker.Client;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ways in which a store of this design was expected to go wrong, one test for each. */
class TrapsTest {
  @Test
  void aClientLeavesANodeThatSpeaksButCannotHear() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.write(50);
    story.cluster.network.cutOneWay("client-1", SimulatedCluster.host((story.leader() + 1) % 3));

    for (int i = 0; i < 10; i++) {
      story.assertNothingLost();
    }
  }

  @Test
  void aReplicaThatWasFarBehindEndsUpWithEveryWriteOnItsOwnDisk() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    int laggard = (story.leader() + 1) % 3;
    story.cluster.cut(laggard);
    story.write(200);
    story.cluster.network.healAll();
    story.cluster.losePower((laggard + 1) % 3);
    // From here on, no write commits unless the laggard counts.
    story.letPass(1500);
    story.write(1);

    story.cluster.crash();
    story.cluster.wipe((laggard + 1) % 3);
    story.cluster.wipe((laggard + 2) % 3);
    story.cluster.restart();
    story.letPass(1000);
    story.forceRejoin();
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  @Test
  void aNodeThatWasBrieflyAwayFindsTheLogsStillThereAndCopiesNoPartition() {
    Story story = new Story(3, SimulatedCluster.TINY);
    story.write(100);
    int leader = story.leader();
    int away = (leader + 1) % 3;
    story.cluster.losePower(away);
    // What its last report allows is trimmed first.
    story.letPass(600);
    List<String> logBefore = logFiles(story.cluster.disks[leader]);
    story.write(100);
    story.letPass(1000);
    assertThat(logFiles(story.cluster.disks[leader])).containsAll(logBefore);

    story.cluster.network.setDelay(Duration.ofMillis(10), Duration.ofMillis(11));
    story.cluster.start(away);
    Set<String> states = new HashSet<>();
    for (int i = 0; i < 30; i++) {
      states.add(story.status().describe(away));
    }
    assertThat(states).contains("serving").noneMatch(state -> state.contains("copying"));
    story.assertNothingLost();
  }

  /** A process that comes back replaces its report, which would hide one that never died. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCheckpointReportDiesWithTheProcessThatMadeIt(boolean comesBack) {
    // With no room for the log, it is trimmed whenever a majority's checkpoints allow.
    Story story = new Story(3, StoreTuning.small(1 << 10, 1 << 10, 0));
    int leader = story.leader();
    int reporter = (leader + 1) % 3;
    story.cluster.losePower((leader + 2) % 3);
    SimulatedDisk oldDisk = story.cluster.disks[reporter].copy();
    // The leader's own checkpoint is held back, and the reporter's alone is no majority.
    story.cluster.loops(leader).get("store-checkpoints").stall(Duration.ofSeconds(18));
    // Entries are kept for a while in any case, for their counts.
    story.write(100);
    story.letPass(13_000);
    story.write(200);
    story.letPass(300);
    long reported = checkpointRound(story, reporter);
    assertThat(reported).isGreaterThan(checkpointRound(story, leader));
    List<String> logBefore =
        logFiles(story.cluster.disks[leader]).stream()
            .filter(it -> it.startsWith("order"))
            .toList();

    story.cluster.losePower(reporter);
    if (comesBack) {
      story.cluster.disks[reporter] = oldDisk;
      story.cluster.start(reporter);
      // It must not earn a true report before the leader's own checkpoint completes a majority.
      Map<String, SimulatedLoop> loops = story.cluster.loops(reporter);
      story.cluster.simulation.runUntil(
          () -> loops.containsKey("store-checkpoints"), Duration.ofSeconds(1));
      loops.get("store-checkpoints").stall(Duration.ofMinutes(1));
    }
    story.letPass(6000);

    assertThat(checkpointRound(story, leader)).isGreaterThanOrEqualTo(reported);
    assertThat(logFiles(story.cluster.disks[leader])).containsAll(logBefore);
  }

  @Test
  void aNodeThatRestartsFromACheckpointHasTheSameDataAsOneThatNeverStopped() {
    // A table of one bucket gives many false conflicts, which depend on all that it has ever seen.
    Story story = new Story(3, StoreTuning.small(1, 4 << 10, 1 << 20));
    int conflicts = 0;
    story.write(20);
    for (int i = 0; i < 300; i++) {
      if (i % 50 == 0) {
        story.cluster.losePower(i / 50 % 3);
        story.cluster.start(i / 50 % 3);
        story.awaitCaughtUp();
      }
      long version = story.tryFreshVersion().orElseThrow();
      story.write(i % 11);
      var mutations = List.<Mutation>of(new Mutation.Add(Story.key(i % 20), 1));
      Outcome outcome =
          story.commit(new Transaction(version, List.of(Story.key(-1)), List.of(), mutations, 1));
      conflicts += outcome == Outcome.Aborted.CONFLICT ? 1 : 0;
    }
    assertThat(conflicts).isBetween(50, 250);

    long version = story.tryFreshVersion().orElseThrow();
    ReadResult expected = story.readAll(version);
    assertThat(expected).isInstanceOf(ReadResult.Found.class);
    for (int node = 0; node < 3; node++) {
      story.client = story.cluster.connect();
      story.cluster.network.cut("client-" + (node + 2), SimulatedCluster.host((node + 1) % 3));
      story.cluster.network.cut("client-" + (node + 2), SimulatedCluster.host((node + 2) % 3));
      assertThat(story.readAll(version)).isEqualTo(expected);
    }
  }

  @Test
  void aTransactionThatCommittedInTimeIsNotTooOldWhenItIsReplayedMuchLater() {
    Story story = new Story(1, Story.NO_CHECKPOINTS);
    long version = story.tryFreshVersion().orElseThrow();
    story.letPass(4000);
    var set = List.<Mutation>of(new Mutation.Set(Story.key(0), Story.key(0).bytes()));
    var inTime = new Transaction(version, List.of(Story.key(-1)), List.of(), set, 1);
    assertThat(story.commit(inTime)).isInstanceOf(Outcome.Committed.class);
    story.letPass(4000);
    var clear = List.<Mutation>of(new Mutation.Clear(Story.key(0)));
    var late = new Transaction(version, List.of(Story.key(-1)), List.of(), clear, 1);
    assertThat(story.commit(late)).isEqualTo(Outcome.Aborted.TOO_OLD);

    story.cluster.crash();
    story.letPass(60_000);
    story.cluster.restart();
    long now = story.tryFreshVersion().orElseThrow();
    var get = List.<Query>of(new Query.Get(Story.key(0)));
    ReadResult result = story.call((store, done) -> store.read(now, get, done));
    assertThat(((ReadResult.Found) result).pages().getFirst().value()).isNotNull();
  }

  @Test
  void aLeaderThatCannotReachAPeerHandsOutNoVersionEvenBeforeItSuspectsAnything() {
    Story story = new Story(3, SimulatedCluster.TINY);
    int leader = story.leader();
    story.write(1);
    story.cluster.cut(leader);
    story.cluster.network.cut("client-1", SimulatedCluster.host((leader + 1) % 3));
    story.cluster.network.cut("client-1", SimulatedCluster.host((leader + 2) % 3));

    assertThat(story.tryFreshVersion()).isEmpty();
  }

  /** The client still has the old leader's news, and hears none of the new one's. */
  @Test
  void aClientTakesNoVersionFromADeposedLeaderWithoutAPeersWord() {
    Story story = new Story(3, SimulatedCluster.TINY);
    story.write(1);
    int old = story.leader();
    Client sleeper = story.client;
    Simulation.Process sleeping = ((SimulatedLoop) sleeper.loop()).process();
    sleeping.pause();
    story.cluster.process(old).pause();
    story.cluster.cut(old);
    List<String> others =
        List.of(SimulatedCluster.host((old + 1) % 3), SimulatedCluster.host((old + 2) % 3));
    others.forEach(host -> story.cluster.network.cutOneWay(host, "client-1"));
    long pausedNanos = story.cluster.nowNanos();
    story.client = story.cluster.connect();
    story.write(5);
    long seen = story.tryFreshVersion().orElseThrow();

    story
        .cluster
        .process(old)
        .setClock(Duration.ofNanos(pausedNanos - story.cluster.nowNanos()), 1);
    List<OptionalLong> answers = new ArrayList<>();
    sleeper.loop().execute(() -> sleeper.store().freshVersion(answers::add));
    sleeping.resume();
    story.letPass(5);
    story.cluster.process(old).resume();
    story.letPass(100);
    assertThat(answers).isEmpty();

    story.cluster.network.healAll();
    story.letPass(2000);
    assertThat(answers.getFirst().orElseThrow()).isGreaterThanOrEqualTo(seen);
  }

  private static long checkpointRound(Story story, int node) {
    return Collections.min(story.view().data(node).fileRounds());
  }

  private static List<String> logFiles(SimulatedDisk disk) {
    return disk.list().stream().filter(name -> name.contains(".log.")).toList();
  }
}
