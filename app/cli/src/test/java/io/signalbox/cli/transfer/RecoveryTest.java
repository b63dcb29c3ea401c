package io.signalbox.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.cli.config.Configuration;
import io.signalbox.data.cutover.LastRestore;
import io.signalbox.data.cutover.Plan;
import io.signalbox.data.item.Item;
import io.signalbox.data.snapshot.BackupNote;
import io.signalbox.data.snapshot.BackupReader;
import io.signalbox.data.snapshot.BackupWriter;
import io.signalbox.fakes.KnownBug;
import io.signalbox.server.recovery.CounterJump;
import io.signalbox.server.schema.cluster.Margin;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.nodes.Lifespan;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

class RecoveryTest {
  private static final long ZXID = 100;
  private static final Instant NOW = Instant.parse("2027-06-01T00:00:00Z");
  private static final Duration DAY = Duration.ofDays(1);
  private static final Duration QUIET_FOR = Duration.ofDays(30);

  private static final Configuration USUAL = new Configuration(Map.of());

  @TempDir Path directory;

  @Test
  void withoutOptionsEvenABackupOfStoppedServersIsLeaptFrom() {
    assertThat(counterJump(note(NOW.minus(DAY), false))).isEqualTo(atTheCeiling(DAY));
  }

  @Test
  void oneWithoutADateIsAsOldAsItsNewestNode() {
    assertThat(counterJump(null)).isEqualTo(atTheCeiling(QUIET_FOR));
  }

  @Test
  void butNoOlderThanSignalboxThoughItsNodesWereImportedYearsOld() {
    Duration sinceTheFirstRelease = Duration.between(Instant.parse("2027-01-01T00:00:00Z"), NOW);

    for (String date : List.of("2020-01-01T00:00:00Z", "2012-01-01T00:00:00Z")) {
      assertThat(leapFrom(Instant.parse(date), null)).isEqualTo(atTheCeiling(sinceTheFirstRelease));
    }
  }

  @Test
  void theOperatorsZxidCountsOnlyIfItIsHigher() {
    long byAge = counterJump(null).aboveZxid();

    assertThat(counterJump(null, "--above=0x200").aboveZxid()).isEqualTo(byAge);
    assertThat(counterJump(null, "--above=0x%x".formatted(2 * byAge), "--counter-margin=7"))
        .isEqualTo(new CounterJump(2 * byAge, 7));
  }

  @Test
  void aDateThatGivesNoUsableZxidNeedsTheOperators() {
    for (Instant date : List.of(NOW.plus(DAY), NOW.minus(DAY.multipliedBy(5000)))) {
      BackupNote note = note(date, true);

      assertThatThrownBy(() -> counterJump(note)).hasMessageContaining("with --above");
      assertThat(counterJump(note, "--above=0x800000000000000").aboveZxid()).isEqualTo(1L << 59);
    }
  }

  @Test
  void aClockThatIsALittleBehindTheBackupsTakesNothingOffTheMargin() {
    assertThat(counterJump(note(NOW.plusSeconds(60), true))).isEqualTo(atTheCeiling(Duration.ZERO));
  }

  @Test
  void aPlannedMoveRaisesNothingUnlessTheBackupBeliesIt() {
    assertThat(counterJump(note(NOW, false), "--planned-move")).isEqualTo(CounterJump.NONE);
    assertThat(counterJump(null, "--planned-move")).isEqualTo(CounterJump.NONE);
    assertThatThrownBy(() -> counterJump(note(NOW, true), "--planned-move"))
        .hasMessageContaining("a server ran");
  }

  /** A tree that serves as fast as FoundationDB can, and is backed up and restored at random. */
  @ParameterizedTest
  @ValueSource(strings = {"nothing", "directory", "account"})
  void whateverIsRestoredNoZxidGoesBackNorANameIfTheRestoresShareADirectoryOrAnAccount(
      String shared) {
    for (int seed = 0; seed < 100; seed++) {
      backUpAndRestore(new Random(seed), shared, directory.resolve("seed-" + seed));
    }
  }

  @Test
  void theOperatorsZxidIsRememberedForItsTreeAlone() {
    Recovery plain = new Recovery(directory.resolve("account"), directory);
    BackupNote note = note(NOW.minus(DAY), true);
    var raised =
        CommandLine.populateCommand(
            new Recovery(directory.resolve("account"), directory), "--above=0x800000000000000");
    plan(raised, ZXID, note, directory.resolve("first"), NOW).leaveNote();

    assertThat(plan(plain, ZXID, note, directory, NOW.plusSeconds(1)).counterJump().aboveZxid())
        .isGreaterThan(1L << 59);
    assertThat(plan(plain, ZXID, note(NOW.minus(QUIET_FOR), true), directory, NOW).counterJump())
        .isEqualTo(atTheCeiling(QUIET_FOR));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreWithNoMarginHidesNoEarlierNote(boolean isOfTheSameTree) {
    BackupNote older = note(NOW.minus(DAY), true);
    var newer = new BackupNote(NOW, true, older.timeline());
    CounterJump first = restore(ZXID, older, NOW);

    restore(
        ZXID + 1,
        isOfTheSameTree ? newer : note(NOW, true),
        NOW.plusSeconds(1),
        "--counter-margin=0");

    assertThat(restore(ZXID + 1, newer, NOW.plusSeconds(2)).counterMargin())
        .isGreaterThan(first.counterMargin());
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 600})
  void aNoteCountsThoughTheIdleOriginalWasCopiedLongAfterIt(int minutes) {
    BackupNote note = note(NOW, true);
    Duration served = Duration.ofMinutes(minutes);
    Instant later = NOW.plus(served);
    CounterJump first = restore(ZXID, note, NOW);

    CounterJump second = restore(ZXID + 1, new BackupNote(later, true, note.timeline()), later);

    assertThat(second.counterMargin()).isGreaterThan(first.counterMargin() + Margin.usedIn(served));
  }

  @Test
  void butNotIfTheOriginalWentOnServingOrTheCopyDescendsFromIt() {
    BackupNote note = note(NOW.minus(DAY), true);
    Plan rehearsal =
        plan(new Recovery(directory, directory), ZXID, note, directory, NOW.minus(DAY));
    rehearsal.leaveNote();
    var ofTheRehearsal = new BackupNote(NOW.minus(DAY), true, rehearsal.timeline());

    assertThat(leapFrom(NOW, new BackupNote(NOW, true, note.timeline())))
        .isEqualTo(atTheCeiling(Duration.ZERO));
    assertThat(counterJump(ofTheRehearsal)).isEqualTo(atTheCeiling(DAY));
  }

  @Test
  void aSecondRestoreClearsTheRecoveriesOfAFoundationDb() {
    long first = restore(ZXID, note(NOW, true), NOW).aboveZxid();

    assertThat(restore(ZXID, note(NOW, true), NOW.plusSeconds(20)).aboveZxid())
        .isGreaterThan(first + (((20 + 3 * 100) * 1_000_000L) << 13));
  }

  @Test
  void aRestoreClearsOneWithWhichItSharesOnlyTheMachine() {
    checkThatARestoreClearsAnotherAccounts(directory);
  }

  @Test
  @ExpectedToFail(
      value = "Nothing links two restores that share no directory, account or machine",
      withExceptions = KnownBug.class)
  void aRestoreClearsOneWithWhichItSharesNothing() {
    checkThatARestoreClearsAnotherAccounts(directory.resolve("another-machine"));
  }

  private void checkThatARestoreClearsAnotherAccounts(Path machine) {
    BackupNote older = note(NOW.minus(DAY), true);
    Path here = directory.resolve("here");
    Path there = directory.resolve("there");
    Plan first = plan(new Recovery(here, directory), ZXID, older, here, NOW);
    first.leaveNote();

    var newer = new BackupNote(NOW, true, older.timeline());
    Plan second = plan(new Recovery(there, machine), ZXID + 1, newer, there, NOW);
    KnownBug.showsIn(
        () ->
            assertThat(second.counterJump().counterMargin())
                .isGreaterThan(first.counterJump().counterMargin()));
  }

  @Test
  void aNoteByOneWhoDoesNotKnowTheTreeCountsForNothing() {
    new MachineNotes(directory, 7).leave(new LastRestore(NOW, 1, 1L << 61, 1L << 30));

    assertThat(counterJump(note(NOW.minus(DAY), true))).isEqualTo(atTheCeiling(DAY));
  }

  @Test
  void aBackupPassesOnWhatALossWithoutARestoreHasSkipped() {
    BackupNote before = note(NOW, true);
    Timeline rejoined =
        before.timeline().forked(ZXID, Timeline.Cause.LOSS, 1L << 50, 4_600_000, NOW);

    new Recovery(directory, directory)
        .noteBranch(rejoined, 1L << 51, new LocalFolder(directory), NOW);

    assertThat(counterJump(before).counterMargin()).isEqualTo(5_600_000);
  }

  @Test
  void aNoteOfFourLinesCounts() throws IOException {
    Files.writeString(directory.resolve(NoteFiles.FILE), NOW + "\n0x1\n0x2\n500000000\n");

    assertThat(counterJump(note(NOW, true)).counterMargin()).isEqualTo(501_000_000);
  }

  @Test
  void locksWaitForTheLostClustersLongestTimeout() {
    var note = new BackupNote(NOW, false, Timeline.first(ZXID, NOW), 90_000, Optional.empty());

    assertThat(planFrom(NOW, note).gracePeriod()).hasSeconds(90);
    assertThat(planFrom(NOW, note, "--down-for=1m").gracePeriod()).hasSeconds(30);
    assertThat(planFrom(NOW, note, "--planned-move").gracePeriod()).isZero();
    assertThat(planFrom(NOW, null).gracePeriod()).hasSeconds(40);
  }

  /** Of a tree that was last written now. */
  private CounterJump restore(long zxid, BackupNote note, Instant when, String... options) {
    Recovery recovery = CommandLine.populateCommand(new Recovery(directory, directory), options);
    var plan = recovery.plan(zxid, note, NOW, directory, USUAL, when);
    plan.leaveNote();
    return plan.counterJump();
  }

  private static Plan plan(Recovery recovery, long zxid, BackupNote note, Path from, Instant now) {
    return recovery.plan(zxid, note, note.begun(), from, USUAL, now);
  }

  private void backUpAndRestore(Random random, String shared, Path root) {
    record Tree(long zxid, long counter, BackupNote note) {}
    List<Tree> backups = new ArrayList<>();
    Instant now = NOW;
    long zxid = ZXID;
    long counter = 0;
    Timeline timeline = Timeline.first(zxid, now);
    for (int step = 0; step < 300; step++) {
      long seconds = 1L << random.nextInt(18);
      now = now.plusSeconds(seconds);
      zxid += (seconds * 1_000_000) << 13;
      counter += seconds * 1000 * random.nextInt(2);
      if (backups.isEmpty() || random.nextBoolean()) {
        timeline = timeline.covering(zxid, now);
        backups.add(new Tree(zxid, counter, new BackupNote(now, true, timeline)));
        continue;
      }
      Tree backup = backups.get(random.nextInt(backups.size()));
      Path from = root.resolve("directory-" + (shared.equals("directory") ? 0 : step));
      Path account = root.resolve("account-" + (shared.equals("account") ? 0 : step));
      Plan plan =
          plan(
              new Recovery(account, root.resolve("no-machine")),
              backup.zxid,
              backup.note,
              from,
              now);
      assertThat(plan.counterJump().aboveZxid()).isGreaterThan(zxid);
      if (!shared.equals("nothing")) {
        plan.leaveNote();
        // Margins add up only to 2^40, which is a hundred times the last name of ten digits.
        assertThat(backup.counter + plan.counterJump().counterMargin())
            .isGreaterThanOrEqualTo(Math.min(counter, 1L << 40));
      }
      zxid = plan.counterJump().aboveZxid();
      counter = backup.counter + plan.counterJump().counterMargin();
      timeline = plan.timeline();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"100000002", "010", "1f", "-0x1", "0x8000000000000000", ""})
  void aZxidThatCouldBeReadInTwoWaysOrInNoneIsRefused(String text) {
    assertThatThrownBy(() -> new Zxid().convert(text)).hasMessageContaining("with 0x");
  }

  private static BackupNote note(Instant date, boolean sawServers) {
    return new BackupNote(date, sawServers, Timeline.first(ZXID, date));
  }

  /** It is 151 days since the year began, and a copy leads by 183. */
  private static CounterJump atTheCeiling(Duration age) {
    return new CounterJump((151L + 183) << 50, CounterJump.over(ZXID, age).counterMargin());
  }

  private CounterJump counterJump(@Nullable BackupNote note, String... options) {
    return leapFrom(NOW.minus(QUIET_FOR), note, options);
  }

  private CounterJump leapFrom(Instant lastChange, @Nullable BackupNote note, String... options) {
    return planFrom(lastChange, note, options).counterJump();
  }

  private Plan planFrom(Instant lastChange, @Nullable BackupNote note, String... options) {
    var bytes = new ByteArrayOutputStream();
    var writer = note == null ? new BackupWriter(bytes, ZXID) : new BackupWriter(bytes, ZXID, note);
    long mtime = lastChange.toEpochMilli();
    writer.add(Item.Node.builtIn("/"));
    writer.add(
        new Item.Node("/a", null, List.of(), 0, Lifespan.UNLIMITED, 1, 1, 1, 1, mtime, 0, 0, 0, 0));
    writer.finish();
    return CommandLine.populateCommand(new Recovery(directory, directory), options)
        .plan(
            new BackupReader(new ByteArrayInputStream(bytes.toByteArray())), directory, USUAL, NOW);
  }
}
