package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.archive.Archive;
import io.signalbox.data.archive.PastTree;
import io.signalbox.data.archive.When;
import io.signalbox.data.cutover.Move;
import io.signalbox.data.cutover.Notes;
import io.signalbox.data.item.Item;
import io.signalbox.data.load.Opening;
import io.signalbox.data.snapshot.Inventory;
import io.signalbox.data.snapshot.TakenSeats;
import io.signalbox.data.standby.Standby;
import io.signalbox.data.stream.ArchiverHandover;
import io.signalbox.data.stream.StreamState;
import io.signalbox.data.undo.Deletions;
import io.signalbox.data.undo.Undo;
import io.signalbox.runtime.Release;
import io.signalbox.server.recovery.Branching;
import io.signalbox.server.recovery.CounterJump;
import io.signalbox.server.schema.cluster.Failover;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.schema.events.ChangeStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The standby and the archiver notice wherever their store's history forks. */
class ForkedReadersTest {
  private final Regions regions = new Regions(1).start().catchUp();
  private final Rig rig = regions.primary;
  private final Archiving archiving = new Archiving(rig);
  private final Client client = rig.connect(0);
  private long keptZxid;

  @BeforeEach
  void follow() throws IOException {
    archiving.start().awaitBase();
    keptZxid = client.call(create("/kept", PERSISTENT)).zxid();
    catchUp();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothKeepWhatTheStoreHasLostAndGoNoFurther(boolean isOldDisk) throws IOException {
    Map<Key, byte[]> disk = new TreeMap<>(rig.store.contents());
    client.must(create("/lost", PERSISTENT));
    catchUp();
    catchUp();
    rig.runFor(ofSeconds(1));
    if (isOldDisk) {
      putBack(disk);
    } else {
      beginBranch();
      var request =
          new Undo.Request(
              "/kept",
              "/copy",
              keptZxid,
              new Deletions.Choice(Set.of(), Optional.empty()),
              false,
              false);
      assertThatThrownBy(
              () -> new Undo(archiving.store, archiving.archive(), request, archiving.clock))
          .hasMessageContaining("do not follow on");
    }

    assertThat(archiving.step()).isFalse();
    assertThatThrownBy(archiving::start).hasMessageContaining("has lost writes");
    assertThatThrownBy(regions::promote)
        .hasMessageContainingAll("has lost writes", "left as it is");
    assertThat(Stream.generate(regions::stepPastFailures).limit(10).flatMap(Optional::stream))
        .contains(Standby.End.LEFT_BEHIND);
    assertThatThrownBy(regions::start).hasMessageContaining("has lost writes");
    assertThat(Regions.tree(regions.second)).containsKey("/lost");
  }

  @Test
  void aForcedPromotionOfSuchAStandbyLiesAboveTheNewBranch() throws IOException {
    client.must(create("/lost", PERSISTENT));
    catchUp();
    beginBranch();
    Client.Frame given = rig.connect(0).call(create("/kept/", SEQUENTIAL));
    assertThatThrownBy(regions::promote).hasMessageContaining("has lost writes");
    regions.force(Duration.ZERO);

    Client.Frame next = regions.second.connect(0).call(create("/kept/", SEQUENTIAL));
    assertThat(next.path()).isGreaterThan(given.path());
    assertThat(next.zxid()).isGreaterThan(given.zxid());
  }

  @Test
  void bothGoOnAfterALossThatHasTakenNothingOfTheirs() throws IOException {
    beginBranch();
    String given = rig.connect(0).call(create("/kept/", SEQUENTIAL)).path();
    archiving.awaitBase();
    regions.outlast(ofSeconds(5));
    regions.promote();

    assertThat(archiving.archive().gapsAfter(0))
        .singleElement()
        .matches(it -> it.from().zxid() == keptZxid);
    assertThat(Regions.tree(regions.second)).isEqualTo(Regions.tree(rig));
    assertThat(regions.second.connect(0).call(create("/kept/", SEQUENTIAL)).path())
        .isGreaterThan(given);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theArchiverFirstTakesItsBacklogFromBeforeTheFork(boolean isRestarted) throws IOException {
    keptZxid = client.call(create("/waiting", PERSISTENT)).zxid();
    beginBranch();
    rig.connect(0).must(create("/later", PERSISTENT));

    (isRestarted ? archiving.start() : archiving).awaitBase();

    List<String> paths = new ArrayList<>();
    archiving.archive().read(When.zxid(0), When.zxid(keptZxid), it -> paths.add(it.path()));
    assertThat(paths).containsExactly("/kept", "/waiting");
    assertThat(archiving.archive().gapsAfter(0))
        .singleElement()
        .matches(it -> it.from().zxid() == keptZxid);
  }

  @Test
  void andThoseBetweenTheForkAndItsReturn() throws IOException {
    beginBranch();
    rig.connect(0).must(create("/later", PERSISTENT));

    archiving.start().awaitBase();

    List<String> paths = new ArrayList<>();
    archiving
        .archive()
        .read(When.zxid(keptZxid), When.zxid(Long.MAX_VALUE), it -> paths.add(it.path()));
    assertThat(paths).contains("/later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeletionFromThatTimeCanBeUndone(boolean isRestarted) throws IOException {
    beginBranch();
    Client later = rig.connect(0);
    later.must(Client.set("/kept", "new"));
    Client.Frame job = later.call(create("/kept/", SEQUENTIAL));
    later.must(Client.delete(job.path()));
    rig.runFor(ofSeconds(20));
    When between = When.time(archiving.clock.instant().minusSeconds(10));

    (isRestarted ? archiving.start() : archiving).awaitBase();

    Archive archive = archiving.archive();
    assertThat(archive.zxidOf(between)).isGreaterThan(job.zxid());
    long zxid = archive.zxidOf(When.zxid(job.zxid()));
    assertThat(PastTree.at(archive, zxid, Assertions::fail).timeline())
        .isEqualTo(regions.far().look(Timeline::in).orElseThrow());
    var choice = new Deletions.Choice(Set.of(later.session), Optional.empty());
    var request = new Undo.Request("/kept", "/kept", zxid, choice, false, false);
    new Undo(archiving.store, archive, request, archiving.clock)
        .run(new Author(Author.Kind.RESTORE, 0, "root", "host"), Notes.NONE, _ -> {});
    later.must(Client.exists(job.path(), false));
    assertThat(later.call(create("/kept/", SEQUENTIAL)).path()).isGreaterThan(job.path());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void afterALossOfArchivedChangesANewDirectoryGetsAllTheLaterOnes(
      boolean isOldDisk, boolean isRestarted) throws IOException {
    Map<Key, byte[]> disk = new TreeMap<>(rig.store.contents());
    client.must(create("/lost", PERSISTENT));
    catchUp();
    catchUp();
    rig.runFor(ofSeconds(1));
    putBack(disk);
    if (!isOldDisk) {
      beginBranch();
    }
    rig.connect(0).must(create("/later", PERSISTENT));
    if (isRestarted) {
      assertThatThrownBy(archiving::start).hasMessageContaining("has lost writes");
    } else {
      assertThat(archiving.step()).isFalse();
    }
    rig.connect(0).must(create("/last", PERSISTENT));

    Archiving next = new Archiving(rig).start().awaitBase();

    assertThatThrownBy(archiving::start).hasMessageContaining("another");
    assertThat(next.step()).isTrue();
    assertThat(pathsIn(next)).containsExactly("/later", "/last");
    assertThat(pathsIn(archiving)).containsExactly("/kept", "/lost");
  }

  private static List<String> pathsIn(Archiving archiving) {
    List<String> paths = new ArrayList<>();
    archiving.archive().read(When.zxid(0), When.zxid(Long.MAX_VALUE), it -> paths.add(it.path()));
    return paths;
  }

  @Test
  void afterAPlannedMoveBothEndWithTheOldStoreAndGoOnWithTheNew() throws IOException {
    Rig moved = move();
    long lock = moved.connect(0).call(create("/lock", EPHEMERAL)).zxid();
    regions.far().skipPast(lock);
    assertThat(archiving.step()).isTrue();

    assertThatThrownBy(() -> archiving.archive().zxidOf(When.zxid(lock)))
        .hasMessageContaining("after the archive's end");
    assertThatThrownBy(regions::promote).hasMessageContaining("planned move");
    Archiving there = archiving.movedTo(moved).start().awaitBase();
    assertThat(pathsIn(there)).containsExactly("/kept", "/lock");
    assertThat(
            PastTree.at(there.archive(), there.archive().zxidOf(When.zxid(lock)), Assertions::fail)
                .ephemerals())
        .isOne();
    new Regions(moved, regions.second).start().outlast(ofSeconds(5));
    assertThat(Regions.tree(regions.second)).isEqualTo(Regions.tree(moved));
  }

  @Test
  void anArchiveThatWentWithAMoveIsRefusedForThatReasonWhenTheMoveIsTakenBack() throws IOException {
    Rig moved = move();
    Archiving there = archiving.movedTo(moved).start().awaitBase();
    moved.connect(0).must(create("/later", PERSISTENT));
    there.catchUp();
    assertThat(Move.reopen(regions.far())).isTrue();

    assertThatThrownBy(there.movedTo(rig)::start)
        .hasMessageContainingAll("a planned move that was taken back", "name a new directory")
        .hasMessageNotContaining("after zxid 0x0");
  }

  @Test
  void theArchiveGetsTheChangesBetweenAMoveAndItsArchiversStart() throws IOException {
    Rig moved = move();
    moved.connect(0).must(create("/later", PERSISTENT));

    assertThat(pathsIn(archiving.movedTo(moved).start().awaitBase())).contains("/later");
  }

  @Test
  void andADeletionAmongThoseCanBeUndone() throws IOException {
    catchUp();
    Rig moved = move();
    Client later = moved.connect(0);
    long before = later.call(create("/later", PERSISTENT)).zxid();
    later.must(Client.delete("/kept"));

    Archiving there = archiving.movedTo(moved).start().awaitBase();

    var choice = new Deletions.Choice(Set.of(later.session), Optional.empty());
    long zxid = there.archive().zxidOf(When.zxid(before));
    var request = new Undo.Request("/kept", "/kept", zxid, choice, false, false);
    new Undo(there.store, there.archive(), request, there.clock)
        .run(new Author(Author.Kind.RESTORE, 0, "root", "host"), Notes.NONE, _ -> {});
    later.must(Client.exists("/kept", false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soCanOneFromBeforeTheMoveWhichLeavesNoGap(boolean isQuiet) throws IOException {
    When before = archiving.catchUp();
    client.must(Client.delete("/kept"));
    catchUp();
    Rig moved = move();
    moved.runFor(rig.now());
    Client later = moved.connect(0);
    if (!isQuiet) {
      later.must(create("/later", PERSISTENT));
    }

    Archiving there = archiving.movedTo(moved).start().awaitBase().start();

    assertThat(there.archive().gapsAfter(0)).isEmpty();
    assertThat(there.warnings).isEmpty();
    long zxid = there.archive().zxidOf(before);
    assertThat(PastTree.at(there.archive(), zxid, Assertions::fail).knownThrough())
        .isEqualTo(there.archive().end());
    var choice = new Deletions.Choice(Set.of(client.session), Optional.empty());
    var request = new Undo.Request("/kept", "/kept", zxid, choice, false, false);
    new Undo(there.store, there.archive(), request, there.clock)
        .run(new Author(Author.Kind.RESTORE, 0, "root", "host"), Notes.NONE, _ -> {});
    later.must(Client.exists("/kept", false));
  }

  @Test
  void aLossJustBeforeAMoveStillLeavesOne() throws IOException {
    beginBranch();

    Archiving there = archiving.movedTo(move()).start().awaitBase();

    assertThat(there.archive().gapsAfter(0)).isNotEmpty();
  }

  @Test
  void anArchiveThatLacksTheOldStoresLastChangesGetsThemTooButShowsNoTreeWithoutThose()
      throws IOException {
    long missed = client.call(create("/missed", PERSISTENT)).zxid();
    Rig moved = move();
    long later = moved.connect(0).call(create("/later", PERSISTENT)).zxid();
    moved.connect(0).must(create("/last", PERSISTENT));

    Archiving there = archiving.movedTo(moved).start().awaitBase();

    assertThat(pathsIn(there)).containsExactly("/kept", "/later", "/last");
    assertThatThrownBy(() -> there.archive().zxidOf(When.zxid(missed))).hasMessageContaining("gap");
    assertThatThrownBy(() -> there.archive().zxidOf(When.zxid(later)))
        .hasMessageContaining("too early");
  }

  @ParameterizedTest
  @ValueSource(strings = {"move", "planned promotion", "forced promotion"})
  void aNewDirectoryGetsEveryChangeOfTheClusterThatHasTakenOver(String way) throws IOException {
    Rig next = takeOver(way);
    next.connect(0).must(create("/later", PERSISTENT));

    assertThat(pathsIn(new Archiving(next).start().awaitBase())).containsExactly("/later");
  }

  @ParameterizedTest
  @ValueSource(strings = {"move", "planned promotion", "forced promotion"})
  void thatClusterRecordsNothingIfTheOldOneDidNot(String way) {
    archiving.store.transact(
        StreamState::in,
        (state, into) ->
            archiving.store.tables().stream().leave(state.role(), state.readers(), into));
    regions.catchUp();

    assertThat(new Archiving(takeOver(way)).store.look(StreamState::in).cursor()).isEmpty();
  }

  @Test
  void norDoesAStandbyThatHasNotConfirmedItsUpgrade() {
    var old = new Regions(rig, rig.neighbour());
    old.second.server(0).kill();
    old.second.commit(into -> StoredFormat.mark(Release.CURRENT.oldestFormat(), into));
    regions
        .far()
        .transact(
            view -> view.tables().stream().readers(view),
            (readers, into) ->
                archiving.store.tables().stream().leave(ChangeStream.Role.STANDBY, readers, into));
    old.start().catchUp();
    rig.runFor(ofSeconds(1));
    var _ = old.force(Duration.ZERO);

    assertThat(old.near().look(StreamState::in).cursor()).isEmpty();
  }

  @Test
  void theCursorOfAnIdleStoreMovesNoFurtherThanItsBackup() throws IOException {
    long zxid = new Copy(rig).finish().zxid.join();
    for (int i = 0; i < 5; i++) {
      archiving.catchUp();
    }
    assertThat(archiving.store.look(StreamState::in).cursor().orElseThrow().zxid())
        .isGreaterThan(zxid);

    assertThat(
            archiving.store.look(view -> ArchiverHandover.forMove(zxid, view)).orElseThrow().zxid())
        .isLessThanOrEqualTo(zxid);
  }

  @ParameterizedTest
  @ValueSource(strings = {"move", "planned promotion"})
  void anArchiverThatDoesNotComeThereStopsNoWrite(String way) throws IOException {
    archiving.maxBacklogBytes = 1 << 20;
    archiving.catchUp();
    catchUp();
    regions.catchUp();
    Rig next = takeOver(way);
    Client later = next.connect(0);

    for (int i = 0; i < 100; i++) {
      later.must(create("/n" + i, new byte[50_000], PERSISTENT));
      next.runFor(Duration.ofMillis(100));
    }

    Archiving there = new Archiving(next);
    assertThat(there.store.look(StreamState::in).cursor().orElseThrow().isDropped()).isTrue();
    there.start().awaitBase();
    later.must(create("/last", PERSISTENT));
    there.catchUp();
    assertThat(pathsIn(there)).containsExactly("/last");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachOfSeveralForksLeavesAGap(boolean isRestarted) throws IOException {
    List<Long> forks = new ArrayList<>();
    for (String path : List.of("/a", "/b", "/c")) {
      forks.add(keptZxid);
      beginBranch();
      keptZxid = rig.connect(0).call(create(path, PERSISTENT)).zxid();
    }

    (isRestarted ? archiving.start() : archiving).awaitBase();

    Archive archive = archiving.archive();
    assertThat(pathsIn(archiving)).containsExactly("/kept", "/a", "/b", "/c");
    assertThat(archive.gapsAfter(0)).extracting(it -> it.from().zxid()).isEqualTo(forks);
    List<String> doubts = new ArrayList<>();
    assertThat(PastTree.at(archive, archive.zxidOf(When.zxid(forks.get(1))), doubts::add).items())
        .extracting(it -> it instanceof Item.Node node ? node.path() : "")
        .contains("/kept", "/a")
        .doesNotContain("/b");
    assertThat(doubts).isNotEmpty();
  }

  @Test
  void soDoesOneInTheBacklogThatANewDirectoryTakes() throws IOException {
    client.must(create("/lost", PERSISTENT));
    catchUp();
    beginBranch();
    assertThat(archiving.step()).isFalse();
    keptZxid = rig.connect(0).call(create("/a", PERSISTENT)).zxid();
    beginBranch();
    long last = rig.connect(0).call(create("/b", PERSISTENT)).zxid();

    Archiving next = new Archiving(rig).start().awaitBase();

    assertThat(pathsIn(next)).endsWith("/a", "/b");
    assertThat(next.archive().gapsBetween(When.zxid(keptZxid), When.zxid(last))).hasSize(1);
  }

  private Rig takeOver(String way) {
    if (way.equals("move")) {
      return move();
    }
    // The last answers to the standby must not pass for signs of a live primary.
    rig.runFor(ofSeconds(1));
    var _ = way.startsWith("planned") ? regions.promote() : regions.force(Duration.ZERO);
    return regions.second;
  }

  private Rig move() {
    rig.server(0).kill();
    rig.server(1).kill();
    rig.commit(into -> Failover.stopForMove(1, into));
    Copy copy = new Copy(rig).finish();
    Inventory inventory = copy.inventory();
    Timeline branch =
        CounterJump.NONE.branch(
            regions.far().look(Timeline::in).orElseThrow(),
            inventory.zxid(),
            Timeline.Cause.MOVE,
            regions.clock.instant());
    var archiver = regions.far().look(view -> ArchiverHandover.forMove(inventory.zxid(), view));
    var opening =
        new Opening(Optional.of(branch), Optional.empty(), 0, archiver, TakenSeats.NONE, true);
    Rig moved = rig.neighbour();
    rig.await(copy.beginToLoad(moved, inventory, List.of(), opening).outcome::isDone);
    return moved;
  }

  private void catchUp() throws IOException {
    regions.catchUp();
    archiving.catchUp();
  }

  /** As a forced rejoin does, though the nodes stay. */
  private void beginBranch() {
    BlockingStore store = regions.far();
    Branching branching =
        store.look(view -> Branching.afterLoss(view, keptZxid, regions.clock.instant()));
    store.skipPast(branching.aboveZxid());
    store.transact(Timeline::in, (_, into) -> branching.timeline().write(into));
  }

  /** The tree and the stream as they were, at a version that has long since passed the readers'. */
  private void putBack(Map<Key, byte[]> disk) {
    List<Mutation> mutations = new ArrayList<>();
    for (byte space : new byte[] {'n', 'c', '#', 'S'}) {
      rig.store.contents().keySet().stream()
          .filter(key -> key.bytes()[0] == space)
          .forEach(key -> mutations.add(new Mutation.Clear(key)));
      disk.keySet().stream()
          .filter(key -> key.bytes()[0] == space)
          .forEach(key -> mutations.add(new Mutation.Set(key, disk.get(key))));
    }
    Regions.write(regions.far(), mutations);
  }
}
