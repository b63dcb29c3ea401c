package io.signalbox.system.cli;

import static org.apache.zookeeper.CreateMode.EPHEMERAL;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.clients.Programs;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the console and {@code signalbox slow} show once a slow disk is well again. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConsolePastTest {
  /** A right-to-left override is valid in a path, and must reach no terminal. */
  private static final String HOSTILE = "/<img src=x onerror=alert(1)> \" cause=none \u202e";

  private static final String DAY = "/api/past?seconds=86400";

  @Test
  void aSlowDiskIsFoundAfterwardsAndItsRecordOutlastsEveryServer(@TempDir Path directory)
      throws Exception {
    Path modules = Path.of("target/node/node_modules").toAbsolutePath();
    Programs.need("chromium", "/usr/bin/chromium");
    Programs.need("playwright-core", modules.resolve("playwright-core").toString());
    try (LocalCluster cluster = LocalCluster.up(directory, 1, 2)) {
      Probes probes = new Probes(cluster);
      ZooKeeper client = Clients.connect(cluster.server(2));
      fill(client);

      cluster.local("slow-disk", "store-1", "--millis", 400).orThrow();
      while (!probes.get("server-1", DAY).body().contains("Serving slowly")) {
        client.setData(HOSTILE, new byte[1], -1);
      }
      cluster.heal("store-1");

      assertThat(Launcher.run("slow", "--cause=disk", "--dir", directory).orThrow())
          .containsPattern("disk: \\d+\\. The store node .* takes 4\\d\\d ms to sync")
          .contains(HOSTILE.replace('\u202e', '?'));
      assertThat(cluster.log("server-2"))
          .contains(
              "cause=disk op=setData path=\"/<img src=x onerror=alert(1)> \\\" cause=none \\u202e\"");
      assertThat(Launcher.run("slow", "--cause=moon", "--dir", directory).status()).isEqualTo(2);
      assertThat(probes.get("server-1", "/api/slow?skip=-1").statusCode()).isEqualTo(400);

      Thread flood = Thread.ofPlatform().start(() -> flood(client));
      ProcessBuilder tour =
          Programs.command(
              "node",
              Programs.SOURCES.resolve("console-past.js"),
              probes.httpAddress("server-1").split(":")[1],
              Long.toHexString(client.getSessionId()));
      tour.environment().put("NODE_PATH", modules.toString());
      try {
        assertThat(Programs.run(tour)).contains("toured");
      } finally {
        flood.interrupt();
        client.close();
      }

      String oldest = probes.get("server-1", DAY).body().split("\"points\":|}")[1];
      for (String server : new String[] {"server-2", "server-1"}) {
        cluster.kill(server);
        cluster.start(server);
        while (probes.get(server, DAY).body().contains("\"points\":[]")) {
          LockSupport.parkNanos(200_000_000);
        }
        assertThat(probes.get(server, DAY).body()).contains(oldest, "Serving slowly");
      }
    }
  }

  private static void fill(ZooKeeper client) throws Exception {
    client.create(HOSTILE, null, OPEN_ACL_UNSAFE, PERSISTENT);
    client.create("/mine", new byte[] {'h', 'i', '!'}, OPEN_ACL_UNSAFE, PERSISTENT);
    client.multi(
        IntStream.range(0, 620)
            .mapToObj(i -> Op.create("/mine/%03d".formatted(i), null, OPEN_ACL_UNSAFE, EPHEMERAL))
            .toList());
    for (int i = 0; i < 450; i++) {
      client.exists("/awaited-" + i, true, (_, _, _, _) -> {}, null);
    }
  }

  private static void flood(ZooKeeper client) {
    while (!Thread.interrupted()) {
      client.exists("/mine/007", false, (_, _, _, _) -> {}, null);
      LockSupport.parkNanos(5_000_000);
    }
  }
}
