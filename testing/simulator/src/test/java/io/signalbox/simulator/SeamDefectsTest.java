package io.signalbox.simulator;

import static io.signalbox.history.check.Promise.ACCESS;
import static io.signalbox.history.check.Promise.ATOMIC;
import static io.signalbox.history.check.Promise.DURABLE;
import static io.signalbox.history.check.Promise.EVENT_FIRST;
import static io.signalbox.history.check.Promise.FINAL;
import static io.signalbox.history.check.Promise.FRESH;
import static io.signalbox.history.check.Promise.LOCK_EXCLUSION;
import static io.signalbox.history.check.Promise.NO_EARLY_EXPIRY;
import static io.signalbox.history.check.Promise.ORDERED;
import static io.signalbox.history.check.Promise.PROMPT_CLEANUP;
import static io.signalbox.history.check.Promise.RESUMABLE;
import static io.signalbox.history.check.Promise.SEQUENTIAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.history.check.Promise;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * The simulator can fail, for each promise. These defects are planted in the store's contract and
 * on the wire, so they outlast any rewrite of the servers: see defects/README.md.
 */
@Execution(ExecutionMode.CONCURRENT)
class SeamDefectsTest {
  /** Most are caught by the first, and the rarest by about one in six. */
  private static final int MAX_SEEDS = 100;

  @Test
  void aWriterMissesANewWatcher() {
    assertBreaks(StoreDefects.missesConflictsIn("DCN"), EVENT_FIRST);
  }

  @Test
  void aWriterMissesANewPersistentWatch() {
    assertBreaks(StoreDefects.missesConflictsIn("WPRv~"), EVENT_FIRST);
  }

  @Test
  void aWriteMissesAChangeToItsSession() {
    assertBreaks(StoreDefects.missesConflictsIn("s"), DURABLE, ORDERED);
  }

  @Test
  void aWriteMissesAChangeToItsNode() {
    assertBreaks(StoreDefects.missesConflictsIn("n"), SEQUENTIAL, ATOMIC, ACCESS);
  }

  @Test
  void aPipelinedWriteDoesNotDependOnTheOneBefore() {
    assertBreaks(StoreDefects.ignoresPredecessors(), ORDERED);
  }

  @Test
  void aVersionLeavesOutTheSetsThatRacedIt() {
    assertBreaks(StoreDefects.countsNothing(), ATOMIC);
  }

  @Test
  void theCountOfNodesIsNotKept() {
    assertBreaks(StoreDefects.losesWritesIn("#"), ATOMIC);
  }

  @Test
  void anEmptiedContainerIsNotNoted() {
    assertBreaks(StoreDefects.losesWritesIn("r"), PROMPT_CLEANUP);
  }

  @Test
  void aSessionForgetsWhatItOwns() {
    assertBreaks(StoreDefects.losesWritesIn("o"), PROMPT_CLEANUP);
  }

  @Test
  void aSessionLeavesItsWatches() {
    assertBreaks(StoreDefects.losesClearsIn("DC"), PROMPT_CLEANUP);
  }

  @Test
  void aSessionsLogIsNotKept() {
    assertBreaks(StoreDefects.losesWritesIn("l"), RESUMABLE);
  }

  @Test
  void aWatchsHistoryIsNotKept() {
    assertBreaks(StoreDefects.losesWritesIn("HJKL"), RESUMABLE);
  }

  @Test
  void aLoopPassesOverSomeOfItsFeed() {
    assertBreaks(StoreDefects.losesEntriesOfTails(), EVENT_FIRST);
  }

  @Test
  void aReplyOvertakesEvents() {
    assertBreaks(DefectiveLine.on(WireDefects.ReplyOvertakesEvents::new), EVENT_FIRST);
  }

  @Test
  void eventsComeBackwards() {
    assertBreaks(DefectiveLine.on(WireDefects.EventsComeBackwards::new), ORDERED);
  }

  @Test
  void eventsComeTwice() {
    assertBreaks(DefectiveLine.on(WireDefects.EventsComeTwice::new), ORDERED);
  }

  @Test
  void aReconnectLosesAnEvent() {
    assertBreaks(DefectiveLine.on(WireDefects.ReconnectLosesAnEvent::new), RESUMABLE);
  }

  @Test
  void aSetRunsTwice() {
    assertBreaks(DefectiveLine.on(WireDefects.SetsRunTwice::new), DURABLE);
  }

  @Test
  void aMultiKeepsItsFirstStep() {
    assertBreaks(DefectiveLine.on(WireDefects.MultiKeepsItsFirstStep::new), ATOMIC);
  }

  @Test
  void aclsAreIgnored() {
    assertBreaks(DefectiveLine.on(WireDefects.AclsAreIgnored::new), ACCESS);
  }

  @Test
  void readsAreCached() {
    assertBreaks(DefectiveLine.on(WireDefects.ReadsAreCached::new), FRESH);
  }

  @Test
  void pingsAreAnsweredWithoutALease() {
    assertBreaks(DefectiveLine.on(WireDefects.PingsAreAnsweredWithoutALease::new), NO_EARLY_EXPIRY);
  }

  @Test
  void anExpiredSessionIsWelcomed() {
    assertBreaks(
        DefectiveLine.on(WireDefects.ExpiredSessionsAreWelcomed::new), FINAL, LOCK_EXCLUSION);
  }

  private static void assertBreaks(Seams defect, Promise... promises) {
    Set<String> unbroken = new TreeSet<>(Arrays.stream(promises).map(Promise::toString).toList());
    var seeds = LongStream.iterate(1, seed -> seed + 1).filter(SeamDefectsTest::isQuick).iterator();
    for (int i = 0; i < MAX_SEEDS && !unbroken.isEmpty(); i++) {
      Run.of(seeds.nextLong(), defect).failures().forEach(it -> unbroken.remove(it.invariant()));
    }
    assertThat(unbroken).as("promises that none of %d seeds broke", MAX_SEEDS).isEmpty();
  }

  /** It runs on the model store. */
  private static boolean isQuick(long seed) {
    return World.of(seed, Duration.ofSeconds(6)).shape().storeNodes() == 0;
  }
}
