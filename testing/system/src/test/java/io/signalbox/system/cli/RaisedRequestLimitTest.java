package io.signalbox.system.cli;

import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.system.Java;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.RealZooKeeper;
import io.signalbox.system.Transcript;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import org.apache.zookeeper.KeeperException.ConnectionLossException;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Large nodes come in from ZooKeeper, are served and written, and go through a backup. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("try") // ZooKeeper's close can be interrupted.
class RaisedRequestLimitTest {
  private static final int LIMIT_BYTES = 8 << 20;

  private static final byte[] IN_SNAPSHOT = noise(4 << 20);
  private static final byte[] IN_LOG = noise(5 << 20);
  private static final byte[] LARGEST = noise(LIMIT_BYTES - 100);

  @TempDir Path directory;

  @Test
  void largeNodesAreImportedWrittenBackedUpAndRestored() throws Exception {
    Path data = directory.resolve("zookeeper");
    Path backup = directory.resolve("backup");
    // ZooKeeper takes a snapshot as it starts.
    createInZooKeeper(data, "/in-snapshot", IN_SNAPSHOT);
    createInZooKeeper(data, "/in-log", IN_LOG);

    try (var raised =
        LocalCluster.up(
            directory.resolve("raised"), 3, 1, "server.max-request-bytes=" + LIMIT_BYTES)) {
      Launcher.run("import", "--rehearsal", "--dir", raised.directory(), data).orThrow();
      try (ZooKeeper client = Clients.connect(raised.connectString())) {
        client.create("/largest", LARGEST, OPEN_ACL_UNSAFE, PERSISTENT);
      }
      checkNodes(raised);
      Launcher.run("backup", "--dir", raised.directory(), backup).orThrow();
      checkThatTooMuchIsRefused(raised, LIMIT_BYTES);
    }

    try (var usual = LocalCluster.up(directory.resolve("usual"), 1, 1)) {
      Launcher.run("restore", "--dir", usual.directory(), backup).orThrow();
      checkNodes(usual);
      checkThatTooMuchIsRefused(usual, 1 << 20);
    }
  }

  private static void createInZooKeeper(Path data, String path, byte[] bytes) throws Exception {
    try (var zooKeeper =
            RealZooKeeper.start(data, Duration.ofHours(1), "-Djute.maxbuffer=" + LIMIT_BYTES);
        ZooKeeper client = Clients.connect("127.0.0.1:" + zooKeeper.address().getPort())) {
      client.create(path, bytes, OPEN_ACL_UNSAFE, PERSISTENT);
    }
  }

  /** The Java client takes its limit once for a JVM, so the reader has a JVM of its own. */
  private static void checkNodes(LocalCluster cluster) throws Exception {
    ProcessBuilder java = Java.running(Reader.class.getName(), cluster.connectString());
    java.command().add(1, "-Djute.maxbuffer=" + 2 * LIMIT_BYTES);

    assertThat(Transcript.of(java.redirectErrorStream(true).start()))
        .contains("the same: true true true");
  }

  static final class Reader {
    static void main(String[] servers) throws Exception {
      try (ZooKeeper client = Clients.connect(servers[0])) {
        System.out.printf(
            "the same: %s %s %s%n",
            Arrays.equals(client.getData("/in-snapshot", false, null), IN_SNAPSHOT),
            Arrays.equals(client.getData("/in-log", false, null), IN_LOG),
            Arrays.equals(client.getData("/largest", false, null), LARGEST));
      }
    }
  }

  private static void checkThatTooMuchIsRefused(LocalCluster cluster, int bytes) throws Exception {
    try (ZooKeeper client = Clients.connect(cluster.connectString())) {
      assertThatThrownBy(() -> client.setData("/largest", new byte[bytes], -1))
          .isInstanceOf(ConnectionLossException.class);
    }
    assertThat(cluster.log("server-1")).containsPattern("from 127.0.0.1.* that is too large");
  }

  private static byte[] noise(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }
}
