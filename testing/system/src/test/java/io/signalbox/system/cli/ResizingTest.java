package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.Settings;
import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.PortBlock;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator's ways to change a running cluster, and the failures that a layout survives. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("try")
class ResizingTest {
  /** Enough for every partition to hold some. */
  private static final int NODES = 500;

  @TempDir Path directory;

  @Test
  void threeNodesBecomeSixAndThenTheOtherThreeWithoutAClientNoticing() throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 3, 1, "--zones=3")) {
      fill(cluster);
      assertThat(cluster.local("remove", "store-1").output())
          .contains("cannot remove node 1: that would leave 2 nodes to hold 3 copies");

      try (Writer writer = new Writer(cluster)) {
        atOnce(cluster, "add", "store", "store", "store");
        assertThat(status(cluster).orThrow().lines().filter(line -> line.matches("\\d +127.*")))
            .hasSize(6)
            .allMatch(line -> line.matches(".* (48|49) .* serving"));
        assertThat(status(cluster).orThrow()).contains("can survive the loss of any one zone");

        atOnce(cluster, "remove", "store-1", "store-2", "store-3");
        writer.finish();
      }
      assertThat(cluster.status()).doesNotContain("store-1", "store-2", "store-3");
      assertThat(cluster.disk("store-1")).doesNotExist();

      cluster.down();
      cluster.up();
      assertThat(cluster.status()).containsPattern("store-6 +running");
      checkFilled(cluster.connectString());
    }
  }

  /** The store has finished the removal, but the command that waited for it was interrupted. */
  @Test
  void aClusterStartsAgainWithoutANodeThatIsStillInItsPlan() throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 4, 1)) {
      String address = cluster.storeNodes().split(",")[3];
      Launcher.run("remove", address, "--dir", directory).orThrow();
      Eventually.holds(() -> assertThat(cluster.log("store-4")).contains("has been removed"));
      cluster.down();

      cluster.up();
      cluster.local("remove", "store-4").orThrow();

      assertThat(cluster.status()).doesNotContain("store-4", "stopped");
    }
  }

  @Test
  void aLoneNodeBecomesThreeAndCanThenBeWiped() throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 1, 1)) {
      fill(cluster);
      cluster.local("add", "store").orThrow();
      assertThat(cluster.local("add", "store").orThrow()).contains("failure of any one node");

      cluster.kill("store-1");
      cluster.wipe("store-1");
      checkFilled(cluster.connectString());
      cluster.start("store-1");
      assertThat(status(cluster).status()).isZero();
    }
  }

  @Test
  void aNodeJoinsBySeedReplacesADeadOneAndEndsWhenItIsRemoved() throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 3, 1);
        PortBlock ports = PortBlock.reserve()) {
      fill(cluster);
      Configuration known = new Configuration(Configuration.read(cluster.configuration()));
      String address = "127.0.0.1:" + ports.first();
      cluster.kill("store-1");
      Process joiner =
          Launcher.start(
              "store",
              "--join=" + known.get(Settings.STORE_NODES).getLast(),
              "--address=" + address,
              "--dir=" + directory.resolve("joiner"),
              "--set=cluster.name=" + known.get(Settings.CLUSTER_NAME));
      try {
        Eventually.holds(
            () -> assertThat(status(cluster).output()).containsPattern("4 +" + address));
        assertThat(Launcher.run("remove", "1", "--dir", directory).orThrow())
            .contains("Copied ", "failure of any one node", "Node 1 is removed");
        assertThat(status(cluster).status()).isZero();
        assertThat(Launcher.run("remove", "1", "--dir", directory).output())
            .contains("has no node 1");

        // The dead node's disk is of no use any more, and does no harm.
        cluster.local("start", "store-1");
        Eventually.holds(() -> assertThat(cluster.log("store-1")).contains("has been removed"));
        cluster.local("remove", "store-1").orThrow();

        cluster.local("add", "store").orThrow();
        Launcher.run("remove", address, "--dir", directory).orThrow();
        assertThat(joiner.inputReader().readAllAsString()).contains("has been removed");
        assertThat(joiner.waitFor()).isZero();
      } finally {
        joiner.destroyForcibly();
      }
      checkFilled(cluster.connectString());
    }
  }

  @Test
  void serversComeAndGoInTheConnectString() throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 1, 1)) {
      fill(cluster);
      assertThat(cluster.local("add", "server").orThrow()).contains("Added server-2");
      String added = cluster.server(2);
      cluster.local("remove", "server-1").orThrow();

      assertThat(cluster.connectString()).isEqualTo(added);
      checkFilled(added);
      assertThat(cluster.local("add", "server").orThrow()).contains("Added server-3");
    }
  }

  @Test
  void aSecondNodeThatIsStoppedCleanlyServesAgainWhileTheFirstIsDead() throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 3, 1)) {
      fill(cluster);
      cluster.kill("store-1");
      for (String node : List.of("store-2", "store-3", "store-2")) {
        Clients.create(cluster.connectString(), "/before-" + System.nanoTime());
        cluster.stop(node);
        cluster.start(node);
        Eventually.holds(() -> assertThat(status(cluster).status()).isEqualTo(3));
      }
      checkFilled(cluster.connectString());
    }
  }

  @Test
  void fiveCopiesSurviveTheLossOfTwoNodesAndTheirDisks() throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 5, 1, "--copies=5")) {
      assertThat(status(cluster).orThrow()).contains("failure of any two nodes");
      fill(cluster);
      for (List<String> pair :
          List.of(List.of("store-1", "store-2"), List.of("store-3", "store-4"))) {
        pair.forEach(cluster::kill);
        pair.forEach(cluster::wipe);
        Clients.create(cluster.connectString(), "/without-" + pair.getFirst());
        checkFilled(cluster.connectString());
        pair.forEach(cluster::start);
        Eventually.holds(() -> assertThat(status(cluster).status()).isZero());
      }
    }
  }

  @Test
  void statusWarnsOfAZoneWhoseLossWouldStopTheStoreUntilThereIsAThird() throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 3, 1, "--zones=2")) {
      fill(cluster);
      assertThat(status(cluster).orThrow()).contains("WARNING: losing zone a would stop it");

      assertThat(cluster.local("add", "store", "--zone=c").orThrow())
          .contains("can survive the loss of any one zone");
      cluster.kill("store-1");
      cluster.kill("store-3");
      Clients.create(cluster.connectString(), "/without-a");
      checkFilled(cluster.connectString());
    }
  }

  private static Launcher.Result status(LocalCluster cluster) {
    return Launcher.run("status", "--dir", cluster.directory());
  }

  private static void atOnce(LocalCluster cluster, String verb, String... arguments) {
    Stream.of(arguments)
        .map(
            it ->
                CompletableFuture.runAsync(
                    () -> cluster.local(verb, it).orThrow(), Thread.ofPlatform()::start))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static void fill(LocalCluster cluster) throws Exception {
    try (ZooKeeper client = Clients.connect(cluster.connectString())) {
      for (int i = 0; i < NODES; i++) {
        client.create("/kept-" + i, bytesOf(i), Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
      }
    }
  }

  private static void checkFilled(String servers) throws Exception {
    try (ZooKeeper client = Clients.connect(servers)) {
      for (int i = 0; i < NODES; i++) {
        assertThat(client.getData("/kept-" + i, false, null)).isEqualTo(bytesOf(i));
      }
    }
  }

  private static byte[] bytesOf(int number) {
    return new byte[] {(byte) number, (byte) (number >> 8)};
  }

  /** Sets a node again and again, each time at the version that the last set must have left. */
  private static final class Writer implements AutoCloseable {
    private final List<KeeperState> states = new CopyOnWriteArrayList<>();
    private final ZooKeeper client;
    private final FutureTask<Integer> sets = new FutureTask<>(this::write);
    private volatile boolean finishing;

    Writer(LocalCluster cluster) throws Exception {
      client = Clients.connect(cluster.connectString());
      client.create("/written", null, Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL);
      client.register(event -> states.add(event.getState()));
      Thread.ofPlatform().start(sets);
    }

    void finish() throws Exception {
      finishing = true;
      assertThat(sets.get()).isPositive();
      assertThat(states).as("changes of the connection's state").isEmpty();
    }

    @Override
    public void close() throws InterruptedException {
      client.close();
    }

    private int write() throws Exception {
      int version = 0;
      while (!finishing) {
        client.setData("/written", null, version++);
      }
      return version;
    }
  }
}
