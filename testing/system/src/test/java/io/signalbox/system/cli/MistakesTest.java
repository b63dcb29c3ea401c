package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.PortBlock;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MistakesTest {
  /** So that no test's output includes the news of a build. */
  @BeforeAll
  static void build() {
    Launcher.run("--help").orThrow();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          server --set server.prot=1                       | Did you mean 'server.port'?
          dev --port 70000                                 | server.port=70000: expected
          store --config /no/such/file                     | cannot read /no/such/file: no such file
          store --set store.nodes=127.0.0.1:1,127.0.0.1:2,127.0.0.1:3 | say with --id
          store --set store.nodes=240.0.0.1:1,240.0.0.2:1,240.0.0.3:1 | resolves to this machine
          backup /no/such/directory/file                   | its directory does not exist
          dev --dir target/unused --set store.copies=5     | cannot take effect in a store of one node
          store --id 1 --address 127.0.0.1:1               | cannot take effect with --id 1
          config --set foundationdb.prefix=mine            | cannot take effect without foundationdb
          store --id 2 --set audit.max-megabytes=50 --set server.require-certificate=true | --id must be
          store --id 2                                     | --id must be from 1 to 1
          store --dir target/unused --set store.nodes=0.0.0.0:1 | cluster.allow-plaintext=true
          store --join 127.0.0.1:1                         | say with --address
          store --join 127.0.0.1:1 --address 127.0.0.1:1   | cannot join through its own address
          remove 1 --set store.nodes=127.0.0.1:1           | no node of the store answered
          local up --dir /dev/null/d --stores 3 --copies 5 | at least 5 for its 5 copies
          server --set server.host=0.0.0.0                 | cluster.allow-plaintext=true
          server --set cluster.tls-dir=/no/such            | cannot use /no/such/tls.crt
          server --set auth.super-digest=super:hunter2     | auth.super-digest=(hidden): expected
          local status --dir /no/such/cluster              | there is no cluster in /no/such/cluster
          local up --dir /dev/null/d --set log.levle=debug | Did you mean 'log.level'?
          local up --dir /dev/null/d --stores 0            | needs a store node
          local up --dir /dev/null/d --stores 3 --foundationdb f | needs --stores 0
          server --foundationdb /no/such/file              | cannot read the cluster file /no/such/file
          server --foundationdb f --set store.nodes=a:1    | choose one store
          server --foundationdb pom.xml --set foundationdb.library=/no/libfdb_c.so | cannot load /no/libfdb_c.so
          status --foundationdb f                          | use fdbcli
          """)
  void aMistakeIsExplainedInOneLine(String command, String explanation) {
    Launcher.Result result = Launcher.run((Object[]) command.split(" "));
    assertThat(result.output()).hasLineCount(1).startsWith("signalbox: ").contains(explanation);
    assertThat(result.status()).isEqualTo(1);
  }

  @Test
  void whatAStoreHasFixedIsRefusedByItsNodeAndByOneThatWouldJoin(@TempDir Path directory) {
    try (LocalCluster cluster = LocalCluster.up(directory.resolve("cluster"), 1, 0)) {
      String file = "--config=" + cluster.configuration();
      Launcher.Result joiner =
          Launcher.run(
              "store",
              file,
              "--dir",
              directory.resolve("new"),
              "--address=127.0.0.1:1",
              "--set=store.copies=5");
      assertThat(joiner.output()).contains("store.copies=5 cannot take effect", "that keeps 3");

      cluster.stop("store-1");
      String setting = "store.holds-data=false";
      Launcher.Result member =
          Launcher.run("store", file, "--dir", cluster.disk("store-1"), "--set", setting);
      assertThat(member.output()).contains(setting + " cannot take effect");
      assertThat(member.status()).isEqualTo(1);
      cluster.start("store-1");
    }
  }

  @Test
  void aNodeWaitsForItsOwnNameAndStaysAloneAsItWasFounded(@TempDir Path directory)
      throws Exception {
    Path hosts = Files.writeString(directory.resolve("hosts"), "");
    Path data = directory.resolve("data");
    try (PortBlock ports = PortBlock.reserve()) {
      Process node =
          Launcher.startWithJavaOption(
              "-Djdk.net.hosts.file=" + hosts,
              "store",
              "--dir",
              data,
              "--set=store.nodes=pod:" + ports.first());
      try {
        Trees.awaitLine(node, "for pod to resolve");
        Files.writeString(hosts, "127.0.0.1 pod\n");
        Trees.awaitLine(node, "is listening");
        Eventually.holds(() -> assertThat(data.resolve("identity")).exists());
      } finally {
        node.destroyForcibly().onExit().join();
      }
    }

    assertThat(Launcher.run("store", "--dir", data, "--set=store.may-grow=true").output())
        .contains("founded to stay alone");
  }

  @Test
  void aMisspeltCommandGetsASuggestion() {
    Launcher.Result result = Launcher.run("sevrer");
    assertThat(result.output()).contains("Did you mean", "server");
    assertThat(result.status()).isEqualTo(2);
  }
}
