package io.signalbox.system.cli;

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
}
