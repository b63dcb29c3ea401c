package io.signalbox.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplacementTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupThatWasHeldUpLeavesOneThatFinishedMeanwhile(boolean hadFile) throws IOException {
    Path file = directory.resolve("backup");
    var address = new BackupAddress(new LocalFolder(directory), "backup");
    if (hadFile) {
      Files.writeString(file, "oldest");
    }
    Replacement heldUp = new Replacement(address, Instant.EPOCH);
    Path earlier = Files.writeString(directory.resolve("first"), "earlier");

    new Replacement(address, Instant.EPOCH)
        .putInPlace(Files.writeString(directory.resolve("second"), "later"));

    assertThatThrownBy(() -> heldUp.putInPlace(earlier)).hasMessageContaining("meanwhile");
    assertThat(file).hasContent("later");
  }
}
