package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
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

/** {@code signalbox rebalance}, with stock clients that all connected while one server was down. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RebalanceTest {
  private static final int CLIENTS = 20;

  @Test
  void itMovesClientsWithTheirSessionsAndSparesALocksHolder(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 1, 2)) {
      cluster.stop("server-2");
      List<ZooKeeper> clients = new ArrayList<>();
      List<AtomicInteger> moves = new ArrayList<>();
      while (clients.size() < CLIENTS) {
        ZooKeeper client = Clients.connect(cluster.connectString());
        AtomicInteger count = new AtomicInteger();
        client.register(it -> count.addAndGet(it.getState() == KeeperState.Disconnected ? 1 : 0));
        CreateMode mode =
            clients.isEmpty() ? CreateMode.EPHEMERAL_SEQUENTIAL : CreateMode.EPHEMERAL;
        client.create("/own-" + clients.size(), null, Ids.OPEN_ACL_UNSAFE, mode);
        clients.add(client);
        moves.add(count);
      }
      cluster.start("server-2");

      List<String> lines =
          Launcher.run("rebalance", "--dir", directory, "--json").orThrow().lines().toList();

      JsonObject outcome = JsonParser.parseString(lines.getLast()).getAsJsonObject();
      assertThat(lines.getFirst()).isEqualTo("Closed 0 so far. Sessions by server: 20 0");
      assertThat(outcome.getAsJsonArray("servers"))
          .hasSize(2)
          .allMatch(it -> it.getAsJsonObject().get("sessions").getAsInt() <= CLIENTS / 2 + 2);
      assertThat(outcome.get("closed").getAsInt())
          .isEqualTo(moves.stream().mapToInt(AtomicInteger::get).sum());
      assertThat(moves.getFirst()).hasValue(0);
      assertThat(Launcher.run("rebalance", "--dir", directory).orThrow())
          .contains("Closed 0 connections. No server has much more than its share.");
      assertThat(clients.getFirst().getChildren("/", false)).hasSize(CLIENTS + 1);
      for (ZooKeeper client : clients) {
        client.close();
      }
    }
  }
}
