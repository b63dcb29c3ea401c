package io.signalbox.cli.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class ConfigurationTest {
  /** A proxy on the same machine can look just like a local viewer. */
  @Test
  void aServersConsoleAsksEverybodyForALoginByDefault() {
    assertThat(new Configuration(Map.of()).get(SecuritySettings.CONSOLE_ACCESS)).isEqualTo("login");
  }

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
    assertThat(new Configuration(Map.of()).get(MonitoringSettings.SERVER_WORDS))
        .contains("srvr")
        .doesNotContain("cons", "dump", "wchc", "wchp");
  }

  @Test
  void aStarAllowsEveryWord() {
    assertThat(
            new Configuration(Map.of("server.four-letter-words", "*"))
                .get(MonitoringSettings.SERVER_WORDS))
        .contains("srvr", "cons", "wchp");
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
    assertThat(loaded.get(ClientSettings.SESSION_MIN_TIMEOUT)).isEqualTo(Duration.ofMillis(500));
    assertThat(loaded.get(ClientSettings.SESSION_MAX_TIMEOUT)).isEqualTo(Duration.ofSeconds(40));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0ms", "0s", "0"})
  void zeroTurnsOffTheSlowLogButIsNoTimeout(String zero) {
    var configuration = new Configuration(Map.of("log.slow-request", zero));

    assertThat(configuration.get(MonitoringSettings.SLOW_REQUEST)).isZero();
    assertThatThrownBy(() -> new Configuration(Map.of("session.min-timeout", zero)))
        .hasMessageContaining("expected a duration");
  }

  /** Each character stands for one byte. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "\u00ef\u00bb\u00bf# Ours\r\ncluster.name=a#1\r\nserver.rebalance=TRUE\r\n",
        "# f\u00fcr Tests\n; ours\n// too\n  cluster.name : a#1 \nserver.rebalance True",
        "cluster.name=a\\\n   \\#1\ncluster.name=\\u0061#1\n# C:\\\nserver.rebalance\t=\ttrue\t\n"
      })
  void aFileIsReadAsMeant(String bytes) throws IOException {
    Path file = Files.writeString(directory.resolve("file"), bytes, ISO_8859_1);

    Configuration read = new Configuration(Configuration.read(file));

    assertThat(read.get(Settings.CLUSTER_NAME)).isEqualTo("a#1");
    assertThat(read.get(Settings.SERVER_REBALANCE)).isTrue();
    assertThat(read.describe()).contains("\nserver.rebalance=true\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '%',
      textBlock =
          """
          store.dir=/data # fast disk       | comment
          store.dir=/data// fast ; disk     | comment
          store.dir=/data;                  | semicolon
          audit.dir=# none yet              | comment
          store.dir="/data"                 | quotes
          auth.super-users=ann, 'bob'       | quotes
          auth.super-users=ann bob          | only commas
          store.dir=C:\\users\\sb           | backslash
          store.dir=C:\\temp                | backslash
          store.dir=/data\\                 | backslash at its end
          store.dir=~/data                  | not expanded
          store.dir=/data/${HOST}           | not expanded
          store.dir=/home/$USER/data        | not expanded
          cluster.name=sb-$(hostname)       | not expanded
          store.dir=/a server.port=1        | a line of its own
          store.nodes=a:1 b:1               | only commas between
          server.host=0.0.0.0:2181          | without a port
          server.host=[::]:2181             | without a port
          store.dir==/data                  | second =
          store.dir=/gr\u00fcn              | UTF-8
          store.dir=/data\u00c2\u00a0       | invisible
          server.port=2                     | twice, with another value on line 1
          SERVER.PORT=1                     | Did you mean 'server.port'?
          auth.super-digest=super:hunter2   | auth.super-digest=(hidden): expected
          """)
  void orIsRefusedWithTheLineAndTheCause(String bytes, String cause) throws IOException {
    String text = "server.port=1\n" + bytes + "\nlog.level=warn\n";
    Path file = Files.writeString(directory.resolve("file"), text, ISO_8859_1);

    assertThatThrownBy(() -> Configuration.read(file))
        .isInstanceOf(CommandFailure.class)
        .hasMessageStartingWith(file + ", line 2: ")
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource({
    "foundationdb.prefix, mine, log.level, info",
    "store.copies, 5, foundationdb.cluster-file, f",
    "server.zone, a, foundationdb.cluster-file, f",
    "audit.max-megabytes, 50, log.level, info",
    "auth.super-users, ann, log.level, info",
    "auth.kerberos.remove-host, true, log.level, info",
    "cluster.allow-plaintext, true, cluster.tls-dir, d",
    "server.require-certificate, true, log.level, info"
  })
  void aSettingThatCannotTakeEffectIsRefused(String key, String value, String other, String its) {
    assertThatThrownBy(() -> IdleSettings.refuse(new Configuration(Map.of(key, value, other, its))))
        .hasMessageStartingWith(key + "=" + value + " cannot take effect");
  }

  @Test
  void theExampleFileIsGoodForEitherStore() {
    var values =
        new HashMap<>(Configuration.read(Path.of("../../packaging/conf/signalbox.properties")));
    assertThatNoException().isThrownBy(() -> IdleSettings.refuse(new Configuration(values)));

    values.remove("store.nodes");
    values.putAll(Map.of("foundationdb.cluster-file", "f", "store.copies", "3"));
    assertThatNoException().isThrownBy(() -> IdleSettings.refuse(new Configuration(values)));
  }

  @Test
  void whatIsRenderedReadsBackTheSame() throws IOException {
    Map<String, String> given =
        Map.of("store.nodes", "a:1,b:2,c:3", "store.dir", "~odd\\name é #1 //\"$x\";");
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
