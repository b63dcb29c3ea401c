package io.signalbox.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.server.schema.Ancestry;
import io.signalbox.server.schema.Lifespan;
import io.signalbox.server.transfer.BackupNote;
import io.signalbox.server.transfer.BackupReader;
import io.signalbox.server.transfer.BackupWriter;
import io.signalbox.server.transfer.Item;
import io.signalbox.server.transfer.Leap;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class RecoveryTest {
  private static final long ZXID = 100;
  private static final Instant NOW = Instant.parse("2027-06-01T00:00:00Z");
  private static final Duration DAY = Duration.ofDays(1);
  private static final Duration QUIET_FOR = Duration.ofDays(30);

  @TempDir Path directory;

  @Test
  void withoutOptionsEvenABackupOfStoppedServersIsLeaptFrom() {
    assertThat(leap(note(NOW.minus(DAY), false))).isEqualTo(atTheCeiling(DAY));
  }

  @Test
  void oneWithoutADateIsAsOldAsItsNewestNode() {
    assertThat(leap(null)).isEqualTo(atTheCeiling(QUIET_FOR));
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
    long byAge = leap(null).aboveZxid();

    assertThat(leap(null, "--above=0x200").aboveZxid()).isEqualTo(byAge);
    assertThat(leap(null, "--above=0x%x".formatted(2 * byAge), "--counter-margin=7"))
        .isEqualTo(new Leap(2 * byAge, 7));
  }

  @Test
  void aDateThatGivesNoUsableZxidNeedsTheOperators() {
    for (Instant date : List.of(NOW.plus(DAY), NOW.minus(DAY.multipliedBy(5000)))) {
      BackupNote note = note(date, true);

      assertThatThrownBy(() -> leap(note)).hasMessageContaining("with --above");
      assertThat(leap(note, "--above=0x400000000000000").aboveZxid()).isEqualTo(1L << 58);
    }
  }

  @Test
  void aPlannedMoveRaisesNothingUnlessTheBackupBeliesIt() {
    assertThat(leap(note(NOW, false), "--planned-move")).isEqualTo(Leap.NONE);
    assertThat(leap(null, "--planned-move")).isEqualTo(Leap.NONE);
    assertThatThrownBy(() -> leap(note(NOW, true), "--planned-move"))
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
    Recovery plain = new Recovery(directory.resolve("account"));
    BackupNote note = note(NOW.minus(DAY), true);
    CommandLine.populateCommand(
            new Recovery(directory.resolve("account")), "--above=0x800000000000000")
        .plan(ZXID, note, directory.resolve("first"), NOW)
        .noteIn(directory.resolve("first"), NOW);

    assertThat(plain.plan(ZXID, note, directory, NOW.plusSeconds(1)).leap().aboveZxid())
        .isGreaterThan(1L << 59);
    assertThat(plain.plan(ZXID, note(NOW.minus(QUIET_FOR), true), directory, NOW).leap())
        .isEqualTo(atTheCeiling(QUIET_FOR));
  }

  private void backUpAndRestore(Random random, String shared, Path root) {
    record Tree(long zxid, long counter, BackupNote note) {}
    List<Tree> backups = new ArrayList<>();
    Instant now = NOW;
    long zxid = ZXID;
    long counter = 0;
    Ancestry ancestry = Ancestry.first(zxid, now);
    for (int step = 0; step < 300; step++) {
      long seconds = 1L << random.nextInt(18);
      now = now.plusSeconds(seconds);
      zxid += (seconds * 1_000_000) << 13;
      counter += seconds * 1000 * random.nextInt(2);
      if (backups.isEmpty() || random.nextBoolean()) {
        ancestry = ancestry.covering(zxid, now);
        backups.add(new Tree(zxid, counter, new BackupNote(now, true, ancestry)));
        continue;
      }
      Tree backup = backups.get(random.nextInt(backups.size()));
      Path from = root.resolve("directory-" + (shared.equals("directory") ? 0 : step));
      Path account = root.resolve("account-" + (shared.equals("account") ? 0 : step));
      Recovery.Plan plan = new Recovery(account).plan(backup.zxid, backup.note, from, now);
      assertThat(plan.leap().aboveZxid()).isGreaterThan(zxid);
      if (!shared.equals("nothing")) {
        plan.noteIn(from, now);
        // Margins add up only to 2^40, which is a hundred times the last name of ten digits.
        assertThat(backup.counter + plan.leap().counterMargin())
            .isGreaterThanOrEqualTo(Math.min(counter, 1L << 40));
      }
      zxid = plan.leap().aboveZxid();
      counter = backup.counter + plan.leap().counterMargin();
      ancestry = plan.ancestry();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"100000002", "010", "1f", "-0x1", "0x8000000000000000", ""})
  void aZxidThatCouldBeReadInTwoWaysOrInNoneIsRefused(String text) {
    assertThatThrownBy(() -> new Zxid().convert(text)).hasMessageContaining("with 0x");
  }

  private static BackupNote note(Instant date, boolean sawServers) {
    return new BackupNote(date, sawServers, Ancestry.first(ZXID, date));
  }

  /** It is 151 days since the year began. */
  private static Leap atTheCeiling(Duration age) {
    return new Leap(151L << 50, Leap.over(ZXID, age).counterMargin());
  }

  private Leap leap(@Nullable BackupNote note, String... options) {
    return leapFrom(NOW.minus(QUIET_FOR), note, options);
  }

  private Leap leapFrom(Instant lastChange, @Nullable BackupNote note, String... options) {
    var bytes = new ByteArrayOutputStream();
    var writer = note == null ? new BackupWriter(bytes, ZXID) : new BackupWriter(bytes, ZXID, note);
    long mtime = lastChange.toEpochMilli();
    writer.add(Item.Node.builtIn("/"));
    writer.add(
        new Item.Node("/a", null, List.of(), 0, Lifespan.UNLIMITED, 1, 1, 1, 1, mtime, 0, 0, 0, 0));
    writer.finish();
    return CommandLine.populateCommand(new Recovery(directory), options)
        .plan(new BackupReader(new ByteArrayInputStream(bytes.toByteArray())), directory, NOW)
        .leap();
  }
}
