package io.signalbox.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With {@code --incomplete}, a damaged log ends where the damage begins. */
class LogFileTest {
  @Test
  void oneThatHoldsOnlyZerosIsEmpty(@TempDir Path directory) throws IOException {
    try (var log = new LogFile(Files.write(directory.resolve("log.1"), new byte[4096]), true)) {
      assertThat(log.next()).isEmpty();
    }
  }
}
