package io.signalbox.importer;

import java.util.Optional;
import org.apache.zookeeper.txn.TxnDigest;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the log that was replayed lacks the end of an epoch. The next epoch's first zxid
 * does not show how far the last one went, but its transactions were made for the whole tree.
 *
 * <p>From 3.6 on each has a digest of that tree. Ours may differ for harmless reasons: while the
 * writes that went on during a snapshot are applied again, or by a constant if ZooKeeper had
 * another character set. So only a difference counts that comes with an election, and never goes.
 * Without digests, a node's version or count of children may show that it has skipped a change.
 */
final class EpochEnds {
  private final ObservedTree tree;

  /** By how much ZooKeeper's last digest differed from ours, before any election that is open. */
  private long difference;

  /** The earliest change of epoch since the digests last agreed. */
  private @Nullable String open;

  private boolean isContradicted;

  /** For a tree that has just been loaded. */
  EpochEnds(ObservedTree tree) {
    this.tree = tree;
    difference = tree.snapshotDigest().map(this::differenceFrom).orElse(0L);
  }

  /** Call it before an epoch's first transaction is applied. */
  void onElection(String gap) {
    open = open == null ? gap : open;
  }

  /** Call it after each transaction. */
  void onApplied(@Nullable TxnDigest digest) {
    boolean hasSkipped = tree.takeSkip();
    if (digest == null || digest.getVersion() != ObservedTree.DIGEST_VERSION) {
      isContradicted |= open != null && hasSkipped;
      return;
    }
    long now = differenceFrom(digest.getTreeDigest());
    isContradicted = open != null && now != 0 && now != difference;
    if (!isContradicted) {
      open = null;
      difference = now;
    }
  }

  /** The first of the gaps in which writes must be missing, if any are. */
  Optional<String> gap() {
    return Optional.ofNullable(isContradicted ? open : null);
  }

  private long differenceFrom(long digest) {
    return digest - tree.getTreeDigest();
  }
}
