package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.runtime.SlowSender;
import io.signalbox.store.protocol.StoreTuning;
import io.signalbox.storechecker.Client;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How long, in virtual time, a leader's trouble is its clients' trouble. */
class FailoverTest {
  private static final Duration MAX_STALL = Duration.ofMillis(500);
  private static final Duration MAX_SLOW_REIGN = Duration.ofSeconds(3);
  private static final Duration SLOWNESS = Duration.ofMillis(30);

  private static final List<Shape> SHAPES =
      List.of(Shape.of(3), new Shape(5, 5, 0, 0), new Shape(6, 3, 3, 0), new Shape(9, 3, 0, 3));

  /** The fault comes at several points of the cycles of ticks, heartbeats and reports. */
  private static final List<Integer> PHASE_MILLIS = List.of(0, 19, 38, 57, 76);

  enum Loss {
    KILLED(SimulatedCluster::losePower),
    FROZEN((cluster, node) -> cluster.process(node).pause()),
    CUT_OFF((cluster, node) -> cluster.network.isolate(SimulatedCluster.host(node)));

    final BiConsumer<SimulatedCluster, Integer> strike;

    Loss(BiConsumer<SimulatedCluster, Integer> strike) {
      this.strike = strike;
    }
  }

  enum Slowness {
    DISK((cluster, node) -> cluster.disks[node].setSyncTime(cluster.simulation, SLOWNESS)),
    LINKS(
        (cluster, node) ->
            cluster.network.setSlowSender(
                SimulatedCluster.host(node), new SlowSender(SLOWNESS, 0)));

    final BiConsumer<SimulatedCluster, Integer> strike;

    Slowness(BiConsumer<SimulatedCluster, Integer> strike) {
      this.strike = strike;
    }
  }

  @ParameterizedTest
  @EnumSource
  void losingTheLeaderStallsCommitsForAtMostHalfASecond(Loss loss) {
    for (Shape shape : SHAPES) {
      for (int phase : PHASE_MILLIS) {
        Story story = settledStory(shape, phase);
        loss.strike.accept(story.cluster, story.leader());

        for (int i = 0; i < 20; i++) {
          Duration took = story.time(() -> story.write(1));
          assertThat(took).as("%s at %d ms", shape, phase).isLessThanOrEqualTo(MAX_STALL);
        }
        story.assertNothingLost();
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void soItDoesWithSyncsOfFiftyMilliseconds(Loss loss) {
    assertThat(stallWithSyncsOf(50, loss)).isLessThanOrEqualTo(MAX_STALL);
  }

  /** An election and the first commit after it take that many in a row. */
  @ParameterizedTest
  @ValueSource(ints = {150, 300})
  void slowerDisksAddAtMostSixSyncs(int millis) {
    assertThat(stallWithSyncsOf(millis, Loss.KILLED))
        .isLessThanOrEqualTo(MAX_STALL.plusMillis(6L * millis));
  }

  @Test
  void statusShowsHowLongASlowDiskTakes() {
    Story story = settledStory(Shape.of(3), 0);
    int slow = (story.leader() + 1) % 3;
    story.cluster.disks[slow].setSyncTime(story.cluster.simulation, Duration.ofMillis(300));
    story.letPass(3000);
    assertThat(story.status().render()).containsOnlyOnce("300.0 ms");

    story.cluster.disks[slow].setSyncTime(story.cluster.simulation, Duration.ZERO);
    story.letPass(2000);
    assertThat(story.view().order(slow).syncMicros()).isLessThan(40_000);
  }

  private static Duration stallWithSyncsOf(int millis, Loss loss) {
    Story story = settledStory(Shape.of(3), 0);
    for (int node = 0; node < 3; node++) {
      story.cluster.disks[node].setSyncTime(story.cluster.simulation, Duration.ofMillis(millis));
    }
    story.letPass(3000);
    story.write(1);
    loss.strike.accept(story.cluster, story.leader());
    var write = Transaction.blind(List.of(new Mutation.Set(Story.key(0), new byte[1])));
    long struckNanos = story.cluster.nowNanos();
    for (int attempt = 0; !(story.commit(write) instanceof Outcome.Committed); attempt++) {
      assertThat(attempt).isLessThan(3);
    }
    return Duration.ofNanos(story.cluster.nowNanos() - struckNanos);
  }

  @ParameterizedTest
  @EnumSource
  void aSlowLeaderHandsOverWithinThreeSeconds(Slowness slowness) {
    for (Shape shape : SHAPES) {
      for (int phase : PHASE_MILLIS) {
        Story story = settledStory(shape, phase);
        int slow = story.leader();
        slowness.strike.accept(story.cluster, slow);

        long struckNanos = story.cluster.nowNanos();
        boolean hasSuccessor = false;
        while (!hasSuccessor) {
          story.write(3);
          hasSuccessor = story.status().leader().orElse(slow) != slow;
          assertThat(Duration.ofNanos(story.cluster.nowNanos() - struckNanos))
              .as("%s at %d ms", shape, phase)
              .isLessThanOrEqualTo(MAX_SLOW_REIGN);
        }
        story.assertNothingLost();
      }
    }
  }

  /** Virtual time does not count it, but to get memory has taken a real leader 200 ms. */
  @Test
  void aNewLeaderHasItsTablesAlready() {
    Story story = new Story(3, StoreTuning.small(StoreTuning.MAX_CONFLICT_BUCKETS, 1 << 20, 0));
    story.write(1);
    story.cluster.losePower(story.leader());
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();

    story.write(1);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(25 << 20);
  }

  private static Story settledStory(Shape shape, int phaseMillis) {
    Story story = new Story(shape, Story.NO_CHECKPOINTS);
    story.write(20);
    story.letPass(1000 + phaseMillis);
    return story;
  }

  /** The two voters then seldom give the same answer, and nothing is pushed to this client. */
  @Test
  void aClientThatOnlyReadsGetsFreshVersionsPromptlyFromABusyStoreWithOneVoterDown() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.cluster.losePower((story.leader() + 1) % 3);
    Client writer = story.client;
    var write = Transaction.blind(List.of(new Mutation.Set(Story.key(0), new byte[1])));
    for (int i = 0; i < 3000; i++) {
      writer.loop().schedule(Duration.ofMillis(i), () -> writer.store().commit(write, _ -> {}));
    }
    story.client = story.cluster.connect();
    // A client makes its links when it is first used.
    story.tryFreshVersion();
    story.letPass(500);

    List<Duration> waits = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      waits.add(story.time(() -> assertThat(story.tryFreshVersion()).isPresent()));
      story.letPass(1);
    }
    assertThat(Collections.max(waits)).isLessThan(Duration.ofMillis(10));
  }
}
