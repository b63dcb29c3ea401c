package io.signalbox.system.badinput;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The greedy clients that used to fill a server's memory, on real sockets and a real heap. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GreedyClientsTest {
  @Test
  void noNodeDiesAndNoHonestClientSuffers(@TempDir Path directory) {
    try (LocalCluster cluster = LocalCluster.up(directory, 1, 1)) {
      Launcher.run(
              "bench",
              "greedy",
              "--connect=" + cluster.connectString(),
              "--kinds=deaf-readers,unfinished-frames,huge-multi-reads",
              "--seconds=5")
          .orThrow();

      assertThat(cluster.status()).doesNotContain("stopped");
      assertThat(cluster.log("server-1")).contains("Connections closed");
    }
  }

  /**
   * Other tests take the cores, so how long a request waits here says little, and only one that is
   * starved counts. {@code bin/nightly} holds all kinds to 3 s, apart and together.
   */
  @Test
  @Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void noKindStopsANodeOrCostsAnHonestClientItsConnection(@TempDir Path directory) {
    try (LocalCluster cluster = LocalCluster.up(directory, 1, 1)) {
      Launcher.run(
              "bench",
              "greedy",
              "--connect=" + cluster.connectString(),
              "--other-ports=" + cluster.storeNodes(),
              "--only-apart",
              "--seconds=2",
              "--children=20000",
              "--fill-mb=100",
              "--timeout-ms=40000",
              "--max-wait-seconds=40")
          .orThrow();

      assertThat(cluster.status()).doesNotContain("stopped");
    }
  }
}
