package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.signalbox.data.archive.When;
import io.signalbox.data.cutover.LastRestore;
import io.signalbox.data.cutover.Notes;
import io.signalbox.data.cutover.Plan;
import io.signalbox.data.snapshot.BackupNote;
import io.signalbox.data.snapshot.BackupReader;
import io.signalbox.data.snapshot.BackupWriter;
import io.signalbox.data.undo.BackupUndo;
import io.signalbox.data.undo.Deletions;
import io.signalbox.data.undo.Undo;
import io.signalbox.data.undo.UndoPlan.Verdict;
import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.recovery.CounterJump;
import io.signalbox.server.schema.cluster.Margin;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.schema.nodes.Quotas;
import io.signalbox.server.tree.PutBack;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A subtree of a backup is put back into a store that serves. */
class BackupUndoTest {
  private static final Author OPERATOR = new Author(Author.Kind.RESTORE, 0, "root", "host");

  private static final String FIRST = "/q/0000000000";

  private final Rig rig = new Rig(1);
  private final Client client = rig.connect(0);
  private final ByteArrayOutputStream file = new ByteArrayOutputStream();
  private final List<LastRestore> notes = new ArrayList<>();

  @BeforeEach
  void makeAQueue() {
    client.must(create("/q", PERSISTENT));
    client.must(create(submit("job0") + "/part", PERSISTENT));
    var _ = submit("job1");
  }

  @Test
  void aQueueGivesOutNoNameAgainThatItGaveOutAfterTheBackup() {
    backUp();
    var _ = submit("job2");
    String last = submit("job3");
    deleteAll("/q");

    assertThat(undo("/q").run(null, _ -> {}))
        .hasSize(4)
        .allMatch(it -> it.verdict() == Verdict.CREATE);
    assertThat(children("/")).doesNotContain("q");
    restore();

    assertThat(submit("next")).isGreaterThan(last);
    assertThat(jobs()).containsExactly("job0", "job1", "next");
  }

  @Test
  void aLaterRestoreOfANewerBackupClearsTheNamesThatItHasSkipped() {
    backUp();
    rig.runFor(Duration.ofSeconds(75));
    deleteAll("/q");
    client.must(create("/q", PERSISTENT));
    Plan.Copy before = copyOfNow();
    var _ = undo("/q").run(null, _ -> {});
    assertThat(notes).isEmpty();

    restore();
    long given = Long.parseLong(submit("next").substring("/q/".length()));
    rig.runFor(Duration.ofSeconds(1));
    Plan.Copy after = copyOfNow();

    CounterJump alone = before.jumpTo(1L << 60, after.date());
    assertThat(alone.counterMargin()).isLessThan(given);
    assertThat(LastRestore.clearing(alone, before, notes.stream(), after.date()).counterMargin())
        .isGreaterThan(given);
    assertThat(LastRestore.clearing(alone, after, notes.stream(), after.date())).isEqualTo(alone);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsNoteDoesNotChargeEveryParentWithABusyQueuesCounter(boolean isDeleted) {
    raiseTheQueueTo(1_200_000_000);
    backUp();
    if (isDeleted) {
      deleteAll("/q");
    } else {
      client.must(Client.delete("/q/1200000000"));
    }

    restore();

    assertThat(notes).isNotEmpty().allMatch(it -> it.namesSkipped() < 20_000_000);
  }

  @Test
  @ExpectedToFail(value = "A note has one number for all parents", withExceptions = KnownBug.class)
  void aBackupThatLacksABusyQueueClearsTheNamesOfItsLaterRestore() {
    raiseTheQueueTo(1_200_000_000);
    backUp();
    deleteAll("/q");
    Plan.Copy before = copyOfNow();
    restore();
    long given = Long.parseLong(submit("next").substring("/q/".length()));

    CounterJump alone = before.jumpTo(1L << 60, before.date());
    KnownBug.showsIn(
        () ->
            assertThat(
                    LastRestore.clearing(alone, before, notes.stream(), before.date())
                        .counterMargin())
                .isGreaterThan(given));
  }

  private void raiseTheQueueTo(long counter) {
    var store = ChangeStreamTest.blockingStore(rig, rig.clientLoop);
    var quotas = store.newQuotaCache();
    List<PutBack> raise = List.of(PutBack.raising("/q", counter));
    var _ =
        store.tryToCommit(
            store.look(view -> view.version()),
            List.of(view -> PutBack.transaction(raise, OPERATOR, 0, view, quotas)));
    assertThat(submit("busy")).isEqualTo("/q/" + counter);
  }

  @Test
  @ExpectedToFail(
      value = "A server that settles a loss reads no notes",
      withExceptions = KnownBug.class)
  void soDoesAForceThatLosesIt() {
    backUp();
    rig.runFor(Duration.ofSeconds(75));
    deleteAll("/q");
    client.must(create("/q", PERSISTENT));
    OldDisk disk = new OldDisk(rig);
    restore();
    String lost = submit("lost");
    rig.server(0).kill();

    String next = rig.connect(disk.forceAndServe()).call(create("/q/", SEQUENTIAL)).path();

    KnownBug.showsIn(() -> assertThat(next).isGreaterThan(lost));
  }

  private Plan.Copy copyOfNow() {
    var store = ChangeStreamTest.blockingStore(rig, rig.clientLoop);
    Instant now = Instant.EPOCH.plus(rig.now());
    return new Plan.Copy(
        BackupNote.ancestryOf(store, now), store.look(view -> view.version()), now, now);
  }

  @Test
  void aContainerThatAKilledRunHasLeftEmptyGoesAfterAnHour() {
    client.must(Client.container("/box"), create("/box/a", PERSISTENT));
    backUp();
    deleteAll("/box");
    var undo =
        new BackupUndo(
            ChangeStreamTest.blockingStore(rig, rig.clientLoop),
            new BackupReader(new ByteArrayInputStream(file.toByteArray())),
            "/box",
            "/box",
            Notes.NONE,
            () -> Instant.EPOCH.plus(rig.now().minusMinutes(59)));
    assertThatThrownBy(
            () ->
                undo.run(
                    OPERATOR,
                    _ -> {
                      if (children("/").contains("box")) {
                        throw new IllegalStateException("killed");
                      }
                    }))
        .hasMessage("killed");

    rig.runFor(Duration.ofSeconds(50));
    assertThat(children("/")).contains("box");
    rig.runFor(Duration.ofSeconds(30));
    assertThat(children("/")).doesNotContain("box");
  }

  @Test
  void aJobWhoseNameAnotherHasIsListedAndCanBeCopied() {
    backUp();
    deleteAll("/q");
    client.must(create("/q", PERSISTENT));
    String other = submit("other");

    assertThat(undo("/q").run(OPERATOR, _ -> {}))
        .extracting(BackupUndo.Result::place, BackupUndo.Result::verdict)
        .containsExactlyInAnyOrder(
            tuple("/q", Verdict.UNCHANGED),
            tuple(FIRST, Verdict.DIFFERS),
            tuple(FIRST + "/part", Verdict.HAS_NO_PARENT),
            tuple("/q/0000000001", Verdict.CREATE));
    var _ = submit("next");
    assertThat(jobs()).containsExactly("other", "job1", "next");
    assertThat(children(other)).isEmpty();

    client.must(set("/q/0000000001", "running"));
    rig.runFor(Duration.ofSeconds(5));
    restore();
    assertThat(jobs()).containsExactly("other", "running", "next");

    var _ = undo(FIRST, "/old").run(OPERATOR, _ -> {});
    assertThat(client.call(get("/old", false)).text()).isEqualTo("job0");
    assertThat(children("/old")).containsExactly("part");
  }

  @Test
  void noNameIsMadeUpForANodeThatOnlyLooksSequential() {
    List<String> names = List.of("truck-0000000001", "truck-0000000002", "truck-0000000003");
    client.must(create("/trucks", PERSISTENT));
    names.forEach(it -> client.must(create("/trucks/" + it, new byte[] {1}, PERSISTENT)));
    backUp();
    deleteAll("/trucks");
    client.must(
        create("/trucks", PERSISTENT),
        create("/trucks/" + names.getFirst(), new byte[] {2}, PERSISTENT));

    var _ = undo("/trucks").run(OPERATOR, _ -> {});

    assertThat(children("/trucks")).isEqualTo(names);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeWhoseParentGoesMeanwhileIsNotReportedAsCreated(boolean returnsAsEphemeral) {
    String second = "/q/0000000001";
    client.must(create(second + "/part", PERSISTENT));
    backUp();
    deleteAll("/q");

    List<BackupUndo.Result> results =
        undo("/q")
            .run(
                OPERATOR,
                progress -> {
                  if (progress.done() == 3) {
                    client.must(delete(FIRST));
                    if (returnsAsEphemeral) {
                      client.must(create(FIRST, EPHEMERAL));
                    }
                  }
                });

    assertThat(results)
        .extracting(BackupUndo.Result::place, BackupUndo.Result::verdict)
        .contains(
            tuple(FIRST + "/part", Verdict.HAS_NO_PARENT), tuple(second + "/part", Verdict.CREATE));
    assertThat(client.call(get(FIRST + "/part", false)).error()).isEqualTo(ErrorCode.NO_NODE);
    assertThat(children(second)).containsExactly("part");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterLossSkipsTheVersionsOfARestoredAcl(boolean followsAnotherLoss) {
    backUp();
    rig.runFor(Duration.ofSeconds(30));
    if (followsAnotherLoss) {
      LostNumbersTest.noteALoss(rig, Margin.over(Duration.ofHours(1)));
    }
    deleteAll("/q");
    restore();
    int kept = client.call(Client.exists("/q", false)).stat().getAversion();

    LostNumbersTest.noteALoss(rig, Margin.over(Duration.ZERO));
    rig.runFor(Duration.ofSeconds(1));

    assertThat(client.call(Client.setAcl("/q")).stat().getAversion()).isGreaterThan(kept + 900_000);
  }

  @Test
  void locksAndEndedLeasesStayAwayAndAnUnusedContainerStays() {
    client.must(
        create("/q/lock", EPHEMERAL),
        Client.withTtl("/q/lease", Duration.ofSeconds(5)),
        Client.container("/q/box"));
    backUp();
    deleteAll("/q");
    rig.runFor(Duration.ofSeconds(10));

    restore();
    assertThat(children("/q")).doesNotContain("lock", "lease");
    rig.runFor(Duration.ofSeconds(30));

    assertThat(client.call(create("/q/box/", SEQUENTIAL)).path())
        .isGreaterThan("/q/box/0000000000");
  }

  @Test
  void aLargeOneIsFinishedWhileTheStoreFails() {
    client.must(times(3000, i -> create("/q/n" + i, new byte[100], PERSISTENT)));
    backUp();
    client.must(times(3000, i -> delete("/q/n" + i)));
    rig.store.refuseWhatMayBeTooLarge();
    rig.store.setProbabilityOfEveryFault(0.02);

    restore();

    assertThat(children("/q")).hasSize(3002);
  }

  @Test
  void twoJobsWithoutDataDoNotShareTheirChildren() {
    client.must(set(FIRST, ""));
    backUp();
    deleteAll("/q");
    client.must(create("/q", PERSISTENT));
    client.must(Client.setAcl(submit("")));

    restore();

    assertThat(children(FIRST)).isEmpty();
    assertThat(children("/q")).containsExactly("0000000000", "0000000001");
  }

  @Test
  void oneJobAloneDoesNotBlockItsQueue() {
    backUp();
    deleteAll("/q");
    client.must(create("/q", PERSISTENT));
    var _ = submit("other");

    assertThat(undo("/q/0000000001").run(OPERATOR, _ -> {})).hasSize(1);
    var _ = submit("next");
    assertThat(undo(FIRST).run(OPERATOR, _ -> {}))
        .extracting(BackupUndo.Result::verdict)
        .containsExactly(Verdict.DIFFERS, Verdict.HAS_NO_PARENT);

    assertThat(jobs()).containsExactly("other", "job1", "next");
  }

  @Test
  void noVersionFromAfterTheBackupComesAgain() {
    backUp();
    client.must(times(3, _ -> set(FIRST, "later")));
    deleteAll("/q");

    restore();

    assertThat(client.call(Client.exists(FIRST, false)).stat().getVersion()).isGreaterThan(3);
  }

  @Test
  void aJobThatAnArchiveHasBroughtBackIsNotDoubled() throws IOException {
    Archiving archiving = new Archiving(rig).start().awaitBase();
    backUp();
    When before = archiving.catchUp();
    deleteAll("/q");
    var choice = new Deletions.Choice(Set.of(client.session), Optional.empty());
    var request =
        new Undo.Request("/q", "/q", archiving.archive().zxidOf(before), choice, false, false);
    new Undo(archiving.store, archiving.archive(), request, archiving.clock)
        .run(OPERATOR, Notes.NONE, _ -> {});
    client.must(set(FIRST, "running"));

    restore();

    assertThat(jobs()).containsExactly("running", "job1");
  }

  @Test
  void aQueueOfAClusterThatHasSkippedNamesGoesOnAboveThemInAnother() {
    Rig other = new Rig(2);
    Client producer = other.connect(0);
    LostNumbersTest.skipNames(other, 147_400_000);
    producer.make("/far");
    String last = producer.call(create("/far/", SEQUENTIAL)).path();
    Copy copy = new Copy(other).finish();
    Timeline timeline =
        ChangeStreamTest.blockingStore(other, other.clientLoop).look(Timeline::in).orElseThrow();
    var note = new BackupNote(Instant.EPOCH, true, timeline, 10_000, Optional.empty());
    BackupWriter writer = new BackupWriter(file, copy.zxid.join(), note, null);
    copy.items.values().forEach(writer::add);
    writer.finish();

    var _ = undo("/far").run(OPERATOR, _ -> {});

    assertThat(client.call(create("/far/", SEQUENTIAL)).path()).isGreaterThan(last);
  }

  @Test
  void aJobThatIsCopiedIntoAnotherQueueDoesNotBlockThat() {
    backUp();
    client.make("/r");

    var _ = undo("/q/0000000001", "/r/0000000001").run(OPERATOR, _ -> {});

    assertThat(client.call(create("/r/", SEQUENTIAL)).path()).isGreaterThan("/r/0000000001");
  }

  @Test
  void aNameThatEndsInAnIdIsNoJob() {
    String order = "/orders/7304418825019";
    client.make("/orders", order, order + "/part");
    backUp();
    deleteAll("/orders");
    client.make("/orders");

    var _ = undo(order).run(OPERATOR, _ -> {});
    assertThat(client.call(create("/orders/", SEQUENTIAL)).path()).endsWith("0000000001");

    deleteAll(order);
    client.must(create(order, new byte[] {1}, PERSISTENT));
    var _ = undo("/orders").run(OPERATOR, _ -> {});
    assertThat(children(order)).containsExactly("part");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTtlNodeComesAgainForItsChildUnlessAClientHasDeletedIt(boolean isDeleted) {
    client.must(
        Client.container("/box"),
        Client.withTtl("/box/group", Duration.ofSeconds(1)),
        create("/box/group/member", PERSISTENT));
    backUp();
    deleteAll("/box");

    List<BackupUndo.Result> results =
        undo("/box")
            .run(
                OPERATOR,
                progress -> {
                  if (progress.done() == 2 && isDeleted) {
                    client.must(delete("/box/group"));
                  } else if (progress.done() == 2) {
                    rig.runFor(Duration.ofSeconds(90));
                    assertThat(children("/")).doesNotContain("box");
                  }
                });

    assertThat(results).filteredOn(BackupUndo.Result::isLeftOut).hasSize(isDeleted ? 1 : 0);
    assertThat(client.call(get("/box/group/member", false)).error())
        .isEqualTo(isDeleted ? ErrorCode.NO_NODE : ErrorCode.OK);
  }

  private void backUp() {
    Copy copy = new Copy(rig).finish();
    BackupWriter writer = new BackupWriter(file, copy.zxid.join());
    copy.items.values().forEach(writer::add);
    writer.finish();
  }

  @Test
  void noQuotaComesBackThatWouldBindNothing() {
    String tree = "/zookeeper/quota";
    client.must(QuotaTest.quotaOn("/q", "countHardLimit=100"));
    backUp();
    String far = tree + "/" + "x".repeat(Quotas.MAX_PATH_CHARS);

    assertThatThrownBy(() -> undo(tree + "/q", far).run(OPERATOR, _ -> {}))
        .hasMessageContaining("would be one too many, or its path too long");
    assertThat(client.call(Client.exists(far + "/zookeeper_limits", false)).error())
        .isEqualTo(ErrorCode.NO_NODE);
  }

  private void restore() {
    var _ = undo("/q").run(OPERATOR, _ -> {});
  }

  private BackupUndo undo(String path) {
    return undo(path, path);
  }

  private BackupUndo undo(String path, String to) {
    return new BackupUndo(
        ChangeStreamTest.blockingStore(rig, rig.clientLoop),
        new BackupReader(new ByteArrayInputStream(file.toByteArray())),
        path,
        to,
        new Notes() {
          @Override
          public void leave(LastRestore note, Timeline tree) {
            notes.add(note);
          }
        },
        () -> Instant.ofEpochMilli(rig.now().toMillis()));
  }

  private String submit(String job) {
    return client.call(create("/q/", job.getBytes(UTF_8), SEQUENTIAL)).path();
  }

  private void deleteAll(String path) {
    children(path).forEach(name -> deleteAll(path + "/" + name));
    client.must(delete(path));
  }

  private List<String> jobs() {
    return children("/q").stream()
        .map(name -> client.call(get("/q/" + name, false)).text())
        .toList();
  }

  private List<String> children(String path) {
    return client.call(list(path, false)).children();
  }
}
