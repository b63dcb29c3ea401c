package io.signalbox.system.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.apache.zookeeper.CreateMode.EPHEMERAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.PortBlock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stock Curator, with and without a chroot, follows what {@code signalbox addresses} publishes. */
@SuppressWarnings("try") // ZooKeeper's close can be interrupted.
class AddressesTest {
  private static final String CHROOT = "/teams";

  @TempDir Path directory;

  @Test
  void clientsThatBeganWithOneAddressOutliveEveryServerAndThenTheCluster() throws Exception {
    try (var both =
        new Failovers(
            directory, it -> LocalCluster.up(it, 1, 1), it -> LocalCluster.up(it, 1, 1))) {
      LocalCluster primary = both.primary;
      Clients.create(primary.server(1), CHROOT);
      try (var holders = new Holders(primary.server(1))) {
        for (int old = 1; old <= 2; old++) {
          primary.local("add", "server").orThrow();
          String added = primary.server(2);
          publish(primary, added);
          holders.awaitAddresses(added);
          primary.local("remove", "server-" + old).orThrow();
          holders.assertHold();
        }

        both.startStandby("Following from");
        String bothClusters = primary.server(1) + "," + both.second.server(1);
        publish(primary, bothClusters);
        holders.awaitAddresses(bothClusters);
        assertThat(both.promote().orThrow()).contains("Nothing was lost");
        holders.assertHold();

        assertThat(configOf(both.second)).isEmpty();
        publish(both.second, both.second.server(1));
        holders.awaitAddresses(both.second.server(1));
      }
    }
  }

  @Test
  void neitherABackupNorAnArchiveTakesThemAlong() throws Exception {
    Path backup = directory.resolve("backup");
    Path archive = directory.resolve("archive");
    String at;
    try (var original = LocalCluster.up(directory.resolve("original"), 1, 1)) {
      publish(original, "--force", "in-the-base.example:2181");
      Process archiver = Launcher.start("archive", "--dir", original.directory(), archive);
      try {
        Trees.awaitLine(archiver, "Wrote a base");
        publish(original, "--force", "in-the-stream.example:2181");
        Clients.create(original.server(1), "/kept");
        try (ZooKeeper client = Clients.connect(original.server(1))) {
          at = "0x%x".formatted(client.exists("/kept", false).getCzxid());
        }
        Eventually.holds(
            () ->
                assertThat(Launcher.run("history", "--archive", archive, "/kept").output())
                    .contains("create"));
      } finally {
        archiver.destroyForcibly().onExit().join();
      }
      Launcher.run("backup", "--dir", original.directory(), backup).orThrow();
      assertThat(configOf(original)).contains("in-the-stream.example:2181");
    }
    assertThat(Files.readString(backup, StandardCharsets.ISO_8859_1)).doesNotContain(".example");

    try (var copy = LocalCluster.up(directory.resolve("copy"), 1, 1, "cluster.await-import=true")) {
      Launcher.run("restore", "--dir", copy.directory(), "--archive", archive, "--at", at)
          .orThrow();

      assertThat(Clients.exists(copy.server(1), "/kept")).isTrue();
      assertThat(configOf(copy)).isEmpty();
    }
  }

  @Test
  void aMistakePublishesNothing() throws Exception {
    try (var cluster = LocalCluster.up(directory, 1, 1);
        PortBlock unused = PortBlock.reserve()) {
      String good = cluster.server(1);
      assertThat(Launcher.run("addresses", "set", "--dir", directory, good).output())
          .contains("nothing was published", "--no-old-curator");
      publish(cluster, good + ", " + good);

      assertThatThrownBy(() -> publish(cluster, good, "127.0.0.1:" + unused.first()))
          .hasMessageContaining("cannot be reached");
      for (String bad :
          List.of("a", "a:0", "a:1/chroot", "0.0.0.0:1", "::1:1", "a;b:1", "a:70000")) {
        assertThatThrownBy(() -> publish(cluster, "--force", bad))
            .hasMessageContaining("is no address for a client");
      }
      assertThat(publish(cluster, good)).contains("already");
      assertThat(Launcher.run("addresses", "list", "--dir", directory).orThrow().strip())
          .isEqualTo(good);
      Launcher.run("addresses", "clear", "--dir", directory).orThrow();
      assertThat(configOf(cluster)).isEmpty();
    }
  }

  private static String publish(LocalCluster cluster, String... words) {
    var command = new ArrayList<Object>(List.of("addresses", "set", "--dir", cluster.directory()));
    command.add("--no-old-curator");
    command.addAll(List.of(words));
    return Launcher.run(command.toArray()).orThrow();
  }

  private static String configOf(LocalCluster cluster) throws Exception {
    try (ZooKeeper client = Clients.connect(cluster.server(1))) {
      return new String(client.getConfig(false, null), StandardCharsets.UTF_8);
    }
  }

  /** Two clients, of which one has a chroot, and each an ephemeral. */
  private static final class Holders implements AutoCloseable {
    private final CuratorFramework plain;
    private final CuratorFramework confined;

    Holders(String server) throws Exception {
      plain = start(server);
      confined = start(server + CHROOT);
    }

    private static CuratorFramework start(String servers) throws Exception {
      var client =
          CuratorFrameworkFactory.newClient(servers, 40_000, 10_000, new RetryNTimes(20, 200));
      client.start();
      assertThat(client.blockUntilConnected(60, SECONDS)).isTrue();
      client.create().withMode(EPHEMERAL).forPath("/held");
      return client;
    }

    void awaitAddresses(String servers) throws Exception {
      Eventually.holds(
          () -> {
            assertThat(connectStringOf(confined)).endsWith(CHROOT);
            for (CuratorFramework client : List.of(plain, confined)) {
              assertThat(connectStringOf(client).replace(CHROOT, "").split(","))
                  .containsExactlyInAnyOrder(servers.split(","));
            }
          });
    }

    private static String connectStringOf(CuratorFramework client) {
      return client.getZookeeperClient().getCurrentConnectionString();
    }

    /** Only the session that made a node can be its owner. */
    void assertHold() throws Exception {
      for (CuratorFramework client : List.of(plain, confined)) {
        assertThat(client.setData().forPath("/held").getEphemeralOwner())
            .isEqualTo(client.getZookeeperClient().getZooKeeper().getSessionId());
      }
    }

    @Override
    public void close() {
      plain.close();
      confined.close();
    }
  }
}
