package io.signalbox.system.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.RealEnsemble;
import io.signalbox.system.RealZooKeeper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryForever;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Moving from a real ensemble while it serves, as docs/migrate/from-zookeeper.md says to. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("try") // ZooKeeper's close can be interrupted.
class FollowingImportTest {
  private static final String AWAIT_IMPORT = "cluster.await-import=true";

  private static final String SAFE = "Safe to stop ZooKeeper";

  /** So that the log moves on to a new file several times while it is followed. */
  private static final String SHORT_LOGS = "-Dzookeeper.snapCount=500";

  @TempDir Path directory;
  private RealEnsemble ensemble;
  private LocalCluster cluster;
  private Path cutOverFile;
  private Process importing;

  @BeforeEach
  void start() throws Exception {
    ensemble = new RealEnsemble(directory, SHORT_LOGS);
    ensemble.start();
    cluster = up(directory.resolve("signalbox"), AWAIT_IMPORT);
    cutOverFile = directory.resolve("cut-over");
  }

  LocalCluster up(Path directory, String setting) {
    return LocalCluster.up(directory, 1, 1, setting);
  }

  @AfterEach
  void stop() {
    if (importing != null) {
      importing.destroyForcibly();
    }
    ensemble.close();
    cluster.close();
  }

  @Test
  void underLoadEveryLockKeepsItsOneOwnerAndEveryWriteArrives() throws Exception {
    String both = ensemble.connectString() + "," + cluster.connectString();
    int leader = ensemble.awaitLeader();
    try (var dispatchers = new Dispatchers(both, 4, Duration.ofSeconds(40))) {
      Churn churn = new Churn(ensemble.address(leader));
      awaitWrites(churn);
      follow(leader);
      Trees.awaitLine(importing, "Caught up");

      Files.createFile(cutOverFile);
      Trees.awaitLine(importing, "has ZooKeeper's log open");
      awaitWrites(churn);
      assertThat(Trees.answers(cluster)).isFalse();

      ensemble.kill(leader % 3 + 1);
      Trees.awaitLine(importing, SAFE);
      awaitWrites(churn);
      ensemble.stopLeaderLast(leader);
      assertThat(finish()).contains("Imported and verified").doesNotContain("Starting again");
      Map<String, String> arrived = dump(cluster.connectString(), Churn.ROOT);
      churn.awaitEnd();
      dispatchers.checkEveryRouteMovesOn();
      try (var restarted = RealZooKeeper.start(ensemble.dataDirectory(leader))) {
        String address = "127.0.0.1:" + restarted.address().getPort();
        assertThat(arrived).hasSizeGreaterThan(20).isEqualTo(dump(address, Churn.ROOT));
      }
    }
  }

  @Test
  void itStartsAgainAfterAnElectionAndWaitsForTheWholeEnsembleToStop() throws Exception {
    int leader = ensemble.awaitLeader();
    int followed = leader % 3 + 1;
    int other = followed % 3 + 1;
    Clients.create(ensemble.connectString(), "/before");
    follow(followed);
    Trees.awaitLine(importing, "Caught up");

    ensemble.kill(leader);
    Trees.awaitLine(importing, "Starting again");
    ensemble.awaitLeader();
    Clients.create(ensemble.address(followed), "/after");
    Trees.awaitLine(importing, "Caught up");
    Trees.awaitLine(importing, SAFE);

    ensemble.kill(followed);
    Files.createFile(cutOverFile);
    Trees.awaitLine(importing, "a member of the ensemble listens on");
    assertThat(Trees.answers(cluster)).isFalse();
    ensemble.kill(other);

    finish();
    assertThat(dump(cluster.connectString(), "/")).containsKeys("/before", "/after");
  }

  @Test
  void itDoesNotCutOverOnceTheEnsembleHasGoneOnWithoutTheServerThatItFollows() throws Exception {
    int leader = ensemble.awaitLeader();
    Clients.create(ensemble.address(leader), "/before");
    follow(leader);
    Trees.awaitLine(importing, "Caught up");

    ensemble.kill(leader);
    int next = ensemble.awaitLeader();
    Clients.create(ensemble.address(next), "/after");
    Trees.awaitLine(importing, "Do not cut over");
    ensemble.stopLeaderLast(next);
    Files.writeString(cutOverFile, "force");

    checkIsRefused("not cutting over");
  }

  @Test
  void norWhenTheLogLacksWritesThatTheLeaderHasCommitted() throws Exception {
    int leader = ensemble.awaitLeader();
    Clients.create(ensemble.address(leader), "/before");
    // A copy stands for the files of a leader whose disk has stalled.
    Path stalled = directory.resolve("stalled");
    copy(ensemble.dataDirectory(leader), stalled);
    follow(stalled);
    Trees.awaitLine(importing, "Caught up");

    Clients.create(ensemble.address(leader), "/after");
    Trees.awaitLine(importing, "has fallen behind");
    ensemble.stopLeaderLast(leader);
    Files.createFile(cutOverFile);

    checkIsRefused("ZooKeeper has committed the zxid");
  }

  @Test
  void itIsNotSafeToStopForMembersThatOnlyTheConfigNodeStillLists() throws Exception {
    ensemble.close();
    ensemble = new RealEnsemble(directory.resolve("shrunk"));
    ensemble.restartListing(5);
    Clients.create(ensemble.connectString(), "/before");
    ensemble.restartListing(3);
    int leader = ensemble.awaitLeader();
    try (ZooKeeper client = Clients.connect(ensemble.address(leader))) {
      assertThat(client.getConfig(false, null)).asString().contains("server.5=");
    }
    follow(leader);
    Trees.awaitLine(importing, "Caught up");
    Churn churn = new Churn(ensemble.address(leader));
    awaitWrites(churn);
    awaitWrites(churn);

    ensemble.kill(leader);
    ensemble.stopLeaderLast(ensemble.awaitLeader());
    churn.awaitEnd();
    Files.createFile(cutOverFile);

    assertThat(importing.inputReader().readAllAsString())
        .contains("not cutting over")
        .doesNotContain(SAFE);
  }

  @Test
  void aConfigurationThatHasChangedSinceTheStartIsBelievedOnlyIfItIsNamed() throws Exception {
    Instant started = Instant.now();
    int leader = ensemble.awaitLeader();
    Clients.create(ensemble.address(leader), "/before");
    Path file = ensemble.dataDirectory(leader).resolve("zoo.cfg");
    Path inUse = Files.copy(file, directory.resolve("zoo.cfg"));
    // What changes in a server's first moments may have been read.
    Eventually.holds(() -> assertThat(Instant.now()).isAfter(started.plusSeconds(3)));
    // That it still agrees with the config node shows nothing, since both may be old.
    Files.writeString(file, "# restored\n", APPEND);
    Files.setLastModifiedTime(file, FileTime.from(Instant.EPOCH));
    follow(leader);
    Trees.awaitLine(importing, "the members are not known");
    importing.destroyForcibly().waitFor();

    follow(ensemble.dataDirectory(leader), "--zookeeper-config=" + inUse);
    Trees.awaitLine(importing, "Caught up");
    ensemble.kill(leader % 3 + 1);
    Trees.awaitLine(importing, SAFE);
  }

  @Test
  void aMemberThatWasNeverSeenCountsAsRunningUnlessTheOperatorNamesIt() throws Exception {
    int leader = ensemble.awaitLeader();
    int unseen = leader % 3 + 1;
    Clients.create(ensemble.address(leader), "/before");
    ensemble.kill(unseen);
    follow(leader);
    Trees.awaitLine(importing, "The members [" + unseen + "] have not been seen");
    importing.destroyForcibly().waitFor();

    follow(ensemble.dataDirectory(leader), "--stopped=" + unseen);
    Trees.awaitLine(importing, SAFE);
    ensemble.stopLeaderLast(leader);
    Files.createFile(cutOverFile);

    finish();
    assertThat(dump(cluster.connectString(), "/")).containsKey("/before");
  }

  @Test
  void aClientThatHasOnlyReadGoesBackByAnExportWithItsLock() throws Exception {
    int leader = ensemble.awaitLeader();
    String both = ensemble.connectString() + "," + cluster.connectString();
    try (ZooKeeper client = Clients.connect(both)) {
      client.create("/lock", null, OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL);
      follow(leader);
      Trees.awaitLine(importing, "Caught up");
      ensemble.kill(leader % 3 + 1);
      Trees.awaitLine(importing, SAFE);
      ensemble.stopLeaderLast(leader);
      Files.createFile(cutOverFile);
      finish();
      Trees.awaitConnection(client);

      Files.writeString(cluster.configuration(), "session.exportable=true\n", APPEND);
      cluster.stop("server-1");
      cluster.start("server-1");
      Trees.awaitConnection(client);
      cluster.stop("server-1");
      Path exported = directory.resolve("exported");
      Launcher.run("export", "--dir", cluster.directory(), exported).orThrow();
      for (int member : RealEnsemble.MEMBERS) {
        Path folder = ensemble.dataDirectory(member).resolve("version-2");
        Files.move(folder, folder.resolveSibling("old"));
        copy(exported.resolve("version-2"), folder);
      }
      ensemble.start();

      Trees.awaitConnection(client);
      assertThat(client.exists("/lock", false).getEphemeralOwner())
          .isEqualTo(client.getSessionId());
    }
  }

  @Test
  void itWarnsThatCuratorHasDroppedTheNewServersFromItsConnectString() throws Exception {
    String both = ensemble.connectString() + "," + cluster.connectString();
    try (CuratorFramework curator =
        CuratorFrameworkFactory.newClient(both, new RetryForever(100))) {
      curator.start();
      Eventually.holds(
          () ->
              assertThat(curator.getZookeeperClient().getCurrentConnectionString())
                  .doesNotContain(cluster.connectString()));
    }

    follow(ensemble.awaitLeader());

    Trees.awaitLine(importing, "ensembleTracker(false)");
  }

  private void checkIsRefused(String reason) throws Exception {
    assertThat(importing.inputReader().readAllAsString()).contains(reason);
    assertThat(importing.waitFor()).isEqualTo(1);
    assertThat(Trees.answers(cluster)).isFalse();
  }

  @Test
  void aLogThatZooKeeperNoLongerWritesIsRefused() throws Exception {
    Path data = ensemble.dataDirectory(ensemble.awaitLeader());
    Path abandoned = directory.resolve("abandoned");
    copy(data, abandoned);

    follow(data, "--log-dir", abandoned);

    checkIsRefused("does not keep its log in");
  }

  private void follow(int member) {
    follow(ensemble.dataDirectory(member));
  }

  private void follow(Path dataDirectory, Object... options) {
    Stream<Object> usual =
        Stream.of(
            "import",
            "--follow",
            "--cut-over-file",
            cutOverFile,
            "--dir",
            cluster.directory(),
            dataDirectory);
    importing = Launcher.start(Stream.concat(usual, Stream.of(options)).toArray());
  }

  private String finish() throws Exception {
    String output = importing.inputReader().readAllAsString();
    return new Launcher.Result(importing.waitFor(), output).orThrow();
  }

  private static void copy(Path from, Path to) throws Exception {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  private static void awaitWrites(Churn churn) throws Exception {
    long before = churn.acknowledged();
    Eventually.holds(() -> assertThat(churn.acknowledged()).isGreaterThan(before + 700));
  }

  private static Map<String, String> dump(String servers, String root) throws Exception {
    try (ZooKeeper client = Clients.connect(servers)) {
      return Trees.dump(client, root);
    }
  }
}
