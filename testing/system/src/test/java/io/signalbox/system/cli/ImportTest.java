package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.RealZooKeeper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.recipes.locks.InterProcessSemaphoreMutex;
import org.apache.curator.retry.RetryForever;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.FourLetterWordMain;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Moving from a real ZooKeeper, as docs/migrate/from-zookeeper.md says to. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("try") // ZooKeeper's close can be interrupted.
class ImportTest {
  /** A million elections on, where a new store would take a week to get by itself. */
  private static final long OLD_ZXID = 1_000_000L << 32;

  private static final byte[] NOTHING = {};

  @TempDir Path directory;
  private Path data;
  private LocalCluster cluster;
  private RealZooKeeper zooKeeper;
  private String lastZxid;

  @BeforeEach
  void start() throws Exception {
    data = directory.resolve("zookeeper");
    RealZooKeeper.start(data).close();
    Files.delete(file("log.1"));
    Files.move(file("snapshot.0"), file("snapshot." + Long.toHexString(OLD_ZXID)));
    zooKeeper = RealZooKeeper.start(data);
    cluster = up(directory.resolve("signalbox"));
  }

  LocalCluster up(Path directory) {
    return LocalCluster.up(directory, 3, 1);
  }

  @AfterEach
  void stop() {
    zooKeeper.close();
    cluster.close();
  }

  @Test
  void aClientKeepsItsLockAndItsWatchesAndFindsTheTreeAsItWas() throws Exception {
    cluster.kill("server-1");
    Trees.plantOneOfEverything(oldServer());
    // Half is then in a snapshot, and half in the log.
    restartZooKeeper();
    String both = oldServer() + "," + cluster.server(1);
    try (CuratorFramework holder = curator(both);
        CuratorFramework waiter = curator(both)) {
      var held = new InterProcessSemaphoreMutex(holder, "/locks/route-66");
      held.acquire();
      CompletableFuture<Void> waited =
          waitFor(new InterProcessSemaphoreMutex(waiter, "/locks/route-66"));
      ZooKeeper client = holder.getZookeeperClient().getZooKeeper();
      awaitChildren(client, "/locks/route-66/leases", 2);
      BlockingQueue<WatchedEvent> events = new LinkedBlockingQueue<>();
      client.getData("/plain", events::add, null);
      client.addWatch("/queue", events::add, AddWatchMode.PERSISTENT_RECURSIVE);
      Map<String, String> before = Trees.dump(client);

      stopZooKeeper();
      Map<Path, Integer> files = checksums();
      assertThat(importData().orThrow())
          .contains("Writing", "Imported and verified")
          .doesNotContain("warning");
      cluster.start("server-1");

      holder.checkExists().forPath("/");
      assertThat(holder.getZookeeperClient().getZooKeeper()).isSameAs(client);
      assertThat(Trees.dump(client)).isEqualTo(before);
      assertThat(checksums()).isEqualTo(files);
      assertThat(client.setData("/plain", NOTHING, 1).getMzxid()).isGreaterThan(OLD_ZXID + 100);
      assertThat(Trees.eventOtherThanOfTheLink(events)).isEqualTo(EventType.NodeDataChanged);
      client.delete("/queue/0000000000", 0);
      assertThat(Trees.eventOtherThanOfTheLink(events)).isEqualTo(EventType.NodeDeleted);
      assertThat(waited).isNotDone();
      held.release();
      waited.get();
    }
    Trees.checkThatEachKindOfNodeStillWorks(cluster.connectString());
  }

  @Test
  void anImportThatIsKilledIsNeverServedAndCanBeRunAgain() throws Exception {
    try (ZooKeeper client = Clients.connect(oldServer())) {
      Trees.plantBulk(client);
    }
    stopZooKeeper();

    Process first =
        Launcher.start("import", "--last-zxid", lastZxid, "--dir", cluster.directory(), data);
    Trees.awaitLine(first, "Verifying");
    assertThat(first.destroyForcibly().onExit().join().exitValue()).isEqualTo(128 + 9);
    assertThat(Trees.answers(cluster)).isFalse();
    cluster.down();
    cluster.up();
    assertThat(Trees.answers(cluster)).isFalse();
    assertThat(cluster.log("server-1")).contains("If it was interrupted, run it again");

    assertThat(importData().orThrow()).contains("100,105 nodes");
    assertThat(Clients.exists(cluster.connectString(), Trees.bulkPath(Trees.BULK_NODES - 1)))
        .isTrue();
    checkRefused(importData(), "the store is not empty");
  }

  @Test
  void dataThatAreNotWholeAreRefusedBeforeTheStoreIsTouched() throws Exception {
    for (String path : List.of("/first", "/second")) {
      Clients.create(oldServer(), path);
      restartZooKeeper();
    }
    stopZooKeeper();
    Path logs = Files.createDirectory(directory.resolve("logs"));
    List<Path> logFiles = files("log.");
    for (Path log : logFiles) {
      Files.move(log, logs.resolve(log.getFileName()));
    }
    checkRefused(importData(), "--log-dir");

    for (Path snapshot : files("snapshot.").subList(1, files("snapshot.").size())) {
      Files.delete(snapshot);
    }
    Files.delete(logs.resolve(logFiles.get(1).getFileName()));
    checkRefused(importData("--log-dir", logs), "the log has a gap");

    importData("--log-dir", logs, "--incomplete").orThrow();
    assertThat(Clients.exists(cluster.connectString(), "/first")).isTrue();
    assertThat(Clients.exists(cluster.connectString(), "/second")).isFalse();
  }

  @Test
  void aMissingLastLogIsFoundByTheZxidThatTheOperatorNames() throws Exception {
    restartZooKeeper();
    try (ZooKeeper client = Clients.connect(oldServer())) {
      client.setData("/", NOTHING, -1);
    }
    stopZooKeeper();
    Path lastLog = files("log.").getLast();
    Path aside = Files.move(lastLog, directory.resolve("aside"));
    checkRefused(Launcher.run("import", "--dir", cluster.directory(), data), "Give --last-zxid");
    checkRefused(importData(), "a file is missing");

    Files.move(aside, lastLog);
    importData().orThrow();
  }

  @Test
  void anImportThatZooKeeperHasOvertakenIsNotServed() throws Exception {
    stopZooKeeper();
    Process held =
        Launcher.startWithJavaOption(
            HoldAtVerifying.javaOption(directory),
            "import",
            "--last-zxid",
            lastZxid,
            "--dir",
            cluster.directory(),
            data);
    try (var _ = held.getOutputStream()) {
      Trees.awaitLine(held, HoldAtVerifying.STAGE);
      zooKeeper = RealZooKeeper.start(data);
      Clients.create(oldServer(), "/late");
    }

    checkRefused(Launcher.finish(held), "ZooKeeper is still running");

    assertThat(Trees.answers(cluster)).isFalse();
    stopZooKeeper();
    importData().orThrow();
    assertThat(Clients.exists(cluster.connectString(), "/late")).isTrue();
  }

  @Test
  void anIdleZooKeeperIsImportedOnlyInARehearsal() throws Exception {
    Clients.create(oldServer(), "/routes");
    lastZxid = "0x%x".formatted(askForLastZxid());

    checkRefused(importData(), "ZooKeeper is still running");
    checkRefused(importData("--incomplete"), "ZooKeeper is still running");
    assertThat(Clients.exists(cluster.connectString(), "/routes")).isFalse();

    Launcher.run("import", "--rehearsal", "--dir", cluster.directory(), data).orThrow();
    assertThat(Clients.exists(cluster.connectString(), "/routes")).isTrue();
  }

  private void stopZooKeeper() throws Exception {
    lastZxid = "0x%x".formatted(askForLastZxid());
    zooKeeper.close();
  }

  private long askForLastZxid() throws Exception {
    String answer =
        FourLetterWordMain.send4LetterWord("127.0.0.1", zooKeeper.address().getPort(), "srvr");
    return Long.decode(answer.replaceAll("(?s).*Zxid: (\\w+).*", "$1"));
  }

  private static void checkRefused(Launcher.Result result, String reason) {
    assertThat(result.status()).isEqualTo(1);
    assertThat(result.output()).contains(reason).doesNotContain("\tat ");
  }

  private static CuratorFramework curator(String servers) {
    CuratorFramework curator =
        CuratorFrameworkFactory.builder()
            .connectString(servers)
            .sessionTimeoutMs(Clients.SESSION_TIMEOUT_MILLIS)
            .authorization("digest", Trees.SECRET)
            .retryPolicy(new RetryForever(100))
            .build();
    curator.start();
    return curator;
  }

  private static CompletableFuture<Void> waitFor(InterProcessSemaphoreMutex lock) {
    CompletableFuture<Void> acquired = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            lock.acquire();
            acquired.complete(null);
          } catch (Exception failure) {
            acquired.completeExceptionally(failure);
          }
        });
    return acquired;
  }

  private static void awaitChildren(ZooKeeper client, String path, int count) throws Exception {
    BlockingQueue<WatchedEvent> events = new LinkedBlockingQueue<>();
    while (client.getChildren(path, events::add).size() < count) {
      events.take();
    }
  }

  private Launcher.Result importData(Object... options) {
    return Launcher.run(
        Stream.concat(
                Stream.of("import", "--last-zxid", lastZxid, "--dir", cluster.directory(), data),
                Stream.of(options))
            .toArray());
  }

  private void restartZooKeeper() throws Exception {
    zooKeeper.close();
    zooKeeper = RealZooKeeper.start(data);
  }

  private String oldServer() {
    return "127.0.0.1:" + zooKeeper.address().getPort();
  }

  private Path file(String name) {
    return data.resolve("version-2").resolve(name);
  }

  /** In order of zxid, since these all have as many digits. */
  private List<Path> files(String prefix) throws IOException {
    try (Stream<Path> all = Files.list(file(""))) {
      return all.filter(each -> each.getFileName().toString().startsWith(prefix)).sorted().toList();
    }
  }

  private Map<Path, Integer> checksums() throws IOException {
    Map<Path, Integer> checksums = new TreeMap<>();
    for (Path each : files("")) {
      checksums.put(each, Arrays.hashCode(Files.readAllBytes(each)));
    }
    return checksums;
  }
}
