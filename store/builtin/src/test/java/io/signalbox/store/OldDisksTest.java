package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Loss;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.fakes.SimulatedDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store reports a loss if most of its voters may have had more than any has now. */
class OldDisksTest {
  private static final int[] ALL = {0, 1, 2};

  private final Story story = new Story(3, Story.NO_CHECKPOINTS);
  private final SimulatedCluster cluster = story.cluster;
  private List<SimulatedDisk> copies = List.of();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesUnderAllNodesAreOneLoss(boolean reboots) {
    copyAndWrite();
    putBack(reboots, ALL);
    start(ALL);
    assertThat(losses()).isOne();

    reboot(ALL);
    start(ALL);
    assertThat(losses()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soAreCopiesUnderTwoIfTheThirdMissedTheirWrites(boolean reboots) {
    reboot(2);
    story.letPass(2000);
    copyAndWrite();
    putBack(reboots, 0, 1);
    start(0, 1);
    story.letPass(3000);
    assertThat(story.tryFreshVersion()).isEmpty();

    start(2);
    assertThat(losses()).isOne();
  }

  @Test
  void nothingIsLostIfTheThirdHasAllThatTheirMarksName() {
    copyAndWrite();
    putBack(false, 0);
    story.letPass(1000);
    putBack(false, 1);
    reboot(2);
    start(ALL);

    assertThat(losses()).isZero();
    story.assertNothingLost();
  }

  @Test
  void anOldDiskBesideAnEmptyOneIsALossToo() {
    reboot(2);
    story.letPass(2000);
    copyAndWrite();
    putBack(false, 0);
    reboot(1);
    cluster.wipe(1);
    start(ALL);

    assertThat(losses()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noCrashDuringTheStartHidesIt(boolean reboots) {
    for (int millis = 0; millis < 900; millis += 23) {
      int before = losses();
      copyAndWrite();
      putBack(reboots, ALL);
      start(ALL);
      story.letPass(millis);
      int[] crashed = IntStream.rangeClosed(0, millis % 3).toArray();
      IntStream.of(crashed).forEach(node -> cluster.process(node).kill());
      start(crashed);

      assertThat(losses()).as("after %d ms", millis).isGreaterThan(before);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneNodeMayMoveByCopyWhileAllAreDown(int moved) {
    story.write(10);
    reboot(ALL);
    cluster.marks[moved].noteCopiedDisk();
    start(ALL);

    assertThat(losses()).isZero();
    story.assertNothingLost();
  }

  @Test
  void allMayMoveByCopyInTurn() {
    for (int node : ALL) {
      story.write(10);
      reboot(node);
      cluster.marks[node].noteCopiedDisk();
      start(node);
      assertThat(losses()).isZero();
    }
    reboot(ALL);
    start(ALL);

    assertThat(losses()).isZero();
    story.assertNothingLost();
  }

  private void copyAndWrite() {
    story.write(5);
    story.letPass(300);
    copies = IntStream.of(ALL).mapToObj(node -> cluster.disks[node].copy()).toList();
    story.write(10);
  }

  private void putBack(boolean reboots, int... nodes) {
    for (int node : nodes) {
      cluster.process(node).kill();
      if (reboots) {
        reboot(node);
      }
      cluster.disks[node] = copies.get(node);
      cluster.marks[node].noteCopiedDisk();
    }
  }

  private void reboot(int... nodes) {
    IntStream.of(nodes).forEach(cluster::losePower);
  }

  private void start(int... nodes) {
    story.endClient();
    IntStream.of(nodes).forEach(cluster::start);
    story.client = cluster.connect();
  }

  private int losses() {
    story.awaitCaughtUp();
    story.letPass(1000);
    long version = story.tryFreshVersion().orElseThrow();
    List<Query> scan = List.of(new Query.Scan(Loss.KEYS, 1000));
    ReadResult result = story.call((store, done) -> store.read(version, scan, done));
    return ((ReadResult.Found) result).pages().getFirst().rows().size();
  }
}
