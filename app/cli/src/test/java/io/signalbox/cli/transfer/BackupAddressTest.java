package io.signalbox.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupAddressTest {
  private static final Instant NOW = Instant.parse("2027-01-10T06:30:12.345Z");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {"", "s3://", "s3:///key", "s3:/bucket/key", "s3://bucket//a", "gs://bucket/a"})
  void whatIsNoAddressIsNotTakenForAPath(String text) {
    assertThatThrownBy(() -> BackupAddress.open(text, new WorkDirectory()))
        .hasMessageContaining("is neither a path nor");
  }

  @Test
  void retentionDeletesOnlyTheOldestOfItsOwnSeries() throws IOException {
    Path other = Files.writeString(directory.resolve("signalbox-before-the-upgrade.bak"), "mine");

    for (int day = 0; day < 4; day++) {
      store("day " + day, NOW.plus(Duration.ofDays(day)), 2);
    }

    assertThat(series().series())
        .containsExactly("signalbox-20270113T063012Z.bak", "signalbox-20270112T063012Z.bak");
    assertThat(other).hasContent("mine");
  }

  @Test
  void aClockThatWasAheadDoesNotKeepItsBackupTheNewest() throws IOException {
    store("from the future", NOW.plus(Duration.ofDays(400)), 1);

    store("later", NOW, 2);

    assertThat(directory.resolve(series().newest().name())).hasContent("later");
  }

  private void store(String text, Instant now, int kept) throws IOException {
    var replacement = new Replacement(series(), now);
    replacement.putInPlace(Files.writeString(directory.resolve("draft"), text));
    replacement.deleteAllBut(kept, new TransferReport());
  }

  private BackupAddress series() {
    return BackupAddress.open(directory + "/", new WorkDirectory());
  }
}
