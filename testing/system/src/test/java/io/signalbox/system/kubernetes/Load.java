package io.signalbox.system.kubernetes;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Eventually;
import io.signalbox.system.clients.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooKeeper;

/**
 * The checker's clients, whose history is checked against every promise. The checker excuses any
 * stall while others harm the cluster, so one more client writes all the time, and times the gaps.
 */
final class Load {
  private final Process checker;
  private final Path log;
  private final Path stopFile;
  private final AtomicInteger writes = new AtomicInteger();
  private final AtomicLong longestGapNanos = new AtomicLong();
  private volatile boolean isOver;

  Load(Kubelet.Site site, String servers) throws Exception {
    log = site.logOf("checker");
    stopFile = site.directory().resolve("stop");
    ProcessBuilder command =
        Programs.command(
            site.release().resolve("bin/signalbox"),
            "chaos",
            "--connect=" + servers,
            "--dir=" + site.directory().resolve("checker"),
            "--seconds=3600",
            "--stop-file=" + stopFile,
            "--clients=25",
            "--rate=100",
            "--undisturbed=false");
    command
        .environment()
        .put(
            "SIGNALBOX_JAVA_OPTS",
            "-Xmx3g -Dsun.net.inetaddr.ttl=0 -Dsun.net.inetaddr.negative.ttl=0 -Djdk.net.hosts.file="
                + site.names().resolve("hosts"));
    checker = command.redirectOutput(log.toFile()).start();
    Eventually.holds(() -> assertThat(log).content().contains("the clients have started"));
    ZooKeeper client = new ZooKeeper(servers, 15_000, _ -> {});
    client.create("/writer", null, Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL);
    Kubelet.inBackground(() -> write(client));
  }

  /** Returns once some more writes have succeeded. */
  void awaitWrites() throws Exception {
    int before = writes.get();
    Eventually.holds(() -> assertThat(writes.get()).isGreaterThan(before + 10));
  }

  /** The longest time between two writes since the last call. */
  Duration takeLongestGap() {
    return Duration.ofNanos(longestGapNanos.getAndSet(0));
  }

  /** Ends the load, and gives the verdict. */
  String check() throws Exception {
    Files.createFile(stopFile);
    int status = checker.waitFor();
    isOver = true;
    assertThat(status).as(Files.readString(log)).isZero();
    return Files.readString(log);
  }

  /** An expiry ends it, and the test. */
  private Void write(ZooKeeper client) throws Exception {
    long lastNanos = System.nanoTime();
    while (!isOver) {
      try {
        client.setData("/writer", null, -1);
        long nowNanos = System.nanoTime();
        longestGapNanos.accumulateAndGet(nowNanos - lastNanos, Math::max);
        lastNanos = nowNanos;
        writes.incrementAndGet();
      } catch (KeeperException.ConnectionLossException _) {
        // Its server has stopped, and it goes on at another.
      }
      Thread.sleep(Duration.ofMillis(20));
    }
    client.close();
    return null;
  }
}
