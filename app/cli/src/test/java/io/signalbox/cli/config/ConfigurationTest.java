package io.signalbox.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ConfigurationTest {
  @TempDir Path directory;

  @Test
  void nothingListensBeyondLoopbackByDefault() {
    Configuration defaults = new Configuration(Map.of());
    assertThat(defaults.get(Settings.SERVER_HOST)).isEqualTo("127.0.0.1");
    assertThat(defaults.get(Settings.STORE_NODES))
        .extracting(Address::host)
        .containsOnly("127.0.0.1");
  }

  @Test
  void noWordThatListsSessionsIsOnByDefault() {
    assertThat(new Configuration(Map.of()).get(Settings.SERVER_WORDS))
        .contains("srvr")
        .doesNotContain("cons");
  }

  @Test
  void setOverridesTheFileWhichOverridesTheDefault() throws IOException {
    Path file = directory.resolve("signalbox.properties");
    Files.writeString(file, "server.port = 1\nsession.min-timeout = 500ms \n");
    Configuration loaded =
        CommandLine.populateCommand(
                new ConfigurationOptions(), "--config=" + file, "--set", "server.port=2")
            .load();
    assertThat(loaded.get(Settings.SERVER_PORT)).isEqualTo(2);
    assertThat(loaded.get(Settings.SESSION_MIN_TIMEOUT)).isEqualTo(Duration.ofMillis(500));
    assertThat(loaded.get(Settings.SESSION_MAX_TIMEOUT)).isEqualTo(Duration.ofSeconds(40));
  }

  @Test
  void whatIsRenderedReadsBackTheSame() throws IOException {
    Map<String, String> given = Map.of("store.nodes", "a:1,b:2,c:3", "store.dir", "odd\\name é");
    Path file = Files.writeString(directory.resolve("file"), new Configuration(given).render());
    assertThat(Configuration.read(file)).isEqualTo(given);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          server.prot         | 1       | Did you mean 'server.port'?
          loops               | 1       | Did you mean 'server.loops'?
          sessionMaxTimeout   | 1       | Did you mean 'session.max-timeout'?
          server.port         | 70000   | server.port=70000: expected a whole number from 0 to 65535
          session.min-timeout | 4000    | expected a duration such as 500ms
          session.min-timeout | 1m      | session.min-timeout is longer than session.max-timeout
          store.nodes         | a       | 'a' is not of the form host:port
          store.nodes         | a:1,a:1 | expected each address only once
          store.copies        | 4       | expected one of 3, 5
          """)
  void aMistakeIsExplained(String key, String value, String explanation) {
    assertThatThrownBy(() -> new Configuration(Map.of(key, value)))
        .isInstanceOf(CommandFailure.class)
        .hasMessageContaining(explanation);
  }
}
