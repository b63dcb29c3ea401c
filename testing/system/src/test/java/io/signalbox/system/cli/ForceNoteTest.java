package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ForceNoteTest {
  @TempDir Path directory;

  /** A restore is the quickest way to a branch that skips names. */
  @Test
  void aForceTellsLaterRestoresOfTheBranchThatTheStoreThenServes() throws Exception {
    Path file = directory.resolve("backup");
    Path account = directory.resolve("account");
    try (var old = LocalCluster.up(directory.resolve("old"), 1, 1)) {
      Launcher.run("backup", "--dir", old.directory(), file).orThrow();
    }
    try (var next = LocalCluster.up(directory.resolve("new"), 1, 1)) {
      Launcher.run("restore", "--dir", next.directory(), file).orThrow();

      Eventually.holds(
          () -> {
            Launcher.runWithOnly(
                    Map.of("XDG_STATE_HOME", account.toString()),
                    "force-rejoin",
                    "--accept-data-loss",
                    "--dir",
                    next.directory())
                .orThrow();
            assertThat(account.resolve("signalbox", "restores")).isNotEmptyDirectory();
          });
    }
  }
}
