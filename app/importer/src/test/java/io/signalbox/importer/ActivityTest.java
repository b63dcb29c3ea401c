package io.signalbox.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
    var membership = new Membership(files, Optional.empty());
    try (CutOver cutOver = new CutOver(home.resolve("go"), files, membership, List.of())) {
      assertThat(cutOver.objection(data.ensemble()).isPresent()).isEqualTo(runs);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\uFEFF0x1f\r\n", "Zxid:0x1F", "\"0X1f\""})
  void theZxidInACutOverFileCountsHoweverItIsTyped(String text, @TempDir Path home)
      throws Exception {
    var membership = new Membership(files, Optional.empty());
    try (CutOver cutOver = new CutOver(home.resolve("go"), files, membership, List.of())) {
      Files.writeString(cutOver.file(), text);

      assertThatThrownBy(() -> cutOver.requireEveryWrite(1)).hasMessageContaining("before 0x1f");
    }
  }
}
