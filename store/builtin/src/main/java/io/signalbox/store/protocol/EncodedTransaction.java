package io.signalbox.store.protocol;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Transaction;
import io.signalbox.store.layout.ReplicaSets;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A transaction as the bytes that a {@link BundleWriter} needs. It depends on no layout, so the
 * loop that built the transaction can make it, while the keys are in that processor's cache. The
 * loop that sends for all of a server's loops then only copies one array. Immutable.
 */
public final class EncodedTransaction {
  /** In place of a partition, for a range that is wider than a group. */
  static final int EVERY_PARTITION = -1;

  /** Enough for a key's footprints and lengths. With fewer, most buffers would have to double. */
  private static final int BYTES_PER_KEY = 16;

  /**
   * Consecutive mutations of one group. In the bytes, the group's name comes first, right after the
   * previous run.
   */
  record Run(int partition, int groupEnd, int end) {}

  final int flags;
  final long readRound;

  /** The header's footprints and counts, and then the runs. */
  final ByteBuffer bytes;

  final int headerEnd;
  final List<Run> runs = new ArrayList<>();

  private final int slots;
  private final List<Long> countHashes;

  public EncodedTransaction(Transaction transaction, KeyHasher hasher) {
    this.slots = transaction.slots();
    this.flags = TransactionHeaders.flags(transaction, hasher);
    this.readRound = transaction.isBlind() ? 0 : Rounds.ofVersion(transaction.readVersion());
    ByteWriter out = new ByteWriter(expectedBytes(transaction));
    TransactionHeaders.putFootprints(out, transaction, hasher);
    this.countHashes = TransactionHeaders.putCounts(out, transaction, hasher);
    this.headerEnd = out.size();
    List<Mutation> mutations = transaction.mutations();
    for (int next = 0; next < mutations.size(); ) {
      next = putRun(out, mutations, next, hasher);
    }
    this.bytes = out.finish();
  }

  public int slots() {
    return slots;
  }

  /** For each of its counts, in order, the hash by which an outcome names it. */
  public List<Long> countHashes() {
    return countHashes;
  }

  /** Whether it writes to any of the given replica sets. */
  public boolean touches(BitSet some, ReplicaSets sets) {
    return !some.isEmpty()
        && runs.stream()
            .anyMatch(
                run -> run.partition == EVERY_PARTITION || some.get(sets.setOf(run.partition)));
  }

  private static int expectedBytes(Transaction transaction) {
    int reads = transaction.readKeys().size() + transaction.readRanges().size();
    int bytes = BYTES_PER_KEY * (reads + transaction.mutations().size());
    for (Mutation mutation : transaction.mutations()) {
      bytes += mutation.sizeBytes();
    }
    return bytes;
  }

  /** Writes the run that begins with the given mutation, and tells where the next one begins. */
  private int putRun(ByteWriter out, List<Mutation> mutations, int first, KeyHasher hasher) {
    boolean isWide = TransactionHeaders.isWide(mutations.get(first));
    Key key = mutations.get(first).leastKey();
    int groupLength = isWide ? 0 : key.groupLength();
    int groupEnd = out.put(key.bytes(), 0, groupLength).size();
    int next = first;
    do {
      Codec.putMutation(out, mutations.get(next++), groupLength);
    } while (next < mutations.size() && shareRun(mutations.get(first), mutations.get(next)));
    runs.add(new Run(isWide ? EVERY_PARTITION : hasher.partitionOf(key), groupEnd, out.size()));
    return next;
  }

  private static boolean shareRun(Mutation one, Mutation other) {
    if (TransactionHeaders.isWide(one) || TransactionHeaders.isWide(other)) {
      return TransactionHeaders.isWide(one) && TransactionHeaders.isWide(other);
    }
    Key key = one.leastKey();
    Key otherKey = other.leastKey();
    return Arrays.equals(
        key.bytes(), 0, key.groupLength(), otherKey.bytes(), 0, otherKey.groupLength());
  }
}
