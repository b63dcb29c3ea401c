package io.signalbox.importer;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.fakes.KnownBug;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.jute.OutputArchive;
import org.apache.jute.Record;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.txn.CreateSessionTxn;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Following a log that ZooKeeper's own code writes, and every way in which it can go astray. */
class ReplayTest {
  @TempDir Path folder;
  @TempDir Path elsewhere;
  private FileTxnLog log;
  private Replay replay;

  @BeforeEach
  void beginWithTwoTransactions() throws IOException {
    ZooKeeperLibrary.configure();
    FileTxnLog.setPreallocSize(8192);
    log = new FileTxnLog(folder.toFile());
    append(log, 1, 10);
    append(log, 2, 10);
    replay = new Replay(DataFiles.in(folder, folder), false, _ -> {});
  }

  @AfterEach
  void close() throws IOException {
    replay.close();
    log.close();
  }

  @Test
  void itGoesOnThroughPaddingLargeRecordsAndNewFiles() throws Exception {
    assertThat(replay.advance(10)).isZero();
    append(log, 3, 900_000);
    append(log, 4, 10);
    log.rollLog();
    append(log, 5, 10);

    assertThat(replay.advance(1)).isEqualTo(1);
    assertThat(replay.advance(10)).isEqualTo(2);
    assertThat(replay.zxid()).isEqualTo(5);
    assertThat(replay.tree().getNode("/3").getData()).hasSize(900_000);
    replay.requireNothingLeft();
  }

  @Test
  void aRecordIsTakenOnlyWhenItsLastByteHasBeenWritten() throws Exception {
    byte[] bytes = fileWithOnly(3);
    try (FileChannel growing = FileChannel.open(folder.resolve("log.3"), CREATE, WRITE)) {
      for (int i = 0; i < bytes.length; i++) {
        assertThat(replay.advance(10)).isZero();
        growing.write(ByteBuffer.wrap(bytes, i, 1), i);
        if (i == 16) {
          growing.write(ByteBuffer.allocate(1), 8191);
        }
      }
    }

    assertThat(replay.advance(10)).isEqualTo(1);
  }

  @Test
  void aWholeRecordWithAWrongChecksumIsDamage() throws Exception {
    byte[] bytes = fileWithOnly(3);
    bytes[bytes.length - 5] ^= 1;
    Files.write(folder.resolve("log.3"), bytes);

    assertThatThrownBy(() -> replay.advance(10))
        .isInstanceOf(CommandFailure.class)
        .hasMessageContaining("log.3 is damaged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"length", "end", "all"})
  void aRecordThatSeemsUnfinishedButHasMoreBehindItIsDamage(String part) throws Exception {
    int end = fileWithOnly(3).length;
    log.rollLog();
    append(log, 3, 10);
    append(log, 4, 10);
    byte[] bytes = Files.readAllBytes(folder.resolve("log.3"));
    switch (part) {
      case "length" -> bytes[27] ^= 1;
      case "end" -> bytes[end - 1] = 0;
      default -> Arrays.fill(bytes, 16, end, (byte) 0);
    }
    Files.write(folder.resolve("log.3"), bytes);

    checkIsTakenOnlyAsIncomplete("log.3 is damaged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"length", "length of the last", "length and checksum", "hole", "cut"})
  void damageThatLooksLikeTheEndOfTheLogIsFound(String kind) throws Exception {
    int end = fileWithOnly(3).length;
    log.rollLog();
    append(log, 3, 10);
    if (!kind.equals("length of the last")) {
      append(log, 4, kind.equals("hole") ? 900_000 : 10);
      append(log, 5, 10);
    }
    byte[] bytes = Files.readAllBytes(folder.resolve("log.3"));
    switch (kind) {
      case "hole" -> Arrays.fill(bytes, 16, 600_000, (byte) 0);
      case "cut" -> bytes = Arrays.copyOf(bytes, end - 5);
      default -> bytes[26] ^= 8;
    }
    bytes[23] ^= (byte) (kind.equals("length and checksum") ? 1 : 0);
    Files.write(folder.resolve("log.3"), bytes);

    checkIsTakenOnlyAsIncomplete("log.3 is damaged");
  }

  @Test
  void anUnreadableSnapshotThatTheLeaderSentBeforeAnElectionShowsThatWritesAreMissing()
      throws Exception {
    Files.writeString(folder.resolve("snapshot.9"), "cut short");
    append(log, 0x1_0000_0001L, 10);

    checkIsRefused("snapshot.9");
  }

  @Test
  void aLogThatBeginsWithALateEpochNeedsASnapshot() throws Exception {
    Files.delete(folder.resolve("log.1"));
    log.rollLog();
    append(log, 0x5_0000_0001L, 10);

    checkIsRefused("gap");
  }

  @ParameterizedTest
  @ValueSource(strings = {"digest", "version", "count of children"})
  void aMissingLastLogOfAnEarlierEpochIsFoundByWhatFollows(String evidence) throws Exception {
    Leader leader = new Leader(evidence.equals("digest"), 0);
    leader.set(3, "/1", 1);
    leader.create(4, 3);
    log.rollLog();
    switch (evidence) {
      case "digest" -> leader.set(0x1_0000_0001L, "/2", 1);
      case "version" -> leader.set(0x1_0000_0001L, "/1", 2);
      default -> leader.create(0x1_0000_0001L, 4);
    }
    checkIsTaken();

    Files.delete(folder.resolve("log.3"));

    checkIsRefused("gap between the zxids 0x2 and 0x100000001");
  }

  @Test
  void digestsThatDifferedAsMuchBeforeAnElectionShowNoGap() throws Exception {
    Leader leader = new Leader(true, 77);
    leader.set(3, "/1", 1);
    leader.set(0x1_0000_0001L, "/1", 2);
    checkIsTaken();
  }

  /** Before Java 18, a server with no locale sums a question mark for each such character. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAnotherCharacterSet(boolean isInSnapshot) throws Exception {
    Leader leader = new Leader(true, 77);
    leader.create(3, "/é", 3);
    if (isInSnapshot) {
      new FileSnap(folder.toFile())
          .serialize(leader.tree, Map.of(), folder.resolve("snapshot.3").toFile(), false);
    }
    leader.digestOffset = 78;
    leader.set(0x1_0000_0001L, "/é", 1);
    checkIsTaken();
  }

  @Test
  void norDoesASnapshotThatWasUnderWayDuringOne() throws Exception {
    Leader leader = new Leader(true, 0);
    leader.set(0x1_0000_0001L, "/1", 1);
    leader.set(0x1_0000_0002L, "/2", 1);
    new FileSnap(folder.toFile())
        .serialize(leader.tree, Map.of(), folder.resolve("snapshot.2").toFile(), false);
    checkIsTaken();
  }

  @Test
  void digestsThatHaveAgreedOnAPathOutsideAsciiStillShowAGap() throws Exception {
    Leader leader = new Leader(true, 0);
    leader.create(3, "/é", 3);
    log.rollLog();
    leader.set(4, "/1", 1);
    log.rollLog();
    leader.set(0x1_0000_0001L, "/2", 1);

    Files.delete(folder.resolve("log.4"));

    checkIsRefused("gap between the zxids 0x3 and 0x100000001");
  }

  @Test
  void aMissingLogThatOnlyOpenedASessionIsFoundByItsLock() throws Exception {
    Leader leader = new Leader(true, 0);
    leader.commit(3, ZooDefs.OpCode.createSession, new CreateSessionTxn(4000));
    log.rollLog();
    var lock = new CreateTxn("/lock", null, ZooDefs.Ids.OPEN_ACL_UNSAFE, true, 3);
    leader.commit(0x1_0000_0001L, ZooDefs.OpCode.create, lock);
    checkIsTaken();

    Files.delete(folder.resolve("log.3"));

    checkIsRefused("gap between the zxids 0x2 and 0x100000001");
  }

  /** No reader could refuse the one and take the other. */
  @Test
  void aMissingLogOnWhichNothingDependsLeavesTheFilesOfASoundHistory() throws Exception {
    try (FileTxnLog sound = new FileTxnLog(elsewhere.toFile())) {
      append(sound, 1, 10);
      append(sound, 2, 10);
      sound.rollLog();
      append(sound, 0x1_0000_0001L, 10);
    }
    log.rollLog();
    append(log, 3, 10);
    log.rollLog();
    append(log, 0x1_0000_0001L, 10);

    Files.delete(folder.resolve("log.3"));

    assertThat(folder.toFile().list()).containsExactlyInAnyOrder(elsewhere.toFile().list());
    for (String name : folder.toFile().list()) {
      assertThat(folder.resolve(name)).hasSameBinaryContentAs(elsewhere.resolve(name));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butTheLeadersCountOfNodesShowsIt(boolean isMissing) throws Exception {
    log.rollLog();
    append(log, 3, 10);
    log.rollLog();
    append(log, 0x1_0000_0001L, 10);
    if (isMissing) {
      Files.delete(folder.resolve("log.3"));
    }
    try (Replay following = new Replay(DataFiles.in(folder, folder), false, _ -> {})) {
      var address = InetSocketAddress.createUnresolved("leader", 1);
      int nodes = new DataTree().getNodeCount() + 4;
      for (int i = 1; i <= 20; i++) {
        // Some answers have counted the next write too.
        long zxid = 0x1_0000_0001L + i;
        following
            .counts()
            .onAnswer(
                new Probes.Status(address, true, zxid, nodes + i + (i % 4 == 0 ? 1 : 0), true));
        append(log, zxid, 10);
        assertThat(following.advance(10)).isOne();
      }

      assertThat(following.counts().mismatch().isPresent()).isEqualTo(isMissing);
    }
  }

  /** The files that are left are those of a history in which that write never came. */
  @Test
  @ExpectedToFail(value = "Nothing in the files shows the gap", withExceptions = KnownBug.class)
  void aMissingLastLogOfAnEarlierEpochIsFoundThoughNothingLaterDependsOnIt() throws Exception {
    log.rollLog();
    append(log, 3, 10);
    log.rollLog();
    append(log, 0x1_0000_0001L, 10);
    Files.delete(folder.resolve("log.3"));

    checkIsRefused("gap");
  }

  @Test
  void aDamagedSnapshotThatTheLogMakesUpForLeavesNothingBehind() throws Exception {
    Path file = folder.resolve("snapshot.2");
    var snapshots = new FileSnap(folder.toFile());
    snapshots.serialize(new DataTree(), Map.of(), folder.resolve("snapshot.0").toFile(), false);
    snapshots.serialize(new DataTree(), Map.of(7L, 4000), file.toFile(), false);
    byte[] bytes = Files.readAllBytes(file);
    bytes[21] ^= 1;
    Files.write(file, bytes);

    try (Replay fromOlder = new Replay(DataFiles.in(folder, folder), false, _ -> {})) {
      assertThat(fromOlder.zxid()).isEqualTo(2);
      assertThat(fromOlder.timeoutsMillis()).isEmpty();
    }
  }

  @Test
  void anUnreadableSnapshotBeyondTheLogShowsThatWritesAreMissing() throws Exception {
    var snapshots = new FileSnap(folder.toFile());
    snapshots.serialize(new DataTree(), Map.of(), folder.resolve("snapshot.0").toFile(), false);
    Files.writeString(folder.resolve("snapshot.9"), "cut short");

    checkIsTakenOnlyAsIncomplete("snapshot.9");
  }

  @Test
  void aProposalThatIsTakenBackIsNoticedThoughTheNextHasTheRightZxid() throws Exception {
    log.close();
    log = new FileTxnLog(folder.toFile());
    log.truncate(1);
    append(log, 2, 20);
    append(log, 3, 10);

    checkHistoryHasChanged("truncated");
  }

  @Test
  void soIsAGap() throws Exception {
    append(log, 4, 10);

    checkHistoryHasChanged("gap");
  }

  @Test
  void soIsAnElectionAfterWhichNothingWasLogged() throws Exception {
    Files.writeString(folder.resolve("currentEpoch"), "1");

    checkHistoryHasChanged("elected");
  }

  @Test
  void soIsASnapshotFromTheLeaderAfterWhichNothingWasLogged() throws Exception {
    Files.createFile(folder.resolve("snapshot.9.snappy"));

    assertThat(replay.advance(10)).isZero();
    assertThatThrownBy(replay::requireNothingLeft).isInstanceOf(HistoryChanged.class);
  }

  private void checkIsTaken() throws IOException {
    new Replay(DataFiles.in(folder, folder), false, _ -> {}).close();
  }

  private void checkIsRefused(String reason) throws IOException {
    DataFiles files = DataFiles.in(folder, folder);
    KnownBug.showsIn(
        () ->
            assertThatThrownBy(() -> new Replay(files, false, _ -> {}).close())
                .isInstanceOf(CommandFailure.class)
                .hasMessageContaining(reason));
  }

  private void checkIsTakenOnlyAsIncomplete(String reason) throws IOException {
    checkIsRefused(reason);
    try (Replay incomplete = new Replay(DataFiles.in(folder, folder), true, _ -> {})) {
      assertThat(incomplete.zxid()).isEqualTo(2);
    }
  }

  private void checkHistoryHasChanged(String evidence) {
    assertThatThrownBy(() -> replay.advance(10))
        .isInstanceOf(HistoryChanged.class)
        .hasMessageContaining(evidence);
  }

  /** Without its padding. */
  private byte[] fileWithOnly(long zxid) throws IOException {
    try (FileTxnLog other = new FileTxnLog(elsewhere.toFile())) {
      append(other, zxid, 10);
    }
    try (Stream<Path> files = Files.list(elsewhere)) {
      byte[] bytes = Files.readAllBytes(files.findAny().orElseThrow());
      int length = bytes.length;
      while (bytes[length - 1] == 0) {
        length--;
      }
      return Arrays.copyOf(bytes, length);
    }
  }

  static void append(FileTxnLog to, long zxid, int dataBytes) throws IOException {
    int type = ZooDefs.OpCode.create;
    var create =
        new CreateTxn("/" + zxid, new byte[dataBytes], ZooDefs.Ids.OPEN_ACL_UNSAFE, false, -1);
    to.append(new Request(1, 0, type, new TxnHeader(1, 0, zxid, 0, type), create, zxid));
    to.commit();
  }

  /** Goes on from the first two transactions in a new file, with what a real leader would log. */
  private final class Leader {
    private final boolean hasDigests;
    private long digestOffset;
    private final DataTree tree =
        new DataTree() {
          @Override
          public boolean serializeZxidDigest(OutputArchive out) throws IOException {
            return digestOffset == 0 && super.serializeZxidDigest(out);
          }
        };

    Leader(boolean hasDigests, long digestOffset) throws Exception {
      this.hasDigests = hasDigests;
      this.digestOffset = digestOffset;
      for (long zxid = 1; zxid <= 2; zxid++) {
        tree.createNode("/" + zxid, new byte[10], ZooDefs.Ids.OPEN_ACL_UNSAFE, 0, -1, zxid, 0);
      }
      log.rollLog();
    }

    void set(long zxid, String path, int version) throws IOException {
      commit(zxid, ZooDefs.OpCode.setData, new SetDataTxn(path, new byte[1], version));
    }

    void create(long zxid, int children) throws IOException {
      create(zxid, "/" + zxid, children);
    }

    void create(long zxid, String path, int children) throws IOException {
      var create = new CreateTxn(path, null, ZooDefs.Ids.OPEN_ACL_UNSAFE, false, children);
      commit(zxid, ZooDefs.OpCode.create, create);
    }

    private void commit(long zxid, int type, Record txn) throws IOException {
      var request = new Request(1, 0, type, new TxnHeader(1, 0, zxid, 0, type), txn, zxid);
      tree.processTxn(request.getHdr(), txn);
      if (hasDigests) {
        request.setTxnDigest(new TxnDigest(2, tree.getTreeDigest() + digestOffset));
      }
      log.append(request);
      log.commit();
    }
  }
}
