package io.signalbox.importer;

import io.signalbox.cli.CommandFailure;
import io.signalbox.layer.transfer.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.SnapshotInfo;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * Has ZooKeeper's own code load a snapshot and replay the log, as a server that starts would.
 * Unlike that server, it minds if a part of the log is missing.
 */
final class Replay {
  private final DataTree tree = new DataTree();
  private final Map<Long, Integer> timeoutsMillis = new ConcurrentHashMap<>();
  private final boolean mayBeIncomplete;
  private final Consumer<Progress> progress;
  private long transactions;
  private long zxid;

  Replay(boolean mayBeIncomplete, Consumer<Progress> progress) {
    this.mayBeIncomplete = mayBeIncomplete;
    this.progress = progress;
  }

  void run(DataFiles files) throws IOException {
    require(
        files.hasLog(), "there is no log beside the snapshot: name the dataLogDir with --log-dir");
    // Up to 3.4 a young server has only a log. If it is not young, that shows as a gap.
    System.setProperty(FileTxnSnapLog.ZOOKEEPER_SNAPSHOT_TRUST_EMPTY, "true");
    // A snapshot ends in two optional parts, and the reader fails unless it expects the right ones,
    // or none. The tree before them has its own checksum.
    ZooKeeperServer.setDigestEnabled(false);
    ZooKeeperServer.setSerializeLastProcessedZxidEnabled(false);
    Path scratch = Files.createTempDirectory("signalbox-import");
    Path folder = Files.createDirectory(scratch.resolve(DataFiles.FOLDER));
    try {
      files.linkInto(folder);
      FileTxnSnapLog reader = new FileTxnSnapLog(scratch.toFile(), scratch.toFile());
      long last =
          reader.restore(
              tree,
              timeoutsMillis,
              (header, _, _) -> onTransaction(header.getZxid(), reader.getLastSnapshotInfo()));
      require(transactions > 0 || reader.getLastSnapshotInfo() != null, "no file holds anything");
      reader.close();
      // A new leader shows clients the start of its epoch before it has logged anything.
      zxid = Math.max(last, ZxidUtils.makeZxid(files.epoch(), 0));
    } finally {
      for (Path link : DataFiles.list(folder)) {
        Files.delete(link);
      }
      Files.delete(folder);
      Files.delete(scratch);
    }
  }

  DataTree tree() {
    return tree;
  }

  /** The live sessions. */
  Map<Long, Integer> timeoutsMillis() {
    return timeoutsMillis;
  }

  /** The last that a client of this server can have seen. */
  long zxid() {
    return zxid;
  }

  private void onTransaction(long next, SnapshotInfo snapshot) {
    if (transactions == 0 && snapshot != null) {
      zxid = snapshot.zxid;
    }
    boolean beginsEpoch = ZxidUtils.getCounterFromZxid(next) == 1;
    if (next > zxid + 1 && !beginsEpoch) {
      require(false, "the log has a gap between the zxids 0x%x and 0x%x".formatted(zxid, next));
    }
    zxid = Math.max(zxid, next);
    progress.accept(new Progress("Replaying the log", ++transactions, 0));
  }

  private void require(boolean complete, String otherwise) {
    if (!complete && !mayBeIncomplete) {
      throw new CommandFailure(otherwise + " (--incomplete takes what is there)");
    }
  }
}
