package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.clients.Programs;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whoever asks after a node has died is told so, by every means of asking. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MissingNodesTest {
  @TempDir Path directory;

  @Test
  void aDeadStoreNodeAndThenADeadServerShowEverywhereUntilTheyAreBackOrForgotten()
      throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 3, 2)) {
      Probes probes = new Probes(cluster);
      expectFollowers(probes, 1, 1, 2);
      expect(0, "2 of 2 servers are serving", "inspect", "cluster");

      cluster.kill("store-3");
      expectFollowers(probes, 0, 1, 2);
      expect(3, "The store node 3 at", "inspect", "cluster");
      cluster.start("store-3");
      expectFollowers(probes, 1, 1, 2);

      String second = cluster.server(2);
      cluster.kill("server-2");
      expectFollowers(probes, 0, 1);
      assertThat(probes.monitor(1)).containsEntry("zk_quorum_size", "2");
      assertThat(probes.metrics("server-1")).containsEntry("signalbox_servers_missing", "1.0");
      expect(5, "The server " + second + " is MISSING", "status");
      expect(3, "\"missing\":[\"" + second + "\"]", "inspect", "cluster", "--json");

      expect(1, "no missing server has that address", "forget", cluster.server(1));
      expect(0, "Forgot the server " + second, "forget", second);
      expect(0, "1 of 1 server is serving", "status");
    }
  }

  @Test
  void aLocalClusterMissesNoServerThatWasStoppedOrRemovedAndNoNodeEndsAtAHangUp() throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 1, 3)) {
      for (String line : cluster.status().lines().skip(1).toList()) {
        Programs.run(Programs.command("sh", "-c", "kill -s HUP " + line.split(" +")[2]));
      }
      cluster.stop("server-2");
      cluster.kill("server-3");
      cluster.local("remove", "server-3").orThrow();

      assertThat(Launcher.run("status", "--dir", directory).orThrow())
          .contains("1 of 1 server is serving");
    }
  }

  private static void expectFollowers(Probes probes, int followers, int... servers)
      throws Exception {
    Eventually.holds(
        () -> {
          Map<String, String> all = new HashMap<>();
          for (int server : servers) {
            all.putAll(probes.monitor(server));
          }
          assertThat(all).containsEntry("zk_synced_followers", Integer.toString(followers));
        });
  }

  private void expect(int exitStatus, String text, String... command) throws Exception {
    Object[] words = Stream.concat(Stream.of(command), Stream.of("--dir=" + directory)).toArray();
    Eventually.holds(
        () -> {
          Launcher.Result result = Launcher.run(words);
          assertThat(result.output()).contains(text);
          assertThat(result.status()).as(result.output()).isEqualTo(exitStatus);
        });
  }
}
