package io.signalbox.system.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.RealEnsemble;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * The move of {@link FollowingImportTest} at a large user's size, under {@code bench fleet}. It
 * prints its times and asserts none. app/importer/README.md has the command, which needs about 60
 * GB.
 */
@EnabledIfSystemProperty(named = "cut-over.nodes", matches = "[0-9]+")
@Timeout(value = 1800, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FullSizeCutOverTest {
  private static final int NODES = Integer.getInteger("cut-over.nodes", 0);
  private static final int SESSIONS = Integer.getInteger("cut-over.sessions", 60_000);
  private static final int WRITES_A_SECOND = Integer.getInteger("cut-over.rate", 10_000);
  private static final int ROUTES = 20;

  /** The import says how far it has followed every five seconds. */
  private static final int REPORTS_BEFORE_THE_CUT_OVER = 4;

  private static final String[] FULL_SIZE_JVM = {
    "-Xmx6g", "-XX:-UseSerialGC", "-XX:+UseG1GC", "-XX:TieredStopAtLevel=4"
  };

  private record Summary(long nodes, long checksums) {}

  private final List<Process> started = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void stop() {
    for (Process process : started) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
  }

  @Test
  void everyLockKeepsItsOneOwnerAndEveryNodeArrives() throws Exception {
    try (var ensemble = new RealEnsemble(directory, FULL_SIZE_JVM);
        var cluster =
            LocalCluster.up(directory.resolve("signalbox"), 3, 2, "cluster.await-import=true")) {
      ensemble.start();
      Process fleet = startFleet(ensemble);
      String both = ensemble.connectString() + "," + cluster.connectString();
      int leader = ensemble.awaitLeader();
      try (var dispatchers = new Dispatchers(both, ROUTES, Duration.ofSeconds(18))) {
        Path cutOverFile = directory.resolve("cut-over");
        Process importing =
            start(
                "import",
                "--follow",
                "--cut-over-file=" + cutOverFile,
                "--dir=" + cluster.directory(),
                ensemble.dataDirectory(leader));
        echoUntil(importing, "Caught up");
        for (int report = 0; report < REPORTS_BEFORE_THE_CUT_OVER; report++) {
          echoUntil(importing, "Following");
        }

        ensemble.kill(leader % 3 + 1);
        echoUntil(importing, "Safe to stop ZooKeeper");
        dispatchers.awaitConnections();
        assertThat(fleet.isAlive()).isTrue();
        long startNanos = System.nanoTime();
        ensemble.stopLeaderLast(leader);
        tell("ZooKeeper had stopped", startNanos);
        Files.createFile(cutOverFile);
        echoUntil(importing, "Imported and verified");
        tell("Signalbox served", startNanos);
        dispatchers.awaitConnections();
        tell("every Curator client had been answered", startNanos);
        fleet.descendants().forEach(ProcessHandle::destroyForcibly);
        fleet.destroyForcibly();
        dispatchers.checkEveryRouteMovesOn();
        System.out.printf(
            "Locks were taken %,d times. The longest absence of a client was %,d ms%n",
            dispatchers.turns(), dispatchers.longestAbsence().toMillis());
      }
      Path exported = directory.resolve("exported");
      System.out.print(
          Launcher.run("export", "--rehearsal", "--dir", cluster.directory(), exported).orThrow());
      Summary before = summarize(read(ensemble.dataDirectory(leader)), "/");
      assertThat(summarize(read(exported), "/")).isEqualTo(before);
      assertThat(before.nodes).isGreaterThanOrEqualTo(NODES);
      System.out.printf("%,d nodes of data came back through the export unchanged%n", before.nodes);
    }
  }

  /** Its sessions come along, but its clients know only ZooKeeper, so its nodes then keep still. */
  private Process startFleet(RealEnsemble ensemble) throws IOException {
    Process fleet =
        start(
            "bench",
            "fleet",
            "--connect=" + ensemble.connectString(),
            "--nodes=" + NODES,
            "--sessions=" + SESSIONS,
            "--rate=" + WRITES_A_SECOND,
            "--seconds=1200",
            "--keep");
    echoUntil(fleet, String.format(Locale.ROOT, "%,d/s", WRITES_A_SECOND));
    Thread.ofPlatform()
        .daemon()
        .start(() -> fleet.inputReader().lines().forEach(System.out::println));
    return fleet;
  }

  /** Of the fleet's nodes of data, with their Stats. Expiries change its other nodes. */
  private static Summary summarize(DataTree tree, String path) {
    DataNode node = tree.getNode(path);
    Summary summary = new Summary(0, 0);
    if (path.contains("/data/")) {
      CRC32C checksum = new CRC32C();
      checksum.update((path + node.stat).getBytes(UTF_8));
      checksum.update(Objects.requireNonNullElse(node.getData(), new byte[0]));
      summary = new Summary(1, checksum.getValue());
    }
    for (String name : node.getChildren()) {
      Summary child = summarize(tree, (path.equals("/") ? "" : path) + "/" + name);
      summary = new Summary(summary.nodes + child.nodes, summary.checksums + child.checksums);
    }
    return summary;
  }

  /** As a ZooKeeper server would at its start, and with none of the import's code. */
  private static DataTree read(Path dataDirectory) throws IOException {
    DataTree tree = new DataTree();
    var files = new FileTxnSnapLog(dataDirectory.toFile(), dataDirectory.toFile());
    files.restore(tree, new ConcurrentHashMap<>(), (_, _, _) -> {});
    files.close();
    return tree;
  }

  private Process start(Object... arguments) {
    started.add(Launcher.start(arguments));
    return started.getLast();
  }

  private static void echoUntil(Process process, String text) throws IOException {
    String line;
    do {
      line = process.inputReader().readLine();
      assertThat(line).as("a line with '%s'", text).isNotNull();
      System.out.println(line);
    } while (!line.contains(text));
  }

  private static void tell(String event, long startNanos) {
    System.out.printf(
        "%.2f s after the first signal, %s%n", (System.nanoTime() - startNanos) / 1e9, event);
  }
}
