package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code signalbox status} does not take its own trouble for the store's. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StatusTest {
  @Test
  void itSaysThatItCouldNotAskUnlessTheNodesThatAnswerAreAloneToo(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 3, 0)) {
      expect(4, "Could not ask: no store node", "--dir", directory, "--set=cluster.name=other");

      // They hear nobody, and so not the command either, but the first node hears them.
      cluster.cutIncoming("store-2");
      cluster.cutIncoming("store-3");
      expect(4, "Could not ask nodes 2, 3, which other nodes hear", "--dir", directory);

      // They might as well be serving, on the other side of a partition.
      cluster.pause("store-2");
      cluster.pause("store-3");
      expect(4, "Could not ask nodes 2, 3, which no other node hears", "--dir", directory);

      cluster.kill("store-2");
      cluster.kill("store-3");
      expect(1, "The store is NOT serving", "--dir", directory);
      cluster.kill("store-1");
    }
  }

  private static void expect(int exitStatus, String verdict, Object... options) throws Exception {
    Object[] command = new Object[options.length + 1];
    command[0] = "status";
    System.arraycopy(options, 0, command, 1, options.length);
    Eventually.holds(
        () -> {
          Launcher.Result result = Launcher.run(command);
          assertThat(result.output()).contains(verdict);
          assertThat(result.output().contains("NOT serving")).isEqualTo(exitStatus == 1);
          assertThat(result.status()).isEqualTo(exitStatus);
        });
  }
}
