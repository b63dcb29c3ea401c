package io.signalbox.store.order;

import io.signalbox.store.protocol.OrderedBundle;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.StoreTuning;
import io.signalbox.store.protocol.TransactionHeaders;
import java.util.Arrays;
import java.util.List;

/**
 * Decides which transactions commit, by checking what each has read against the writes of the last
 * few seconds. It may find a conflict where there is none, but never misses one. Only the leader
 * uses one, and its verdicts go into the log, so it needs no checkpoint: a new leader calls every
 * read version from before its last entry too old.
 *
 * <p>Its table is one array. Each bucket holds the latest writes whose hashes fall in it, newest
 * first, each as a round and a few more bits of the hash. A write that was pushed out is no newer
 * than the oldest that remains. It also leaves its round under its tag, so a reader that finds a
 * bucket full of newer writes is aborted only if one with a like tag was pushed out since it read.
 *
 * <p>A lost rack makes half a million writes at once, and buckets that they overflow may abort its
 * later transactions. The largest table takes them in buckets of sixteen. A smaller one has wider
 * buckets, which are slower to search but fill so evenly that half of its room can be used.
 */
final class Resolver {
  private static final int LINE_LONGS = 8;
  private static final int USUAL_BUCKET_LONGS = 16;
  private static final int MAX_BUCKET_LONGS = 64;
  private static final int TAG_BITS = 18;
  private static final long TAG_MASK = (1L << TAG_BITS) - 1;

  /** A large array begins a page with a header of two longs, so each bucket begins a cache line. */
  private static final int FIRST_BUCKET = LINE_LONGS - 2;

  /** Changes only the tag, so that a group's sweeps lie in the same cache line as its writes. */
  private static final long SWEEP_MARK = 1;

  /** Few enough to stay in a core's own cache until they are used. */
  private static final int MAX_PREFETCHED_BUCKETS = 2048;

  private final long[] table;

  /**
   * For each write in the table, the top byte of its hash, which a small table does not index by.
   * Below that is its footprint's fine byte, of which zero is equal to any.
   */
  private final char[] extraBits;

  /** By the low bits of a tag, the latest round of any write that a bucket has had no room for. */
  private final long[] pushedOutRounds;

  private final int bucketLongs;
  private final int bucketMask;
  private final RecentCounts counts;
  private long oldestKnownRound;
  private long lastWriteRound;
  private long lastWideClearRound;
  private long lastCountRound;

  /** Keeps the compiler from dropping loads whose results nobody wants. */
  long sink;

  /**
   * @param oldestKnownRound it will be shown every write after this round
   */
  Resolver(int buckets, long oldestKnownRound) {
    // A test's table is meant to overflow.
    boolean isTiny = buckets <= StoreTuning.MIN_CONFLICT_BUCKETS;
    int longs = buckets * (isTiny ? LINE_LONGS : USUAL_BUCKET_LONGS);
    int widening = StoreTuning.MAX_CONFLICT_BUCKETS / buckets;
    this.bucketLongs =
        isTiny ? LINE_LONGS : Math.min(MAX_BUCKET_LONGS, USUAL_BUCKET_LONGS * widening);
    this.table = new long[FIRST_BUCKET + longs];
    this.extraBits = new char[table.length];
    this.pushedOutRounds = new long[Math.min(longs, 1 << TAG_BITS)];
    this.bucketMask = longs / bucketLongs - 1;
    this.oldestKnownRound = oldestKnownRound;
    this.counts = new RecentCounts(Math.max(1 << 12, 2 * buckets));
  }

  /** Begins a term. Writes through this round may stay, since no read version is before them. */
  void beginAfter(long round) {
    oldestKnownRound = round;
    // Entries of its own last term were lost, and their rounds will be used again.
    if (lastWriteRound > round) {
      Arrays.fill(table, 0);
      Arrays.fill(pushedOutRounds, 0);
      counts.clear();
      lastWriteRound = 0;
      lastWideClearRound = 0;
      lastCountRound = 0;
    }
  }

  long lastCountRound() {
    return lastCountRound;
  }

  /** Touches the transactions' buckets in a tight loop, so that the cache misses overlap. */
  void prefetch(TransactionHeaders headers) {
    long sum = 0;
    for (int count = 0; count < MAX_PREFETCHED_BUCKETS && headers.next(); ) {
      for (int i = 0; i < headers.footprintCount() && count++ < MAX_PREFETCHED_BUCKETS; i++) {
        int bucket = bucketOf(headers.footprint(i) >>> TransactionHeaders.USE_BITS);
        sum += table[bucket] + extraBits[bucket];
      }
    }
    sink = sum;
  }

  /** If the transaction commits, remembers its writes and adds the sums of its counts. */
  OrderedBundle.Verdict judge(
      TransactionHeaders transaction, long round, List<OrderedBundle.Count> sums) {
    if (!transaction.isBlind()) {
      long readRound = transaction.readRound();
      // A version from this round or a later one was never given out.
      if (readRound < Math.max(oldestKnownRound, Rounds.oldestAlive(round))
          || readRound >= round
          || (transaction.countCount() > 0 && !counts.reachesBackTo(readRound))) {
        return OrderedBundle.Verdict.TOO_OLD;
      }
      if (conflicts(transaction, readRound)) {
        return OrderedBundle.Verdict.CONFLICT;
      }
    }
    count(transaction, round, sums);
    remember(transaction, round);
    return OrderedBundle.Verdict.COMMITTED;
  }

  private boolean conflicts(TransactionHeaders transaction, long readRound) {
    boolean readsNothing = !transaction.readsWide();
    for (int i = 0; i < transaction.footprintCount(); i++) {
      long footprint = transaction.footprint(i);
      long hash = footprint >>> TransactionHeaders.USE_BITS;
      byte fine = transaction.fineByte(i);
      readsNothing &= (footprint & TransactionHeaders.READ) == 0;
      if (((footprint & TransactionHeaders.READ) != 0 && mayBeWrittenAfter(hash, fine, readRound))
          || ((footprint & TransactionHeaders.DEPENDS_ON_SWEEPS) != 0
              && mayBeWrittenAfter(hash ^ SWEEP_MARK, fine, readRound))) {
        return true;
      }
    }
    return !readsNothing
        && (transaction.readsWide() ? lastWriteRound : lastWideClearRound) > readRound;
  }

  /** All the sums come first, since a transaction's own counts are no part of them. */
  private void count(TransactionHeaders transaction, long round, List<OrderedBundle.Count> sums) {
    for (int i = 0; i < transaction.countCount(); i++) {
      long low = transaction.countHashLow(i);
      long sum = counts.sumAfter(transaction.readRound(), low, transaction.countHashHigh(i));
      if (sum != 0) {
        sums.add(new OrderedBundle.Count(transaction.firstSlot(), low, sum));
      }
    }
    for (int i = 0; i < transaction.countCount(); i++) {
      lastCountRound = round;
      counts.add(
          round,
          transaction.countHashLow(i),
          transaction.countHashHigh(i),
          transaction.countDelta(i));
    }
  }

  private void remember(TransactionHeaders transaction, long round) {
    lastWriteRound = round;
    if (transaction.clearsWide()) {
      lastWideClearRound = round;
    }
    for (int i = 0; i < transaction.footprintCount(); i++) {
      long footprint = transaction.footprint(i);
      long hash = footprint >>> TransactionHeaders.USE_BITS;
      if ((footprint & TransactionHeaders.WRITE) != 0) {
        remember(hash, transaction.fineByte(i), round);
      }
      if ((footprint & TransactionHeaders.SWEEP) != 0) {
        remember(hash ^ SWEEP_MARK, transaction.fineByte(i), round);
      }
    }
  }

  private boolean mayBeWrittenAfter(long hash, byte fine, long readRound) {
    int bucket = bucketOf(hash);
    char extra = extraBitsOf(hash, fine);
    for (int slot = bucket; slot < bucket + bucketLongs; slot++) {
      if (table[slot] >>> TAG_BITS <= readRound) {
        return false;
      }
      if (hasTag(table[slot], hash)
          && (covers(extra, extraBits[slot]) || covers(extraBits[slot], extra))) {
        return true;
      }
    }
    return pushedOutRounds[pushedOutIndexOf(hash)] > readRound;
  }

  /** Puts the write first, and moves the others back as far as an earlier one of the same hash. */
  private void remember(long hash, byte fine, long round) {
    int bucket = bucketOf(hash);
    long moved = (round << TAG_BITS) | (hash & TAG_MASK);
    char extra = extraBitsOf(hash, fine);
    char movedExtra = extra;
    for (int slot = bucket; slot < bucket + bucketLongs; slot++) {
      long displaced = table[slot];
      char displacedExtra = extraBits[slot];
      table[slot] = moved;
      extraBits[slot] = movedExtra;
      if (hasTag(displaced, hash) && covers(extra, displacedExtra)) {
        return;
      }
      moved = displaced;
      movedExtra = displacedExtra;
    }
    long movedRound = moved >>> TAG_BITS;
    // Most are older than any read version, and so cost no cache miss.
    if (movedRound > Rounds.oldestAlive(round)) {
      int index = pushedOutIndexOf(moved);
      pushedOutRounds[index] = Math.max(pushedOutRounds[index], movedRound);
    }
  }

  private int pushedOutIndexOf(long hashOrWrite) {
    return (int) hashOrWrite & (pushedOutRounds.length - 1);
  }

  private static char extraBitsOf(long hash, byte fine) {
    return (char)
        (hash >>> (TransactionHeaders.HASH_BITS - Byte.SIZE) << Byte.SIZE | (fine & 0xff));
  }

  /** Whether any key that has the other's extra bits has the one's. */
  private static boolean covers(char one, char other) {
    return one == other || one == (other & 0xff00);
  }

  private static boolean hasTag(long write, long hash) {
    return ((write ^ hash) & TAG_MASK) == 0;
  }

  private int bucketOf(long hash) {
    return FIRST_BUCKET + ((int) (hash >>> TAG_BITS) & bucketMask) * bucketLongs;
  }
}
