package io.signalbox.system.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Eventually;
import io.signalbox.system.Java;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.RealZooKeeper;
import io.signalbox.system.Transcript;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** ZooKeeper's own shell says the same of quotas on Signalbox as on a real ZooKeeper. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QuotaComparisonTest {
  private static final String IMPORTED =
      """
      create /old 123
      create /old/a 45
      setquota -N 3 /old
      """;

  private static final String SCRIPT =
      """
      listquota /old
      create /old/b
      create /old/c
      create /nodes abc
      create /nodes/a de
      setquota -N 3 /nodes
      listquota /nodes
      create -s /nodes/a/n- f
      create /nodes/b
      create /nodes/a
      listquota /nodes
      setquota -n 9 /nodes/a
      setquota -N 4 /nodes
      create /nodes/b
      delete /nodes/a/n-0000000000
      listquota /nodes
      delquota -N /nodes
      listquota /nodes
      create /bytes
      setquota -B 5 /bytes
      set /bytes 123456
      set /bytes 12345
      create /bytes/a 1
      create /bytes/a
      set /bytes 1
      set /bytes/a 1234
      listquota /bytes
      get /zookeeper/quota/bytes/zookeeper_stats
      delquota /bytes
      listquota /bytes
      set /bytes 1234567
      create /soft
      setquota -n 1 /soft
      create /soft/a 1
      listquota /soft
      ls /zookeeper/quota
      """;

  @TempDir Path directory;

  @Test
  void quotasAreImportedSetListedEnforcedAndDeleted() throws Exception {
    Path data = directory.resolve("zookeeper");
    try (var zooKeeper =
            RealZooKeeper.start(data, Duration.ofHours(1), "-Dzookeeper.enforceQuota=true");
        var cluster = LocalCluster.up(directory.resolve("signalbox"), 1, 2)) {
      String reference = "127.0.0.1:" + zooKeeper.address().getPort();
      type(reference, IMPORTED);
      Launcher.run("import", "--rehearsal", "--dir", cluster.directory(), data).orThrow();
      Eventually.holds(
          () ->
              assertThat(type(cluster.server(2), "listquota /old\n"))
                  .anyMatch(line -> line.endsWith("count=2,bytes=5")));

      List<String> expected = type(reference, SCRIPT);

      assertThat(expected).filteredOn(line -> line.contains("Quota has exceeded")).hasSize(4);
      assertThat(type(cluster.server(1), SCRIPT)).containsExactlyElementsOf(expected);
    }
  }

  /** What the shell prints, less its log and all that names the server. */
  private static List<String> type(String server, String commands) throws IOException {
    Process shell =
        Java.running("org.apache.zookeeper.ZooKeeperMain", "-server", server, "-waitforconnection")
            .redirectErrorStream(true)
            .start();
    try (var keyboard = shell.outputWriter()) {
      keyboard.write(commands + "quit\n");
    }
    return Transcript.of(shell)
        .lines()
        .dropWhile(line -> !line.startsWith("JLine"))
        .filter(line -> !line.isBlank() && !line.matches("(WATCHER|WatchedEvent|\\d{4}-).*"))
        .toList();
  }
}
