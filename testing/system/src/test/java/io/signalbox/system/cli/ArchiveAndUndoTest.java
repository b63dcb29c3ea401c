package io.signalbox.system.cli;

import static org.apache.zookeeper.CreateMode.EPHEMERAL_SEQUENTIAL;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands of an archive, on real processes and with the stock client. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("try") // ZooKeeper's close can be interrupted.
class ArchiveAndUndoTest {
  @TempDir Path directory;
  private Path archive;
  private LocalCluster cluster;
  private Process archiver;
  private volatile boolean isLoaded = true;

  /** The zxids of the sets that were acknowledged, by the version that each made. */
  private final Map<Integer, Long> acknowledged = new ConcurrentHashMap<>();

  @AfterEach
  void stop() {
    isLoaded = false;
    if (archiver != null) {
      archiver.destroyForcibly();
    }
    cluster.close();
  }

  @Test
  void aHundredThousandDeletedNodesComeBackAndNoWriteIsMissedThoughEachKindOfProcessIsKilled()
      throws Exception {
    cluster = LocalCluster.up(directory.resolve("cluster"), 3, 2);
    try (ZooKeeper culprit = Clients.connect(cluster.server(1));
        ZooKeeper writer = Clients.connect(cluster.server(2))) {
      Trees.plantBulk(culprit);
      writer.multi(List.of(Trees.create("/hot")));
      startArchiver("Wrote a base");
      List<Thread> load =
          Stream.generate(() -> Thread.ofVirtual().start(() -> keepSetting(writer)))
              .limit(4)
              .toList();
      Instant before = Instant.now();
      writer.delete(Trees.bulkPath(7), -1);
      cluster.kill("store-1");
      cluster.kill("server-2");
      cluster.start("server-2");
      archiver.destroyForcibly().waitFor();
      deleteBulk(culprit);
      startArchiver("Going on");

      String session = "0x" + Long.toHexString(culprit.getSessionId());
      assertThat(Launcher.finish(restore("--path=/bulk", "--at", before)).output())
          .containsPattern("100100 +" + session)
          .contains("nothing was changed");
      Process interrupted = restore("--path=/bulk", "--at", before, "--deleted-by", session);
      Trees.awaitLine(interrupted, "Restoring");
      interrupted.destroyForcibly().waitFor();
      Launcher.finish(restore("--path=/bulk", "--at", before, "--deleted-by", session)).orThrow();
      assertThat(leaves(culprit)).hasSize(Trees.BULK_NODES - 1);
      assertThat(culprit.exists(Trees.bulkPath(7), false)).isNull();

      isLoaded = false;
      for (Thread thread : load) {
        thread.join();
      }
      checkHistory(writer.getSessionId(), culprit.exists("/hot", false).getVersion());
    }
  }

  @Test
  void anUndoInPlaceNeedsAChoiceEvenIfNoClientHasDeletedAnything() throws Exception {
    cluster = LocalCluster.up(directory.resolve("cluster"), 1, 1);
    startArchiver("Wrote a base");
    Launcher.Result result = Launcher.finish(restore("--path=/", "--at", Instant.now()));

    assertThat(result.output()).contains("nothing was changed");
    assertThat(result.status()).isEqualTo(1);
  }

  @Test
  void itsPrivateFilesSayWhoHeldALockAndFillANewStore() throws Exception {
    cluster = LocalCluster.up(directory.resolve("lost"), 1, 1);
    startArchiver("Wrote a base");
    Stat held = new Stat();
    Stat last;
    try (ZooKeeper client = Clients.connect(cluster.connectString())) {
      client.addAuthInfo("digest", Trees.SECRET);
      client.create("/lock", new byte[] {1}, OPEN_ACL_UNSAFE, PERSISTENT);
      client.create("/lock/n-", null, OPEN_ACL_UNSAFE, EPHEMERAL_SEQUENTIAL, held);
      last = client.setData("/lock", new byte[] {2}, -1);
    }
    String at = "0x%x".formatted(held.getCzxid());
    assertThat(Launcher.run("inspect", "lock", "/lock", "--archive", archive, "--at", at).orThrow())
        .containsPattern(
            "holds .*0x%x +127.0.0.1 +digest:dispatcher".formatted(held.getEphemeralOwner()));
    try (Stream<Path> files = Files.walk(archive)) {
      for (Path file : files.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .endsWith("------");
      }
    }
    archiver.destroyForcibly().waitFor();
    cluster.close();

    cluster = LocalCluster.up(directory.resolve("new"), 1, 1);
    Launcher.finish(restore("--at", at)).orThrow();
    try (ZooKeeper client = Clients.connect(cluster.connectString())) {
      Stat stat = new Stat();
      assertThat(client.getData("/lock", false, stat)).containsExactly(1);
      assertThat(stat.getNumChildren()).isZero();
      assertThat(stat.getVersion()).isGreaterThan(last.getVersion());
      assertThat(client.create("/lock/n-", null, OPEN_ACL_UNSAFE, EPHEMERAL_SEQUENTIAL, stat))
          .isGreaterThan("/lock/n-0001000000");
      assertThat(stat.getCzxid()).isGreaterThan(last.getMzxid());
    }
  }

  private static List<String> leaves(ZooKeeper client) throws Exception {
    List<String> names = new ArrayList<>();
    for (String parent : client.getChildren("/bulk", false)) {
      names.addAll(client.getChildren("/bulk/" + parent, false));
    }
    return names;
  }

  private static void deleteBulk(ZooKeeper client) throws Exception {
    for (String name : client.getChildren("/bulk", false)) {
      String parent = "/bulk/" + name;
      client.multi(
          client.getChildren(parent, false).stream()
              .map(it -> Op.delete(parent + "/" + it, -1))
              .toList());
      client.delete(parent, -1);
    }
    client.delete("/bulk", -1);
  }

  private void checkHistory(long session, int sets) {
    List<String> lines =
        Launcher.run("history", "--archive", archive, "/hot")
            .orThrow()
            .lines()
            .filter(line -> line.contains("setData"))
            .toList();
    assertThat(lines).hasSize(sets).allMatch(line -> line.contains("0x%x".formatted(session)));
    Launcher.Result early = Launcher.run("history", "--archive", archive, "/hot", "--from", "0x1");
    assertThat(early.output()).contains("before the archive's start");
    assertThat(early.status()).isEqualTo(3);
    assertThat(acknowledged).hasSizeGreaterThan(100);
    acknowledged.forEach(
        (version, zxid) -> assertThat(lines.get(version - 1)).contains("0x%x ".formatted(zxid)));
  }

  private void keepSetting(ZooKeeper writer) {
    while (isLoaded) {
      try {
        Stat stat = writer.setData("/hot", new byte[100], -1);
        acknowledged.put(stat.getVersion(), stat.getMzxid());
      } catch (KeeperException | InterruptedException _) {
        // Whether it took effect shows in the node's version.
      }
    }
  }

  private void startArchiver(String awaited) throws IOException {
    archive = directory.resolve("archive");
    archiver = Launcher.start("archive", "--dir", cluster.directory(), archive);
    Trees.awaitLine(archiver, awaited);
  }

  private Process restore(Object... options) {
    return Launcher.start(
        Stream.concat(
                Stream.of("restore", "--dir", cluster.directory(), "--archive", archive),
                Stream.of(options))
            .toArray());
  }
}
