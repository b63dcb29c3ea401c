package io.signalbox.system.cli;

import static org.apache.zookeeper.CreateMode.EPHEMERAL;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands of a standby, on real processes and with the stock client. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("try") // ZooKeeper's close can be interrupted.
class StandbyAndPromoteTest {
  @TempDir Path directory;

  @Test
  void theArchiveAndTheStandbyAgreeWithTheClientsThoughEachKindOfProcessIsKilled()
      throws Exception {
    try (var both =
        new Failovers(
            directory, it -> LocalCluster.up(it, 3, 2), it -> LocalCluster.up(it, 1, 1))) {
      both.second.local("slow-link", "primary", "--millis=80").orThrow();
      both.startAll();
      both.primary.kill("store-1");
      both.primary.kill("server-2");
      both.second.kill("store-1");
      both.second.start("store-1");
      both.restartReaders();
      both.promoteAndCheck();
    }
  }

  @Test
  void aLockThatWasLostWithItsRegionIsNotGrantedWithinItsTimeout() throws Exception {
    try (var both =
            new Failovers(
                directory,
                it -> LocalCluster.up(it, 1, 1, "session.max-timeout=12s"),
                it -> LocalCluster.up(it, 1, 1));
        ZooKeeper holder = Clients.connect(both.primary.connectString())) {
      both.startStandby("Following from");
      both.second.cut("primary");
      holder.create("/lock", null, OPEN_ACL_UNSAFE, EPHEMERAL);
      both.primary.kill("server-1");
      Instant stop = Instant.now();

      assertThat(both.promote("--primary-is-down").orThrow()).contains("may be lost");
      try (ZooKeeper rival = new ZooKeeper(both.second.connectString(), 4000, _ -> {})) {
        assertThat(rival.exists("/lock", false)).isNull();
        rival.create("/lock", null, OPEN_ACL_UNSAFE, EPHEMERAL);
        assertThat(Instant.now()).isAfter(stop.plusSeconds(12));
      }
    }
  }

  @Test
  void thePrimarysCertificatesMayBeLostWithIt() throws Exception {
    Path certificates = directory.resolve("certificates");
    Launcher.run("certificates", "--dir", certificates).orThrow();
    String tls = "cluster.tls-dir=" + certificates.resolve("cluster");
    try (var both =
        new Failovers(
            directory, it -> LocalCluster.up(it, 1, 1, tls), it -> LocalCluster.up(it, 1, 1))) {
      Clients.create(both.primary.connectString(), "/kept");
      both.startStandby("Following from");
      both.primary.kill("server-1");
      both.primary.kill("store-1");
      Files.move(certificates, directory.resolve("gone"));

      assertThatThrownBy(both.promote()::orThrow).hasMessageContaining("tls.crt");
      assertThat(both.promote("--primary-is-down").orThrow()).contains("Promoted");
      assertThat(Clients.exists(both.second.connectString(), "/kept")).isTrue();
    }
  }

  @Test
  void aBackupOfAStoppedPrimaryIsNotTakenForAPlannedMove() throws Exception {
    try (var both =
        new Failovers(
            directory, it -> LocalCluster.up(it, 1, 1), it -> LocalCluster.up(it, 1, 1))) {
      both.startStandby("Following from");
      both.primary.kill("server-1");
      both.promote().orThrow();
      Path file = directory.resolve("backup");
      Path old = both.primary.directory();

      assertThat(Launcher.run("backup", "--dir", old, file).orThrow())
          .contains("Backed up")
          .doesNotContain("--planned-move");
      assertThatThrownBy(Launcher.run("restore", "--dir", old, "--planned-move", file)::orThrow)
          .hasMessageContaining("later writes may be missing");
      assertThatThrownBy(Launcher.run("backup", "--dir", old, directory + "/")::orThrow)
          .hasMessageContaining("must not become the folder's newest");
    }
  }
}
