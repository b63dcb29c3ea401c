package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two disks of three suffice, so nobody waits while the third stalls under a heavy load. */
class OneSlowDiskTest {
  private static final Duration STALL = Duration.ofMillis(1500);
  private static final int VALUE_BYTES = 80_000;

  private final Story story = new Story(3, StoreTuning.DEFAULT);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void writesAndFreshReadsGoOn(int afterLeader) {
    story.write(5);
    slowestDuring(Duration.ofMillis(300));
    int node = (story.leader() + afterLeader) % 3;
    List.of("store-sync-sections", "store-sync-order", "store-chores", "store-checkpoints")
        .forEach(name -> story.cluster.loops(node).get(name).stall(STALL));

    assertThat(slowestDuring(STALL.plusMillis(300))).isLessThan(Duration.ofMillis(10));
    story.assertNothingLost();
  }

  /** Of a write and a fresh read of it, one after another. */
  private Duration slowestDuring(Duration time) {
    long slowestNanos = 0;
    long endNanos = story.cluster.nowNanos() + time.toNanos();
    while (story.cluster.nowNanos() < endNanos) {
      slowestNanos = Math.max(slowestNanos, story.time(this::writeAndRead).toNanos());
    }
    return Duration.ofNanos(slowestNanos);
  }

  private void writeAndRead() {
    byte[] value = new byte[VALUE_BYTES];
    story.cluster.simulation.random().nextBytes(value);
    assertThat(story.commit(Transaction.blind(List.of(new Mutation.Set(Story.key(-1), value)))))
        .isInstanceOf(Outcome.Committed.class);
    assertThat(story.valueAt(story.tryFreshVersion().orElseThrow(), Story.key(-1)))
        .isEqualTo(value);
  }
}
