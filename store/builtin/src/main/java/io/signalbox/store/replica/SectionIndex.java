package io.signalbox.store.replica;

import com.dynatrace.hash4j.hashing.Hashing;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.SectionId;

/**
 * Where the sections of one log segment lie, and which of them are known to have been ordered. It
 * is a hash table in two arrays, since there may be millions and each lives for a minute or so,
 * which is the worst case for a collector. It knows a section only by a 64-bit hash of its id, so
 * whoever reads one must check that it is the right one.
 */
final class SectionIndex {
  static final int NOWHERE = 0;

  private static final int MIN_SLOTS = 16;

  private long[] keys = new long[MIN_SLOTS];

  /** Negated once the section has been ordered. */
  private int[] offsets = new int[MIN_SLOTS];

  private int size;
  private int unordered;
  private long lastPeriod;
  private long lastRound;
  private long weight;

  /** Never zero. */
  static long keyOf(SectionId id) {
    long rest = ((long) id.set() << Integer.SIZE) | (id.checksum() & 0xffffffffL);
    return Hashing.komihash5_0().hashLongLongLongToLong(id.client(), id.sequence(), rest)
        | 1L << 63;
  }

  void add(long key, int offset, long sectionLastPeriod, int sectionWeight) {
    if (2 * ++size > keys.length) {
      grow();
    }
    int slot = slotOf(key);
    keys[slot] = key;
    offsets[slot] = offset;
    unordered++;
    lastPeriod = Math.max(lastPeriod, sectionLastPeriod);
    weight += sectionWeight;
  }

  int offset(long key) {
    return Math.abs(offsets[slotOf(key)]);
  }

  boolean isOrdered(long key) {
    return offsets[slotOf(key)] < 0;
  }

  void markOrdered(long key, long round) {
    int slot = slotOf(key);
    if (offsets[slot] > 0) {
      offsets[slot] = -offsets[slot];
      unordered--;
    }
    lastRound = Math.max(lastRound, round);
  }

  /** The section cannot be read after all. */
  void forget(long key) {
    offsets[slotOf(key)] = NOWHERE;
  }

  long weight() {
    return weight;
  }

  /** Whether each of its sections was ordered by this round, or never will be. */
  boolean endsBy(long round) {
    return lastRound <= round && (unordered == 0 || lastPeriod < Rounds.period(round));
  }

  private int slotOf(long key) {
    int slot = (int) key & keys.length - 1;
    while (keys[slot] != key && keys[slot] != 0) {
      slot = slot + 1 & keys.length - 1;
    }
    return slot;
  }

  private void grow() {
    long[] oldKeys = keys;
    int[] oldOffsets = offsets;
    keys = new long[2 * oldKeys.length];
    offsets = new int[keys.length];
    for (int i = 0; i < oldKeys.length; i++) {
      if (oldKeys[i] != 0) {
        int slot = slotOf(oldKeys[i]);
        keys[slot] = oldKeys[i];
        offsets[slot] = oldOffsets[i];
      }
    }
  }
}
