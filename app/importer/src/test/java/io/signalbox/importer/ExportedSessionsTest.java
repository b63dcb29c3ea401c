package io.signalbox.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.data.item.Item;
import io.signalbox.server.auth.ZooKeeperPasswords;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.cluster.VersionSkips;
import io.signalbox.server.schema.nodes.Lifespan;
import io.signalbox.server.schema.nodes.Nodes;
import io.signalbox.server.schema.sessions.Passwords;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Which sessions ZooKeeper finds in an export, and so gives back to whoever asks. */
@Isolated("It changes a setting of ZooKeeper's library for the whole JVM")
class ExportedSessionsTest {
  private static final long ID = 7;

  @TempDir Path folder;
  private final Export export = new Export();

  @Test
  void oneWhoseClientHasBeenServedIsThere() throws IOException {
    assertThat(exported(new Item.Session(ID, true, 4000, ZooKeeperPasswords.of(ID)))).contains(ID);
  }

  @Test
  void soIsOneThatWasImportedAndIsTakenStraightBack() throws IOException {
    assertThat(exported(new Item.Session(ID, true, 4000, ZooKeeperPasswords.of(ID), 100)))
        .contains(ID);
  }

  @Test
  void oneWhoseClientMayHaveSeenWhatARestoreLostIsNot() throws IOException {
    var session = new Item.Session(ID, true, 4000, ZooKeeperPasswords.of(ID), 100, true);

    assertThatThrownBy(() -> exported(session)).hasMessageContaining("since a restore");
    assertThat(folder).isEmptyDirectory();

    export.endDoubtfulSessions();
    assertThat(exported(session)).isEmpty();
    assertThat(export.trustInOmittedLocks()).hasMillis(4000);
  }

  @Test
  void norIsOneThatWasEvicted() throws IOException {
    var session = new Item.Session(ID, true, 4000, Passwords.withheld(new Random(1)));

    assertThat(exported(session)).isEmpty();
    assertThat(export.trustInOmittedLocks()).hasMillis(4000);
  }

  @Test
  void aRestoredOneIsThereIfZooKeeperWillRefuseItsPassword() throws IOException {
    assertThat(exported(new Item.Session(ID, true, 4000, new byte[16], 100, true))).contains(ID);
  }

  @Test
  void unlessItIsInAQueueAndThenNorIsAnyOtherThatIs() throws IOException {
    export.add(new Item.Session(8, true, 6000, ZooKeeperPasswords.of(8)));
    export.add(new Item.Session(9, true, 9000, ZooKeeperPasswords.of(9)));
    export.add(node("/since-1799553600", 9, Lifespan.UNLIMITED, 0));
    export.add(node("/lock-0000000002", 8, Lifespan.UNLIMITED, 0));
    export.add(node("/lock-0000000001", ID, Lifespan.UNLIMITED, 0));

    assertThat(exportedTree(3).getSessions()).containsExactly(9L);
    assertThat(export.trustInOmittedLocks()).hasMillis(6000);
  }

  @Test
  void aContainerKeepsItsKindAndTheNamesThatAnUndoHasSkipped() throws IOException {
    export.add(node("/queue", 0, Lifespan.ofContainer(1000), 3));

    DataTree tree = exportedTree(1);

    assertThat(tree.getContainers()).containsExactly("/queue");
    assertThat(tree.getNode("/queue").stat.getCversion()).isEqualTo(1003);
  }

  @Test
  void versionsOfLostHistoryDoNotComeAgain() throws IOException {
    export.add(node("/old", 0, Lifespan.UNLIMITED, 0));
    export.skipVersions(
        new VersionSkips(List.of(new VersionSkips.Skip(50, 1000)), NameOffsets.NONE));

    var stat = exportedTree(1).getNode("/old").stat;

    assertThat(List.of(stat.getVersion(), stat.getAversion())).containsOnly(1000);
  }

  @Test
  void aSnapshotCanBeReadHoweverZooKeepersLibraryWasSetUp() throws IOException {
    Nodes.builtInPaths().forEach(path -> export.add(Item.Node.builtIn(path)));
    export.add(new Item.Session(ID, true, 4000, ZooKeeperPasswords.of(ID)));
    Map<Long, Integer> sessions = new HashMap<>();
    ZooKeeperServer.setSerializeLastProcessedZxidEnabled(true);
    try {
      export.write(100, folder);
      new FileSnap(folder.toFile()).deserialize(new DataTree(), sessions);
    } finally {
      ZooKeeperLibrary.configure();
    }

    assertThat(sessions).containsOnlyKeys(ID);
  }

  private static Item node(String path, long owner, Lifespan lifespan, long counter) {
    return new Item.Node(
        path, null, ZooDefs.Ids.OPEN_ACL_UNSAFE, owner, lifespan, 1, 1, 1, 0, 0, 0, 0, counter, 0);
  }

  private DataTree exportedTree(int nodes) throws IOException {
    ZooKeeperLibrary.configure();
    Nodes.builtInPaths().forEach(path -> export.add(Item.Node.builtIn(path)));
    export.add(
        new Item.Node(
            "/",
            null,
            ZooDefs.Ids.OPEN_ACL_UNSAFE,
            0,
            Lifespan.UNLIMITED,
            0,
            0,
            1,
            0,
            0,
            0,
            0,
            nodes,
            nodes + 1));
    export.add(new Item.Session(ID, true, 4000, new byte[16]));
    export.write(100, folder);
    DataTree tree = new DataTree();
    new FileSnap(folder.toFile()).deserialize(tree, new HashMap<>());
    return tree;
  }

  private Set<Long> exported(Item.Session session) throws IOException {
    ZooKeeperLibrary.configure();
    Nodes.builtInPaths().forEach(path -> export.add(Item.Node.builtIn(path)));
    export.add(session);
    export.write(0x7_0000_0005L, folder);
    try (Replay replay = new Replay(DataFiles.in(folder, folder), true, _ -> {})) {
      return replay.timeoutsMillis().keySet();
    }
  }
}
