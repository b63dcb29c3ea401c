package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Transaction;
import io.signalbox.runtime.SlowSender;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that is behind gets what it lacks, and no more, however badly it hears its peers. */
class CatchingUpTest {
  /** How the only peer that has the writes is away for a while. */
  enum Absence {
    PAUSE,
    CUT,
    RESTART
  }

  @ParameterizedTest
  @EnumSource
  void aForcedReplicaPassesOverNoWriteThatAnAbsentPeerHas(Absence absence) {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    SimulatedCluster cluster = story.cluster;
    int survivor = story.leader();
    int behind = (survivor + 1) % 3;
    int dead = (survivor + 2) % 3;
    cluster.losePower(behind);
    story.write(3000);
    story.letPass(500);
    cluster.losePower(dead);
    story.letPass(2000);
    cluster.start(behind);
    story.letPass(2000);
    story.awaitTheirLoss();
    delaySections(cluster, survivor);
    story.forceRejoin();
    story.letPass(1000);

    switch (absence) {
      case PAUSE -> cluster.process(survivor).pause();
      case CUT -> cluster.cut(survivor);
      case RESTART -> cluster.losePower(survivor);
    }
    story.letPass(15_000);
    switch (absence) {
      case PAUSE -> cluster.process(survivor).resume();
      case CUT -> cluster.network.healAll();
      case RESTART -> {
        cluster.start(survivor);
        story.letPass(2000);
        story.forceRejoin();
      }
    }
    story.letPass(20_000);

    long version = story.tryFreshVersion().orElseThrow();
    story.client = cluster.connect();
    cluster.network.cut("client-2", SimulatedCluster.host(survivor));
    assertThat(((ReadResult.Found) story.readAll(version)).pages())
        .allMatch(page -> page.value() != null);
  }

  @ParameterizedTest
  @ValueSource(ints = {4000, 8000})
  void aReplicaThatIsCutOffWhileItFetchesCopiesNothing(int millis) {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    SimulatedCluster cluster = story.cluster;
    int behind = (story.leader() + 1) % 3;
    cluster.losePower(behind);
    story.write(3000);
    story.letPass(500);
    delaySections(cluster, (behind + 1) % 3);
    delaySections(cluster, (behind + 2) % 3);
    cluster.start(behind);
    story.letPass(1000);
    cluster.cut(behind);
    story.letPass(millis);
    for (int node = 0; node < 3; node++) {
      cluster.network.reset(SimulatedCluster.host(node), SimulatedCluster.host(behind));
    }
    cluster.network.healAll();
    story.awaitCaughtUp();

    assertThat(cluster.disks[behind].list()).noneMatch(name -> name.startsWith("partition-"));
    story.assertNothingLost();
  }

  /** As when a link passes their reports, and loses their large packets. */
  @Test
  void aReplicaWhosePeersAreHeardButDoNotAnswerKeepsItsData() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    SimulatedCluster cluster = story.cluster;
    int behind = (story.leader() + 1) % 3;
    cluster.losePower(behind);
    story.write(100);
    story.letPass(500);
    for (int peer : List.of((behind + 1) % 3, (behind + 2) % 3)) {
      cluster.loops(peer).get("store-reads").stall(Duration.ofSeconds(30));
    }
    cluster.start(behind);
    story.letPass(30_000);
    story.awaitCaughtUp();

    assertThat(cluster.disks[behind].list()).noneMatch(name -> name.startsWith("partition-"));
    story.assertNothingLost();
  }

  /** As when a link is too narrow for their answers, which are larger than a copy's pieces. */
  @Test
  void anEmptyNodeWhosePeersDoNotAnswerCopiesInstead() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    int empty = (story.leader() + 1) % 3;
    story.write(100);
    story.cluster.losePower(empty);
    story.cluster.wipe(empty);
    story.letPass(1000);
    for (int peer : List.of((empty + 1) % 3, (empty + 2) % 3)) {
      story.cluster.loops(peer).get("store-reads").stall(Duration.ofSeconds(30));
    }
    story.cluster.start(empty);
    story.letPass(10_000);

    assertThat(story.status().describe(empty)).isEqualTo("serving");
  }

  /** Its peers have trimmed the sections that it lacks, though not yet the order log. */
  @ParameterizedTest
  @ValueSource(ints = {1, 150, 200})
  void aReplicaBelievesADenialThatIsSlowToCome(int delayMillis) {
    Story story = new Story(3, StoreTuning.small(1 << 10, 256 << 10, 0));
    int behind = (story.leader() + 1) % 3;
    story.cluster.losePower(behind);
    for (int i = 0; i < 40; i++) {
      story.commit(Transaction.blind(List.of(new Mutation.Set(Story.key(-1), new byte[90_000]))));
      story.letPass(50);
    }
    story.write(10);
    story.cluster.network.setDelay(
        Duration.ofMillis(delayMillis), Duration.ofMillis(delayMillis + 1));
    story.cluster.start(behind);
    story.letPass(20_000);

    assertThat(story.cluster.disks[behind].list()).anyMatch(name -> name.startsWith("partition-"));
  }

  /** A piece takes a quarter of a second, one second, or four. */
  @ParameterizedTest
  @ValueSource(ints = {128_000, 32_000, 8000})
  void anEmptyNodeCatchesUpOverANarrowLinkWithoutFloodingIt(int bytesPerSecond) {
    int dataBytes = 1_200_000;
    Story story =
        new Story(
            3, new StoreTuning(12, 1 << 10, 16 << 10, 64 << 10, 0, 1 << 20, 16 << 10, 1L << 40, 0));
    for (int i = 0; i < dataBytes / 1000; i++) {
      var set = new Mutation.Set(Story.key(i), new byte[1000]);
      assertThat(story.commit(Transaction.blind(List.of(set))))
          .isInstanceOf(Outcome.Committed.class);
    }
    story.letPass(2000);
    int empty = (story.leader() + 1) % 3;
    story.cluster.losePower(empty);
    story.cluster.wipe(empty);
    story.cluster.bottleneck().narrow(empty, bytesPerSecond);
    story.cluster.start(empty);
    story.letPass((int) (2000L * dataBytes / bytesPerSecond));

    assertThat(story.status().describe(empty)).isEqualTo("serving");

    assertThat(story.cluster.bottleneck().carriedBytes()).isLessThan(2L * dataBytes);
  }

  /** The order log carries the small writes, and not the large ones between them. */
  @Test
  void anEmptyNodeIsSentAQuietStoresDataOnlyOnce() {
    int dataBytes = 0;
    int bytesPerSecond = 500_000;
    Story story = new Story(3, StoreTuning.forMemory(8L << 30));
    for (int i = 0; i < 1500; i++) {
      boolean isBurst = i >= 100 && i < 300;
      byte[] value = new byte[isBurst ? 60_000 : 20_000];
      story.commit(Transaction.blind(List.of(new Mutation.Set(Story.key(i), value))));
      story.letPass(isBurst ? 0 : 30);
      dataBytes += value.length;
    }
    int empty = (story.leader() + 1) % 3;
    story.cluster.losePower(empty);
    story.cluster.wipe(empty);
    story.cluster.bottleneck().narrow(empty, bytesPerSecond);
    story.cluster.bottleneck().includeOrderLog();
    story.cluster.start(empty);
    story.letPass((int) (3000L * dataBytes / bytesPerSecond));

    assertThat(story.status().describe(empty)).isEqualTo("serving");
    assertThat(story.cluster.bottleneck().carriedBytes()).isLessThan(dataBytes * 5L / 4);
  }

  /** Its peers still have all the sections, and would send four megabytes at a time. */
  @ParameterizedTest
  @ValueSource(ints = {20_000, 90_000})
  void anOldDiskCatchesUpOverANarrowLinkWithoutFloodingIt(int valueBytes) {
    int dataBytes = 6_000_000;
    int bytesPerSecond = 200_000;
    Story story =
        new Story(3, StoreTuning.small(1 << 10, 1 << 20, 0).withCheckpointBytes(1L << 40));
    int behind = (story.leader() + 1) % 3;
    story.write(5);
    story.cluster.losePower(behind);
    for (int i = 0; i < dataBytes / valueBytes; i++) {
      var set = new Mutation.Set(Story.key(-1), new byte[valueBytes]);
      story.commit(Transaction.blind(List.of(set)));
    }
    story.cluster.bottleneck().narrow(behind, bytesPerSecond);
    story.cluster.start(behind);
    story.letPass((int) (2000L * dataBytes / bytesPerSecond));

    assertThat(story.status().describe(behind)).isEqualTo("serving");
    assertThat(story.cluster.bottleneck().carriedBytes()).isLessThan(2L * dataBytes);
  }

  /** No answer is prompt, however little it holds. */
  @ParameterizedTest
  @ValueSource(ints = {260, 600})
  void aReplicaFarFromItsPeersFetchesManyWritesAtATime(int delayMillis) {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    int behind = (story.leader() + 1) % 3;
    story.cluster.losePower(behind);
    story.write(3000);
    story.cluster.network.setSlowSender(
        SimulatedCluster.host(behind), new SlowSender(Duration.ofMillis(delayMillis), 0));
    story.cluster.start(behind);
    story.letPass(40 * delayMillis);

    assertThat(story.status().describe(behind)).isEqualTo("serving");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplicaThatMissedMuchKeepsSeveralQuestionsUnderWayAndFetchesLittleTwice(
      boolean hasBothPeers) {
    int dataBytes = 90_000_000;
    Story story = new Story(3, StoreTuning.DEFAULT);
    int behind = (story.leader() + 1) % 3;
    story.write(5);
    if (hasBothPeers) {
      story.cluster.losePower(behind);
    } else {
      story.cluster.process(behind).kill();
    }
    byte[] value = new byte[90_000];
    for (int i = 0; i < dataBytes / value.length; i++) {
      story.commit(Transaction.blind(List.of(new Mutation.Set(Story.key(-1), value))));
    }
    if (!hasBothPeers) {
      story.cluster.losePower((behind + 1) % 3);
    }
    story.cluster.bottleneck().narrow(behind, Integer.MAX_VALUE);
    story.cluster.network.setSlowSender(
        SimulatedCluster.host(behind), new SlowSender(Duration.ofMillis(40), 0));
    List<Long> answerNanos = new ArrayList<>();
    story.cluster.onSent(
        frame -> {
          if (Message.CODEC.decode(frame) instanceof Message.Sections) {
            answerNanos.add(story.cluster.nowNanos());
          }
        });

    story.cluster.start(behind);
    story.letPass(5000);

    // With one question at a time, 4 MB come in each round trip, and that takes a second.
    assertThat(Duration.ofNanos(answerNanos.getLast() - answerNanos.getFirst()))
        .isLessThan(Duration.ofMillis(750));
    assertThat(story.cluster.bottleneck().carriedBytes())
        .isBetween(dataBytes * 9L / 10, dataBytes * 11L / 10);
  }

  /** Their checkpoints are of different ages, so one has much less to replay than the others. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void afterAllLosePowerWritesWaitOnlyForTheFirstToReplay(int quick) {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    SimulatedCluster cluster = story.cluster;
    story.write(100);
    story.letPass(5000);
    cluster.crash();
    List<Integer> slow = List.of((quick + 1) % 3, (quick + 2) % 3);
    slow.forEach(node -> cluster.slowDownApplying(node, 7_000));
    cluster.restart();
    story.letPass(1500);

    assertThat(story.time(() -> story.write(1))).isLessThan(Duration.ofMillis(500));
    story.assertNothingLost();
    assertThat(slow.stream().map(story.status()::describe))
        .containsOnly("catching up: replaying its log");
    story.awaitCaughtUp();
  }

  /** So that a peer knows of committed writes for a while before it can fetch them. */
  private static void delaySections(SimulatedCluster cluster, int node) {
    cluster.loops(node).get("store-reads").stall(Duration.ofMillis(1500));
  }
}
