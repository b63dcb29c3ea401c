package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.runtime.Stalled;
import io.signalbox.store.protocol.Report;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One file or thread of one node hangs, while clients overwrite far more than its memory and its
 * logs may hold. That stays the node's own trouble.
 */
class HungNodeTest {
  private static final int MARK_BYTES = 12 << 20;
  private static final int VALUE_BYTES = 20_000;
  private static final int KEYS = 100;

  /** In this time 32 MB are written. */
  private static final Duration HANG = Duration.ofSeconds(40);

  private static final StoreTuning TUNING =
      new StoreTuning(3, 1 << 10, 128 << 10, 1 << 20, 1 << 20, 256 << 10, 16 << 10, MARK_BYTES, 0);

  private final Story story = new Story(3, TUNING);
  private final SimulatedCluster cluster = story.cluster;
  private final int node = (story.leader() + 1) % 3;
  private final int peer = (node + 1) % 3;
  private int overwritten;
  private Duration pieceTime = Duration.ZERO;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "order\\.log.*",
        "order-spare.*|order.*draft",
        "sections\\.log.*",
        "sections-spare.*|sections.*draft",
        "checkpoint.*|partition.*",
        "committed.*"
      })
  void aFileHangs(String names) {
    overwriteFor(Duration.ofSeconds(5));
    cluster.disks[node].hang(cluster.simulation, names, HANG);

    checkHang(24 << 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sync-order", "sync-sections", "chores", "checkpoints"})
  void aThreadHangsOnTheDisk(String name) {
    overwriteFor(Duration.ofSeconds(5));
    cluster.loops(node).get("store-" + name).stall(HANG);

    checkHang(24 << 20);
  }

  /** It also deletes the old segments, which stay meanwhile. */
  @Test
  void theThreadThatReadsTheLogsHangs() {
    overwriteFor(Duration.ofSeconds(5));
    cluster.loops(node).get("store-reads").stall(HANG.multipliedBy(3));
    overwriteFor(HANG.multipliedBy(2));

    checkHang(80 << 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"main", "control", "shard-0", "shard-1"})
  void anotherThreadHangs(String name) {
    overwriteFor(Duration.ofSeconds(5));
    cluster.loops(node).get("store-" + name).stall(HANG);

    overwriteFor(HANG.minusSeconds(5));
    assertThat(story.status().hasCaughtUp(node)).isFalse();
    checkRecovery();
  }

  /** The links that it serves are as good as cut. */
  @Test
  void aThreadThatServesLinksHangs() {
    overwriteFor(Duration.ofSeconds(5));
    cluster.loops(node).get("store-front-1").stall(HANG);

    overwriteFor(HANG.minusSeconds(5));
    assertThat(cluster.takenBytes(node)).isLessThan(MARK_BYTES * 10L / 7);
    checkRecovery();
  }

  @Test
  void aNodeWhoseControlThreadHangsForAMinuteStops() {
    cluster.loops(node).get("store-control").stall(Duration.ofDays(1));
    story.letPass(55_000);

    assertThatThrownBy(() -> story.letPass(10_000))
        .isInstanceOf(Stalled.class)
        .hasMessageContaining("control thread");
  }

  @Test
  void aCheckpointThatHasHungIsNeverPublishedHalfWritten() {
    overwriteFor(Duration.ofSeconds(5));
    hangInACheckpoint();
    overwriteFor(HANG.minusSeconds(1));
    assertThat(cluster.takenBytes(node)).isLessThan(MARK_BYTES * 10L / 7);
    story.letPass(2000);

    cluster.crash();
    cluster.restart();
    story.awaitCaughtUp();
    assertThat(story.view().data(node).loadedRounds()).allMatch(round -> round > 0);
    checkRecovery();
  }

  /** A page that has been emptied stays for as long as its versions do. */
  @Test
  void theKeysThatComeAndGoBesideAHungCheckpointDoNotFillTheStore() {
    overwriteFor(Duration.ofSeconds(5));
    hangInACheckpoint();

    for (int batch = 0; batch < 700; batch++) {
      List<Mutation> mutations = new ArrayList<>();
      for (int i = 300 * batch; i < 300 * (batch + 1); i++) {
        mutations.add(new Mutation.Set(Story.key(1300 + i), new byte[1]));
        mutations.add(new Mutation.Clear(Story.key(1000 + i)));
      }
      assertThat(story.commit(Transaction.blind(mutations))).isInstanceOf(Outcome.Committed.class);
      story.letPass(50);
    }
  }

  @Test
  void theWritesThatWaitForAHungCopyDoNotFillTheStore() {
    overwriteFor(Duration.ofSeconds(15));
    cluster.losePower(node);
    cluster.wipe(node);
    cluster.disks[node].hang(cluster.simulation, "partition.*", HANG.multipliedBy(2));
    cluster.start(node);

    overwriteFor(HANG.multipliedBy(2));

    assertThat(cluster.takenBytes(node)).isLessThan(MARK_BYTES * 10L / 7);
    checkRecovery();
  }

  /** It gets a piece now and then, and so never counts as gone. */
  @Test
  void aDonorKeepsOnlySoMuchForASlowCopy() {
    overwriteFor(Duration.ofSeconds(15));
    cluster.losePower(node);
    cluster.wipe(node);
    cluster.bottleneck().narrow(node, 4000);
    cluster.start(node);

    overwriteFor(HANG.multipliedBy(2));

    assertThat(cluster.takenBytes(peer)).isLessThan(MARK_BYTES * 10L / 7);
    assertThat(cluster.takenBytes((peer + 1) % 3)).isLessThan(MARK_BYTES * 10L / 7);
  }

  /** With one busy key its writes fill the node's memory, and with many they fill the donor's. */
  @ParameterizedTest
  @ValueSource(ints = {1, KEYS})
  void aCopyThatIsSlowerThanTheWritesEndsAllTheSame(int busyKeys) {
    overwriteFor(Duration.ofSeconds(15));
    startEmptyWithPiecesThatTake(Duration.ofSeconds(3));

    for (int second = 0; !hasAllPartitions(); second++) {
      assertThat(second).isLessThan(500);
      for (int i = 0; i < 40; i++) {
        story.commit(set(overwritten++ % busyKeys));
        story.letPass(24);
      }
      for (int each = 0; each < 3; each++) {
        assertThat(cluster.takenBytes(each)).isLessThan(MARK_BYTES * 10L / 7);
      }
    }

    pieceTime = Duration.ZERO;
    story.letPass(8000);
    checkRecovery();
  }

  @Test
  void aSecondTryAtACopyThatHangsDoesNotFillTheStoreEither() {
    overwriteFor(Duration.ofSeconds(15));
    startEmptyWithPiecesThatTake(Duration.ofSeconds(3));
    while (story.commit(set(0)) != Outcome.Aborted.FULL) {
      assertThat(overwritten++).isLessThan(20_000);
      story.letPass(24);
    }

    pieceTime = Duration.ZERO;
    cluster.loops(node).get("store-checkpoints").stall(HANG.plusSeconds(8));
    story.letPass(8000);

    overwriteFor(HANG);
    assertThat(cluster.takenBytes(node)).isLessThan(MARK_BYTES * 10L / 7);
    checkRecovery();
  }

  private void startEmptyWithPiecesThatTake(Duration time) {
    cluster.losePower(node);
    cluster.wipe(node);
    cluster.start(node);
    pieceTime = time;
    SimulatedDisk disk = cluster.disks[node];
    long[] copiedBytes = {0};
    cluster
        .process(node)
        .afterEachStep(
            loop -> {
              var files = cluster.loops(node).get("store-checkpoints");
              if (loop == files && pieceTime.isPositive()) {
                long before = copiedBytes[0];
                copiedBytes[0] =
                    disk.list().stream()
                        .filter(it -> it.startsWith("partition"))
                        .mapToLong(disk::writtenBytes)
                        .sum();
                files.stall(copiedBytes[0] > before ? pieceTime : Duration.ZERO);
              }
            });
    overwriteFor(Duration.ofSeconds(3));
  }

  private boolean hasAllPartitions() {
    var data = story.view().data(node);
    return IntStream.range(0, story.view().layout().partitions())
        .allMatch(it -> data.roundOf(it) != Report.Data.ABSENT);
  }

  private void hangInACheckpoint() {
    SimulatedDisk disk = cluster.disks[node];
    var files = cluster.loops(node).get("store-checkpoints");
    boolean[] hasHung = {false};
    cluster
        .process(node)
        .afterEachStep(
            loop -> {
              if (!hasHung[0] && loop == files && disk.isBeingWritten("checkpoint.draft")) {
                hasHung[0] = true;
                files.stall(HANG);
              }
            });
    while (!hasHung[0]) {
      overwriteFor(Duration.ofMillis(1));
    }
  }

  private void checkHang(int mostDiskBytes) {
    overwriteFor(HANG.minusSeconds(5));

    StoreStatus status = story.status();
    assertThat(status.render()).contains("disk hangs");
    assertThat(status.health()).isEqualTo(StoreStatus.Health.FRAGILE);
    assertThat(status.objectionToStopping(SimulatedCluster.address(peer)))
        .hasValueSatisfying(it -> assertThat(it).contains("cannot count on node " + (node + 1)));
    assertThat(status.objectionToStopping(SimulatedCluster.address(node))).isEmpty();
    List<StoreStatus> asPeerHears = new ArrayList<>();
    cluster.node(peer).status(asPeerHears::add);
    story.letPass(10);
    assertThat(asPeerHears.getFirst().objectionToStopping(SimulatedCluster.address(peer)))
        .isPresent();
    assertThat(cluster.takenBytes(node)).isLessThan(MARK_BYTES * 10L / 7);
    SimulatedDisk disk = cluster.disks[node];
    assertThat(disk.list()).allMatch(name -> disk.writtenBytes(name) < 12 << 20);
    assertThat(disk.usedBytes()).isLessThan(mostDiskBytes);
    checkRecovery();
  }

  /** The node catches up by itself, saves everything, and can come back from its disk. */
  private void checkRecovery() {
    long round = story.view().highestRound();
    overwriteFor(Duration.ofSeconds(15));
    story.write(10);
    story.awaitCaughtUp();
    assertThat(story.view().data(node).fileRounds()).allMatch(it -> it > round);
    cluster.crash();
    cluster.restart();
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  private void overwriteFor(Duration time) {
    for (long end = cluster.nowNanos() + time.toNanos(); cluster.nowNanos() < end; ) {
      assertThat(story.commit(set(overwritten++ % KEYS))).isInstanceOf(Outcome.Committed.class);
      story.letPass(24);
    }
  }

  private static Transaction set(int number) {
    return Transaction.blind(
        List.of(new Mutation.Set(Story.key(-1 - number), new byte[VALUE_BYTES])));
  }
}
