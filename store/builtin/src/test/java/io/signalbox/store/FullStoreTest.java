package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.store.protocol.StoreTuning;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Past a high-water mark the store refuses what grows, and goes on with everything else. */
class FullStoreTest {
  private static final int MARK_BYTES = 20 << 20;
  private static final byte[] VALUE = new byte[Limits.MAX_VALUE_BYTES];

  /** The sizes on disk are those of production, divided by 64. */
  private static final StoreTuning SCALED =
      new StoreTuning(
          96, 1 << 10, 1 << 20, 4 << 20, 32 << 20, 1 << 20, 256 << 10, Long.MAX_VALUE, 8 << 20);

  @Test
  void aFullHeapRefusesGrowthAcrossARestartAndClearsByItself() {
    Story story = new Story(3, StoreTuning.DEFAULT.withHighWaterMarks(MARK_BYTES, 0));
    story.write(10);

    int taken = fill(story, () -> {});

    assertThat((long) taken * VALUE.length).isBetween(MARK_BYTES * 9L / 10, MARK_BYTES * 2L);
    assertThat(story.status().render()).contains("memory full", "it is full");
    story.assertNothingLost();
    story.cluster.crash();
    story.cluster.restart();
    story.awaitCaughtUp();
    assertThat(story.commit(set(0))).isEqualTo(Outcome.Aborted.FULL);

    for (int i = 0; i < taken; i++) {
      var clear = Transaction.blind(List.of(new Mutation.Clear(bigKey(i)))).asEssential();
      assertThat(story.commit(clear)).isInstanceOf(Outcome.Committed.class);
    }
    // Old versions hold the bytes until they expire.
    story.letPass(8000);
    story.write(10);
    story.assertNothingLost();
  }

  @Test
  void whatIsDeferrableStopsAtASecondMarkThatARestartDoesNotRaise() {
    Story story = new Story(3, StoreTuning.DEFAULT.withHighWaterMarks(MARK_BYTES, 0));
    story.write(10);
    // The leader hears of the memory by gossip, and a quicker client would pass both marks first.
    int full = fill(story, () -> story.letPass(1));

    int taken = full;
    while (story.commit(set(taken).asDeferrable()) != Outcome.Aborted.FULL) {
      assertThat(++taken).isLessThan(2 * full);
    }

    assertThat(taken).isGreaterThan(full);
    story.cluster.crash();
    story.cluster.restart();
    story.awaitCaughtUp();
    assertThat(story.commit(set(taken).asDeferrable())).isEqualTo(Outcome.Aborted.FULL);
    assertThat(story.commit(set(0).asEssential())).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void aLastResortStopsAtAThirdMark() {
    Story story = new Story(3, StoreTuning.DEFAULT.withHighWaterMarks(MARK_BYTES, 0));
    story.write(10);
    int taken = fill(story, () -> story.letPass(1));
    while (story.commit(set(taken).asDeferrable()) != Outcome.Aborted.FULL) {
      taken++;
      story.letPass(200);
    }
    int overfull = taken;
    assertThat(story.status().render()).contains("it is full").doesNotContain("new sessions");

    while (story.commit(set(taken).asLastResort()) != Outcome.Aborted.FULL) {
      assertThat(++taken).isLessThan(overfull * 5 / 4);
      story.letPass(200);
    }

    assertThat(taken).isGreaterThan(overfull);
    assertThat(story.status().render())
        .contains("WARNING: it is so full that it refuses new sessions", "signalbox tree rm");
    assertThat(story.commit(set(0).asEssential())).isInstanceOf(Outcome.Committed.class);

    for (int i = 0; i < taken / 5; i++) {
      var clear = Transaction.blind(List.of(new Mutation.Clear(bigKey(i)))).asEssential();
      assertThat(story.commit(clear)).isInstanceOf(Outcome.Committed.class);
    }
    story.letPass(8000);
    assertThat(story.status().render()).contains("it is full").doesNotContain("new sessions");
    assertThat(story.commit(set(0).asLastResort())).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void disksRefuseGrowthOnceTooFewHaveRoom() {
    Story story = new Story(3, StoreTuning.DEFAULT.withHighWaterMarks(Long.MAX_VALUE, MARK_BYTES));
    story.cluster.disks[0].setCapacityBytes(MARK_BYTES);
    story.letPass(1000);
    story.write(10);

    story.cluster.disks[1].setCapacityBytes(MARK_BYTES);
    story.letPass(1000);
    assertThat(story.commit(set(0))).isEqualTo(Outcome.Aborted.FULL);
    assertThat(story.commit(set(0).asEssential())).isInstanceOf(Outcome.Committed.class);

    story.cluster.disks[1].setCapacityBytes(Long.MAX_VALUE);
    story.letPass(1000);
    story.write(10);
    story.assertNothingLost();
  }

  /** What is only in the log at the mark needs room a second time, in the next checkpoint. */
  @ParameterizedTest
  @ValueSource(ints = {32, 96})
  void aDiskThatWasFilledToItsMarkHasRoomForItsNextCheckpoint(int megabytes) {
    Story story = withDisksOf(1, megabytes);
    for (int i = 0; story.commit(set(i)) != Outcome.Aborted.FULL; i++) {
      story.letPass(50);
    }

    overwrite(story, 1000);
  }

  @Test
  void theLogThatIsKeptForADeadNodeDoesNotFillTheDisksOfTheLiving() {
    Story story = withDisksOf(3, 24);
    story.cluster.losePower((story.leader() + 1) % 3);

    overwrite(story, 2000);
  }

  /** Something else takes the room that a large checkpoint was going to need. */
  @Test
  void aCheckpointThatDoesNotFitWaitsForDeletes() {
    Story story = new Story(1, SCALED.withCheckpointBytes(30 << 20));
    IntStream.range(0, 250).forEach(i -> story.commit(set(i)));
    SimulatedDisk disk = story.cluster.disks[0];
    disk.setCapacityBytes(disk.usedBytes() + (7 << 20));
    story.letPass(10_000);
    story.cluster.crash();
    story.cluster.restart();
    story.awaitCaughtUp();
    story.letPass(1000);
    assertThat(story.commit(set(0))).isEqualTo(Outcome.Aborted.FULL);

    for (int i = 0; i < 250; i++) {
      var clear = Transaction.blind(List.of(new Mutation.Clear(bigKey(i)))).asEssential();
      assertThat(story.commit(clear)).isInstanceOf(Outcome.Committed.class);
    }
    story.letPass(5000);
    story.write(10);
  }

  /** They add next to nothing to the log, so that alone would make no checkpoint due. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void deletesMakeRoomOnAFullDisk(int nodes) {
    Story story = withDisksOf(nodes, 32);
    int taken = 0;
    for (int round = 0; round < 5; round++) {
      for (; story.commit(set(taken)) != Outcome.Aborted.FULL; taken++) {
        story.letPass(50);
      }
      story.letPass(5000);
    }
    assertThat(story.commit(set(taken))).isEqualTo(Outcome.Aborted.FULL);

    for (int i = 0; i < taken / 2; i++) {
      var clear = Transaction.blind(List.of(new Mutation.Clear(bigKey(i)))).asEssential();
      assertThat(story.commit(clear)).isInstanceOf(Outcome.Committed.class);
    }
    story.letPass(10_000);

    assertThat(story.commit(set(0))).isInstanceOf(Outcome.Committed.class);
  }

  /** The store goes on growing, since the other two have room. */
  @Test
  void aNodeWithASmallerDiskFallsBehindAndCatchesUpWhenItHasRoom() {
    Story story = new Story(3, SCALED);
    story.cluster.disks[2].setCapacityBytes(20 << 20);
    for (int i = 0; i < 300; i++) {
      assertThat(story.commit(set(i))).isInstanceOf(Outcome.Committed.class);
      story.letPass(50);
    }
    story.write(10);
    assertThat(story.status().health()).isEqualTo(StoreStatus.Health.FRAGILE);

    story.cluster.disks[2].setCapacityBytes(Long.MAX_VALUE);
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  /** It has no room to log the deletes. */
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "60, false"})
  void orOnceWhatIsLeftFitsOnIt(int kept, boolean restarts) {
    Story story = overfillOneDiskAndDelete(20, kept, restarts);
    overwrite(story, 1000);

    checkThatItStandsIn(story);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evenIfThatDiskIsSmallerThanTheReserve(boolean restarts) {
    Story story = overfillOneDiskAndDelete(7, 5, restarts);
    overwrite(story, 100);
    story.letPass(20_000);

    checkThatItStandsIn(story);
  }

  /** Sections stay in the log until the node has applied some seconds more than them. */
  @Test
  void aNodeWhoseDiskWasFilledByAFewSecondsOfOverwritesCatchesUpAfterThem() {
    Story story = overfillOneDiskAndDelete(7, 5, true);
    overwrite(story, 1000);

    checkThatItStandsIn(story);
  }

  private static Story overfillOneDiskAndDelete(int megabytes, int kept, boolean restarts) {
    Story story = new Story(3, SCALED);
    story.cluster.disks[2].setCapacityBytes((long) megabytes << 20);
    for (int i = 0; i < 300; i++) {
      assertThat(story.commit(set(i))).isInstanceOf(Outcome.Committed.class);
      story.letPass(50);
    }
    story.write(10);
    story.letPass(20_000);
    assertThat(story.status().describe(2)).contains("waiting for room");
    if (restarts) {
      story.cluster.losePower(2);
      story.cluster.start(2);
    }

    for (int i = kept; i < 300; i++) {
      story.commit(Transaction.blind(List.of(new Mutation.Clear(bigKey(i)))).asEssential());
    }
    return story;
  }

  private static void checkThatItStandsIn(Story story) {
    story.awaitCaughtUp();
    story.cluster.losePower(0);
    story.letPass(2000);
    overwrite(story, 10);
    story.assertNothingLost();
  }

  private static Story withDisksOf(int nodes, int megabytes) {
    Story story = new Story(nodes, SCALED);
    IntStream.range(0, nodes)
        .forEach(node -> story.cluster.disks[node].setCapacityBytes((long) megabytes << 20));
    return story;
  }

  /** Like heartbeats, these add nothing but log. */
  private static void overwrite(Story story, int times) {
    var set = Transaction.blind(List.of(new Mutation.Set(Story.key(-1), new byte[20_000])));
    for (int i = 0; i < times; i++) {
      assertThat(story.commit(set.asEssential())).isInstanceOf(Outcome.Committed.class);
      story.letPass(20);
    }
  }

  private static int fill(Story story, Runnable betweenWrites) {
    int taken = 0;
    for (; story.commit(set(taken)) != Outcome.Aborted.FULL; taken++) {
      assertThat(taken).isLessThan(1000);
      betweenWrites.run();
    }
    return taken;
  }

  private static Transaction set(int number) {
    return Transaction.blind(List.of(new Mutation.Set(bigKey(number), VALUE)));
  }

  private static Key bigKey(int number) {
    return Story.key(1_000_000 + number);
  }
}
