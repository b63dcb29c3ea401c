package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Eventually;
import io.signalbox.system.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every node gets SIGTERM and a restart, one after another, while stock clients work. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("deadlines")
class RollingRestartTest {
  private static final int CLIENTS = 30;

  /** Far shorter than the whole restart. */
  private static final int SESSION_TIMEOUT_MILLIS = 8_000;

  /** A load that two cores can carry beside the cluster and a starting JVM. */
  private static final Duration THINKING = Duration.ofMillis(50);

  private volatile boolean restarted;

  /** What one client was told. */
  private record Account(int numbered, int connectionLosses) {}

  @Test
  void noSessionExpiresAndNoWriteIsLeftInDoubt(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 3, 3);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      Clients.create(cluster.connectString(), "/queue");
      List<Future<Account>> accounts = new ArrayList<>();
      try {
        for (int number = 0; number < CLIENTS; number++) {
          accounts.add(threads.submit(worker(cluster.connectString(), "/holder-" + number)));
        }
        restartEveryNode(cluster);
      } finally {
        restarted = true;
      }

      int numbered = 0;
      int losses = 0;
      for (Future<Account> account : accounts) {
        losses += account.get().connectionLosses;
        numbered += account.get().numbered;
      }
      assertThat(losses).as("requests that met a closing connection").isPositive();
      ZooKeeper auditor = Clients.connect(cluster.connectString());
      assertThat(auditor.exists("/queue", false).getNumChildren()).isEqualTo(numbered);
      auditor.close();
    }
  }

  private static void restartEveryNode(LocalCluster cluster) throws Exception {
    Probes probes = new Probes(cluster);
    for (int number = 1; number <= 3; number++) {
      for (String node : List.of("store-" + number, "server-" + number)) {
        cluster.stop(node);
        assertThat(cluster.log(node))
            .containsAnyOf(
                "another node leads the order log", "every request that this server took");
        cluster.start(node);
        Eventually.holds(() -> assertThat(probes.get(node, "/ready").statusCode()).isEqualTo(200));
      }
    }
  }

  /** An expiry ends the worker with an exception. */
  private Callable<Account> worker(String servers, String path) throws Exception {
    ZooKeeper client = Clients.connect(servers, SESSION_TIMEOUT_MILLIS);
    client.create(path, null, Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL);
    return () -> {
      int sets = 0;
      int numbered = 0;
      int losses = 0;
      Stat last = null;
      while (!restarted || last == null) {
        try {
          last = null;
          // A set that lost its connection but took effect would make the next one fail.
          client.setData(path, null, sets);
          sets++;
          client.create("/queue/", null, Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT_SEQUENTIAL);
          numbered++;
          last = client.exists(path, false);
          assertThat(last.getEphemeralOwner()).isEqualTo(client.getSessionId());
        } catch (KeeperException.ConnectionLossException expected) {
          losses++;
        }
        Thread.sleep(THINKING);
      }
      client.close();
      return new Account(numbered, losses);
    };
  }
}
