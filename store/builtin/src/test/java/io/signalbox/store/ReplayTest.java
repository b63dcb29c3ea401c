package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that starts replays its sections while it checks them, and on several threads. */
class ReplayTest {
  private static final StoreTuning LARGE_PIECES =
      new StoreTuning(
          24, 1 << 10, 1 << 20, 1L << 40, 1 << 30, 16 << 20, 64 << 10, Long.MAX_VALUE, 0);

  private static final int WRITES = 400;
  private static final int KEYS = 150;
  private static final int VALUE_BYTES = 50_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aNodeReadsItsLogOnce(int nodes) {
    Story story = afterManyWrites(nodes);
    story.cluster.crash();
    SimulatedDisk disk = story.cluster.disks[0];
    long before = disk.readBytes();
    story.cluster.restart();
    story.awaitCaughtUp();

    long loggedBytes = (long) WRITES * VALUE_BYTES;
    assertThat(disk.readBytes() - before).isBetween(loggedBytes, loggedBytes * 5 / 4);
    assertHasTheLastValues(story);
  }

  @Test
  void theReplayGoesOnFromPeersPastDamageInTheMiddleOfTheLog() {
    Story story = afterManyWrites(3);
    story.cluster.crash();
    SimulatedDisk disk = story.cluster.disks[0];
    List<String> segments =
        disk.list().stream().filter(it -> it.matches("sections.log.\\d+")).toList();
    disk.flipBit(segments.get(segments.size() / 2), 100_000);
    story.cluster.restart();
    story.awaitCaughtUp();
    story.letPass(1000);

    // The others vote, but only the mended node can answer.
    for (int node : List.of(1, 2)) {
      story.cluster.loops(node).get("store-shard-0").stall(Duration.ofSeconds(60));
      story.cluster.loops(node).get("store-shard-1").stall(Duration.ofSeconds(60));
    }
    story.letPass(3000);
    assertHasTheLastValues(story);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aNodeThatTheStoreWaitsForVotesAndLogsHoweverSlowlyItLoads(int slow) {
    Story story = afterManyWrites(3);
    SimulatedCluster cluster = story.cluster;
    cluster.process(slow).kill();
    cluster.losePower((slow + 1) % 3);
    cluster.start(slow);
    cluster
        .loops(slow)
        .computeIfAbsent("store-shard-0", _ -> cluster.process(slow).newLoop())
        .stall(Duration.ofSeconds(60));
    story.letPass(2500);

    assertThat(story.time(() -> story.write(1))).isLessThan(Duration.ofMillis(500));
    assertHasTheLastValues(story);
  }

  @ParameterizedTest
  @ValueSource(strings = {"store-sync-sections", "store-sync-order"})
  void aNodeThatIsSlowToLoadStandsInForAPeerWhoseLogHangs(String hungLoop) {
    Story story = afterManyWrites(3);
    SimulatedCluster cluster = story.cluster;
    int leader = story.status().leader().orElseThrow();
    int slow = (leader + 1) % 3;
    cluster.process(slow).kill();
    cluster.start(slow);
    cluster
        .loops(slow)
        .computeIfAbsent("store-shard-0", _ -> cluster.process(slow).newLoop())
        .stall(Duration.ofSeconds(60));
    story.letPass(2000);
    story.write(1);

    cluster.loops((leader + 2) % 3).get(hungLoop).stall(Duration.ofSeconds(60));

    // The order log would carry a small write by itself.
    List<Mutation> sets =
        IntStream.range(0, 30)
            .<Mutation>mapToObj(it -> new Mutation.Set(Story.key(-1000 - it), valueOf(it)))
            .toList();
    Runnable write =
        () ->
            assertThat(story.commit(Transaction.blind(sets))).isInstanceOf(Outcome.Committed.class);
    assertThat(story.time(write)).isLessThan(Duration.ofSeconds(4));
    assertHasTheLastValues(story);
  }

  /** Each key is written a few times, so the order of the replay shows. */
  private static Story afterManyWrites(int nodes) {
    Story story = new Story(nodes, LARGE_PIECES);
    for (int write = 0; write < WRITES; write++) {
      var set = new Mutation.Set(Story.key(-1 - write % KEYS), valueOf(write));
      assertThat(story.commit(Transaction.blind(List.of(set))))
          .isInstanceOf(Outcome.Committed.class);
    }
    return story;
  }

  private static void assertHasTheLastValues(Story story) {
    long version = story.tryFreshVersion().orElseThrow();
    IntStream.range(WRITES - KEYS, WRITES)
        .forEach(
            write ->
                assertThat(story.valueAt(version, Story.key(-1 - write % KEYS)))
                    .isEqualTo(valueOf(write)));
  }

  private static byte[] valueOf(int write) {
    byte[] value = new byte[VALUE_BYTES];
    Arrays.fill(value, (byte) write);
    return value;
  }
}
