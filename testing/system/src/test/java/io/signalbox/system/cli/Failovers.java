package io.signalbox.system.cli;

import static org.apache.zookeeper.CreateMode.PERSISTENT_SEQUENTIAL;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/** A primary with an archiver and a standby, and a record of what its clients were told. */
@SuppressWarnings("try") // ZooKeeper's close can be interrupted.
final class Failovers implements AutoCloseable {
  final LocalCluster primary;
  final LocalCluster second;
  private final Path archive;
  private Process archiver;
  private Process standby;
  private final List<Thread> writers = new ArrayList<>();
  private volatile boolean isLoaded = true;

  /** The zxids of the multis that were acknowledged, by the version that each made. */
  private final Map<Integer, Long> acknowledged = new ConcurrentHashMap<>();

  Failovers(
      Path directory, Function<Path, LocalCluster> first, Function<Path, LocalCluster> other) {
    var starting = CompletableFuture.supplyAsync(() -> other.apply(directory.resolve("second")));
    archive = directory.resolve("archive");
    primary = first.apply(directory.resolve("primary"));
    second = starting.join();
  }

  /** Each multi sets two nodes, and creates a third. The standby takes its base meanwhile. */
  void startAll() throws Exception {
    startArchiver();
    Trees.awaitLine(archiver, "Wrote a base");
    try (ZooKeeper client = Clients.connect(primary.connectString())) {
      client.multi(List.of(Trees.create("/a"), Trees.create("/b")));
    }
    for (int i = 0; i < 3; i++) {
      ZooKeeper client = Clients.connect(primary.connectString());
      writers.add(Thread.ofVirtual().start(() -> keepWriting(client)));
    }
    startStandby("Following from");
  }

  void restartReaders() throws IOException {
    killReaders();
    startArchiver();
    startStandby("Going on");
    Trees.awaitLine(archiver, "Going on");
  }

  Launcher.Result promote(String... options) {
    return Launcher.run(
        Stream.concat(Stream.of("promote", "--dir", second.directory()), Stream.of(options))
            .toArray());
  }

  /** Promotes under load, and holds the standby and the archive against the clients' record. */
  void promoteAndCheck() throws Exception {
    assertThat(Trees.answers(second)).isFalse();
    assertThat(promote().orThrow()).contains("Nothing was lost");
    assertThat(Launcher.finish(standby).orThrow()).contains("has been promoted");
    isLoaded = false;
    for (Thread writer : writers) {
      writer.join();
    }
    assertThat(acknowledged).hasSizeGreaterThan(100);
    assertThat(primary.log("server-1")).contains("stopped for good");
    List<String> history =
        Launcher.run("history", "--archive", archive, "/a")
            .orThrow()
            .lines()
            .filter(line -> line.contains("setData"))
            .toList();
    acknowledged.forEach(
        (version, zxid) -> assertThat(history.get(version - 1)).contains("0x%x ".formatted(zxid)));
    try (ZooKeeper client = Clients.connect(second.connectString())) {
      Stat last = client.exists("/b", false);
      assertThat(
              List.of(
                  client.exists("/a", false).getVersion(),
                  last.getVersion(),
                  last.getNumChildren()))
          .containsOnly(history.size());
      assertThat(history.getLast()).contains("0x%x ".formatted(last.getMzxid()));
      Stat next = new Stat();
      assertThat(client.create("/b/", null, OPEN_ACL_UNSAFE, PERSISTENT_SEQUENTIAL, next))
          .isGreaterThan("/b/0001000000");
      assertThat(next.getCzxid()).isGreaterThan(last.getMzxid());
    }
  }

  @Override
  public void close() {
    isLoaded = false;
    killReaders();
    primary.close();
    second.close();
  }

  private void startArchiver() {
    archiver = Launcher.start("archive", "--dir", primary.directory(), archive);
  }

  void startStandby(String awaited) throws IOException {
    standby =
        Launcher.start("standby", "--dir", second.directory(), "--primary", primary.directory());

    Trees.awaitLine(standby, awaited);
  }

  private void killReaders() {
    Stream.of(archiver, standby)
        .filter(Objects::nonNull)
        .forEach(it -> it.destroyForcibly().onExit().join());
  }

  private void keepWriting(ZooKeeper client) {
    List<Op> steps =
        List.of(
            Op.setData("/a", new byte[100], -1),
            Op.create("/b/", null, OPEN_ACL_UNSAFE, PERSISTENT_SEQUENTIAL),
            Op.setData("/b", null, -1));
    try (client) {
      while (isLoaded) {
        try {
          Stat stat = ((OpResult.SetDataResult) client.multi(steps).getFirst()).getStat();
          acknowledged.put(stat.getVersion(), stat.getMzxid());
        } catch (KeeperException _) {
          // Whether it took effect shows in the nodes' versions.
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
