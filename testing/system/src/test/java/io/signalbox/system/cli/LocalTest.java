package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.PortBlock;
import io.signalbox.wireclient.RawClient;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LocalTest {
  @TempDir Path directory;

  @Test
  void nodesComeBackWithTheirDataUnlessTheyAreWiped() throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 1, 2)) {
      Clients.create(cluster.server(1), "/kept");
      assertThat(cluster.local("wipe", "store-1").output()).contains("store-1 is running");
      assertThat(cluster.local("kill", "store-2").output()).contains("no node 'store-2'");
      assertThat(cluster.local("up").output()).contains("is running");

      cluster.kill("store-1");
      cluster.kill("server-2");
      assertThat(cluster.status())
          .containsPattern("store-1 +stopped")
          .containsPattern("server-1 +running")
          .containsPattern("server-2 +stopped");
      cluster.start("server-2");
      cluster.start("store-1");
      assertThat(Clients.exists(cluster.server(2), "/kept")).isTrue();

      cluster.pause("server-1");
      cluster.down();
      assertThat(cluster.status()).doesNotContain("running", "paused");
      cluster.up();
      assertThat(Clients.exists(cluster.connectString(), "/kept")).isTrue();

      cluster.down();
      cluster.wipe("store-1");
      assertThat(cluster.disk("store-1")).isEmptyDirectory();
      cluster.up();
      assertThat(Clients.exists(cluster.connectString(), "/kept")).isFalse();
    }
  }

  /** A busy machine only adds to these times, so it may hide a defect here but never feign one. */
  @Test
  void aSlowDiskOrLinkDelaysAWriteUntilItIsHealed() throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 1, 1)) {
      ZooKeeper client = Clients.connect(cluster.connectString());
      assertThat(cluster.local("slow-disk", "server-1").output()).contains("has no disk");
      assertThat(cluster.local("lose-packets", "store-1", "--percent=101").output())
          .contains("from 0 to 100");

      for (String verb : List.of("slow-disk", "slow-link")) {
        cluster.local(verb, "store-1", "--millis=200").orThrow();
        assertThat(cluster.status()).containsPattern("store-1 .*(disk|link)\\+200ms");
        long startNanos = System.nanoTime();
        client.setData("/", new byte[0], -1);
        assertThat(System.nanoTime() - startNanos).isGreaterThan(200_000_000);
        cluster.heal("store-1");
      }
      cluster.local("lose-packets", "server-1").orThrow();
      assertThat(cluster.status()).containsPattern("server-1 .*loss=5%").doesNotContain("ms");
      client.setData("/", new byte[0], -1);
      client.close();
    }
  }

  @Test
  void aPauseOrACutHoldsARequestUntilItEnds() throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 1, 1)) {
      ZooKeeper client = Clients.connect(cluster.connectString());
      cluster.pause("store-1");
      assertThat(cluster.status()).containsPattern("store-1 +paused");
      assertHeldUntil(client, () -> cluster.resume("store-1"));
      cluster.cut("server-1");
      assertThat(cluster.status()).containsPattern("server-1 +running .* both");
      assertHeldUntil(client, () -> cluster.heal("server-1"));
      cluster.cutIncoming("store-1");
      assertHeldUntil(client, () -> cluster.heal("store-1"));
      cluster.cutOutgoing("store-1");
      assertHeldUntil(client, () -> cluster.heal("store-1"));
      client.close();
    }
  }

  /** On a busy machine its own probes leave such sessions, when they give up on a handshake. */
  @Test
  void upLeavesNoAbandonedSessionInTheWayOfALoad(@TempDir Path backups) throws Exception {
    Path backup = backups.resolve("backup");
    try (LocalCluster cluster = LocalCluster.up(directory, 1, 1, "session.min-timeout=10s")) {
      Launcher.run("backup", "--dir", directory, backup).orThrow();
      try (RawClient abandoned = RawClient.connect(cluster.address(1))) {
        abandoned.openSession(Duration.ZERO);
        cluster.down();
      }
      cluster.up();

      Launcher.run("restore", "--dir", directory, backup).orThrow();
    }
  }

  @Test
  void upAndStartReturnOnlyOnceEveryStoreNodeHasCaughtUp() {
    try (LocalCluster cluster = LocalCluster.up(directory, 3, 0)) {
      assertThat(Launcher.run("status", "--dir", directory).status()).isZero();
      cluster.kill("store-2");
      cluster.wipe("store-2");
      cluster.start("store-2");
      assertThat(Launcher.run("status", "--dir", directory).status()).isZero();
    }
  }

  @Test
  void aStrangerWithADeadNodesPidIsLeftAlone() throws Exception {
    Process stranger = new ProcessBuilder("cat").start();
    try (LocalCluster cluster = LocalCluster.up(directory, 1, 0)) {
      cluster.kill("store-1");
      Files.writeString(directory.resolve("run/store-1.pid"), stranger.pid() + "\n");
      assertThat(cluster.status()).containsPattern("store-1 +stopped");
      cluster.kill("store-1");
      cluster.down();
      assertThat(stranger.isAlive()).isTrue();
    } finally {
      stranger.destroy();
    }
  }

  @Test
  void upNamesAPortInUseAndLeavesNothingRunning() throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        ServerSocket taken = new ServerSocket(ports.first(), 1, InetAddress.getLoopbackAddress())) {
      int port = taken.getLocalPort();
      Launcher.Result up = Launcher.run("local", "up", "--dir", directory, "--port", port);
      String status = Launcher.run("local", "status", "--dir", directory).orThrow();
      Launcher.run("local", "down", "--dir", directory);
      assertThat(up.output()).contains("server-1", port + ": Address already in use");
      assertThat(up.status()).isEqualTo(1);
      assertThat(status).doesNotContain("running");
      assertThat(directory.resolve("connect")).doesNotExist();
    }
  }

  /**
   * Silence can only be seen by waiting. A slow machine may hide a defect here, never feign one.
   */
  private static void assertHeldUntil(ZooKeeper client, Runnable repair) {
    CompletableFuture<Stat> answer = new CompletableFuture<>();
    client.exists("/", false, (_, _, _, stat) -> answer.complete(stat), null);
    assertThatThrownBy(() -> answer.get(500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    repair.run();
    assertThat(answer.join()).isNotNull();
  }
}
