package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Loss;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Restart;
import io.signalbox.contract.Row;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a store of one node tells its users when it starts on a copy of its disk. */
class LoneOldDiskTest {
  private final Story story = new Story(1, Story.NO_CHECKPOINTS);
  private final SimulatedCluster cluster = story.cluster;
  private long kept;
  private long last;

  @Test
  void itReportsALossIfItsMachineRemembersMore() {
    startOnACopy(3, () -> {});

    assertThat(scan(Loss.KEYS))
        .singleElement()
        .satisfies(
            row ->
                assertThat(Loss.namedBy(row.key()).orElseThrow().keptVersion())
                    .isBetween(kept, last - 1));
  }

  @Test
  void orIfItsFilesAreCopiesOfWhichItsMachineKnowsNothing() {
    startOnACopy(
        3,
        () -> {
          cluster.losePower(0);
          cluster.marks[0].noteCopiedDisk();
        });

    assertThat(scan(Loss.KEYS)).hasSize(1);
  }

  @Test
  void otherwiseItSaysWhereTheDiskEnded() {
    startOnACopy(3, () -> cluster.losePower(0));

    assertThat(scan(Loss.KEYS)).isEmpty();
    assertThat(scan(Restart.KEYS))
        .singleElement()
        .satisfies(
            row ->
                assertThat(Restart.signedBy(row).orElseThrow().lastVersion())
                    .isBetween(kept, last - 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void aKillJustAfterItsStartDoesNotHideTheLoss(int syncs) {
    putBackACopy(3, () -> {});
    AtomicInteger count = new AtomicInteger();
    cluster.disks[0].onSync(count::incrementAndGet);
    cluster.start(0);
    cluster.simulation.runUntil(() -> count.get() >= syncs, Duration.ofSeconds(5));
    cluster.process(0).kill();
    start();

    assertThat(scan(Loss.KEYS)).isNotEmpty();
  }

  @Test
  void aCrashIsNoLoss() {
    for (int crashes = 0; crashes < 10; crashes++) {
      story.write(3);
      cluster.process(0).kill();
      cluster.start(0);
      story.awaitCaughtUp();
    }

    assertThat(scan(Loss.KEYS)).isEmpty();
    assertThat(scan(Restart.KEYS)).hasSize(7);
  }

  private void startOnACopy(int lostWrites, Runnable meanwhile) {
    putBackACopy(lostWrites, meanwhile);
    start();
  }

  private void putBackACopy(int lostWrites, Runnable meanwhile) {
    story.write(5);
    kept = story.tryFreshVersion().orElseThrow();
    var copy = cluster.disks[0].copy();
    story.write(lostWrites);
    last = story.tryFreshVersion().orElseThrow();
    story.endClient();
    cluster.process(0).kill();
    meanwhile.run();
    cluster.disks[0] = copy;
  }

  private void start() {
    cluster.start(0);
    story.client = cluster.connect();
    story.awaitCaughtUp();
  }

  private List<Row> scan(Range keys) {
    long version = story.tryFreshVersion().orElseThrow();
    List<Query> scan = List.of(new Query.Scan(keys, 100));
    ReadResult result = story.call((store, done) -> store.read(version, scan, done));
    return ((ReadResult.Found) result).pages().getFirst().rows();
  }
}
