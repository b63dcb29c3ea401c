package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.KnownBug;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.runtime.Disk;
import io.signalbox.runtime.DiskException;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.protocol.StoreTuning;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node whose own files show that it has lost writes says so, and destroys no only copy. */
class DamagedDiskTest {
  /** The logs are trimmed as soon as a checkpoint allows, which makes that the only copy. */
  private static final StoreTuning NO_ROOM = StoreTuning.small(1 << 10, 1 << 10, 0);

  /** Ways to lose the end of an order log, all of which leave one that looks sound. */
  enum Loss {
    HALF_A_FILE,
    NEWEST_FILE,
    ALL_FILES;

    void happenTo(SimulatedDisk disk) {
      String last = inUse(disk, "order").getLast();
      if (this == HALF_A_FILE) {
        disk.open(last).truncate(disk.writtenBytes(last) / 2);
      }
      disk.list().stream()
          .filter(it -> it.startsWith("order.log"))
          .filter(it -> this == ALL_FILES || (this == NEWEST_FILE && it.compareTo(last) >= 0))
          .forEach(disk::delete);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aLoneNodeWhoseOrderLogHasLostItsEndStopsAndChangesNothing(Loss loss) {
    Story story = crashedAfterWriting(1, 100);
    SimulatedDisk disk = story.cluster.disks[0];
    loss.happenTo(disk);
    Map<String, ByteBuffer> before = contents(disk, "");

    assertStops(story, "order.log.* is corrupt: it ends at round");
    assertThat(contents(disk, "")).isEqualTo(before);
  }

  @Test
  void soDoesOneThatWasKilledAndHasLostOnlyItsLastWrite() {
    Story story = withoutItsLastWrite(cluster -> cluster.process(0).kill());

    assertStops(story, "order.log.* is corrupt: it ends at round");
  }

  @Test
  @ExpectedToFail(
      value = "A power failure also loses the note of how far the log had come",
      withExceptions = KnownBug.class)
  void soDoesOneThatHasLostOnlyItsLastMoment() {
    assertStops(
        withoutItsLastWrite(SimulatedCluster::crash), "order.log.* is corrupt: it ends at round");
  }

  @Test
  void oneWhoseDiskForgetsItsLastSyncInAPowerFailureServesAllThatCameBefore() {
    Story story = withoutItsLastWrite(SimulatedCluster::crash);
    story.cluster.start(0);
    story.awaitCaughtUp();

    var pages = ((ReadResult.Found) story.readAll(story.tryFreshVersion().orElseThrow())).pages();
    assertThat(pages.subList(0, pages.size() - 1)).allMatch(page -> page.value() != null);
  }

  @Test
  void anOperatorWhoDeletesTheFileLetsItGoOnForGood() {
    Story story = idleAfterWriting(1, 100);
    story.endClient();
    story.cluster.process(0).kill();
    Loss.HALF_A_FILE.happenTo(story.cluster.disks[0]);
    story.cluster.disks[0].delete("committed");

    for (int start = 0; start < 2; start++) {
      story.cluster.start(0);
      story.letPass(500);
      story.cluster.process(0).kill();
    }
    story.cluster.start(0);
    story.awaitCaughtUp();
  }

  @Test
  void evenIfThePowerFailsBeforeItsNextWrite() {
    Story story = idleAfterWriting(1, 100);
    story.cluster.process(0).kill();
    SimulatedDisk disk = story.cluster.disks[0];
    // As if every file but the lock had been put back from an old copy.
    disk.note(Long.MAX_VALUE - 1);
    disk.note(Long.MAX_VALUE);
    assertStops(story, "the file 'lock' shows");
    disk.delete("committed");
    story.cluster.start(0);
    story.letPass(2000);

    story.cluster.crash();
    story.cluster.start(0);

    story.awaitCaughtUp();
  }

  private static Story withoutItsLastWrite(Consumer<SimulatedCluster> end) {
    Story story = idleAfterWriting(1, 100);
    SimulatedDisk disk = story.cluster.disks[0];
    String last = inUse(disk, "order").getLast();
    int bytes = disk.writtenBytes(last);
    story.write(1);
    end.accept(story.cluster);
    disk.open(last).truncate(bytes);
    return story;
  }

  /**
   * If the power fails now, the first must serve, and the second has lost an acknowledged write.
   */
  @Test
  void butThatDiskIsTheVeryOneThatACrashLeavesJustBeforeTheSync() {
    Story torn = idleAfterWriting(1, 100);
    torn.cluster.loops(0).get("store-sync-order").stall(Duration.ofDays(1));
    var write = Transaction.blind(List.of(new Mutation.Set(Story.key(-1), new byte[1])));
    torn.client.loop().execute(() -> torn.client.store().commit(write, _ -> {}));
    torn.letPass(10);

    Story cut = idleAfterWriting(1, 100);
    SimulatedDisk disk = cut.cluster.disks[0];
    String last = inUse(disk, "order").getLast();
    int bytes = disk.writtenBytes(last);
    assertThat(cut.commit(write)).isInstanceOf(Outcome.Committed.class);
    disk.open(last).truncate(bytes);

    assertThat(contents(disk, "")).isEqualTo(contents(torn.cluster.disks[0], ""));
  }

  @ParameterizedTest
  @EnumSource
  void votersWhoseOrderLogsHaveAllLostTheirEndsWaitForTheOperator(Loss loss) {
    Story story = crashedAfterWriting(3, 1100);
    for (int node = 0; node < 3; node++) {
      loss.happenTo(story.cluster.disks[node]);
    }
    story.cluster.restart();

    assertThat(story.tryFreshVersion()).isEmpty();
    assertThat(story.status().render()).contains("most replicas have lost their logs");
  }

  /** As on a disk of version 0.2, nothing says how far the order log had come. */
  @Test
  void aStoreThatHasSectionsIsNotNew() {
    Story story = crashedAfterWriting(1, 100);
    story.cluster.disks[0].delete("committed");
    Loss.ALL_FILES.happenTo(story.cluster.disks[0]);
    story.cluster.restart();

    assertThat(story.tryFreshVersion()).isEmpty();
  }

  /** The order log is read first, and its election used to write to it meanwhile. */
  @ParameterizedTest
  @CsvSource({"partition-3, store-shard-", "sections.log, store-sync-sections"})
  void aLoneNodeChangesNothingHoweverLateItFindsTheDamage(String file, String slowLoops) {
    Story story = new Story(1, file.equals("partition-3") ? NO_ROOM : Story.NO_CHECKPOINTS);
    story.write(200);
    story.letPass(2000);
    story.cluster.crash();
    SimulatedDisk disk = story.cluster.disks[0];
    flip(
        disk,
        disk.list().stream().filter(it -> it.startsWith(file)).sorted().toList().getFirst(),
        40);
    Map<String, ByteBuffer> before = contents(disk, "");

    story.cluster.start(0);
    var loops = story.cluster.loops(0);
    story.cluster.simulation.runUntil(
        () -> loops.containsKey("store-reads"), Duration.ofSeconds(2));
    loops.keySet().stream()
        .filter(name -> name.startsWith(slowLoops))
        .forEach(name -> loops.get(name).stall(Duration.ofSeconds(2)));

    assertThatThrownBy(() -> story.letPass(5000)).isInstanceOf(DiskException.class);
    assertThat(contents(disk, "")).isEqualTo(before);
  }

  @Test
  void aLoneNodeKeepsADamagedCheckpointAndServesOnceThatIsMended() {
    Story story = new Story(1, NO_ROOM);
    story.write(200);
    story.letPass(2000);
    story.cluster.crash();
    SimulatedDisk disk = story.cluster.disks[0];
    flip(disk, "partition-3", 40);

    assertStops(story, "partition-3 is corrupt");
    assertStops(story, "partition-3 is corrupt");
    flip(disk, "partition-3", 40);
    story.cluster.restart();
    story.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aCheckpointThatIsDamagedOnEveryNodeIsWrittenAgainFromMemory(int nodes) {
    Story story = new Story(nodes, NO_ROOM);
    story.write(200);
    story.letPass(2000);
    goOnWithoutCheckpoints(story, nodes);
    for (int node = 0; node < nodes; node++) {
      flip(story.cluster.disks[node], "partition-3", 40);
    }
    story.letPass(30_000);

    story.cluster.crash();
    story.cluster.restart();
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  /** The segments are so large that the damage is in those that are still being written. */
  @ParameterizedTest
  @CsvSource({"1, order", "1, sections", "3, order", "3, sections"})
  void aLogThatIsDamagedOnEveryNodeIsReplacedByACheckpoint(int nodes, String log) {
    for (int segmentBytes : List.of(4 << 10, 16 << 20)) {
      Story story =
          new Story(
              nodes,
              new StoreTuning(12, 1 << 10, segmentBytes, 1L << 40, 1 << 30, 0, 512, 1L << 40, 0));
      story.write(200);
      story.letPass(2000);
      for (int node = 0; node < nodes; node++) {
        story.cluster.disks[node].flipBit(log + ".log.000000000001", 40);
      }
      story.letPass(30_000);
      story.write(10);

      story.cluster.crash();
      story.cluster.restart();
      story.awaitCaughtUp();
      story.assertNothingLost();
    }
  }

  @Test
  void soundLogsCallForNoCheckpoint() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    for (int second = 0; second < 90; second++) {
      story.write(2);
      story.letPass(1000);
      if (second == 20) {
        story.cluster.crash();
        story.cluster.restart();
        story.awaitCaughtUp();
      }
    }

    assertThat(story.view().reports().values()).allMatch(it -> it.data().hasNoCheckpoint());
  }

  @Test
  void anIdleStoreDependsOnNoFileForMuchMoreThanAnHour() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    story.write(200);
    story.letPass(2000);
    for (int node = 0; node < 3; node++) {
      SimulatedDisk disk = story.cluster.disks[node];
      disk.list().stream()
          .filter(name -> name.endsWith(".log.000000000001") || name.equals("identity"))
          .forEach(name -> flip(disk, name, 40));
    }
    story.letPass(65 * 60_000);

    story.cluster.crash();
    story.cluster.restart();
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  private static void goOnWithoutCheckpoints(Story story, int nodes) {
    story.cluster.crash();
    for (int node = 0; node < nodes; node++) {
      story.cluster.start(node, story.cluster.seeds, Story.NO_CHECKPOINTS);
    }
    story.awaitCaughtUp();
  }

  /** Only the order log can tell it from a write that a crash has torn. */
  @Test
  void aLoneNodeDoesNotCutOffItsLastSectionIfThatIsDamaged() {
    Story story = idleAfterWriting(1, 100);
    SimulatedDisk disk = story.cluster.disks[0];
    String last = inUse(disk, "sections").getLast();
    // Before the crash, which may leave padding after the last record.
    int offset = disk.writtenBytes(last) - 3;
    story.cluster.crash();
    flip(disk, last, offset);
    Map<String, ByteBuffer> before = contents(disk, "sections");

    assertStops(story, "sections.log.* is corrupt");
    assertThat(contents(disk, "sections")).isEqualTo(before);
    flip(disk, last, offset);
    story.cluster.restart();
    story.assertNothingLost();
  }

  @Test
  void aMemberThatHasNeitherAVoteNorDataIsNoReasonToDropAnOrderLog() {
    Story story = new Story(1, Story.NO_CHECKPOINTS);
    story.cluster.add();
    story.letPass(3000);
    story.write(50);
    story.cluster.crash();
    SimulatedDisk disk = story.cluster.disks[0];
    String first = inUse(disk, "order").getFirst();
    flip(disk, first, 40);

    assertStops(story, first + " is corrupt");
    flip(disk, first, 40);
    story.cluster.restart();
    story.assertNothingLost();
  }

  @Test
  void aDamagedOrderLogIsKeptUntilAPeerHasReplacedIt() {
    Story story = crashedAfterWriting(3, 100);
    SimulatedDisk disk = story.cluster.disks[0];
    String first = inUse(disk, "order").getFirst();
    flip(disk, first, 40);
    story.cluster.start(0);
    story.cluster.start(1);
    story.letPass(2000);
    assertThat(disk.list()).contains("damaged-" + first);

    story.cluster.start(2);
    story.awaitCaughtUp();
    assertThat(disk.list()).noneMatch(it -> it.startsWith("damaged-"));
    story.assertNothingLost();
  }

  @Test
  void aDamagedOrderLogIsKeptForGoodIfItsNodeJoinsByForce() {
    Story story = crashedAfterWriting(3, 100);
    for (int node = 0; node < 2; node++) {
      SimulatedDisk disk = story.cluster.disks[node];
      flip(disk, inUse(disk, "order").getFirst(), 40);
    }
    SimulatedDisk disk = story.cluster.disks[0];
    Map<String, ByteBuffer> damaged = contents(disk, "order");
    story.cluster.restart();
    story.letPass(2000);
    story.forceRejoin();
    story.awaitCaughtUp();
    story.write(5);

    story.cluster.losePower(0);
    flip(disk, inUse(disk, "order").getFirst(), 40);
    story.cluster.start(0);
    story.awaitCaughtUp();
    story.letPass(1000);
    assertThat(contents(disk, "kept-").values()).containsExactlyElementsOf(damaged.values());
  }

  @Test
  void filesOfOthersAreLeftAloneOnANewDiskAndOnAUsedOne() {
    Story story = new Story(1, SimulatedCluster.TINY);
    story.cluster.crash();
    story.cluster.wipe(0);
    List<String> others = List.of(".keep", "notes.draft", "order.log.000000000001.bak");
    others.forEach(name -> BlockFile.write(story.cluster.disks[0], name, List.of()));
    story.cluster.restart();
    story.awaitCaughtUp();
    story.client = story.cluster.connect();
    story.write(5);

    story.cluster.crash();
    story.cluster.restart();
    story.assertNothingLost();
    assertThat(story.cluster.disks[0].list()).containsAll(others);
  }

  private static Story crashedAfterWriting(int nodes, int idleMillis) {
    Story story = idleAfterWriting(nodes, idleMillis);
    story.cluster.crash();
    return story;
  }

  private static Story idleAfterWriting(int nodes, int idleMillis) {
    StoreTuning tuning = StoreTuning.small(1 << 10, 1 << 20, 1 << 20).withCheckpointBytes(1L << 40);
    Story story = new Story(nodes, tuning);
    story.write(300);
    story.letPass(idleMillis);
    return story;
  }

  private static void assertStops(Story story, String message) {
    KnownBug.showsIn(
        () ->
            assertThatThrownBy(
                    () -> {
                      story.cluster.restart();
                      story.letPass(5000);
                    })
                .isInstanceOf(DiskException.class)
                .hasMessageContaining(message));
    story.cluster.crash();
  }

  private static List<String> inUse(SimulatedDisk disk, String log) {
    return disk.list().stream()
        .filter(it -> it.matches(log + "\\.log\\.\\d+") && disk.writtenBytes(it) > 200)
        .toList();
  }

  /** Always the same bit, so that a second time mends it. */
  private static void flip(SimulatedDisk disk, String name, int offset) {
    Disk.File file = disk.open(name);
    ByteBuffer bytes = file.read(0, (int) file.size());
    file.truncate(0);
    file.append(bytes.put(offset, (byte) (bytes.get(offset) ^ 1)));
    file.truncate(file.size());
  }

  private static Map<String, ByteBuffer> contents(SimulatedDisk disk, String prefix) {
    Map<String, ByteBuffer> contents = new TreeMap<>();
    disk.list().stream()
        .filter(name -> name.startsWith(prefix) && !name.endsWith(".draft"))
        .forEach(name -> contents.put(name, disk.open(name).read(0, (int) disk.open(name).size())));
    return contents;
  }
}
