package io.signalbox.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.server.schema.Lifespan;
import io.signalbox.server.transfer.BackupNote;
import io.signalbox.server.transfer.BackupReader;
import io.signalbox.server.transfer.BackupWriter;
import io.signalbox.server.transfer.Item;
import io.signalbox.server.transfer.Leap;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class RecoveryTest {
  private static final long ZXID = 100;
  private static final Instant NOW = Instant.parse("2027-06-01T00:00:00Z");
  private static final Duration DAY = Duration.ofDays(1);
  private static final Duration QUIET_FOR = Duration.ofDays(30);

  @Test
  void withoutOptionsEvenABackupOfStoppedServersIsLeaptFrom() {
    assertThat(leap(new BackupNote(NOW.minus(DAY), false))).isEqualTo(Leap.over(ZXID, DAY));
  }

  @Test
  void oneWithoutADateIsAsOldAsItsNewestNode() {
    assertThat(leap(null)).isEqualTo(Leap.over(ZXID, QUIET_FOR));
  }

  @Test
  void butNoOlderThanSignalboxThoughItsNodesWereImportedYearsOld() {
    Duration sinceTheFirstRelease = Duration.between(Instant.parse("2027-01-01T00:00:00Z"), NOW);

    for (String date : List.of("2020-01-01T00:00:00Z", "2012-01-01T00:00:00Z")) {
      assertThat(leapFrom(Instant.parse(date), null))
          .isEqualTo(Leap.over(ZXID, sinceTheFirstRelease));
    }
  }

  @Test
  void theOperatorsZxidCountsOnlyIfItIsHigher() {
    long byAge = leap(null).aboveZxid();

    assertThat(leap(null, "--above=200").aboveZxid()).isEqualTo(byAge);
    assertThat(leap(null, "--above=" + 2 * byAge, "--counter-margin=7"))
        .isEqualTo(new Leap(2 * byAge, 7));
  }

  @Test
  void aDateThatGivesNoUsableZxidNeedsTheOperators() {
    for (Instant date : List.of(NOW.plus(DAY), NOW.minus(DAY.multipliedBy(5000)))) {
      BackupNote note = new BackupNote(date, true);

      assertThatThrownBy(() -> leap(note)).hasMessageContaining("with --above");
      assertThat(leap(note, "--above=0x4000000000000").aboveZxid()).isEqualTo(1L << 50);
    }
  }

  @Test
  void aPlannedMoveRaisesNothingUnlessTheBackupBeliesIt() {
    assertThat(leap(new BackupNote(NOW, false), "--planned-move")).isEqualTo(Leap.NONE);
    assertThat(leap(null, "--planned-move")).isEqualTo(Leap.NONE);
    assertThatThrownBy(() -> leap(new BackupNote(NOW, true), "--planned-move"))
        .hasMessageContaining("a server ran");
  }

  private static Leap leap(@Nullable BackupNote note, String... options) {
    return leapFrom(NOW.minus(QUIET_FOR), note, options);
  }

  private static Leap leapFrom(Instant lastChange, @Nullable BackupNote note, String... options) {
    var bytes = new ByteArrayOutputStream();
    var writer = note == null ? new BackupWriter(bytes, ZXID) : new BackupWriter(bytes, ZXID, note);
    long mtime = lastChange.toEpochMilli();
    writer.add(Item.Node.builtIn("/"));
    writer.add(
        new Item.Node("/a", null, List.of(), 0, Lifespan.UNLIMITED, 1, 1, 1, 1, mtime, 0, 0, 0, 0));
    writer.finish();
    return CommandLine.populateCommand(new Recovery(), options)
        .leap(new BackupReader(new ByteArrayInputStream(bytes.toByteArray())), NOW);
  }
}
