package io.signalbox.store.protocol;

import static io.signalbox.store.protocol.TransactionHeaders.DEPENDS_ON_SWEEPS;
import static io.signalbox.store.protocol.TransactionHeaders.HASH_BITS;
import static io.signalbox.store.protocol.TransactionHeaders.READ;
import static io.signalbox.store.protocol.TransactionHeaders.SWEEP;
import static io.signalbox.store.protocol.TransactionHeaders.USE_BITS;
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
  private final ByteWriter bytes;

  /** For each run, its partition and its end. */
  private final int[] runs;

  private final int slots;

  /** Both halves of each count's hash, and its delta. */
  private long[] counts = NONE;

  private int countLongs;

  /** Each is a hash, its fine byte and its use. They are let go once they have been written. */
  private long[] footprints;

  private int footprintCount;

  public EncodedTransaction(Transaction transaction, KeyHasher hasher) {
    List<Mutation> mutations = transaction.mutations();
    int keys = transaction.readKeys().size() + transaction.readRanges().size() + mutations.size();
    int expectedBytes = BYTES_PER_KEY * keys;
    for (int i = 0; i < mutations.size(); i++) {
      expectedBytes += mutations.get(i).sizeBytes();
    }
    this.slots = transaction.slots();
    this.bytes = new ByteWriter(expectedBytes);
    this.runs = new int[2 * mutations.size()];
    this.footprints = new long[2 * keys];
    flags |= transaction.essential() ? TransactionHeaders.ESSENTIAL : 0;
    flags |= transaction.deferrable() ? TransactionHeaders.DEFERRABLE : 0;
    flags |= TransactionHeaders.FINE;
    addReads(transaction.readKeys(), transaction.readRanges(), hasher);
    for (int next = 0; next < mutations.size(); ) {
      next = addRun(mutations, next, hasher);
    }
    boolean isBlind = keys == mutations.size() && counts.length == 0;
    flags |= isBlind ? TransactionHeaders.BLIND : 0;
    this.readRound = isBlind ? 0 : Rounds.ofVersion(transaction.readVersion());
    writeFootprints();
    bytes.putNumber(countCount());
    for (int i = 0; i < countLongs; i++) {
      bytes.putLong(counts[i]);
    }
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
    out.put(bytes, startOf(run), startOf(run + 1));
  }

  void putFootprintsAndCounts(ByteWriter out) {
    out.put(bytes, startOf(runCount), bytes.size());
  }

  private int startOf(int run) {
    return run == 0 ? 0 : runs[2 * run - 1];
  }

  private void addReads(List<Key> keys, List<Range> ranges, KeyHasher hasher) {
    for (int i = 0; i < keys.size(); i++) {
      addFootprint(hasher.hashOfKey(keys.get(i)), READ);
      addFootprint(hasher.hashOfGroup(keys.get(i)), DEPENDS_ON_SWEEPS);
    }
    for (int i = 0; i < ranges.size(); i++) {
      flags |= ranges.get(i).isWithinGroup() ? 0 : TransactionHeaders.READS_WIDE;
      addFootprint(hasher.hashOfGroup(ranges.get(i).begin()), READ);
    }
  }

  /** Adds the run that begins with the given mutation, and tells where the next one begins. */
  private int addRun(List<Mutation> mutations, int first, KeyHasher hasher) {
    boolean isWide = isWide(mutations.get(first));
    Key key = mutations.get(first).leastKey();
    long groupHash = hasher.hashOfGroup(key);
    int groupLength = isWide ? 0 : key.groupLength();
    flags |= isWide ? TransactionHeaders.CLEARS_WIDE : 0;
    bytes.putByte(isWide ? 1 : 0).putNumber(groupLength).put(key.bytes(), 0, groupLength);
    int start = bytes.size();
    int next = first;
    do {
      Mutation mutation = mutations.get(next++);
      Codec.putMutation(bytes, mutation, groupLength);
      addWrite(mutation, groupHash, hasher);
    } while (next < mutations.size() && isOfRun(mutations.get(next), key, isWide));
    bytes.insertLength(start);
    runs[2 * runCount] =
        isWide ? Section.EVERY_PARTITION : hasher.partitionOf(groupHash, key.isBroadcast());
    runs[2 * runCount++ + 1] = bytes.size();
    return next;
  }

  private void addWrite(Mutation mutation, long groupHash, KeyHasher hasher) {
    if (mutation instanceof Mutation.ClearRange
        || mutation instanceof Mutation.SetVersionstampedKey) {
      addFootprint(groupHash, WRITE | SWEEP);
      return;
    }
    addFootprint(groupHash, WRITE);
    addFootprint(hasher.hashOfKey(mutation.leastKey()), WRITE);
    if (mutation instanceof Mutation.Count count) {
      HashValue128 hash = hasher.longHashOfKey(count.key());
      if (countLongs == counts.length) {
        counts = Arrays.copyOf(counts, Math.max(LONGS_PER_COUNT, 2 * countLongs));
      }
      counts[countLongs++] = hash.getLeastSignificantBits();
      counts[countLongs++] = hash.getMostSignificantBits();
      counts[countLongs++] = count.delta();
    }
  }

  private void addFootprint(long hash, int use) {
    long kept = hash >>> (Long.SIZE - HASH_BITS - Byte.SIZE);
    footprints[footprintCount++] = (kept << USE_BITS) | use;
  }

  /** Those of one hash become one. */
  private void writeFootprints() {
    Arrays.sort(footprints, 0, footprintCount);
    int distinct = 0;
    for (int i = 0; i < footprintCount; i++) {
      if (distinct > 0 && footprints[distinct - 1] >> USE_BITS == footprints[i] >> USE_BITS) {
        footprints[distinct - 1] |= footprints[i];
      } else {
        footprints[distinct++] = footprints[i];
      }
    }
    bytes.putNumber(distinct);
    for (int i = 0; i < distinct; i++) {
      long hash = footprints[i] >>> USE_BITS;
      long coarse = (hash >>> Byte.SIZE << USE_BITS) | (footprints[i] & ((1 << USE_BITS) - 1));
      bytes.putInt((int) (coarse >> Byte.SIZE)).putByte((int) coarse);
      bytes.putByte(Math.max(1, (int) hash & 0xff));
    }
    footprints = NONE;
  }

  private static boolean isWide(Mutation mutation) {
    return mutation instanceof Mutation.ClearRange clear && !clear.range().isWithinGroup();
  }

  private static boolean isOfRun(Mutation mutation, Key first, boolean isWideRun) {
    if (isWideRun || isWide(mutation)) {
      return isWideRun && isWide(mutation);
    }
    Key key = mutation.leastKey();
    return Arrays.equals(first.bytes(), 0, first.groupLength(), key.bytes(), 0, key.groupLength());
  }
}
