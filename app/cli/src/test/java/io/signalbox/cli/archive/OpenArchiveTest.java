package io.signalbox.cli.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class OpenArchiveTest {
  @Test
  void aPathThatTheLocaleHasGarbledIsRefused() {
    String garbled = new String("/café".getBytes(UTF_8), US_ASCII);

    assertThat(OpenArchive.nodePath("/café/")).isEqualTo("/café");
    assertThatThrownBy(() -> OpenArchive.nodePath(garbled))
        .hasMessageContaining("not a node's path");
  }
}
