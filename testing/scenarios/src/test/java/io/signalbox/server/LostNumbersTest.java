package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.setAcl;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Outcome;
import io.signalbox.data.snapshot.BackupNote;
import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.recovery.Branching;
import io.signalbox.server.recovery.CounterJump;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.Failover;
import io.signalbox.server.schema.cluster.Margin;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.schema.nodes.SequentialName;
import io.signalbox.server.tree.PutBack;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No name and no version of lost history is given out again. */
class LostNumbersTest {
  private Rig rig = new Rig(1, 1);

  @Test
  void aWriteThatNamesALostVersionFailsButOneThatNamesAKeptOneSucceeds() {
    OldDisk disk = diskWithJobs();
    int lost = rig.connect(0).call(set("/jobs", "lost")).stat().getVersion();
    rig.server(0).kill();
    Client client = rig.connect(disk.forceAndServe());

    int next = client.call(set("/jobs", "new", 0)).stat().getVersion();

    assertThat(client.call(set("/jobs", "stale", lost)).error()).isEqualTo(ErrorCode.BAD_VERSION);
    assertThat(client.call(set("/jobs", "newer")).stat().getVersion()).isEqualTo(next + 1);
  }

  @Test
  void theVersionsOfAnAclAndOfChildrenGoOnAboveTheLostOnes() {
    OldDisk disk = diskWithJobs();
    Client old = rig.connect(0);
    old.must(create("/jobs/", SEQUENTIAL), setAcl("/jobs"));
    Stat lost = old.call(exists("/jobs", false)).stat();
    rig.server(0).kill();
    Client client = rig.connect(disk.forceAndServe());

    Stat next = client.call(setAcl("/jobs")).stat();

    assertThat(next.getAversion()).isGreaterThan(lost.getAversion());
    assertThat(next.getCversion()).isGreaterThan(lost.getCversion());
    assertThat(client.call(exists("/jobs", false)).stat()).isEqualTo(next);
    assertThat(client.call(setAcl("/jobs")).stat().getAversion()).isEqualTo(next.getAversion() + 1);
  }

  @Test
  void noForceTakesANamePastAnIntOrSkipsLessUnderOtherParents() {
    rig.connect(0).must(create("/high", PERSISTENT));
    raiseCounter(rig, "/high", Integer.MAX_VALUE - 500_000);
    long last = Integer.MAX_VALUE - 500_000;
    for (int server = 0; server < 3; ) {
      OldDisk disk = new OldDisk(rig);
      rig.server(server).kill();
      server = disk.forceAndServe();
      Client client = rig.connect(server);
      long next = SequentialName.of(client.call(create("/high/", SEQUENTIAL)).path()).number();

      assertThat(next).isBetween(last + 50_000, (long) Integer.MAX_VALUE);
      assertThat(client.call(create("/", SEQUENTIAL)).path())
          .isGreaterThan("/%010d".formatted(server * 1_000_000));
      last = next;
    }
  }

  static void raiseCounter(Rig rig, String path, long counter) {
    var store = ChangeStreamTest.blockingStore(rig, rig.clientLoop);
    var quotas = store.newQuotaCache();
    List<PutBack> raise = List.of(PutBack.raising(path, counter));
    assertThat(
            store.tryToCommit(
                store.look(ReadView::version),
                List.of(view -> PutBack.transaction(raise, Author.REAPER, 0, view, quotas))))
        .hasOnlyElementsOfType(Outcome.Committed.class);
  }

  /** Under every parent. */
  static void skipNames(Rig rig, long names) {
    Timeline tree =
        ChangeStreamTest.blockingStore(rig, rig.clientLoop).look(Timeline::in).orElseThrow();
    rig.commit(tree.with(tree.nameOffsets().skipping(names, NameOffsets.EVERY_PARENT))::write);
    rig.runFor(Duration.ofSeconds(1));
  }

  /** Marks the store as if it had lost a history of 1,000 versions just now. */
  static void noteALoss(Rig rig) {
    noteALoss(rig, 1000);
  }

  static void noteALoss(Rig rig, long versions) {
    Timeline tree =
        ChangeStreamTest.blockingStore(rig, rig.clientLoop).look(Timeline::in).orElseThrow();
    var forks =
        tree.forked(rig.store.newestVersion(), Timeline.Cause.LOSS, 1, versions, Instant.EPOCH)
            .forks();
    rig.commit(
        new Timeline(tree.tree(), tree.branch(), tree.year(), 0, forks, tree.nameOffsets())::write);
  }

  @Test
  @ExpectedToFail(
      value = "A margin for any storm would use up all names in four hours",
      withExceptions = KnownBug.class)
  void evenTenMinutesAtTheTopRateAreCleared() {
    KnownBug.showsIn(
        () -> assertThat(Margin.over(Duration.ofMinutes(10))).isGreaterThan(600L * 150_000));
  }

  @Test
  @ExpectedToFail(
      value = "The backup cannot know how many there were",
      withExceptions = KnownBug.class)
  void aRestoreClearsTwoForcesOfWhichItKnowsNothing() {
    Instant backedUp = Instant.EPOCH.plus(rig.now());
    for (int server = 0; server < 2; ) {
      OldDisk disk = new OldDisk(rig);
      rig.server(server).kill();
      rig.runFor(Duration.ofMinutes(7));
      server = disk.forceAndServe();
    }

    KnownBug.showsIn(
        () ->
            assertThat(
                    CounterJump.over(0, Duration.between(backedUp, Instant.EPOCH.plus(rig.now())))
                        .counterMargin())
                .isGreaterThan(timeline().namesSkipped()));
  }

  @Test
  void aNewNodeCountsFromZero() {
    OldDisk disk = diskWithJobs();
    rig.server(0).kill();
    Client client = rig.connect(disk.forceAndServe());
    client.must(create("/new", PERSISTENT));
    client.must(set("/new", "x"), setAcl("/new"), create("/new/child", PERSISTENT));

    assertThat(client.call(exists("/new", false)).stat())
        .extracting(Stat::getVersion, Stat::getAversion, Stat::getCversion)
        .containsOnly(1);
  }

  @Test
  void ofTwoSetsThatRaceOnlyOneSkips() {
    OldDisk disk = diskWithJobs();
    rig.server(0).kill();
    Client one = rig.connect(disk.forceAndServe());
    Client other = rig.connect(rig.startServer());
    int call = one.send(set("/jobs", "a"));
    other.must(set("/jobs", "b"));
    rig.await(() -> one.hasReply(call));

    assertThat((long) one.call(exists("/jobs", false)).stat().getVersion())
        .isEqualTo(timeline().namesSkipped() + 2);
  }

  @Test
  void aSecondForceFromTheDiskOfADrainedClusterLiesAboveTheFirst() {
    rig.connect(0).must(create("/jobs", PERSISTENT));
    rig.runFor(ofSeconds(2));
    rig.server(0).admin().drain(Duration.ZERO, _ -> {});
    rig.runFor(ofSeconds(2));
    rig.server(0).kill();
    OldDisk disk = new OldDisk(rig);
    int server = disk.forceAndServe();
    String first = nextJob(server);
    rig.server(server).kill();

    assertThat(nextJob(disk.forceAndServe())).isGreaterThan(first);
  }

  @Test
  void aThirdForceLiesAboveTwoThatItGoesBackBefore() {
    OldDisk cold = diskWithJobs();
    rig.server(0).kill();
    long zxid = 0;
    for (int force = 0; force < 3; force++) {
      rig.runFor(ofSeconds(20));
      int server = (force == 1 ? new OldDisk(rig) : cold).forceAndServe();
      long next = rig.connect(server).call(create("/jobs/", SEQUENTIAL)).zxid();
      // The model's versions never go back, so it is the branch that shows where a store's would.
      assertThat(timeline().branch()).isGreaterThan(zxid);
      zxid = next;
      rig.server(server).kill();
    }
  }

  @Test
  void evenAUsualTimeoutIsNotedForWhoeverSettlesALoss() {
    rig.runFor(ofSeconds(2));

    assertThat(
            ChangeStreamTest.blockingStore(rig, rig.clientLoop)
                .look(Failover::longestTimeoutMillis))
        .isEqualTo(40_000);
  }

  @Test
  void aDateThatASurvivingServerBringsFromLostHistoryCountsForNothing() {
    OldDisk disk = diskWithJobs();
    rig.runFor(ofSeconds(60));
    rig.server(0).kill();
    long lostVersion = rig.store.newestVersion();
    disk.force();
    var time = ChangeStreamTest.blockingStore(rig, rig.clientLoop).tables().storeTime();
    rig.commit(into -> time.writeDate(lostVersion, rig.now().toMillis(), into));

    int server = rig.startServer();
    rig.runFor(ofSeconds(2));
    assertThat(nextJob(server)).isGreaterThan("/jobs/%010d".formatted(Margin.over(ofSeconds(60))));
  }

  @Test
  void aFirstServerWhoseClockIsUnsetLeavesRoomForARestore() {
    rig.runFor(ofSeconds(1));

    assertThat(timeline().year()).isGreaterThanOrEqualTo(2026);
  }

  @Test
  void aLaterLossFromOneStateBeginsHigherThoughTheCeilingOvertakesIt() {
    rig.runFor(ofSeconds(1));
    rig.server(0).kill();
    var store = ChangeStreamTest.blockingStore(rig, rig.clientLoop);
    Instant date = Timeline.FIRST_RELEASE;
    long kept = timeline().ceilingAt(date.plusSeconds(30));
    rig.commit(into -> store.tables().storeTime().writeDate(kept, date.toEpochMilli(), into));

    assertThat(
            IntStream.range(0, 30)
                .mapToObj(
                    i ->
                        store
                            .look(
                                view -> Branching.afterLoss(view, kept, date.plusSeconds(10L * i)))
                            .aboveZxid())
                .toList())
        .isSorted();
  }

  @Test
  void aRestoreClearsAForceOfWhichItKnowsNothing() {
    Duration backedUp = rig.now();
    OldDisk disk = diskWithJobs();
    rig.server(0).kill();
    String name = nextJob(disk.forceAndServe());

    assertThat("/jobs/%010d".formatted(Margin.over(rig.now().minus(backedUp)))).isGreaterThan(name);
  }

  /** Restores find each other's notes by that name. */
  @Test
  void aTreeKeepsItsNameWhenItGoesBackToBeforeItsFirstBackup() {
    OldDisk disk = diskWithJobs();
    var store = ChangeStreamTest.blockingStore(rig, rig.clientLoop);
    long tree = BackupNote.ancestryOf(store, Instant.EPOCH).tree();
    rig.server(0).kill();
    disk.forceAndServe();

    assertThat(timeline().tree()).isEqualTo(tree);
  }

  private Timeline timeline() {
    return ChangeStreamTest.blockingStore(rig, rig.clientLoop).look(Timeline::in).orElseThrow();
  }

  private OldDisk diskWithJobs() {
    rig.connect(0).must(create("/jobs", PERSISTENT), create("/jobs/", SEQUENTIAL));
    rig.runFor(ofSeconds(2));
    return new OldDisk(rig);
  }

  private String nextJob(int server) {
    return rig.connect(server).call(create("/jobs/", SEQUENTIAL)).path();
  }
}
