package io.signalbox.importer;

import java.util.Optional;
import org.apache.zookeeper.txn.TxnDigest;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the log that was replayed lacks the end of an epoch. The next epoch's first zxid
 * does not show how far the last one went, but its transactions were made for the whole tree.
 *
 * <p>From 3.6 on each has a digest of that tree. Ours may differ for harmless reasons: while the
 * writes that went on during a snapshot are applied again. So only a difference counts that comes
 * with an election, and never goes. If ZooKeeper had another character set, the difference moves
 * with each write to a path outside ASCII, so beside such paths digests count only once they have
 * agreed. Without digests, a node's version or count of children may show that it has skipped a
 * change.
 */
final class EpochEnds {
  private final ObservedTree tree;

  /** By how much ZooKeeper's last digest differed from ours, before any election that is open. */
  private long difference;

  /** The earliest change of epoch since the digests last agreed. */
  private @Nullable String open;

  private boolean isContradicted;
  private boolean hasSameCharset;

  /** For a tree that has just been loaded. */
  EpochEnds(ObservedTree tree) {
    this.tree = tree;
    difference = tree.snapshotDigest().map(this::differenceFrom).orElse(0L);
    tree.snapshotDigest().ifPresent(this::learnCharset);
  }

  /** Call it before an epoch's first transaction is applied. */
  void onElection(String gap) {
    open = open == null ? gap : open;
  }

  /** Call it after each transaction. */
  void onApplied(@Nullable TxnDigest digest) {
    boolean hasSkipped = tree.takeSkip();
    if (digest == null || !isComparable(digest)) {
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

  private boolean isComparable(TxnDigest digest) {
    if (digest.getVersion() != ObservedTree.DIGEST_VERSION) {
      return false;
    }
    learnCharset(digest.getTreeDigest());
    return hasSameCharset || !tree.hasNonAsciiPaths();
  }

  private void learnCharset(long digest) {
    hasSameCharset |= tree.hasNonAsciiPaths() && differenceFrom(digest) == 0;
  }

  private long differenceFrom(long digest) {
    return digest - tree.getTreeDigest();
  }
}
