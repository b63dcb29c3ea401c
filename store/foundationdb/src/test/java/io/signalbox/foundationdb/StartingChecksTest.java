package io.signalbox.foundationdb;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class StartingChecksTest {
  @Test
  void anOlderClientLibraryIsNamedWithItsVersion() {
    ClientLibrary.checkApiVersion(Path.of("libfdb_c.so"), 740);
    assertThatThrownBy(() -> ClientLibrary.checkApiVersion(Path.of("libfdb_c.so"), 710))
        .hasMessageContainingAll("libfdb_c.so", "710", "install the 7.3 client");
  }
}
