package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.NeedsFoundationDb;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An archive and a standby of a cluster on FoundationDB. The standby has a FoundationDB too. */
@NeedsFoundationDb
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FoundationDbStandbyTest {
  @TempDir Path directory;

  @Test
  void theArchiveAndTheStandbyAgreeWithTheClientsThoughTheyAndAServerAreKilled() throws Exception {
    try (var both =
        new Failovers(
            directory,
            it -> LocalCluster.onFoundationDb(it, 2),
            it -> LocalCluster.onFoundationDb(it, 1))) {
      both.startAll();
      both.primary.kill("server-2");
      both.restartReaders();
      both.promoteAndCheck();
    }
  }

  @Test
  void theStatusNamesANeighbourThatWouldBlockThePromotion() throws Exception {
    try (var both =
        new Failovers(
            directory, it -> LocalCluster.up(it, 1, 1), it -> LocalCluster.onFoundationDb(it, 1))) {
      both.startStandby("Following from");
      both.second.foundationDb().command("writemode on; set their-key value");

      assertThat(Launcher.run("status", "--dir", both.second.directory()).output())
          .contains("CANNOT BE PROMOTED", "their-key");
    }
  }

  @Test
  void aCommandWithAMisspeltPrefixDoesNotBlockThePromotion() throws Exception {
    try (var both =
        new Failovers(
            directory, it -> LocalCluster.up(it, 1, 1), it -> LocalCluster.onFoundationDb(it, 1))) {
      both.startStandby("Following from");
      Launcher.run(
          "inspect",
          "cluster",
          "--dir",
          both.second.directory(),
          "--set=foundationdb.prefix=singalbox");
      both.primary.kill("server-1");
      both.primary.kill("store-1");

      assertThat(both.promote("--primary-is-down").orThrow()).contains("Promoted");
    }
  }
}
