package io.signalbox.importer;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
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
 *
 * <p>Digests leave sessions out. One whose beginning is missing shows if it creates an ephemeral
 * and never ends. If it does end, it may only have been left out of a snapshot that was under way.
 */
final class EpochEnds {
  private final ObservedTree tree;

  /** By how much ZooKeeper's last digest differed from ours, before any election that is open. */
  private long difference;

  /** The earliest change of epoch since the digests last agreed. */
  private @Nullable String open;

  private boolean isContradicted;
  private boolean hasSameCharset;
  private @Nullable String firstElection;
  private final Set<Long> knownSessions;
  private final Set<Long> unknownOwners = new HashSet<>();

  /** For a tree that has just been loaded, and the sessions that came with it. */
  EpochEnds(ObservedTree tree, Set<Long> sessions) {
    this.knownSessions = new HashSet<>(sessions);
    this.tree = tree;
    difference = tree.snapshotDigest().map(this::differenceFrom).orElse(0L);
    tree.snapshotDigest().ifPresent(this::learnCharset);
  }

  /** Call it before an epoch's first transaction is applied. */
  void onElection(String gap) {
    open = open == null ? gap : open;
    firstElection = firstElection == null ? gap : firstElection;
  }

  /** Call it after each transaction. */
  void onApplied(TxnHeader header, @Nullable TxnDigest digest) {
    noteSession(header);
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
    return Optional.ofNullable(
        !unknownOwners.isEmpty() ? firstElection : isContradicted ? open : null);
  }

  private void noteSession(TxnHeader header) {
    long session = header.getClientId();
    boolean ownsMore = tree.takeNewOwner(session);
    if (header.getType() == OpCode.createSession || header.getType() == OpCode.closeSession) {
      knownSessions.add(session);
      unknownOwners.remove(session);
    } else if (ownsMore && firstElection != null && !knownSessions.contains(session)) {
      unknownOwners.add(session);
    }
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
