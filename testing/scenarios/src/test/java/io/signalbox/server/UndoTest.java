package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.data.access.Progress;
import io.signalbox.data.archive.PastTree;
import io.signalbox.data.archive.When;
import io.signalbox.data.cutover.LastRestore;
import io.signalbox.data.cutover.Notes;
import io.signalbox.data.item.Item;
import io.signalbox.data.undo.Deletions;
import io.signalbox.data.undo.Undo;
import io.signalbox.data.undo.UndoPlan.Verdict;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.wireclient.Op;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subtree is put back into a store that serves. */
class UndoTest {
  private static final Author OPERATOR = new Author(Author.Kind.RESTORE, 0, "root", "host");
  private static final Deletions.Choice NO_CHOICE =
      new Deletions.Choice(Set.of(), Optional.empty());

  private final Rig rig = new Rig(2);
  private final Client worker = rig.connect(0);
  private final Client culprit = rig.connect(1);
  private final Archiving archiving = new Archiving(rig);
  private final Deletions.Choice culprits =
      new Deletions.Choice(Set.of(culprit.session), Optional.empty());
  private When before;

  @BeforeEach
  void makeAQueue() throws IOException {
    worker.must(create("/q", PERSISTENT), create("/queue", PERSISTENT));
    worker.must(times(3, i -> create("/q/", ("job" + i).getBytes(UTF_8), SEQUENTIAL)));
    before = archiving.start().awaitBase().catchUp();
  }

  @Test
  void onlyTheSelectedDeletionsAreUndoneAboveTheirHighestNumbersAndWatchersHear()
      throws IOException {
    ACL readOnly = new ACL(1, new Id("world", "anyone"));
    worker.must(create("/q/owner", EPHEMERAL), Client.setAcl(job(2), readOnly));
    before = archiving.catchUp();
    worker.must(delete(job(0)), set(job(1), "a"), set(job(1), "b"), create("/q/", SEQUENTIAL));
    culprit.must(delete(job(1)), delete(job(2)), delete(job(4)), delete("/q/owner"), delete("/q"));
    worker.must(Client.addWatch("/q", true));

    Undo undo = undo("/q", culprits, false);
    assertThat(undo.deleters()).map(Deletions.Deleter::count).containsExactly(3L, 1L);
    assertThat(undo.selectedButYounger()).isEqualTo(1);
    run(undo);

    assertThat(children("/q")).containsExactly("0000000001", "0000000002");
    assertThat(worker.events())
        .containsExactly("CREATED /q", "CREATED " + job(1), "CREATED " + job(2));
    assertThat(worker.call(get(job(1), false)).text()).isEqualTo("job1");
    assertThat(worker.call(exists(job(1), false)).stat().getVersion()).isEqualTo(3);
    assertThat(worker.outcomes(set(job(2), "x"))).containsExactly(ErrorCode.NO_AUTH);
    assertThat(worker.call(create("/q/", SEQUENTIAL)).path()).isGreaterThan(job(4));
  }

  @Test
  void noNodeGetsAVersionOfLostHistory() {
    LostNumbersTest.noteALoss(rig);
    culprit.must(delete(job(0)), delete(job(1)), create(job(1), PERSISTENT));

    run(undo("/q", culprits, true));

    for (int job = 0; job < 2; job++) {
      assertThat(worker.call(get(job(job), false)).text()).isEqualTo("job" + job);
      assertThat(worker.call(exists(job(job), false)).stat().getVersion()).isGreaterThan(1000);
    }
    assertThat(worker.call(exists(job(0), false)).stat().getAversion()).isGreaterThan(1000);
  }

  @Test
  void aChoiceByTimeLeavesLaterDeletionsAlone() {
    long zxid = worker.call(delete(job(0))).zxid();
    worker.must(delete(job(1)));
    run(undo("/q", new Deletions.Choice(Set.of(), Optional.of(When.zxid(zxid))), false));
    assertThat(children("/q")).containsExactly("0000000000", "0000000002");
  }

  @Test
  void thoseThatComeBackWithoutALaterSetAreNamed() {
    worker.must(set(job(0), "done"), Client.setAcl(job(1)), set("/q", "stays"));
    culprit.must(delete(job(0)), delete(job(1)), delete(job(2)));
    assertThat(undo("/q", culprits, false).outdated()).containsExactly(job(0), job(1));
  }

  /** A second run would take it to select what was consumed after the first. */
  @Test
  void aChoiceByAZxidThatIsYetToComeIsRefused() {
    deleteAll();
    var always = new Deletions.Choice(Set.of(), Optional.of(When.zxid(Long.MAX_VALUE)));
    assertThatThrownBy(() -> undo("/q", always, false)).hasMessageContaining("in the future");
  }

  @Test
  void aConsumedJobStaysGoneThoughALaterNodeOfItsNameWasDeletedByMistake() {
    worker.must(delete(job(0)), create(job(0), PERSISTENT));
    culprit.must(delete(job(0)), delete(job(1)));
    run(undo("/q", culprits, false));
    assertThat(children("/q")).containsExactly("0000000001", "0000000002");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/q", "/copy"})
  void aSecondRunDoesNotBringBackWhatWasConsumedAfterTheFirstEvenIfTheyOverlap(String to) {
    deleteAll();
    Undo overlapping = undo(to, culprits, false);
    run(undo(to, culprits, false));
    worker.must(delete(to + "/0000000000"));

    run(overlapping);
    run(undo(to, culprits, false));
    assertThat(children(to)).containsExactly("0000000001", "0000000002");
  }

  @Test
  void aCopyThatWasThrownAwayCanBeMadeAgainAndTheOriginalIsLeftAlone() {
    worker.must(delete(job(0)));
    run(undo("/copy", NO_CHOICE, false));
    worker.must(times(3, i -> delete("/copy/000000000" + i)));
    worker.must(delete("/copy"));
    run(undo("/copy", NO_CHOICE, false));

    assertThat(children("/copy")).hasSize(3);
    assertThat(children("/q")).hasSize(2);
  }

  @Test
  void aParentThatWasMadeAnewKeepsItsDataUnlessOverwrittenButSkipsItsOldNames() {
    worker.must(set("/q", "one"), set("/q", "two"));
    deleteAll();
    worker.must(create("/q", "anew".getBytes(UTF_8), PERSISTENT));

    Undo undo = undo("/q", culprits, false);
    run(undo);
    assertThat(undo.verdicts().get(Verdict.DIFFERS)).containsExactly("/q");
    assertThat(worker.call(get("/q", false)).text()).isEqualTo("anew");
    assertThat(worker.call(create("/q/", SEQUENTIAL)).path()).isEqualTo(job(7));

    undo = undo("/q", culprits, true);
    run(undo);
    assertThat(undo.verdicts()).containsOnlyKeys(Verdict.UNCHANGED);
    assertThat(worker.call(exists("/q", false)).stat().getVersion()).isEqualTo(3);
  }

  @Test
  void aReapedContainerComesBackForItsChildAndAnExpiredNodeDoesNot() throws IOException {
    worker.must(
        Client.container("/q/box"),
        create("/q/box/in", PERSISTENT),
        Client.withTtl("/q/brief", Duration.ofSeconds(10)));
    before = archiving.catchUp();
    culprit.must(delete("/q/box/in"));
    rig.runFor(Duration.ofMinutes(2));
    assertThat(children("/q")).hasSize(3);

    run(undo("/q", new Deletions.Choice(Set.of(), Optional.of(archiving.catchUp())), false));
    assertThat(children("/q/box")).containsExactly("in");
    assertThat(children("/q")).doesNotContain("brief");
  }

  @Test
  void aLargeOneIsInterruptedAndFinishedWhileTheStoreFails() throws IOException {
    worker.must(times(6000, i -> create("/q/n" + i, new byte[100], PERSISTENT)));
    before = archiving.catchUp();
    culprit.must(times(6000, i -> delete("/q/n" + i)));
    rig.store.refuseWhatMayBeTooLarge();
    rig.store.setProbabilityOfEveryFault(0.02);
    Consumer<Progress> interrupt =
        progress -> {
          if (progress.done() > 0) {
            throw new IllegalStateException("interrupted");
          }
        };
    assertThatThrownBy(() -> undo("/q", culprits, false).run(OPERATOR, Notes.NONE, interrupt))
        .hasMessage("interrupted");

    Undo again = undo("/q", culprits, false);
    assertThat(again.verdicts().get(Verdict.CREATE)).hasSizeBetween(1, 5999);
    archiving.catchUp();
    run(again);
    assertThat(children("/q")).hasSize(6003);
    assertThat(worker.call(exists("/q", false)).stat().getNumChildren()).isEqualTo(6003);
  }

  @Test
  void aGapIsRefusedWhetherOrNotTheArchiverHasRecordedItYet() throws IOException {
    rig.commit(ChangeStream::turnOff);
    deleteAll();
    assertThatThrownBy(() -> undo("/q", culprits, false)).hasMessageContaining("a gap from");

    archiving.start().awaitBase();
    assertThatThrownBy(() -> undo("/q", culprits, false)).hasMessageContaining("a gap from");
    assertThatThrownBy(() -> undo("/copy", NO_CHOICE, false)).hasMessageContaining("a gap from");

    long zxid = archiving.archive().zxidOf(before);
    run(undo(new Undo.Request("/q", "/copy", zxid, NO_CHOICE, false, true)));
    assertThat(children("/copy")).hasSize(3);
  }

  @Test
  void aMissingParentAndAFullStoreAreNamed() {
    deleteAll();
    assertThatThrownBy(() -> undo("/no/copy", NO_CHOICE, false)).hasMessageContaining("/no is");
    rig.store.setFull(true);
    assertThatThrownBy(() -> run(undo("/q", culprits, false))).hasMessageContaining("full");
  }

  @Test
  void aNodeComesBackThoughARecipeHasMadeAContainerThereThatHasEnded() {
    deleteAll();
    worker.must(Client.container("/q"), create("/q/lock", EPHEMERAL), delete("/q/lock"));
    awaitReaper();
    run(undo("/q", culprits, false));

    assertThat(children("/q")).hasSize(3);
    culprit.must(delete("/queue"));
    worker.must(
        Client.container("/queue"), create("/queue/lock", EPHEMERAL), delete("/queue/lock"));
    awaitReaper();
    run(
        undo(
            new Undo.Request(
                "/queue", "/queue", archiving.archive().zxidOf(before), culprits, false, false)));
    worker.must(get("/queue", false));
  }

  @Test
  void aLeaseThatHasEndedStaysAwayThoughItsSuccessorWasDeletedByMistake() throws IOException {
    worker.must(Client.withTtl("/q/lease", Duration.ofSeconds(5)));
    before = archiving.catchUp();
    awaitReaper();
    worker.must(Client.withTtl("/q/lease", Duration.ofSeconds(5)));
    culprit.must(delete("/q/lease"));
    Undo undo = undo("/q", culprits, false);
    run(undo);

    assertThat(children("/q")).doesNotContain("lease");
    assertThat(undo.selectedButYounger()).isOne();
  }

  @Test
  void soDoesOneThatAnEarlierRunBroughtBack() throws IOException {
    worker.must(Client.withTtl("/q/lease", Duration.ofSeconds(5)));
    before = archiving.catchUp();
    culprit.must(delete("/q/lease"));
    run(undo("/q", culprits, false));
    assertThat(children("/q")).contains("lease");
    awaitReaper();
    run(undo("/q", culprits, false));

    assertThat(children("/q")).doesNotContain("lease");
  }

  @Test
  void anOverwrittenContainerBecomesPersistentAgainInAStandbyToo() {
    Regions regions = new Regions(rig).start().catchUp();
    culprit.must(delete(job(0)), delete(job(1)));
    worker.must(Client.container(job(0)), create(job(0) + "/lock", EPHEMERAL));
    run(undo("/q", culprits, true));
    worker.must(delete(job(0) + "/lock"));
    awaitReaper();

    assertThat(worker.call(get(job(0), false)).text()).isEqualTo("job0");
    assertThat(regions.promote().loss().isNothing()).isTrue();
  }

  @Test
  void aContainerThatHasHadNoChildIsNotLeftToTheReaper() throws IOException {
    worker.must(
        Client.container("/q/unused"), Client.container("/q/anew"), create("/q/anew/a", EPHEMERAL));
    before = archiving.catchUp();
    worker.must(create("/q/unused/a", EPHEMERAL));
    culprit.must(
        delete("/q/unused/a"), delete("/q/unused"), delete("/q/anew/a"), delete("/q/anew"));
    worker.must(Client.container("/q/anew"));
    Undo undo = undo("/q", culprits, false);
    run(undo);
    awaitReaper();
    archiving.catchUp();

    assertThat(children("/q")).contains("unused", "anew");
    assertThat(
            PastTree.at(archiving.archive(), archiving.archive().zxidOf(before), _ -> {}).items())
        .anyMatch(
            item ->
                item instanceof Item.Node node
                    && node.path().equals("/q/unused")
                    && node.childrenCreated() == 0
                    && node.lifespan().firstName() > 0);
  }

  @Test
  void suchAContainerGivesOutNoNameAgain() throws IOException {
    worker.must(Client.container("/q/box"));
    before = archiving.catchUp();
    String given = worker.call(create("/q/box/", SEQUENTIAL)).path();
    culprit.must(delete(given), delete("/q/box"));
    run(undo("/q", culprits, false));

    assertThat(worker.call(create("/q/box/", SEQUENTIAL)).path()).isGreaterThan(given);
  }

  @Test
  void aContainerThatHasComeBackWaitsForItsChildren() throws IOException {
    worker.must(Client.container("/q/box"), create("/q/box/a", PERSISTENT));
    before = archiving.catchUp();
    culprit.must(Client.multi(delete("/q/box/a"), delete("/q/box")));
    assertThatThrownBy(
            () ->
                undo("/q", culprits, false)
                    .run(
                        OPERATOR,
                        Notes.NONE,
                        told -> {
                          if (told.done() > 0) {
                            Regions.KILL.run();
                          }
                        }))
        .isInstanceOf(Regions.Killed.class);
    awaitReaper();
    assertThat(children("/q")).contains("box");

    run(undo("/q", culprits, false));
    worker.must(delete("/q/box/a"));
    awaitReaper();
    assertThat(children("/q")).doesNotContain("box");
  }

  @Test
  void aJobComesBackThoughAnotherHasHadItsNameInAQueueThatWasMadeAnew() {
    deleteAll();
    worker.must(
        create("/q", PERSISTENT),
        create("/q/", "other".getBytes(UTF_8), SEQUENTIAL),
        create("/q/", "job1".getBytes(UTF_8), SEQUENTIAL),
        delete(job(0)),
        delete(job(1)));
    run(undo("/q", culprits, false));
    assertThat(children("/q")).containsExactly("0000000000", "0000000002");

    worker.must(delete(job(0)));
    run(undo("/q", culprits, false));
    assertThat(children("/q")).containsExactly("0000000002");
  }

  @Test
  void aJobComesBackWhileAnotherHasItsName() {
    deleteAll();
    worker.must(create("/q", PERSISTENT), create("/q/", "other".getBytes(UTF_8), SEQUENTIAL));
    run(undo("/q", culprits, false));

    assertThat(children("/q"))
        .map(name -> worker.call(get("/q/" + name, false)).text())
        .contains("job0", "other");
  }

  @Test
  void aJobUnderANewNameRunsOnceWhateverRunsFollowOrOverlap() {
    deleteAll();
    worker.must(create("/q", PERSISTENT), submit("new0"), submit("new1"));
    Undo overlapping = undo("/q", culprits, true);

    run(undo("/q", culprits, true));
    worker.must(submit("last"));
    assertThat(jobsIn("/q")).containsExactly("new0", "new1", "job2", "job0", "job1", "last");

    worker.must(delete("/q/" + children("/q").get(3)), delete(job(0)), delete(job(1)));
    run(overlapping);
    run(undo("/q", culprits, true));
    assertThat(jobsIn("/q")).containsExactly("job2", "job1", "last");
  }

  @Test
  void itGetsItsNewNameThoughJobsAreSubmittedDuringEveryRound() {
    deleteAll();
    worker.must(create("/q", PERSISTENT), submit("new"));

    undo("/q", culprits, false).run(OPERATOR, Notes.NONE, _ -> worker.must(submit("new")));

    assertThat(jobsIn("/q")).containsOnlyOnce("job0", "job1", "job2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/", "/q", "/q/0000000000"})
  void itsChildrenGoWithItAndNotToTheOtherJob(String path) throws IOException {
    worker.must(create(job(0) + "/a", "a".getBytes(UTF_8), PERSISTENT));
    worker.must(create(job(0) + "/b", "b".getBytes(UTF_8), PERSISTENT));
    before = archiving.catchUp();
    culprit.must(delete(job(0) + "/a"), delete(job(0) + "/b"));
    deleteAll();
    worker.must(create("/q", PERSISTENT), submit("new"));
    worker.must(create(job(0) + "/a", PERSISTENT), delete(job(0) + "/a"));

    long zxid = archiving.archive().zxidOf(before);
    Undo undo = undo(new Undo.Request(path, path, zxid, culprits, false, false));
    run(undo);

    assertThat(children(job(0))).isEmpty();
    assertThat(jobsIn("/q/" + children("/q").getLast())).containsExactly("a", "b");
  }

  @Test
  void twoJobsWithoutDataDoNotShareTheirChildren() throws IOException {
    worker.must(set(job(0), ""), create(job(0) + "/old", PERSISTENT));
    before = archiving.catchUp();
    culprit.must(delete(job(0) + "/old"));
    deleteAll();
    worker.must(create("/q", PERSISTENT), submit(""), create(job(0) + "/new", PERSISTENT));

    run(undo("/q", culprits, false));

    assertThat(children(job(0))).containsExactly("new");
    assertThat(children("/q/" + children("/q").getLast())).containsExactly("old");
  }

  @Test
  void aConsumedJobOverwritesNoNewOneThoughThatBeganWithItsData() {
    worker.must(delete(job(0)), delete(job(1)), delete(job(2)), delete("/q"));
    worker.must(create("/q", PERSISTENT), submit("job0"), submit("new"), set(job(0), "done"));

    run(undo("/q", culprits, true));

    assertThat(jobsIn("/q")).containsExactly("done", "new");
  }

  @Test
  void aCopyHasTheJobWhoseNamesakeWasConsumed() {
    deleteAll();
    worker.must(create("/q", PERSISTENT), submit("new"), delete(job(0)));

    run(undo("/copy", culprits, false));

    assertThat(jobsIn("/copy")).containsExactly("job0", "job1", "job2");
  }

  @Test
  void aNameThatAClientChoseIsNoOtherJobsThoughItEndsInDigits() {
    deleteAll();
    worker.must(create("/q", PERSISTENT), create(job(2), "anew".getBytes(UTF_8), PERSISTENT));
    worker.must(delete(job(2)));

    run(undo("/q", culprits, false));

    assertThat(jobsIn("/q")).containsExactly("job0", "job1");
  }

  @Test
  void aJobThatWasSubmittedAgainWithItsLatestDataAndConsumedStaysGone() {
    worker.must(set(job(0), "amended"));
    deleteAll();
    worker.must(create("/q", PERSISTENT), submit("amended"), delete(job(0)));

    run(undo("/q", culprits, false));

    assertThat(jobsIn("/q")).containsExactly("job1", "job2");
  }

  @Test
  void aLeaseThatWasMadeAgainAndHasEndedStaysAway() throws IOException {
    worker.must(Client.withTtl("/q/lease", Duration.ofSeconds(5)));
    before = archiving.catchUp();
    culprit.must(delete("/q/lease"));
    worker.must(Client.withTtl("/q/lease", Duration.ofSeconds(5)));
    awaitReaper();

    run(undo("/q", culprits, false));

    assertThat(children("/q")).doesNotContain("lease");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/q", "/copy"})
  void aSecondOverwriteUndoesOnlyTheChosenSessionsSetsSinceTheFirst(String to) {
    culprit.must(set(job(0), "wrong"), delete(job(1)));
    run(undo(to, culprits, true));
    worker.must(times(3, i -> set(to + "/000000000" + i, "done")));
    culprit.must(set(to, "wrong"));

    run(undo(to, culprits, true));

    assertThat(jobsIn(to)).containsExactly("done", "done", "done");
    assertThat(worker.call(exists(to, false)).stat().getVersion()).isGreaterThan(1);
    assertThat(worker.call(exists(to, false)).stat().getDataLength()).isZero();
  }

  @Test
  void aContainerThatWasMadeAnewSkipsItsOldNamesInEveryCopyToo() throws IOException {
    Regions regions = new Regions(rig).start().catchUp();
    worker.must(Client.container("/q/box"));
    String given = worker.call(create("/q/box/", SEQUENTIAL | EPHEMERAL)).path();
    before = archiving.catchUp();
    culprit.must(Client.multi(delete(given), delete("/q/box")));
    worker.must(Client.container("/q/box"));

    run(undo("/q", culprits, false));
    Rig loaded = new Rig(1);
    assertThat(new Copy(rig).finish().load(loaded)).isCompleted();
    loaded.runFor(Duration.ofSeconds(30));

    assertThat(loaded.connect(0).call(create("/q/box/", SEQUENTIAL)).path()).isGreaterThan(given);
    assertThat(worker.call(create("/q/box/", SEQUENTIAL)).path()).isGreaterThan(given);
    assertThat(regions.promote().loss().isNothing()).isTrue();
  }

  private static Op submit(String job) {
    return create("/q/", job.getBytes(UTF_8), SEQUENTIAL);
  }

  private List<String> jobsIn(String queue) {
    return children(queue).stream()
        .map(name -> worker.call(get(queue + "/" + name, false)).text())
        .toList();
  }

  private void awaitReaper() {
    rig.runFor(Duration.ofSeconds(30));
  }

  @Test
  void itLeavesANoteOfTheCountersThatItSets() {
    deleteAll();
    List<LastRestore> left = new ArrayList<>();
    Notes notes =
        new Notes() {
          @Override
          public void leave(LastRestore note, Timeline tree) {
            left.add(note);
          }
        };

    undo("/q", culprits, false).run(OPERATOR, notes, _ -> {});

    assertThat(left).isNotEmpty().allMatch(it -> it.namesSkipped() >= 3);
  }

  private void deleteAll() {
    culprit.must(delete(job(0)), delete(job(1)), delete(job(2)), delete("/q"));
  }

  private Undo undo(String to, Deletions.Choice choice, boolean overwrites) {
    long zxid = archiving.archive().zxidOf(before);
    return undo(new Undo.Request("/q", to, zxid, choice, overwrites, false));
  }

  private Undo undo(Undo.Request request) {
    return new Undo(archiving.store, archiving.archive(), request, archiving.clock);
  }

  private static void run(Undo undo) {
    undo.run(OPERATOR, Notes.NONE, _ -> {});
  }

  private List<String> children(String path) {
    return worker.call(list(path, false)).children();
  }

  private static String job(int number) {
    return "/q/%010d".formatted(number);
  }
}
