package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.contract.Restart;
import io.signalbox.data.access.Progress;
import io.signalbox.data.access.Report;
import io.signalbox.data.cutover.CutoverRunner;
import io.signalbox.data.cutover.Load;
import io.signalbox.data.cutover.Move;
import io.signalbox.data.cutover.Notes;
import io.signalbox.data.cutover.OldStore;
import io.signalbox.data.cutover.Plan;
import io.signalbox.data.cutover.Restore;
import io.signalbox.data.cutover.RestoreOptions;
import io.signalbox.data.cutover.Source;
import io.signalbox.data.item.Item;
import io.signalbox.data.load.Occupancy;
import io.signalbox.data.snapshot.BackupNote;
import io.signalbox.data.snapshot.Listeners;
import io.signalbox.data.snapshot.TakenSeats;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.Failover;
import io.signalbox.server.schema.cluster.Timeline;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore and a planned move as the command runs them, killed at each call to either store. */
class InterruptedRestoreTest implements Report {
  private Regions regions;
  private Client holder;
  private Copy backup;
  private BackupNote note;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whereverItIsKilledNobodyIsServedUntilASecondRunHasEnded(boolean isMove) {
    int kills = 0;
    for (boolean wasKilled = true; wasKilled; kills++) {
      backUp(kills);
      regions.lifeLeft = kills;
      try {
        restore(isMove);
        wasKilled = false;
      } catch (Regions.Killed _) {
        regions.second.runFor(Duration.ofSeconds(1));
        Occupancy store = regions.near().look(Occupancy::of);
        if (store.importLock().isLocked()) {
          assertThat(regions.admits("10.0.0.9")).isFalse();
        }
        if (store.importLock().isLocked() || !store.hasNodes()) {
          restore(isMove);
        }
      }
      regions.lifeLeft = Integer.MAX_VALUE;
      checkTheNewCluster(isMove);
    }
    assertThat(kills).isGreaterThan(5);
  }

  @Test
  void aMoveThatLacksAWriteLeavesBothStoresAsTheyWere() {
    backUp(1);
    LostNumbersTest.raiseCounter(regions.primary, "/jobs", 1000);

    assertThatThrownBy(() -> restore(true)).hasMessageContaining("later writes may be missing");

    assertThat(regions.far().look(Failover::movedBy)).isEmpty();
    assertThat(regions.near().look(Occupancy::of).importLock().everLocked()).isFalse();
  }

  @Test
  void soDoesOneWhoseSessionsAreNoLongerTheStores() {
    backUp(1);
    backup.add(new Item.Session(7, true, 10_000, new byte[16], Long.MAX_VALUE, false));

    assertThatThrownBy(() -> restore(true)).hasMessageContaining("later writes may be missing");
  }

  @Test
  void aBackupFromBeforeAServerRanIsRefusedThoughALaterMoveHasStoppedTheStore() {
    backUp(1);
    int server = regions.primary.startServer();
    regions.primary.runFor(Duration.ofSeconds(1));
    regions.primary.server(server).kill();
    Move.stop(regions.far(), 7);

    assertThatThrownBy(() -> restore(true)).hasMessageContaining("a server has run");

    assertThat(regions.far().look(Failover::movedBy)).hasValue(7);
  }

  /** It lies above its ceiling, so only a date tells how far a lost history can have come. */
  @Test
  void aSnapshotFromBeforeTheFirstServerJumpsOverWhatCameAfterIt() {
    backUp(1);
    regions.second.server(0).kill();
    restore(false);

    assertJumpsByAge(regions);
  }

  /** A cold start makes no jump in a tree that has no name, and so no ceiling. */
  @Test
  void soDoesOneOfAnImport() {
    backUp(1);
    regions.second.server(0).kill();
    RandomGenerator random = regions.second.simulation.random();
    Load load = new Load(regions.near(), random, this);
    load.fill(backup.inventory(), backup.items.values().iterator(), 0);
    InstantSource today = () -> Timeline.FIRST_RELEASE.plus(Duration.ofDays(9));
    new CutoverRunner(regions.near(), today, random).run(Source.LOST, load);
    Regions.write(
        regions.near(), List.of(new Restart(regions.near().look(ReadView::version)).sign(0)));
    int server =
        regions.second.startServer(
            ServerSettings.DEFAULTS, Duration.between(Instant.EPOCH, today.instant()));
    regions.second.runFor(Duration.ofSeconds(3));

    assertThat(regions.second.connect(server).call(create("/new", PERSISTENT)).zxid())
        .isGreaterThan(Timeline.zxidsIn(Duration.ofDays(9)));
  }

  static void assertJumpsByAge(Regions regions) {
    long loaded = regions.near().look(ReadView::version);
    Regions.write(regions.near(), List.of(new Restart(loaded).sign(0)));
    int server = regions.second.startServer(ServerSettings.DEFAULTS, Duration.ofHours(10));
    regions.second.runFor(Duration.ofSeconds(3));

    assertThat(regions.second.connect(server).call(create("/new", PERSISTENT)).zxid())
        .isGreaterThan(loaded + Timeline.zxidsIn(Duration.ofHours(6)));
  }

  private void checkTheNewCluster(boolean isMove) {
    assertThat(regions.far().look(Failover::movedBy).isPresent()).isEqualTo(isMove);
    assertThat(regions.near().look(Failover::hasEmbargo)).isEqualTo(!isMove);
    Client fresh = regions.second.connect(0);
    assertThat(fresh.call(exists("/jobs", false)).stat().getNumChildren())
        .isEqualTo(isMove ? 1 : 0);
    String name = fresh.call(create("/jobs/", SEQUENTIAL)).path();
    if (isMove) {
      assertThat(name).isEqualTo("/jobs/0000000001");
    } else {
      assertThat(name).isGreaterThan("/jobs/0001000000");
    }
    assertThat(MigrationTest.sameSession(holder, regions.second).connect(0)).isEqualTo(isMove);
  }

  private void backUp(long seed) {
    regions = new Regions(seed);
    holder = regions.primary.connect(0);
    holder.must(create("/jobs", PERSISTENT), create("/jobs/", EPHEMERAL | SEQUENTIAL));
    regions.primary.server(0).kill();
    regions.primary.server(1).kill();
    regions.primary.runFor(Duration.ofSeconds(1));
    backup = new Copy(regions.primary).finish();
    long activity = regions.far().look(Move.Standing::in).activity();
    var source =
        new BackupNote.Source(
            "", 0, activity, true, 0, TakenSeats.NONE, Listeners.NONE, Optional.empty());
    Instant now = regions.clock.instant();
    note =
        new BackupNote(
            now, false, BackupNote.ancestryOf(regions.far(), now), 10_000, Optional.of(source));
  }

  private void restore(boolean isMove) {
    Iterable<Item> items = backup.items.values();
    RandomGenerator random = regions.second.simulation.random();
    Plan plan =
        new RestoreOptions(isMove, null, null, Duration.ZERO, Duration.ZERO)
            .plan(
                backup.zxid.join(),
                note,
                RestoreOptions.Use.of(items.iterator()),
                Notes.NONE,
                regions.clock.instant());
    var contents = new Restore.Contents(items, note.source(), Optional.empty());
    var old = new OldStore(Optional.of(note), items, _ -> Optional.of(regions.far()), random, this);
    new CutoverRunner(regions.near(), regions.clock, random)
        .run(isMove ? old : Source.LOST, new Restore(regions.near(), contents, plan, random, this));
  }

  @Override
  public void accept(Progress progress) {}

  @Override
  public void say(String news) {}

  @Override
  public void warnOf(String problem) {}
}
