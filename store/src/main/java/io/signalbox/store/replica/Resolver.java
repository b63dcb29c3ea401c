package io.signalbox.store.replica;

import io.signalbox.store.protocol.Batch;
import io.signalbox.store.protocol.BatchFormat;
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Rounds;

/**
 * Decides which transactions commit. Its verdicts depend on nothing but the batches that it is
 * given, so every node reaches the same ones without a message. It may find a conflict where there
 * is none, but never misses one.
 *
 * <p>Its whole state is one array. Each bucket of eight longs holds the latest eight writes whose
 * hashes fall in it, newest first, each as a round and a few more bits of the hash. A write that
 * was pushed out is no newer than the oldest that remains.
 */
final class Resolver {
  private static final int BUCKET_LONGS = 8;
  private static final int TAG_BITS = 18;
  private static final long TAG_MASK = (1L << TAG_BITS) - 1;

  /** Where the state holds the rounds of the last write, and of the last clear across groups. */
  private static final int LAST_WRITE = 0;

  private static final int LAST_WIDE_CLEAR = 1;

  /** A large array begins a page with a header of two longs, so each bucket is one cache line. */
  private static final int FIRST_BUCKET = BUCKET_LONGS - 2;

  /** Changes only the tag, so that a group's sweeps lie in the same cache line as its writes. */
  private static final long SWEEP_MARK = 1;

  /** Enough to keep a core's memory requests busy, and few enough to stay in its nearest cache. */
  private static final int PREFETCHED_TRANSACTIONS = 16;

  private static final int MAX_PREFETCHED_BUCKETS = 256;

  private final int[] prefetched = new int[MAX_PREFETCHED_BUCKETS];

  private final long[] state;
  private final int bucketMask;

  /** Keeps the compiler from dropping loads whose results nobody wants. */
  long sink;

  /** Takes over a state that came from {@link #emptyState} or {@link #copyState}. */
  Resolver(long[] state) {
    this.state = state;
    this.bucketMask = state.length / BUCKET_LONGS - 1;
  }

  static long[] emptyState(int buckets) {
    return new long[FIRST_BUCKET + buckets * BUCKET_LONGS];
  }

  long[] copyState() {
    return state.clone();
  }

  /** Gives each transaction's verdict at its position, as an answer of {@link Calls}. */
  byte[] judge(Batch batch) {
    var transaction = new BatchFormat.Heads(batch);
    var ahead = new BatchFormat.Heads(batch);
    byte[] verdicts = new byte[transaction.batchSlots()];
    for (int index = 0; transaction.next(); index++) {
      if (index % PREFETCHED_TRANSACTIONS == 0) {
        prefetch(ahead);
      }
      byte verdict = judge(transaction, batch.round());
      if (verdict == Calls.COMMITTED) {
        remember(transaction, batch.round());
      }
      verdicts[transaction.position()] = verdict;
    }
    return verdicts;
  }

  /** Touches the next transactions' buckets in a tight loop, so that the cache misses overlap. */
  private void prefetch(BatchFormat.Heads ahead) {
    int count = 0;
    for (int i = 0; i < PREFETCHED_TRANSACTIONS && ahead.next(); i++) {
      for (int j = 0; j < ahead.footprintCount() && count < prefetched.length; j++) {
        prefetched[count++] = bucketOf(ahead.footprint(j) >>> BatchFormat.USE_BITS);
      }
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += state[prefetched[i]];
    }
    sink = sum;
  }

  private byte judge(BatchFormat.Heads transaction, long round) {
    if (transaction.isBlind()) {
      return Calls.COMMITTED;
    }
    long readRound = transaction.readRound();
    // A version from this round or a later one was never given out.
    if (readRound < Rounds.oldestAlive(round) || readRound >= round) {
      return Calls.TOO_OLD;
    }
    if (state[transaction.readsWide() ? LAST_WRITE : LAST_WIDE_CLEAR] > readRound) {
      return Calls.CONFLICT;
    }
    for (int i = 0; i < transaction.footprintCount(); i++) {
      long footprint = transaction.footprint(i);
      long hash = footprint >>> BatchFormat.USE_BITS;
      if (((footprint & BatchFormat.READ) != 0 && mayBeWrittenAfter(hash, readRound))
          || ((footprint & BatchFormat.DEPENDS_ON_SWEEPS) != 0
              && mayBeWrittenAfter(hash ^ SWEEP_MARK, readRound))) {
        return Calls.CONFLICT;
      }
    }
    return Calls.COMMITTED;
  }

  private void remember(BatchFormat.Heads transaction, long round) {
    state[LAST_WRITE] = round;
    if (transaction.clearsWide()) {
      state[LAST_WIDE_CLEAR] = round;
    }
    for (int i = 0; i < transaction.footprintCount(); i++) {
      long footprint = transaction.footprint(i);
      long hash = footprint >>> BatchFormat.USE_BITS;
      if ((footprint & BatchFormat.WRITE) != 0) {
        remember(hash, round);
      }
      if ((footprint & BatchFormat.SWEEP) != 0) {
        remember(hash ^ SWEEP_MARK, round);
      }
    }
  }

  private boolean mayBeWrittenAfter(long hash, long readRound) {
    int bucket = bucketOf(hash);
    for (int slot = bucket; slot < bucket + BUCKET_LONGS; slot++) {
      if (state[slot] >>> TAG_BITS <= readRound) {
        return false;
      }
      if (hasTag(state[slot], hash)) {
        return true;
      }
    }
    return true;
  }

  /** Puts the write first, and moves the others back as far as an earlier one of the same hash. */
  private void remember(long hash, long round) {
    int bucket = bucketOf(hash);
    long moved = round << TAG_BITS | hash & TAG_MASK;
    for (int slot = bucket; slot < bucket + BUCKET_LONGS; slot++) {
      long displaced = state[slot];
      state[slot] = moved;
      if (hasTag(displaced, hash)) {
        return;
      }
      moved = displaced;
    }
  }

  private static boolean hasTag(long write, long hash) {
    return ((write ^ hash) & TAG_MASK) == 0;
  }

  private int bucketOf(long hash) {
    return FIRST_BUCKET + ((int) (hash >>> TAG_BITS) & bucketMask) * BUCKET_LONGS;
  }
}
