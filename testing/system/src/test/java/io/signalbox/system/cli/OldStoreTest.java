package io.signalbox.system.cli;

import static io.signalbox.system.cli.BackupAndRestoreTest.checkRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Address;
import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An export or a planned move leaves the old store stopped, whatever its servers do. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("try") // ZooKeeper's close can be interrupted.
class OldStoreTest {
  @TempDir Path directory;
  private LocalCluster old;
  private Path file;

  @BeforeEach
  void start() throws Exception {
    old = LocalCluster.up(directory.resolve("old"), 1, 1);
    file = directory.resolve("backup");
    Clients.create(old.connectString(), "/routes");
  }

  @AfterEach
  void stop() {
    old.close();
  }

  @Test
  void aPausedServerServesNobodyAfterAnExportUntilTheStoreIsReopened() throws Exception {
    old.pause("server-1");
    Launcher.run("export", "--dir", old.directory(), directory.resolve("zookeeper")).orThrow();
    checkThatTheServerEndsAsItWakes();

    Launcher.run("reopen", "--dir", old.directory()).orThrow();

    Eventually.holds(() -> old.start("server-1"));
    assertThat(Clients.exists(old.connectString(), "/routes")).isTrue();
  }

  @Test
  void aBackupThatStopsTheStoreCanBeRestoredWhereThatIsOutOfReach() throws Exception {
    checkRefused(
        Launcher.run("backup", "--planned-move", "--dir", old.directory(), file), "is running");
    old.pause("server-1");
    Launcher.run("backup", "--planned-move", "--dir", old.directory(), file).orThrow();
    checkThatTheServerEndsAsItWakes();
    checkRefused(Launcher.run("backup", "--dir", old.directory(), file), "for the planned move");

    try (LocalCluster next = LocalCluster.up(directory.resolve("new"), 1, 1)) {
      old.kill("store-1");
      move(next).orThrow();
      assertThat(Clients.exists(next.connectString(), "/routes")).isTrue();
    }
  }

  @Test
  void orWhereItsCertificatesAreMissing() throws Exception {
    Path certificates = directory.resolve("certificates");
    Launcher.run("certificates", "--dir", certificates).orThrow();
    String tls = "cluster.tls-dir=" + certificates.resolve("cluster");
    try (LocalCluster secured = LocalCluster.up(directory.resolve("secured"), 1, 1, tls)) {
      Clients.create(secured.connectString(), "/routes");
      secured.stop("server-1");
      Launcher.run("backup", "--planned-move", "--dir", secured.directory(), file).orThrow();
    }
    Files.move(certificates, directory.resolve("gone"));

    try (LocalCluster next = LocalCluster.up(directory.resolve("new"), 1, 1)) {
      move(next).orThrow();
      assertThat(Clients.exists(next.connectString(), "/routes")).isTrue();
    }
  }

  @Test
  void afterAPlainBackupTheRestoreMustStopTheStore() throws Exception {
    old.pause("server-1");
    Launcher.run("backup", "--dir", old.directory(), file).orThrow();

    try (LocalCluster next = LocalCluster.up(directory.resolve("new"), 1, 1)) {
      old.pause("store-1");
      checkRefused(move(next), "may only be paused");
      old.resume("store-1");
      Path hourly = directory.resolve("hourly");
      Launcher.run("backup", "--dir", old.directory(), hourly).orThrow();

      assertThat(move(next).orThrow()).contains("The old store is stopped");
      checkThatTheServerEndsAsItWakes();
      Launcher.run("backup", "--dir", next.directory(), hourly).orThrow();
    }
  }

  @Test
  void aStoreThatOnlyStallsIsNotTakenForGone() throws Exception {
    old.stop("server-1");
    Launcher.run("backup", "--planned-move", "--dir", old.directory(), file).orThrow();
    Launcher.run("reopen", "--dir", old.directory()).orThrow();
    old.start("server-1");
    Clients.create(old.connectString(), "/later");

    try (LocalCluster next = LocalCluster.up(directory.resolve("new"), 1, 1)) {
      old.pause("store-1");
      checkRefused(move(next), "takes connections");
      old.resume("store-1");
    }
  }

  @Test
  void norIsOneThatIsCutOffWithoutTheOperatorsWord() throws Exception {
    old.stop("server-1");
    Launcher.run("backup", "--planned-move", "--dir", old.directory(), file).orThrow();
    Address node = Address.parse(old.storeNodes());
    old.kill("store-1");

    // A port whose queue is full neither takes nor refuses a connection.
    try (LocalCluster next = LocalCluster.up(directory.resolve("new"), 1, 1);
        var port = new ServerSocket(node.port(), 1, InetAddress.getByName(node.host()));
        var first = new Socket(node.host(), node.port());
        var second = new Socket(node.host(), node.port())) {
      checkRefused(move(next), "may only be cut off");

      Launcher.run(
              "restore",
              "--planned-move",
              "--old-store-is-stopped",
              "--dir",
              next.directory(),
              file)
          .orThrow();
      assertThat(Clients.exists(next.connectString(), "/routes")).isTrue();
    }
  }

  @Test
  void anotherStoreAtTheOldAddressProvesNothing() {
    old.kill("server-1");
    Launcher.run("backup", "--dir", old.directory(), file).orThrow();
    old.kill("store-1");
    old.wipe("store-1");
    old.start("store-1");

    checkRefused(move(old), "may only be paused");
  }

  @Test
  void itIsRefusedIfTheOldClusterHasServedSinceAndThatServesOn() throws Exception {
    old.stop("server-1");
    Launcher.run("backup", "--dir", old.directory(), file).orThrow();
    old.start("server-1");
    Clients.create(old.connectString(), "/later");

    try (LocalCluster next = LocalCluster.up(directory.resolve("new"), 1, 1)) {
      checkRefused(move(next), "a server has run");
    }
    assertThat(Clients.exists(old.connectString(), "/later")).isTrue();
  }

  @Test
  void aSessionThatIsAwayStillCountsAgainstItsLimit() throws Exception {
    Launcher.run(
            "limit", "set", "--dir", old.directory(), "--address", "127.0.0.0/8", "--sessions", 1)
        .orThrow();
    try (LocalCluster next = LocalCluster.up(directory.resolve("new"), 1, 1);
        ZooKeeper seated = Clients.connect(old.connectString(), 40_000)) {
      Trees.awaitConnection(seated);
      old.kill("server-1");
      Launcher.run("backup", "--planned-move", "--dir", old.directory(), file).orThrow();

      move(next).orThrow();

      assertThat(Trees.answers(next)).isFalse();
      try (var back =
          new ZooKeeper(
              next.connectString(),
              40_000,
              _ -> {},
              seated.getSessionId(),
              seated.getSessionPasswd())) {
        Trees.awaitConnection(back);
      }
    }
  }

  private Launcher.Result move(LocalCluster to) {
    return Launcher.run("restore", "--planned-move", "--dir", to.directory(), file);
  }

  private void checkThatTheServerEndsAsItWakes() throws Exception {
    old.resume("server-1");
    Eventually.holds(() -> assertThat(old.log("server-1")).contains("signalbox reopen"));
  }
}
