package io.signalbox.store;

import static io.signalbox.store.SimulatedCluster.host;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.signalbox.contract.Loss;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.fakes.KnownBug;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.fakes.SimulatedMarks;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.OrderMessage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One of three voters is down, and a second restarts on a machine that has stayed up. */
class CrashMarkTest {
  private static final int DOWN = 0;
  private static final int CRASHED = 1;
  private static final int SURVIVOR = 2;

  private final Story story = new Story(3, Story.NO_CHECKPOINTS);
  private final SimulatedCluster cluster = story.cluster;

  @BeforeEach
  void write() {
    story.write(5);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "1, 0", "1, 2", "2, 0", "2, 1"})
  void theStoreServesAgainAfterEachCrash(int down, int crashed) {
    cluster.losePower(down);
    story.letPass(1000);
    for (int crash = 0; crash < 3; crash++) {
      story.write(5);
      restart(crashed);
      assertServesSoon();
    }
  }

  @Test
  void writesThatOnlyTheCrashedNodeHasAreKept() {
    writeWithoutTheSurvivor();
    loseTheOtherWitness();
    cluster.start(CRASHED);

    assertServesSoon();
  }

  @Test
  void itMayCrashAgainAtAnyMomentOfItsStart() {
    cluster.losePower(DOWN);
    for (int millis = 0; millis < 1200; millis += 37) {
      restart(CRASHED);
      story.letPass(millis);
    }

    assertServesSoon();
  }

  @Test
  void bothOfTheOthersMayCrash() {
    cluster.losePower(DOWN);
    restart(CRASHED);
    restart(SURVIVOR);

    assertServesSoon();
  }

  @Test
  void aNodeThatStoppedBeforeTheOtherDiedComesBack() {
    stopCleanly();
    story.write(5);
    cluster.losePower(DOWN);
    cluster.start(CRASHED);

    assertServesSoon();
  }

  @Test
  void aRestartedFollowerDeposesNoLeader() {
    int leader = story.leader();
    int term = story.view().order(leader).term();
    restart((leader + 1) % 3);
    assertServesSoon();

    assertThat(story.view().order(leader).term()).isEqualTo(term);
  }

  @Test
  void afterARebootItWaits() {
    cluster.losePower(DOWN);
    cluster.losePower(CRASHED);

    assertWaitsForTheThird();
  }

  @Test
  void aDiskThatWasRolledBackIsCaught() {
    SimulatedDisk old = cluster.disks[CRASHED].copy();
    writeWithoutTheSurvivor();
    loseTheOtherWitness();
    cluster.disks[CRASHED] = old;

    assertWaitsForTheThird();
  }

  @Test
  void aDiskThatWasRolledBackByOneWriteIsCaught() {
    writeWithoutTheSurvivor();
    SimulatedDisk old = cluster.disks[CRASHED].copy();
    story.write(1);
    loseTheOtherWitness();
    cluster.disks[CRASHED] = old;

    assertWaitsForTheThird();
  }

  @Test
  void aDiskThatWasSwappedForAnEmptyOneIsCaught() {
    writeWithoutTheSurvivor();
    loseTheOtherWitness();
    cluster.wipe(CRASHED);

    assertWaitsForTheThird();
  }

  /** The original's disk and mark agree, but another machine has promised more in its name. */
  @Test
  void aCloneThatHasRunMeanwhileIsCaught() {
    cluster.process(CRASHED).kill();
    runAndGoBack(new SimulatedMarks());

    assertWaitsForTheThird();
  }

  @Test
  void aMarkThatIsRestoredWithItsMachineDoesNotWorkTwice() {
    cluster.process(CRASHED).kill();
    runAndGoBack(cluster.marks[CRASHED].copy());

    assertWaitsForTheThird();
  }

  /** Nothing shows this snapshot to be one, so only the floor keeps the writes. */
  @Test
  void aSnapshotOfARunningNodeLosesNothingIfAllTheVotersAnswer() {
    SimulatedDisk disk = cluster.disks[CRASHED].copy();
    SimulatedMarks marks = cluster.marks[CRASHED].copy();
    writeWithoutTheSurvivor();
    loseTheOtherWitness();
    cluster.disks[CRASHED] = disk;
    cluster.marks[CRASHED] = marks;
    cluster.start(CRASHED);
    story.letPass(400);
    cluster.start(DOWN);

    assertThatCode(this::assertServesSoon)
        .as("no node finds writes lost")
        .doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(
      value = "It looks like a node that was only killed",
      withExceptions = KnownBug.class)
  void norIfTheOtherWitnessStaysDown() {
    SimulatedDisk disk = cluster.disks[CRASHED].copy();
    SimulatedMarks marks = cluster.marks[CRASHED].copy();
    writeWithoutTheSurvivor();
    loseTheOtherWitness();
    cluster.disks[CRASHED] = disk;
    cluster.marks[CRASHED] = marks;
    story.endClient();
    story.client = cluster.connect();

    assertWaitsForTheThird();
  }

  @Test
  void nodesThatAreAllOnOldDisksReportALoss() {
    var disks = Stream.of(cluster.disks).limit(3).map(SimulatedDisk::copy).toList();
    story.write(10);
    story.endClient();
    for (int node = 0; node < 3; node++) {
      cluster.process(node).kill();
    }
    for (int node = 0; node < 3; node++) {
      cluster.disks[node] = disks.get(node);
      cluster.start(node);
    }
    story.client = cluster.connect();
    story.awaitCaughtUp();

    long version = story.tryFreshVersion().orElseThrow();
    List<Query> scan = List.of(new Query.Scan(Loss.KEYS, 1));
    ReadResult result = story.call((store, done) -> store.read(version, scan, done));
    assertThat(((ReadResult.Found) result).pages().getFirst().rows()).isNotEmpty();
  }

  /** If it served, a copy of its sealed disk could later be redeemed at that witness. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aMarkDoesNotPassByTheOnlyWitnessOfASeal(boolean keepsTheSeal) {
    writeWithoutTheSurvivor();
    SimulatedDisk beforeTheSeal = stopCleanly();
    cluster.disks[CRASHED] = keepsTheSeal ? cluster.disks[CRASHED] : beforeTheSeal;
    loseTheOtherWitness();

    assertWaitsForTheThird();
  }

  /** Runs the node on a copy of its disk with these marks, and then puts back what it had. */
  private void runAndGoBack(SimulatedMarks others) {
    SimulatedDisk disk = cluster.disks[CRASHED].copy();
    SimulatedMarks marks = cluster.marks[CRASHED];
    cluster.marks[CRASHED] = others;
    cluster.start(CRASHED);
    story.awaitCaughtUp();
    writeWithoutTheSurvivor();
    loseTheOtherWitness();
    cluster.disks[CRASHED] = disk;
    cluster.marks[CRASHED] = marks;
  }

  /** Gives the disk as it was before its last sync. */
  private SimulatedDisk stopCleanly() {
    SimulatedDisk disk = cluster.disks[CRASHED];
    SimulatedDisk[] before = new SimulatedDisk[1];
    cluster.onSent(
        frame -> {
          if (Message.CODEC.decode(frame.duplicate()) instanceof Message.Stamped it
              && it.message() instanceof OrderMessage.AskSealToken) {
            before[0] = disk.copy();
          }
        });
    CompletableFuture<StoreNode.Stopped> stopped = new CompletableFuture<>();
    cluster.node(CRASHED).prepareToStop(stopped::complete);
    cluster.runUntil(stopped, Duration.ofSeconds(10));
    assertThat(stopped).isCompletedWithValueMatching(StoreNode.Stopped::sealed);
    cluster.process(CRASHED).kill();
    return before[0];
  }

  private void writeWithoutTheSurvivor() {
    cluster.network.isolate(host(SURVIVOR));
    story.letPass(3000);
    story.write(5);
  }

  /** The survivor restarts, so that nothing that was on its way to it arrives after all. */
  private void loseTheOtherWitness() {
    cluster.losePower(DOWN);
    cluster.process(CRASHED).kill();
    cluster.process(SURVIVOR).kill();
    cluster.network.healAll();
    story.letPass(1000);
    cluster.start(SURVIVOR);
    story.letPass(1000);
  }

  /** A process keeps what it has not synced in its own memory. */
  private void restart(int node) {
    cluster.process(node).kill();
    cluster.disks[node].losePower();
    cluster.start(node);
  }

  private void assertServesSoon() {
    story.letPass(1500);
    assertThat(story.time(() -> story.write(5))).isLessThan(Duration.ofMillis(200));
    story.assertNothingLost();
  }

  /** No number of restarts may make a mark that it then believes. */
  private void assertWaitsForTheThird() {
    for (int start = 0; start < 4; start++) {
      restart(CRASHED);
      story.letPass(3000);
      String state = story.status().describe(CRASHED);
      KnownBug.showsIn(() -> assertThat(state).contains("waiting"));
      assertThat(story.tryFreshVersion()).isEmpty();
    }
    cluster.start(DOWN);
    story.awaitCaughtUp();
    story.assertNothingLost();
  }
}
