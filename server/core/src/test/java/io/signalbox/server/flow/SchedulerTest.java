package io.signalbox.server.flow;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Outcome;
import io.signalbox.fakes.Simulation;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SchedulerTest {
  private static final int BUDGET_BYTES = 128 << 20;

  private final Simulation simulation = new Simulation(1);
  private final CommitTime commitTime = new CommitTime();
  private final Scheduler scheduler =
      new Scheduler(
          simulation.newProcess().newLoop(), () -> Instant.EPOCH, commitTime, BUDGET_BYTES);
  private final List<String> started = new ArrayList<>();

  @Test
  void oneClientCannotUseUpTheRoom() {
    add(Lane.RESUMPTION, "stranger", 10_000, 0);
    assertThat(started).hasSize(512);

    add(Lane.RESUMPTION, "honest", 100, 0);
    assertThat(started).hasSize(100).containsOnly("honest");
  }

  @Test
  void whenSeveralHaveFilledItANewcomerHasOneOfTheNextTurns() {
    List<Turn> first = add(Lane.RESUMPTION, "stranger", 10_000, 0);
    for (int accomplice = 0; accomplice < 5; accomplice++) {
      add(Lane.NEW_SESSION, "accomplice " + accomplice, 10_000, 0);
    }
    add(Lane.RESUMPTION, "honest", 1, 0);
    assertThat(started).isEmpty();

    end(first.subList(0, 3));
    assertThat(started).hasSize(3).contains("honest");
  }

  @Test
  void aLockWaitsNeitherForOtherCleanupsNorForBulkWork() {
    for (Lane lane : List.of(Lane.MANY_NODES, Lane.NO_NODES, Lane.PAGES, Lane.UPKEEP)) {
      add(lane, "", 1000, 1 << 20);
    }

    add(Lane.FEW_NODES, "lock", 1, 1 << 20);
    assertThat(started).containsExactly("lock");
  }

  @Test
  void aTurnThatIsGivenUpNeverStartsAndKeepsNoRoom() {
    List<Turn> turns = add(Lane.HUGE_READS, "", 3, BUDGET_BYTES);
    end(turns);
    assertThat(started).isEmpty();

    add(Lane.HUGE_READS, "", 2, BUDGET_BYTES);
    assertThat(started).hasSize(1);
  }

  @Test
  void theRoomGrowsWithTheTimeOfACommitUntilTheStoreIsSwamped() {
    assertThat(roomAfter(ofMillis(5))).isEqualTo(512);
    assertThat(roomAfter(ofMillis(400))).isBetween(1990, 2000);
    assertThat(roomAfter(ofMillis(4000))).isEqualTo(512);
  }

  private int roomAfter(Duration time) {
    for (int i = 0; i < 50; i++) {
      commitTime.noteSent(0);
      commitTime.noteOutcome(new Outcome.Committed(1, 1, List.of()), 0, time.toNanos());
    }
    List<Turn> turns = add(Lane.RESUMPTION, "", 5000, 0);
    int room = started.size();
    end(turns);
    return room;
  }

  private List<Turn> add(Lane lane, String client, int count, long bytes) {
    List<Turn> turns = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      turns.add(scheduler.await(lane, client, 0, bytes, _ -> started.add(client)));
    }
    end(List.of());
    return turns;
  }

  private void end(List<Turn> turns) {
    started.clear();
    turns.forEach(Turn::end);
    simulation.runFor(ofMillis(1));
  }
}
