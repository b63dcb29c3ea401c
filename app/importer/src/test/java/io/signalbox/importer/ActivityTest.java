package io.signalbox.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import that has loaded its tree looks whether ZooKeeper has gone on. */
@EnabledOnOs(OS.LINUX)
class ActivityTest {
  private static final String UNSEEN = "was not seen to run and then to stop";

  @TempDir Path folder;
  private FileTxnLog log;
  private DataFiles files;
  private ZooKeeperData data;

  /** Stands for the server: it has the log open until its input ends. */
  private Process holder;

  @BeforeEach
  void readOneTransaction() throws IOException {
    ZooKeeperLibrary.configure();
    FileTxnLog.setPreallocSize(8192);
    log = new FileTxnLog(folder.toFile());
    ReplayTest.append(log, 1, 10);
    var toLog = ProcessBuilder.Redirect.appendTo(folder.resolve("log.1").toFile());
    holder = new ProcessBuilder("cat").redirectOutput(toLog).start();
    files = DataFiles.in(folder, folder);
    data = new ZooKeeperData(new Replay(files, false, _ -> {}), false);
  }

  @AfterEach
  void close() throws IOException {
    holder.destroyForcibly().onExit().join();
    data.close();
    log.close();
  }

  @Test
  void aWriteDuringTheLoadIsSeenThoughItsWriterIsOutOfSight() throws Exception {
    holder.destroyForcibly().onExit().join();
    ReplayTest.append(log, 2, 10);

    assertThat(Activity.sign(data, files)).contains("its log has grown");
  }

  @Test
  void aServerThatWritesNothingIsNoticedToo() throws Exception {
    assertThat(Activity.sign(data, files)).isPresent();
  }

  @Test
  void oneThatHasStoppedIsNot() throws Exception {
    holder.destroyForcibly().onExit().join();

    assertThat(Activity.sign(data, files)).isEmpty();
  }

  @Test
  void butAnotherMemberThatStillListensIs() throws Exception {
    holder.destroyForcibly().onExit().join();
    try (var election = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      int type = ZooDefs.OpCode.reconfig;
      String members =
          "server.2=[%s]:1:%d"
              .formatted(election.getInetAddress().getHostAddress(), election.getLocalPort());
      var config = new SetDataTxn(ZooDefs.CONFIG_NODE, members.getBytes(StandardCharsets.UTF_8), 1);
      log.append(new Request(1, 0, type, new TxnHeader(1, 0, 2, 0, type), config, 2));
      log.commit();
      assertThat(data.advance(10)).isOne();

      assertThat(Activity.sign(data, files))
          .get()
          .asString()
          .contains("a member of the ensemble listens");
    }
  }

  /** It has no file open until its first write, and no election port if it stands alone. */
  @ParameterizedTest
  @CsvSource({
    "quorum.QuorumPeerMain zoo.cfg, true",
    "ZooKeeperServerMain zoo.cfg, true",
    "ZooKeeperServerMain 2181 data 2000, true",
    "ZooKeeperServerMain 2181 other, false",
    "SnapshotFormatter zoo.cfg, false"
  })
  void oneThatHasStartedAgainIsNoticedAndHoldsUpACutOver(
      String command, boolean runs, @TempDir Path home) throws Exception {
    holder.destroyForcibly().onExit().join();
    Files.createDirectories(home.resolve("other/version-2"));
    Files.createSymbolicLink(
        Files.createDirectory(home.resolve("data")).resolve("version-2"), folder);
    Files.writeString(home.resolve("zoo.cfg"), "dataDir=data\n");
    List<String> words = new ArrayList<>(List.of("sh", "-c", "echo; read line"));
    words.addAll(List.of(("org.apache.zookeeper.server." + command).split(" ")));
    holder = new ProcessBuilder(words).directory(home.toFile()).start();
    holder.inputReader().readLine();

    assertThat(Activity.sign(data, files).isPresent()).isEqualTo(runs);
    try (ZooKeeperStop cutOver = cutOver(home, List.of())) {
      cutOver.watch(data.ensemble(), data.counts());
      assertThat(cutOver.objection(data.ensemble()))
          .get()
          .asString()
          .contains(runs ? "is ZooKeeper on that data" : UNSEEN);

      holder.destroyForcibly().onExit().join();
      assertThat(cutOver.objection(data.ensemble()).isEmpty()).isEqualTo(runs);
    }
  }

  @Test
  void aServerThatWasNeverSeenStopsOnlyOnTheOperatorsWord(@TempDir Path home) throws Exception {
    holder.destroyForcibly().onExit().join();
    try (ZooKeeperStop cutOver = cutOver(home, List.of())) {
      cutOver.watch(data.ensemble(), data.counts());

      assertThat(cutOver.blindSpot()).isPresent();
      assertThat(cutOver.objection(data.ensemble())).get().asString().contains(UNSEEN);
      Files.writeString(cutOver.file(), "force");
      assertThat(cutOver.objection(data.ensemble())).isEmpty();
    }
  }

  @Test
  void theEndOfOneThatOnlyReadsTheLogShowsNothing(@TempDir Path home) throws Exception {
    holder.destroyForcibly().onExit().join();
    holder =
        new ProcessBuilder("sleep", "600").redirectInput(folder.resolve("log.1").toFile()).start();
    try (ZooKeeperStop cutOver = cutOver(home, List.of())) {
      cutOver.watch(data.ensemble(), data.counts());
      holder.destroyForcibly().onExit().join();

      assertThat(cutOver.objection(data.ensemble())).get().asString().contains(UNSEEN);
    }
  }

  /** As for a process in a container. */
  @Test
  void aLogIsKnownUnderAnotherName(@TempDir Path elsewhere) throws Exception {
    holder.destroyForcibly().onExit().join();
    Path same = Files.createLink(elsewhere.resolve("log.1"), folder.resolve("log.1"));
    holder =
        new ProcessBuilder("cat")
            .redirectOutput(ProcessBuilder.Redirect.appendTo(same.toFile()))
            .start();

    assertThat(Activity.sign(data, files)).get().asString().contains("has ZooKeeper's log open");
  }

  @Test
  void anAbsoluteLinkIsFollowedFromTheRootOfTheProcess(@TempDir Path home) throws Exception {
    Path link = Files.createSymbolicLink(home.resolve("current"), folder);

    assertThat(LocalProcesses.resolve(holder.toHandle(), link + "/log.1").getLast())
        .isEqualTo(Path.of("/proc/" + holder.pid() + "/root" + folder.toRealPath(), "log.1"));
  }

  @Test
  void aNamedServerHasStoppedOnceItRefusesAndNotWhileItIsSilent(@TempDir Path home)
      throws Exception {
    holder.destroyForcibly().onExit().join();
    var port = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    try (port;
        ZooKeeperStop cutOver =
            cutOver(home, List.of((InetSocketAddress) port.getLocalSocketAddress()))) {
      var isSilent = new AtomicBoolean();
      Thread.startVirtualThread(() -> answerUntil(isSilent, port));
      // A probe on starved cores can run out of time, and an import asks again too.
      for (int look = 0; look < 20 && cutOver.blindSpot().isPresent(); look++) {
        cutOver.watch(data.ensemble(), data.counts());
      }
      assertThat(cutOver.blindSpot()).isEmpty();
      isSilent.set(true);

      assertThat(cutOver.objection(data.ensemble())).get().asString().contains(UNSEEN);
      port.close();
      assertThat(cutOver.objection(data.ensemble())).isEmpty();
    }
  }

  private static void answerUntil(AtomicBoolean isSilent, ServerSocket port) {
    while (!port.isClosed()) {
      try (Socket asker = port.accept()) {
        asker.getInputStream().readNBytes(4);
        if (isSilent.get()) {
          asker.getInputStream().readAllBytes();
          return;
        }
        String answer = "Zookeeper version: 3.9.6\nZxid: 0x1\nMode: standalone\n";
        asker.getOutputStream().write(answer.getBytes(StandardCharsets.UTF_8));
      } catch (IOException _) {
        // The asker has given up.
      }
    }
  }

  private ZooKeeperStop cutOver(Path home, List<InetSocketAddress> named) {
    var membership = new Membership(files, Optional.empty());
    return new ZooKeeperStop(home.resolve("go"), files, membership, named, Set.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"\uFEFF0x1f\r\n", "Zxid:0x1F", "\"0X1f\""})
  void theZxidInACutOverFileCountsHoweverItIsTyped(String text, @TempDir Path home)
      throws Exception {
    try (ZooKeeperStop cutOver = cutOver(home, List.of())) {
      Files.writeString(cutOver.file(), text);

      assertThatThrownBy(() -> cutOver.requireEveryWrite(1)).hasMessageContaining("before 0x1f");
    }
  }
}
