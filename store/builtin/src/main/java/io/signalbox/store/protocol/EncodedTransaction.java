package io.signalbox.store.protocol;

import static io.signalbox.store.protocol.TransactionHeaders.DEPENDS_ON_SWEEPS;
import static io.signalbox.store.protocol.TransactionHeaders.READ;
import static io.signalbox.store.protocol.TransactionHeaders.SWEEP;
import static io.signalbox.store.protocol.TransactionHeaders.WRITE;

import com.dynatrace.hash4j.hashing.HashValue128;
import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Transaction;
import io.signalbox.store.layout.ReplicaSets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A transaction as the bytes that a {@link BundleWriter} needs. It depends on no layout, so the
 * loop that built the transaction can make it, in one pass, while the keys are in that processor's
 * cache. To send it is then only to copy. Nobody changes it once it is made.
 */
public final class EncodedTransaction {
  /** Enough for a key's footprints and lengths. With fewer, most buffers would have to double. */
  private static final int BYTES_PER_KEY = 12;

  private static final int LONGS_PER_COUNT = 3;
  private static final long[] NONE = {};

  final long readRound;
  int flags;
  int runCount;

  /** The runs as a {@link Section} has them but for their places, and then the header's end. */
  private final byte[] bytes;

  /** For each run, its partition and its end. */
  private final int[] runs;

  private final int slots;

  /** Both halves of each count's hash, and its delta. */
  private long[] counts = NONE;

  private int countLongs;

  private final int size;

  public EncodedTransaction(Transaction transaction, KeyHasher hasher) {
    this(transaction, hasher, new Scratch());
  }

  public EncodedTransaction(Transaction transaction, KeyHasher hasher, Scratch scratch) {
    List<Mutation> mutations = transaction.mutations();
    int keys = transaction.readKeys().size() + transaction.readRanges().size() + mutations.size();
    int expectedBytes = BYTES_PER_KEY * keys;
    for (int i = 0; i < mutations.size(); i++) {
      expectedBytes += mutations.get(i).sizeBytes();
    }
    this.slots = transaction.slots();
    ByteWriter out = scratch.begin(expectedBytes);
    this.runs = new int[2 * mutations.size()];
    Footprints footprints = scratch.footprints(2 * keys);
    flags |= transaction.essential() ? TransactionHeaders.ESSENTIAL : 0;
    flags |= transaction.deferrable() ? TransactionHeaders.DEFERRABLE : 0;
    flags |= transaction.lastResort() ? TransactionHeaders.LAST_RESORT : 0;
    flags |= TransactionHeaders.FINE;
    addReads(transaction.readKeys(), transaction.readRanges(), hasher, footprints);
    addRuns(mutations, hasher, footprints, out);
    boolean isBlind = keys == mutations.size() && counts.length == 0;
    flags |= isBlind ? TransactionHeaders.BLIND : 0;
    this.readRound = isBlind ? 0 : Rounds.ofVersion(transaction.readVersion());
    footprints.writeTo(out);
    out.putNumber(countCount());
    for (int i = 0; i < countLongs; i++) {
      out.putLong(counts[i]);
    }
    this.size = out.size();
    this.bytes = scratch.finish(out);
  }

  /** For {@link SpareArrays#recycle}. */
  public byte[] array() {
    return bytes;
  }

  public int slots() {
    return slots;
  }

  public int countCount() {
    return countLongs / LONGS_PER_COUNT;
  }

  /** The hash by which an outcome names one of its counts. */
  public long countHash(int count) {
    return counts[LONGS_PER_COUNT * count];
  }

  /** Whether it writes to any of the given replica sets. */
  public boolean touches(BitSet some, ReplicaSets sets) {
    for (int run = 0; !some.isEmpty() && run < runCount; run++) {
      if (partition(run) == Section.EVERY_PARTITION || some.get(sets.setOf(partition(run)))) {
        return true;
      }
    }
    return false;
  }

  int partition(int run) {
    return runs[2 * run];
  }

  void putRun(ByteWriter out, int run) {
    out.put(bytes, startOf(run), startOf(run + 1) - startOf(run));
  }

  void putFootprintsAndCounts(ByteWriter out) {
    out.put(bytes, startOf(runCount), size - startOf(runCount));
  }

  private int startOf(int run) {
    return run == 0 ? 0 : runs[2 * run - 1];
  }

  private void addReads(
      List<Key> keys, List<Range> ranges, KeyHasher hasher, Footprints footprints) {
    for (int i = 0; i < keys.size(); i++) {
      footprints.add(hasher.hashOfKey(keys.get(i)), READ);
      footprints.add(hasher.hashOfGroup(keys.get(i)), DEPENDS_ON_SWEEPS);
    }
    for (int i = 0; i < ranges.size(); i++) {
      flags |= ranges.get(i).isWithinGroup() ? 0 : TransactionHeaders.READS_WIDE;
      footprints.add(hasher.hashOfGroup(ranges.get(i).begin()), READ);
    }
  }

  /** A run goes on for as long as its mutations are all of one group, or all wide. */
  private void addRuns(
      List<Mutation> mutations, KeyHasher hasher, Footprints footprints, ByteWriter out) {
    Key key = mutations.getFirst().leastKey();
    for (int next = 0; next < mutations.size(); ) {
      Key first = key;
      boolean isWide = isWide(mutations.get(next));
      long groupHash = hasher.hashOfGroup(first);
      int groupLength = isWide ? 0 : first.groupLength();
      flags |= isWide ? TransactionHeaders.CLEARS_WIDE : 0;
      out.putByte(isWide ? 1 : 0).putNumber(groupLength).put(first.bytes(), 0, groupLength);
      int start = out.size();
      do {
        Codec.putMutation(out, mutations.get(next), groupLength);
        addWrite(mutations.get(next), key, groupHash, hasher, footprints);
        key = ++next < mutations.size() ? mutations.get(next).leastKey() : key;
      } while (next < mutations.size()
          && isWide(mutations.get(next)) == isWide
          && (isWide || haveOneGroup(first, key)));
      out.insertLength(start);
      runs[2 * runCount] =
          isWide ? Section.EVERY_PARTITION : hasher.partitionOf(groupHash, first.isBroadcast());
      runs[2 * runCount++ + 1] = out.size();
    }
  }

  private void addWrite(
      Mutation mutation, Key key, long groupHash, KeyHasher hasher, Footprints footprints) {
    if (mutation instanceof Mutation.ClearRange
        || mutation instanceof Mutation.SetVersionstampedKey) {
      footprints.add(groupHash, WRITE | SWEEP);
      return;
    }
    footprints.add(groupHash, WRITE);
    footprints.add(hasher.hashOfKey(key), WRITE);
    if (mutation instanceof Mutation.Count count) {
      HashValue128 hash = hasher.longHashOfKey(key);
      if (countLongs == counts.length) {
        counts = Arrays.copyOf(counts, Math.max(LONGS_PER_COUNT, 2 * countLongs));
      }
      counts[countLongs++] = hash.getLeastSignificantBits();
      counts[countLongs++] = hash.getMostSignificantBits();
      counts[countLongs++] = count.delta();
    }
  }

  private static boolean isWide(Mutation mutation) {
    return mutation instanceof Mutation.ClearRange clear && !clear.range().isWithinGroup();
  }

  private static boolean haveOneGroup(Key first, Key key) {
    return first.groupLength() == key.groupLength()
        && Arrays.equals(first.bytes(), 0, first.groupLength(), key.bytes(), 0, key.groupLength());
  }
}
