package io.signalbox.system.cli;

import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.apache.zookeeper.ZooDefs.Ids.READ_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.NeedsFoundationDb;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A tree's way from the built-in store to FoundationDB and back, by backup and restore. */
@NeedsFoundationDb
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("try") // ZooKeeper's close can be interrupted.
class FoundationDbMovingTest {
  @TempDir Path directory;
  private Map<String, String> tree;
  private long lastZxid;
  private int stays;

  @Test
  void everyNodeArrivesAsItLeftAndZxidsGoOnRising() throws Exception {
    Path backup;
    try (var first = LocalCluster.up(directory.resolve("first"), 1, 1)) {
      plant(first);
      backup = changeAndBackUp(first);
    }
    try (var second = LocalCluster.onFoundationDb(directory.resolve("second"), 1)) {
      restoreAndCompare(backup, second);
      backup = changeAndBackUp(second);
    }
    try (var third = LocalCluster.up(directory.resolve("third"), 1, 1)) {
      restoreAndCompare(backup, third);
      changeAndBackUp(third);
    }
  }

  private static void plant(LocalCluster cluster) throws Exception {
    try (ZooKeeper client = Clients.connect(cluster.connectString())) {
      client.create("/queue", null, OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
      client.create("/read-only", new byte[] {1}, READ_ACL_UNSAFE, CreateMode.PERSISTENT);
      client.multi(IntStream.range(0, 500).mapToObj(i -> Trees.create("/node-" + i)).toList());
    }
  }

  private Path changeAndBackUp(LocalCluster cluster) throws Exception {
    try (ZooKeeper client = Clients.connect(cluster.connectString())) {
      Stat stat = new Stat();
      assertThat(
              client.create(
                  "/queue/", null, OPEN_ACL_UNSAFE, CreateMode.PERSISTENT_SEQUENTIAL, stat))
          .isEqualTo("/queue/%010d", stays);
      assertThat(stat.getCzxid()).isGreaterThan(lastZxid);
      client.delete("/node-" + (100 + stays), 0);
      byte[] large = new byte[300_000];
      new Random(stays).nextBytes(large);
      lastZxid = client.setData("/node-0", large, stays).getMzxid();
      tree = Trees.dump(client);
    }
    Path file = directory.resolve("backup-" + ++stays);
    cluster.stop("server-1");
    Launcher.run("backup", "--dir", cluster.directory(), file).orThrow();
    return file;
  }

  private void restoreAndCompare(Path backup, LocalCluster cluster) throws Exception {
    Launcher.run("restore", "--planned-move", "--dir", cluster.directory(), backup).orThrow();
    try (ZooKeeper client = Clients.connect(cluster.connectString())) {
      assertThat(Trees.dump(client)).isEqualTo(tree);
    }
  }
}
