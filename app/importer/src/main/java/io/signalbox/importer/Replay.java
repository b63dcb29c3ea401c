package io.signalbox.importer;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.server.transfer.Progress;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.TxnLogEntry;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.CreateSessionTxn;
import org.apache.zookeeper.txn.TxnHeader;

/**
 * Has ZooKeeper's own code load a snapshot and apply the log, as a server that starts would. Unlike
 * that server, it minds if a part of the log is missing, and can go on as the log grows.
 */
final class Replay implements Closeable {
  private final ObservedTree tree = new ObservedTree();
  private final Map<Long, Integer> timeoutsMillis = new HashMap<>();
  private final DataFiles files;
  private final boolean mayBeIncomplete;
  private final long epoch;
  private final TransactionLog log;
  private long zxid;

  /** Loads the newest sound snapshot, and applies all of the log that there is. */
  Replay(DataFiles files, boolean mayBeIncomplete, Consumer<Progress> progress) throws IOException {
    this.files = files;
    this.mayBeIncomplete = mayBeIncomplete;
    epoch = files.epoch();
    require(
        !files.logs().isEmpty(),
        "there is no log beside the snapshot: name the dataLogDir with --log-dir");
    NavigableMap<Long, Path> snapshots = files.snapshots();
    long snapshotZxid =
        new FileSnap(files.snapshotFolder().toFile()).deserialize(tree, timeoutsMillis);
    // Up to 3.4 a young server has only a log. If it is not young, that shows as a gap.
    zxid = Math.max(0, snapshotZxid);
    if (tree.getNode(ZooDefs.CONFIG_NODE) == null) {
      tree.addConfigNode();
    }
    log = new TransactionLog(files, zxid, mayBeIncomplete);
    long transactions = 0;
    for (Optional<TxnLogEntry> next; (next = log.next()).isPresent(); ) {
      long itsZxid = next.get().getHeader().getZxid();
      if (itsZxid > zxid + 1 && ZxidUtils.getCounterFromZxid(itsZxid) != 1) {
        require(false, gapBefore(itsZxid));
      }
      apply(next.get());
      progress.accept(new Progress("Replaying the log", ++transactions, 0));
    }
    require(transactions > 0 || snapshotZxid >= 0, "no file holds anything");
    // A new leader shows clients the start of its epoch before it has logged anything.
    zxid = Math.max(zxid, ZxidUtils.makeZxid(epoch, 0));
    // ZooKeeper's code passes over a snapshot that it cannot read, and takes an older one.
    for (Path skipped : snapshots.tailMap(zxid, false).values()) {
      require(false, skipped + " is damaged, and the log ends before it");
    }
  }

  ObservedTree tree() {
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

  /** Applies up to so many of the transactions that have been logged since, and tells how many. */
  int advance(int limit) throws IOException, HistoryChanged {
    int applied = 0;
    for (Optional<TxnLogEntry> next; applied < limit && (next = log.next()).isPresent(); ) {
      if (next.get().getHeader().getZxid() != zxid + 1) {
        throw new HistoryChanged(gapBefore(next.get().getHeader().getZxid()));
      }
      apply(next.get());
      applied++;
    }
    if (files.epoch() != epoch) {
      throw new HistoryChanged("ZooKeeper has elected a leader");
    } else if (log.wasTruncated()) {
      throw new HistoryChanged("ZooKeeper has truncated or purged its log");
    }
    return applied;
  }

  /** For a server that has stopped, once {@link #advance} finds no more. */
  void requireNothingLeft() throws IOException, HistoryChanged {
    if (files.snapshots().higherKey(zxid) != null) {
      throw new HistoryChanged("ZooKeeper has a snapshot that is newer than its log");
    }
  }

  @Override
  public void close() throws IOException {
    log.close();
  }

  /** A session ends after its nodes, so that the tree's observer still finds their owner. */
  private void apply(TxnLogEntry entry) {
    TxnHeader header = entry.getHeader();
    tree.processTxn(header, entry.getTxn());
    if (entry.getTxn() instanceof CreateSessionTxn session) {
      timeoutsMillis.put(header.getClientId(), session.getTimeOut());
    } else if (header.getType() == OpCode.closeSession) {
      timeoutsMillis.remove(header.getClientId());
    }
    zxid = header.getZxid();
  }

  private String gapBefore(long next) {
    return "the log has a gap between the zxids 0x%x and 0x%x".formatted(zxid, next);
  }

  private void require(boolean complete, String otherwise) {
    if (!complete && !mayBeIncomplete) {
      throw new CommandFailure(otherwise + " (--incomplete takes what is there)");
    }
  }
}
