package io.signalbox.system.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.data.item.Item;
import io.signalbox.data.snapshot.BackupNote;
import io.signalbox.data.snapshot.BackupWriter;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.nodes.Lifespan;
import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.RealEnsemble;
import io.signalbox.system.RealZooKeeper;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Quotas;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.ZKConfig;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Moving back to a real ensemble, as docs/migrate/to-zookeeper.md says to. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("try") // ZooKeeper's close can be interrupted.
class ExportTest {
  @TempDir Path directory;
  private RealEnsemble ensemble;

  @BeforeEach
  void reserve() {
    ensemble = new RealEnsemble(directory, "-Dznode.container.checkIntervalMs=200");
  }

  @AfterEach
  void stop() {
    ensemble.close();
  }

  @Test
  void clientsKeepTheirLocksAndFindTheTreeAsItWas() throws Exception {
    try (var cluster = LocalCluster.up(directory.resolve("signalbox"), 1, 1)) {
      String both = cluster.connectString() + "," + ensemble.connectString();
      Trees.plantOneOfEverything(cluster.connectString());
      try (var dispatchers = new Dispatchers(both, 2, Duration.ofSeconds(40));
          ZooKeeper client = Clients.connect(both)) {
        client.addAuthInfo("digest", Trees.SECRET);
        Stat lock = new Stat();
        client.create("/lock", null, OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL, lock);
        Eventually.holds(() -> assertThat(client.getChildren("/routes/0", false)).hasSize(3));
        Map<String, String> before = settledNodes(client);
        Launcher.Result early = export(cluster, directory.resolve("rehearsal"));
        assertThat(early.status()).isEqualTo(1);
        assertThat(early.output()).contains("a server is running");
        assertThat(rehearse(cluster, directory.resolve("rehearsal")).orThrow())
            .contains("7 of 7 sessions", "session.exportable=true", "extendedTypesEnabled");

        Files.writeString(cluster.configuration(), "session.exportable=true\n", APPEND);
        cluster.stop("server-1");
        cluster.start("server-1");
        Trees.awaitConnection(client);
        dispatchers.awaitConnections();
        cluster.stop("server-1");
        assertThat(export(cluster, ensemble.dataDirectory(1)).orThrow())
            .doesNotContain("session.exportable");
        copyToTheOthersAndStart();

        Trees.awaitConnection(client);
        assertThat(settledNodes(client)).isEqualTo(before);
        assertThat(client.setData("/lock", null, 0).getMzxid()).isGreaterThan(lock.getCzxid());
        dispatchers.checkEveryRouteMovesOn();
      }
      assertThat(Clients.exists(ensemble.connectString(), "/lock")).isFalse();
      Trees.checkThatEachKindOfNodeStillWorks(ensemble.connectString());

      Launcher.Result again = export(cluster, ensemble.dataDirectory(1));
      assertThat(again.status()).isEqualTo(1);
      assertThat(again.output()).contains("is not empty, and was left as it is");
    }
  }

  @Test
  void theLockOfASessionThatHasEndedIsOnNoMember() throws Exception {
    Path backup = backUpOneLock(1, false);

    Launcher.run("export", "--planned-move", "--backup", backup, ensemble.dataDirectory(1))
        .orThrow();
    copyToTheOthersAndStart();

    for (int member : RealEnsemble.MEMBERS) {
      try (ZooKeeper client = Clients.connect(ensemble.address(member))) {
        Stat root = new Stat();
        assertThat(client.getChildren("/", false, root)).containsExactly("zookeeper");
        assertThat(root.getPzxid()).as("a watch on the children fires").isGreaterThan(100);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0x4000000000064, ''", "0x80000000000005, --above=0x80000000000005"})
  void afterADisasterZooKeeperGoesOnAboveTheLostZxidsAndWithoutTheirSessions(
      long lost, String option) throws Exception {
    Path data = ensemble.dataDirectory(1);

    String output =
        Launcher.run(
                Stream.of("export", option, "--backup", backUpOneLock(1, true), data)
                    .filter(word -> !word.equals(""))
                    .toArray())
            .orThrow();

    assertThat(output).contains("Exported 4 nodes (0 ephemeral) and 0 sessions");
    try (var alone = RealZooKeeper.start(data);
        ZooKeeper client = Clients.connect("127.0.0.1:" + alone.address().getPort())) {
      Stat lock = new Stat();
      client.create("/lock", null, OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL, lock);
      assertThat(lock.getCzxid()).isGreaterThan(lost);
      assertThat(client.create("/", null, OPEN_ACL_UNSAFE, CreateMode.PERSISTENT_SEQUENTIAL))
          .isGreaterThan("/0087400000");
    }
  }

  @Test
  void aSequentialCounterThatZooKeeperCannotHoldIsRefusedUnlessForced() throws Exception {
    Path backup = backUpOneLock(Integer.MAX_VALUE + 1L, true);
    Path data = ensemble.dataDirectory(1);

    Launcher.Result refused = Launcher.run("export", "--backup", backup, data);

    assertThat(refused.status()).isEqualTo(1);
    assertThat(refused.output()).contains("cannot count so far");
    assertThat(data).isEmptyDirectory();
    assertThat(Launcher.run("export", "--force", "--backup", backup, data).orThrow())
        .contains("cannot count so far");
  }

  @Test
  void oneThatFailsAtItsLastStepTakesItsStopBack() throws Exception {
    Path data = Files.createDirectory(directory.resolve("linked"));
    Files.createSymbolicLink(
        data.resolve("version-2"), Files.createDirectory(directory.resolve("volume")));
    try (var cluster = LocalCluster.up(directory.resolve("signalbox"), 1, 1)) {
      cluster.stop("server-1");

      assertThat(Launcher.run("export", "--dir", cluster.directory(), data).output())
          .contains("cannot write");

      assertThat(Launcher.run("reopen", "--dir", cluster.directory()).orThrow())
          .contains("was not stopped");
    }
  }

  @Test
  void zooKeeperCountsAQuotaAfreshAndIsWarnedOfDataBeyondItsUsualLimit() throws Exception {
    Path large = directory.resolve("large");
    try (var cluster =
        LocalCluster.up(directory.resolve("signalbox"), 1, 1, "server.max-request-bytes=2000000")) {
      ZKClientConfig raised = new ZKClientConfig();
      raised.setProperty(ZKConfig.JUTE_MAXBUFFER, "2000000");
      try (var client = new ZooKeeper(cluster.connectString(), 40_000, _ -> {}, raised)) {
        Trees.awaitConnection(client);
        for (String path : List.of("/a", "/a/a-name-longer-than-any-path-of-the-quota-itself")) {
          client.create(path, new byte[5], OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
        }
        client.multi(
            Stream.of(Quotas.quotaPath("/a"), Quotas.limitPath("/a"), Quotas.statPath("/a"))
                .map(Trees::create)
                .toList());
        client.setData(Quotas.limitPath("/a"), "count=9,bytes=-1".getBytes(UTF_8), 0);
        client.setData(Quotas.statPath("/a"), "count=wrong".getBytes(UTF_8), -1);
        assertThat(rehearse(cluster, ensemble.dataDirectory(1)).orThrow()).doesNotContain("jute");

        client.create("/large", new byte[1_500_000], OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
        assertThat(rehearse(cluster, large).orThrow()).contains("jute.maxbuffer");
      }
    }

    try (var alone = RealZooKeeper.start(ensemble.dataDirectory(1));
        ZooKeeper client = Clients.connect("127.0.0.1:" + alone.address().getPort())) {
      assertThat(client.getData(Quotas.statPath("/a"), false, null))
          .asString(UTF_8)
          .isEqualTo("count=2,bytes=10");
    }
  }

  private Path backUpOneLock(long childrenCreated, boolean isOwnerLive) throws Exception {
    Path backup = directory.resolve("backup");
    try (OutputStream out = Files.newOutputStream(backup)) {
      Instant date = Instant.now().minus(Duration.ofDays(1));
      var aDayAgo = new BackupNote(date, false, Timeline.first(100, date));
      BackupWriter writer = new BackupWriter(out, 100, aDayAgo);
      writer.add(node("/", 0, childrenCreated, 2));
      Stream.of("/zookeeper", "/zookeeper/config", "/zookeeper/quota")
          .forEach(path -> writer.add(Item.Node.builtIn(path)));
      writer.add(node("/lock", 7, 0, 0));
      writer.add(new Item.Session(7, isOwnerLive, 40_000, new byte[16]));
      writer.finish();
    }
    return backup;
  }

  private void copyToTheOthersAndStart() throws Exception {
    try (Stream<Path> files = Files.list(ensemble.dataDirectory(1).resolve("version-2"))) {
      for (Path file : files.toList()) {
        for (int member : List.of(2, 3)) {
          Path folder = ensemble.dataDirectory(member).resolve("version-2");
          Files.copy(file, Files.createDirectories(folder).resolve(file.getFileName()));
        }
      }
    }
    ensemble.start();
  }

  /** All but the locks that change hands, and the node in which an ensemble lists itself. */
  private static Map<String, String> settledNodes(ZooKeeper client) throws Exception {
    Map<String, String> nodes = Trees.dump(client, "/", "/routes/1");
    nodes.remove(ZooDefs.CONFIG_NODE);
    return nodes;
  }

  private static Launcher.Result export(LocalCluster cluster, Path into) {
    return Launcher.run("export", "--dir", cluster.directory(), into);
  }

  private static Launcher.Result rehearse(LocalCluster cluster, Path into) {
    return Launcher.run("export", "--rehearsal", "--dir", cluster.directory(), into);
  }

  private static Item node(String path, long owner, long created, int children) {
    return new Item.Node(
        path,
        null,
        OPEN_ACL_UNSAFE,
        owner,
        Lifespan.UNLIMITED,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        created,
        children);
  }
}
