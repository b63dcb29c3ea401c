package io.signalbox.system.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three processes, each a store node and a server, so that every fault hits both at once. */
class CombinedNodesTest {
  private static final Duration FAULT = Duration.ofSeconds(3);

  @TempDir private Path directory;

  @Test
  void thePromisesHoldWhileEachNodeFailsInTurn() throws Exception {
    Path faultFile = directory.resolve("fault");
    Path record = directory.resolve("chaos");
    try (var cluster = LocalCluster.up(directory.resolve("cluster"), 3, 0, "--combined")) {
      Process chaos =
          Launcher.start(
              "chaos",
              "--connect=" + cluster.connectString(),
              "--dir=" + record,
              "--fault-file=" + faultFile,
              "--seconds=45",
              "--clients=30",
              "--rate=150",
              "--session-seconds=4",
              "--seed=1");
      Eventually.holds(() -> assertThat(record.resolve("history")).exists());
      List<Consumer<String>> harms = List.of(cluster::kill, cluster::pause, cluster::cut);
      List<Consumer<String>> cures = List.of(cluster::start, cluster::resume, cluster::heal);
      for (int i = 0; i < harms.size(); i++) {
        Thread.sleep(FAULT);
        Files.createFile(faultFile);
        Thread.sleep(Duration.ofSeconds(1));
        harms.get(i).accept("store-" + (i + 1));
        Thread.sleep(FAULT);
        cures.get(i).accept("store-" + (i + 1));
        Files.delete(faultFile);
      }
      assertThat(chaos.isAlive()).as("the record lasts through the faults").isTrue();

      Launcher.finish(chaos).orThrow();
      assertThat(cluster.status()).doesNotContain("stopped");
    }
  }

  @Test
  void theSameDisksServeCombinedAndApart() throws Exception {
    try (var cluster = LocalCluster.up(directory, 3, 1, "--tls", "server.allow-plaintext=true")) {
      create(cluster.server(1), "/apart");
      String port = cluster.server(1).split(":")[1];
      cluster.down();

      cluster
          .local("up", "--combined", "--port", port, "--tls", "--set=server.allow-plaintext=true")
          .orThrow();
      assertThat(cluster.connectString().split(",")).hasSize(3);
      create(cluster.server(3), "/apart/combined");
      cluster.stop("store-3");
      create(cluster.server(2), "/apart/combined/with-two");
      cluster.down();

      cluster.up();
      create(cluster.server(1), "/apart/combined/with-two/apart");
    }
  }

  /** It fails unless the parent has lasted. */
  @SuppressWarnings("try") // Its close may be interrupted.
  private static void create(String server, String path) throws Exception {
    try (ZooKeeper client = new ZooKeeper(server, 30_000, _ -> {})) {
      client.create(path, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    }
  }
}
