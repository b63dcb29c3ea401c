package io.signalbox.server.txn;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LaneQueueTest {
  private final CommitTime commitTime = new CommitTime();
  private final LaneQueue queue = new LaneQueue(Lane.RESUMPTION, commitTime);
  private final List<String> started = new ArrayList<>();

  @Test
  void oneClientCannotUseUpTheRoom() {
    add("stranger", 10_000);
    started.clear();

    add("honest", 100);

    assertThat(started).hasSize(100).containsOnly("honest");
  }

  @Test
  void whenSeveralHaveFilledItANewcomerHasOneOfTheNextTurns() {
    add("stranger", 10_000);
    add("accomplice", 10_000);
    add("honest", 1);
    started.clear();

    for (int i = 0; i < 3; i++) {
      queue.leave("stranger");
      queue.start();
    }

    assertThat(started).hasSize(3).contains("honest");
  }

  @Test
  void theRoomGrowsWithTheTimeOfACommitUntilTheStoreIsSwamped() {
    assertThat(roomAfter(Duration.ofMillis(5))).isEqualTo(512);
    assertThat(roomAfter(Duration.ofMillis(400))).isBetween(1990, 2000);
    assertThat(roomAfter(Duration.ofSeconds(4))).isEqualTo(512);
  }

  private int roomAfter(Duration time) {
    for (int i = 0; i < 50; i++) {
      commitTime.noteSent(0);
      commitTime.noteOutcome(new Outcome.Committed(1, 1, List.of()), 0, time.toNanos());
    }
    return Lane.RESUMPTION.room(commitTime);
  }

  private void add(String client, int count) {
    for (int i = 0; i < count; i++) {
      queue.add(client, () -> started.add(client));
    }
    queue.start();
  }
}
