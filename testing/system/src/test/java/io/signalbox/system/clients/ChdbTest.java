package io.signalbox.system.clients;

import static io.signalbox.system.clients.Programs.command;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Eventually;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.Transcript;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** ClickHouse's current client, in its embedded engine, takes Signalbox for a Keeper. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ChdbTest {
  private static final Path MODULES = Path.of("target/chdb/node_modules").toAbsolutePath();

  private static final String CONFIGURATION =
      """
      <clickhouse>
        <zookeeper>
          <node><host>127.0.0.1</host><port>%1$s</port><secure>%2$s</secure></node>
          <identity>ann:secret</identity>
          <use_compression>%3$s</use_compression>
          <use_xid_64>%4$s</use_xid_64>
          <pass_opentelemetry_tracing_context>%5$s</pass_opentelemetry_tracing_context>
        </zookeeper>
        <openSSL><client>
          <caConfig>%6$s/ca.crt</caConfig>
          <certificateFile>%6$s/tls.crt</certificateFile>
          <privateKeyFile>%6$s/tls.key</privateKeyFile>
        </client></openSSL>
        <keeper_map_path_prefix>/%7$s/maps</keeper_map_path_prefix>
        <series_keeper_path>/%7$s/series</series_keeper_path>
        <user_defined_zookeeper_path>/%7$s/functions</user_defined_zookeeper_path>
      </clickhouse>
      """;

  /** The lookup has a step that fails, and the long values span several blocks each way. */
  private static final String STATEMENTS =
      """
      SET opentelemetry_start_trace_probability = 1
      CREATE TABLE m (k UInt64, v String) ENGINE = KeeperMap('/m') PRIMARY KEY k
      INSERT INTO m SELECT number, toString(number) FROM numbers(1000)
      SELECT count(), sum(toUInt64(v)) FROM m
      SELECT count() FROM m WHERE k IN (1, 2, 5000)
      INSERT INTO m VALUES (1001, repeat('ab', 400000))
      INSERT INTO m VALUES (1002, randomString(800000))
      SELECT sum(length(v)) FROM m WHERE k IN (1001, 1002)
      ALTER TABLE m DELETE WHERE k >= 10
      SELECT count() FROM m
      DROP TABLE m SYNC
      SELECT max(generateSerialID('s')) FROM numbers(3)
      CREATE FUNCTION next AS (x) -> x + 1
      SELECT next(1)
      CREATE TABLE r (k UInt64) ENGINE = ReplicatedMergeTree('/%s/r', 'a') ORDER BY k
      DROP TABLE r SYNC
      """;

  private LocalCluster cluster;
  private Path audit;

  @BeforeAll
  void startCluster(@TempDir Path directory) {
    Programs.need("chdb", MODULES.resolve("chdb").toString());
    cluster =
        LocalCluster.up(
            directory.resolve("cluster"),
            1,
            1,
            "--tls",
            "--set=server.allow-plaintext=true",
            "--set=clickhouse.multi-read=true",
            "--set=audit.dir=" + directory);
    audit = directory.resolve("audit-" + cluster.address(1).getPort() + ".log");
  }

  @AfterAll
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @ParameterizedTest(name = "TLS {0}, compression {1}, long xids {2}, tracing {3}")
  @CsvSource({
    "0,0,0,0", "0,1,0,0", "0,0,1,0", "0,1,1,0", "0,0,0,1", "0,1,0,1", "0,0,1,1", "0,1,1,1",
    "1,0,0,0", "1,1,1,1"
  })
  void itWorksInOneSessionWithEachHandshake(
      int tls, int compression, int longXids, int tracing, @TempDir Path home) throws Exception {
    String name = "run" + tls + compression + longXids + tracing;
    int port = cluster.address(1).getPort();
    Path keys = cluster.directory().resolve("tls/client-local");
    Path file =
        Files.writeString(
            home.resolve("config.xml"),
            CONFIGURATION.formatted(port, tls, compression, longXids, tracing, keys, name));
    int linesBefore = Files.readAllLines(audit).size();

    assertAnswers(
        home, file, STATEMENTS.formatted(name), "1000\t499500", "2", "1600000", "10", "2", "2");
    Eventually.holds(
        () -> {
          List<String> lines = Files.readAllLines(audit).stream().skip(linesBefore).toList();
          assertThat(lines).anyMatch(it -> it.contains("deleteRecursive\tznode=/" + name));
          assertThat(lines).anyMatch(it -> it.contains("closeSession"));
          // It would quietly connect again, without compression or after a bad reply.
          assertThat(lines).filteredOn(it -> it.contains("createSession")).hasSize(1);
        });
  }

  /** As one multi read, the first would be too long a request, and the second too long a reply. */
  @Test
  void byDefaultItReadsTablesOfManyRowsAndOfLargeOnes(@TempDir Path home) throws Exception {
    String create =
        "CREATE TABLE %1$s (k UInt64, v String) ENGINE = KeeperMap('/%1$s') PRIMARY KEY k\n";
    String insert = "INSERT INTO %s SELECT number + %d, repeat('x', %d) FROM numbers(%d)\n";
    String sum = "SELECT sum(length(v)) FROM %s SETTINGS max_threads = 1, keeper_max_retries = 0\n";
    var statements = new StringBuilder(create.formatted("many") + create.formatted("large"));
    for (int i = 0; i < 25; i++) {
      statements.append(insert.formatted("many", 2000 * i, 1, 2000));
      statements.append(insert.formatted("large", 4 * i, 200_000, 4));
    }
    statements.append(sum.formatted("many")).append(sum.formatted("large"));

    try (LocalCluster usual = LocalCluster.up(home.resolve("cluster"), 1, 1)) {
      Path keys = cluster.directory().resolve("tls/client-local");
      String configuration =
          CONFIGURATION.formatted(usual.address(1).getPort(), 0, 0, 0, 0, keys, "usual");
      Path file = Files.writeString(home.resolve("config.xml"), configuration);

      assertAnswers(home, file, statements.toString(), "50000", "20000000");
    }
  }

  private static void assertAnswers(
      Path home, Path configuration, String statements, String... answers) throws Exception {
    Path errors = home.resolve("errors");
    ProcessBuilder node =
        command("node", Programs.SOURCES.resolve("chdb.js"), home.resolve("data"), configuration)
            .redirectErrorStream(false)
            .redirectError(errors.toFile())
            .redirectInput(Files.writeString(home.resolve("sql"), statements).toFile());
    node.environment().put("NODE_PATH", MODULES.toString());

    assertThat(Transcript.of(node.start()).lines())
        .as(Files.readString(errors))
        .containsExactly(answers);
  }
}
