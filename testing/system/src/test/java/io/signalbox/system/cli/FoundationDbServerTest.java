package io.signalbox.system.cli;

import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.localfdb.LocalFoundationDb;
import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.NeedsFoundationDb;
import io.signalbox.system.PortBlock;
import io.signalbox.wireclient.Frame;
import io.signalbox.wireclient.RawClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.proto.ConnectResponse;
import org.apache.zookeeper.proto.CreateRequest;
import org.apache.zookeeper.proto.ExistsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers on FoundationDB, as an operator and a client meet them. */
@NeedsFoundationDb
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FoundationDbServerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  @TempDir Path directory;

  /** The recovery also moves FoundationDB's version on by a hundred seconds' worth. */
  @Test
  void anOutageOfThreeSessionTimeoutsExpiresNoSession() throws Exception {
    try (var cluster = LocalCluster.onFoundationDb(directory, 2);
        var before = RawClient.connect(cluster.address(1))) {
      ConnectResponse session = before.openSession(TIMEOUT);
      var lock = new CreateRequest("/lock", null, OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL.toFlag());
      long zxid = before.call(OpCode.create, lock).zxid();
      LocalFoundationDb store = cluster.foundationDb();

      store.names().forEach(store::kill);
      Thread.sleep(TIMEOUT.multipliedBy(3));
      store.names().forEach(store::start);

      Frame reply = null;
      while (reply == null) {
        try (var after = RawClient.connect(cluster.address(2))) {
          var resumed = after.handshake(RawClient.resume(session, zxid));
          if (resumed.isPresent()) {
            assertThat(resumed.get().getSessionId()).isEqualTo(session.getSessionId());
            reply = after.call(OpCode.exists, new ExistsRequest("/lock", false));
          }
        }
      }
      assertThat(reply.error()).isZero();
      assertThat(reply.zxid()).isGreaterThan(zxid);
    }
  }

  @Test
  void theTreeOutlastsEveryServer() throws Exception {
    try (var cluster = LocalCluster.onFoundationDb(directory, 1)) {
      Clients.create(cluster.connectString(), "/kept");
      cluster.kill("server-1");
      assertThat(cluster.local("start", "server-1").orThrow()).isEmpty();
      cluster.down();
      cluster.up();

      assertThat(Clients.exists(cluster.connectString(), "/kept")).isTrue();
    }
  }

  @Test
  @SuppressWarnings("try") // ZooKeeper's close can be interrupted.
  void aClusterThatFillsRefusesGrowthAndGoesOnWithAllElse() throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        var store = LocalFoundationDb.upInMemory(directory.resolve("store"), ports.first(), 300);
        var cluster =
            LocalCluster.up(
                directory.resolve("servers"), 0, 1, "--foundationdb=" + store.clusterFile());
        ZooKeeper client = Clients.connect(cluster.connectString())) {
      var holder = new LockHolder(List.of(cluster.address(1)), 0, "/lock", TIMEOUT);
      List<String> filling = new ArrayList<>();
      assertThatThrownBy(
              () -> {
                while (true) {
                  filling.add(createMegabyte(client));
                }
              })
          .isInstanceOf(KeeperException.SystemErrorException.class);
      // FoundationDB keeps 100 MB for itself, and we a tenth.
      assertThat(filling).hasSizeBetween(150, 214);
      Probes probes = new Probes(cluster);
      Eventually.holds(
          () ->
              assertThat(probes.metrics("server-1")).containsEntry("signalbox_store_full", "1.0"));

      holder.die();
      Eventually.holds(() -> assertThat(client.exists("/lock", false)).isNull());
      for (String path : filling) {
        client.delete(path, -1);
      }

      Eventually.holds(() -> assertThatNoException().isThrownBy(() -> createMegabyte(client)));
    }
  }

  private static String createMegabyte(ZooKeeper client) throws Exception {
    return client.create(
        "/fill", new byte[1_000_000], OPEN_ACL_UNSAFE, CreateMode.PERSISTENT_SEQUENTIAL);
  }

  /** The more copies of the library, the longer an exit takes to destroy their globals. */
  @Test
  void aServerDrainsAndEndsWithoutCrashingTheClientLibrary() throws Exception {
    try (var cluster = LocalCluster.onFoundationDb(directory, 2, "foundationdb.threads=32")) {
      cluster.down();

      for (String server : List.of("server-1", "server-2")) {
        assertThat(cluster.log(server)).contains("Drained").doesNotContain("SIGSEGV", "ERROR");
      }
    }
  }

  @Test
  void anUnreachableClusterIsExplainedInOneLine() throws IOException {
    try (PortBlock ports = PortBlock.reserve()) {
      assertThat(serverSays("a:b@127.0.0.1:" + ports.first(), 1))
          .contains("no coordinator answered within 5 s");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aClusterThatCannotServeIsToldFromOneThatIsNotThere(int threads) throws IOException {
    try (PortBlock ports = PortBlock.reserve();
        var store = LocalFoundationDb.up(directory.resolve("store"), ports.first(), 3)) {
      store.kill("fdbserver-2");
      store.kill("fdbserver-3");

      assertThat(serverSays(Files.readString(store.clusterFile()), threads))
          .contains("it answers, but did not serve");
    }
  }

  @Test
  void aDamagedClusterFileIsExplainedInOneLine() throws IOException {
    assertThat(serverSays("nonsense", 1)).contains("fdb.cluster", "Connection string invalid");
  }

  private String serverSays(String clusterFile, int threads) throws IOException {
    Launcher.run("--help").orThrow();
    Path file = Files.writeString(directory.resolve("fdb.cluster"), clusterFile);
    Launcher.Result result =
        Launcher.run(
            "server",
            "--foundationdb",
            file,
            "--set=foundationdb.connect-timeout=5s",
            "--set=foundationdb.threads=" + threads);
    assertThat(result.output()).hasLineCount(1).startsWith("signalbox: ");
    assertThat(result.status()).isEqualTo(1);
    return result.output();
  }
}
