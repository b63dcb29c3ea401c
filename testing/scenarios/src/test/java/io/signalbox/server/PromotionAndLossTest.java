package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.contract.Restart;
import io.signalbox.data.cutover.Move;
import io.signalbox.data.standby.Standby;
import io.signalbox.fakes.KnownBug;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.recovery.ColdStartRecovery;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.Failover;
import io.signalbox.server.schema.cluster.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A promotion before or after either cluster has lost history. */
class PromotionAndLossTest {
  private final Regions regions = new Regions(1).start();
  private final Client old = regions.primary.connect(0);

  @BeforeEach
  void makeAQueue() {
    old.must(create("/jobs", PERSISTENT));
    regions.catchUp().second.runFor(ofSeconds(1));
  }

  @Test
  void anOldPrimaryThatNeededAForceIsStoppedBeforeAnyServerRunsOnIt() {
    regions.primary.server(0).kill();
    regions.primary.server(1).kill();
    regions.force(Duration.ZERO);
    new OldDisk(regions.primary).force();

    assertThat(regions.promotion().follows(regions.far())).isTrue();
    regions.promote();

    assertThat(regions.far().look(Failover::stoppedFor)).isPresent();
  }

  @Test
  void aClusterThatHasLostItsOwnPromotionGivesOutNoLockOrNameAgain() {
    Rig rig = regions.second;
    OldDisk disk = new OldDisk(rig);
    rig.runFor(ofSeconds(60));
    regions.force(ofSeconds(60));
    Client holder = rig.connect(0);
    holder.must(create("/lock", EPHEMERAL));
    String given = holder.call(create("/jobs/", SEQUENTIAL)).path();
    rig.server(0).kill();
    int server = disk.forceAndServe();

    assertThat(regions.force(ofSeconds(60)).mayHaveServed()).isTrue();

    Client next = rig.connect(server);
    assertThat(next.call(create("/jobs/", SEQUENTIAL)).path()).isGreaterThan(given);
    int lock = next.send(create("/lock", EPHEMERAL));
    rig.runFor(ofSeconds(30));
    assertThat(next.hasReply(lock)).isFalse();
  }

  @Test
  void givingTheStandbyUpDoesNotReviveAPrimaryBesideIt() {
    assertThatThrownBy(() -> regions.promote("Stopping", Regions.KILL))
        .isInstanceOf(Regions.Killed.class);
    regions.second.runFor(ofSeconds(1));
    regions.force(Duration.ZERO);

    assertThatThrownBy(() -> Standby.turnOff(regions.far())).hasMessageContaining("did not finish");
    regions.promote();
    assertThatThrownBy(() -> Move.reopen(regions.far())).isInstanceOf(TransferFailure.class);
    assertThat(regions.far().look(Failover::stoppedFor)).isPresent();
  }

  @Test
  void aPrimaryThatWasOnlyCutOffIsStoppedOnceItCanBeReached() {
    regions.force(Duration.ZERO);
    regions.expectStop(0);
    regions.expectStop(1);

    assertThat(Stream.generate(regions::stepPastFailures).limit(10).flatMap(Optional::stream))
        .contains(Standby.End.PROMOTED);

    int write = old.send(create("/late", PERSISTENT));
    regions.primary.runFor(ofSeconds(3));
    assertThat(old.hasReply(write)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "To a primary, a promoted standby that is cut off looks like a dead one",
      withExceptions = KnownBug.class)
  void norDoesItServeUntilThen() {
    regions.force(Duration.ZERO);
    regions.primary.runFor(ofSeconds(60));

    int write = old.send(create("/late", PERSISTENT));
    regions.primary.runFor(ofSeconds(3));
    KnownBug.showsIn(() -> assertThat(old.hasReply(write)).isFalse());
  }

  @Test
  void anOldPrimaryThatIsStartedAgainGivesLowerTokensThanItsSuccessor() {
    regions.primary.server(0).kill();
    regions.primary.server(1).kill();
    regions.force(Duration.ZERO);
    regions.primary.runFor(ofSeconds(600));
    regions.second.runFor(ofSeconds(600));
    var store = ChangeStreamTest.blockingStore(regions.primary, regions.primary.clientLoop);
    Regions.write(store, List.of(new Restart(store.look(ReadView::version)).sign(0)));
    int server = regions.primary.startServer();
    regions.primary.runFor(ofSeconds(3));

    long stale = regions.primary.connect(server).call(create("/late", PERSISTENT)).zxid();
    assertThat(stale).isLessThan(regions.second.connect(0).call(create("/new", PERSISTENT)).zxid());
  }

  @Test
  void andOneThatIsStartedAfterHalfAYearDoesToo() {
    regions.primary.server(0).kill();
    regions.primary.server(1).kill();
    regions.force(Duration.ZERO);
    var store = ChangeStreamTest.blockingStore(regions.primary, regions.primary.clientLoop);
    Regions.write(store, List.of(new Restart(store.look(ReadView::version)).sign(0)));
    int server = regions.primary.startServer(ServerSettings.DEFAULTS, Duration.ofDays(182));
    regions.primary.runFor(ofSeconds(3));

    long stale = regions.primary.connect(server).call(create("/late", PERSISTENT)).zxid();
    assertThat(stale).isLessThan(regions.second.connect(0).call(create("/new", PERSISTENT)).zxid());
  }

  @Test
  void aSnapshotFromBeforeThePromotedClustersFirstServerJumpsOverWhatCameAfterIt() {
    regions.second.server(0).kill();
    regions.force(Duration.ZERO);

    InterruptedRestoreTest.assertJumpsByAge(regions);
  }

  @Test
  void aPlannedPromotionMakesTheJumpOfAColdStartThatNoServerHasMade() {
    regions.primary.server(0).kill();
    regions.primary.server(1).kill();
    Regions.write(
        regions.far(), List.of(new Restart(regions.far().look(ReadView::version)).sign(0)));

    regions.promote();

    assertThat(regions.far().look(ColdStartRecovery::unsettled)).isEmpty();
    assertThat(regions.second.connect(0).call(create("/new", PERSISTENT)).zxid())
        .isGreaterThan(
            regions
                .far()
                .look(Timeline::in)
                .orElseThrow()
                .ceilingAt(regions.clock.instant().minusSeconds(5)));
  }

  @Test
  void aContainerWhoseFirstChildrenWereLostSkipsTheirNames() {
    old.must(Client.container("/queue"));
    regions.catchUp().second.runFor(ofSeconds(1));
    String given = old.call(create("/queue/", SEQUENTIAL)).path();
    regions.force(Duration.ZERO);

    assertThat(regions.second.connect(0).call(create("/queue/", SEQUENTIAL)).path())
        .isGreaterThan(given);
  }

  @Test
  void noNameIsTakenPastAnInt() {
    LostNumbersTest.raiseCounter(regions.primary, "/jobs", Integer.MAX_VALUE - 6_000_000);
    regions.catchUp().second.runFor(ofSeconds(1));
    String given = old.call(create("/jobs/", SEQUENTIAL)).path();

    regions.force(Duration.ZERO);

    assertThat(regions.second.connect(0).call(create("/jobs/", SEQUENTIAL)).path())
        .isStrictlyBetween(given, "/jobs/" + Integer.MAX_VALUE);
  }

  @Test
  void aStormThatBeganAfterTheLinkWasCutIsCleared() {
    regions.second.runFor(Duration.ofMinutes(4));
    regions.force(Duration.ZERO);

    assertThat(regions.second.connect(0).call(create("/jobs/", SEQUENTIAL)).path())
        .isGreaterThan("/jobs/%010d".formatted(240 * 150_000));
  }

  @Test
  void aVersionThatNeverArrivedIsNotGivenAgain() {
    int lost = old.call(set("/jobs", "lost")).stat().getVersion();
    regions.force(Duration.ZERO);

    assertThat(regions.second.connect(0).call(set("/jobs", "new")).stat().getVersion())
        .isGreaterThan(lost);
  }

  @Test
  void aPlannedPromotionSkipsNoVersion() {
    regions.promote();

    assertThat(regions.second.connect(0).call(set("/jobs", "new")).stat().getVersion()).isOne();
  }
}
