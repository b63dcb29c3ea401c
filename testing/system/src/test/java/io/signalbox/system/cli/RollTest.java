package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code roll}, {@code local roll} and {@code may-stop}, on real processes. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RollTest {
  private static final int CLIENTS = 24;
  private static final List<String> STORES = List.of("store-1", "store-2", "store-3");

  @TempDir private Path directory;

  @Test
  void withASpareServerEachClientMovesOnce() throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 1, 3)) {
      assertThat(cluster.local("roll").output()).contains("nothing was changed", "--allow-outage");
      cluster.stop("server-2");
      List<ZooKeeper> clients = new ArrayList<>();
      List<AtomicInteger> moves = new ArrayList<>();
      for (int number = 0; number < CLIENTS; number++) {
        ZooKeeper client = Clients.connect(cluster.connectString());
        client.create("/" + number, null, Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL);
        AtomicInteger count = new AtomicInteger();
        client.register(it -> count.addAndGet(it.getState() == KeeperState.SyncConnected ? 1 : 0));
        clients.add(client);
        moves.add(count);
      }
      Probes probes = new Probes(cluster);
      cluster.start("server-2");
      assertThat(probes.get("server-1", "/may-stop").body()).contains("may stop now");

      assertThat(cluster.local("roll", "--only=server").orThrow())
          .contains("[1/3] Restarting the server " + cluster.server(2), "Restarted 3 nodes");

      Eventually.holds(() -> assertThat(moves).allMatch(it -> it.get() > 0));
      assertThat(moves).allMatch(it -> it.get() == 1);
      for (int number = 0; number < CLIENTS; number++) {
        ZooKeeper client = clients.get(number);
        assertThat(client.exists("/" + number, false).getEphemeralOwner())
            .isEqualTo(client.getSessionId());
        client.close();
      }
    }
  }

  @Test
  void aRollThatFailedWithANodeDownCarriesOnWithThatNode() throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 3, 1)) {
      Probes probes = new Probes(cluster);
      Clients.create(cluster.connectString(), "/kept");
      Eventually.holds(
          () -> assertThat(probes.get("store-1", "/spare").statusCode()).isEqualTo(200));
      assertThat(probes.get("server-1", "/may-stop").body()).contains("no other server");
      assertThat(mayStop("nobody:1").output()).contains("has no node 'nobody:1'");
      assertThat(roll("true", "--wait-seconds=2").output()).contains("the old process runs on");

      // It stops the second node, and fails to start it.
      String command =
          """
          cd '%s'; signalbox='%s'
          node=$("$signalbox" local status --dir . | awk -v it="$NODE_HOST:$NODE_PORT" '$4 == it { print $1 }')
          echo "$NODE_ROLE $node" >>calls
          "$signalbox" local stop --dir . "$node"
          [ "$(wc -l <calls)" != 2 ] && "$signalbox" local start --dir . "$node"
          """
              .formatted(directory, Path.of("../../bin/signalbox").toAbsolutePath());
      Launcher.Result failed = roll(command);
      assertThat(failed.status()).isEqualTo(1);
      assertThat(failed.output()).contains("[2/3]", "exited with 1").doesNotContain("[3/3]");

      String first = Files.readAllLines(directory.resolve("calls")).getFirst().split(" ")[1];
      assertThat(probes.get(first, "/ready").statusCode()).isEqualTo(200);
      assertThat(probes.get(first, "/spare").statusCode()).isEqualTo(503);
      assertThat(probes.get(first, "/may-stop").body()).contains("may not stop", "no answer");
      assertThat(mayStop(first.replace("store-", "")).status()).isEqualTo(3);

      assertThat(roll(command).orThrow()).contains("Carrying on", "Restarted 3 nodes");
      List<String> calls = Files.readAllLines(directory.resolve("calls"));
      assertThat(calls).hasSize(4).containsAll(STORES.stream().map("store "::concat).toList());
      assertThat(calls.get(2)).isEqualTo(calls.get(1));
      assertThat(directory.resolve("notes")).doesNotExist();
      assertThat(Clients.exists(cluster.connectString(), "/kept")).isTrue();
    }
  }

  /** The first command stops a server, and then fails, or ends as if that were starting. */
  @ParameterizedTest
  @ValueSource(ints = {1, 0})
  void aMendedCommandBeginsWithTheServerThatTheLastOneLeftDown(int status) throws Exception {
    try (LocalCluster _ = LocalCluster.up(directory, 1, 3)) {
      String find =
          """
          cd '%s'; signalbox='%s'
          node=$("$signalbox" local status --dir . | awk -v it="$NODE_HOST:$NODE_PORT" '$4 == it { print $1 }')
          echo "$node" >>calls
          """
              .formatted(directory, Path.of("../../bin/signalbox").toAbsolutePath());
      String stop = find + "\"$signalbox\" local stop --dir . \"$node\"; exit " + status;
      assertThat(rollOnly("server", stop, "--wait-seconds=20").status()).isEqualTo(1);
      String stopped = Files.readString(directory.resolve("calls")).strip();

      String mended = rollOnly("server", find + "exit 7").output();

      assertThat(mended).contains("[1/3]", "exited with 7");
      assertThat(Files.readAllLines(directory.resolve("calls"))).containsExactly(stopped, stopped);
    }
  }

  @Test
  void aRollCarriesOnOnceTheNodeThatNeverCameBackIsRemoved() throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 4, 1)) {
      // It succeeds, though the first node stays down.
      String command =
          """
          cd '%s'; signalbox='%s'
          node=$("$signalbox" local status --dir . | awk -v it="$NODE_HOST:$NODE_PORT" '$4 == it { print $1 }')
          [ -e lost ] && exit 7
          echo "$node" >lost
          "$signalbox" local stop --dir . "$node"
          """
              .formatted(directory, Path.of("../../bin/signalbox").toAbsolutePath());
      // Otherwise the removal would change that setting, and so begin another roll.
      String seeds =
          Files.readAllLines(directory.resolve("signalbox.properties")).stream()
              .filter(it -> it.startsWith("store.nodes="))
              .findFirst()
              .orElseThrow();
      assertThat(roll(command, "--wait-seconds=5", "--set", seeds).output())
          .contains("[1/4]", "to be back");

      cluster.local("remove", Files.readString(directory.resolve("lost")).strip()).orThrow();

      assertThat(roll(command, "--wait-seconds=30", "--set", seeds).output())
          .contains("[2/4]", "exited with 7");
    }
  }

  @Test
  void aServerThatSharesAStoreNodesProcessIsRestartedOnce() throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 3, 0, "--combined")) {
      assertThat(cluster.local("roll").orThrow())
          .contains("That has also restarted the server", "Restarted 6 nodes")
          .doesNotContain("Restarting the server");

      cluster.stop("store-3");
      assertThat(mayStop(cluster.connectString().split(",", -1)[0]).output())
          .contains("No, the server", "a store node on its machine may not");
      assertThat(cluster.local("roll", "--only=server", "--wait-seconds=2").output())
          .contains("a store node on its machine may not")
          .doesNotContain("Restarted");
    }
  }

  @Test
  void aServerMayGoByAnotherNameThanTheStoreNodeInItsProcess() throws Exception {
    String name = "--set=server.advertised-host=localhost";
    try (LocalCluster cluster = LocalCluster.up(directory, 3, 0, "--combined", name)) {
      cluster.stop("store-3");

      String server = cluster.connectString().split(",", -1)[0].replace("127.0.0.1", "localhost");
      assertThat(mayStop(server).output())
          .contains("No, the server", "a store node on its machine may not");
    }
  }

  @Test
  void aServerNamesTheStoreNodeInItsProcessThoughTheyShareNoAddress() throws Exception {
    String other = "--set=server.peer-host=127.0.0.2";
    try (LocalCluster cluster = LocalCluster.up(directory, 3, 0, "--combined", other)) {
      cluster.stop("store-3");

      String server = cluster.connectString().split(",", -1)[0].replace("127.0.0.1", "127.0.0.2");
      assertThat(mayStop(server).output())
          .contains("No, the server", "the store node in its process may not");
    }
  }

  @Test
  void nobodyCountsOnACombinedNodeWhileItsServerDrains() throws Exception {
    String balancer = "--set=server.proxy-protocol-from=10.0.0.1";
    try (LocalCluster cluster = LocalCluster.up(directory, 3, 0, "--combined", balancer)) {
      // A server without clients has drained at once. This one must give the balancer notice.
      ZooKeeper client = Clients.connect(cluster.connectString().split(",", -1)[0]);
      Probes probes = new Probes(cluster);
      Eventually.holds(
          () -> assertThat(probes.get("store-2", "/may-stop").statusCode()).isEqualTo(200));

      ProcessHandle.of(Long.parseLong(cluster.pid("store-1"))).orElseThrow().destroy();
      Eventually.holds(
          () -> assertThat(probes.get("store-2", "/may-stop").body()).contains("may not stop"));

      assertThat(cluster.log("store-1")).doesNotContain("Drained", "Stopping");
      client.close();
    }
  }

  @Test
  void noServerIsRestartedBesideAMissingOneOrSkipped() throws Exception {
    String balancer = "server.proxy-protocol-from=10.0.0.1";
    try (LocalCluster cluster = LocalCluster.up(directory, 1, 3, balancer)) {
      String pid = cluster.pid("server-1");
      cluster.kill("server-3");

      Launcher.Result refused = cluster.local("roll", "--only=server", "--wait-seconds=3");
      assertThat(refused.status()).isEqualTo(1);
      assertThat(refused.output()).contains("no answer from the server " + cluster.server(3));
      assertThat(cluster.pid("server-1")).isEqualTo(pid);

      cluster.start("server-3");
      assertThat(cluster.local("roll", "--only=server").orThrow()).contains("Restarted 3 nodes");
      assertThat(cluster.log("server-1")).contains("move to other servers within 12000 ms");
    }
  }

  @Test
  void noCombinedNodeIsRestartedBesideAMissingServer() throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 3, 1, "--combined")) {
      cluster.kill("server-1");

      assertThat(roll("exit 7", "--wait-seconds=3").output())
          .contains("no answer from the server")
          .doesNotContain("exited with 7");
    }
  }

  private Launcher.Result mayStop(String node) {
    return Launcher.run("may-stop", "--dir", directory, node);
  }

  private Launcher.Result roll(String command, String... more) {
    return rollOnly("store", command, more);
  }

  private Launcher.Result rollOnly(String role, String command, String... more) {
    List<Object> words = new ArrayList<>(List.of("roll", "--dir", directory, "--only", role));
    words.addAll(List.of("--notes", directory.resolve("notes"), "--exec", command));
    words.addAll(List.of(more));
    return Launcher.run(words.toArray());
  }
}
