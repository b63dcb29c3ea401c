package io.signalbox.store.order;

import io.signalbox.store.protocol.TransactionHeaders;
import java.util.Arrays;

/**
 * The hashes that have lately been written, and when. It may take one hash for another, but never
 * misses a write.
 *
 * <p>It is a ring of hash tables, called generations. Writes go to the newest, and when that is
 * half full the oldest takes its place. Nearly every transaction has read within the last
 * generation or two, so all its work is in a table that fits a processor's cache.
 *
 * <p>Under a backlog a reader would look into every generation. So a generation that is much looked
 * into gets a <i>summary</i>, and one int has a bit of all the summaries.
 */
final class RecentWrites {
  private static final int MAX_GENERATION_SLOTS = 1 << 18;
  private static final int MIN_GENERATIONS = 8;

  /** A slot has a hash, its fine byte, and how many rounds after its generation's base it was. */
  private static final int AGE_BITS = Long.SIZE - TransactionHeaders.HASH_BITS - Byte.SIZE;

  private static final long MAX_AGE = (1L << AGE_BITS) - 1;

  /** A summary has so many bits for a slot, and so rules out all but a sixteenth of the hashes. */
  private static final int SUMMARY_SHIFT = 3;

  /** So many generations are looked into without asking their summaries. */
  private static final int YOUNG_GENERATIONS = 2;

  /** To make a summary costs about as much as one look for so many slots. */
  private static final int SLOTS_PER_LOOK = 16;

  private final long[] slots;
  private final int[] summaries;
  private final int[] looks;

  private final int generationSlots;

  /** By generation: its writes are after the one round, and through the other. */
  private final long[] baseRounds;

  private final long[] lastRounds;

  /** The last round of the last generation that is gone. Anything may have been written by then. */
  private long forgottenRound;

  /** The generations whose summaries are up to date. */
  private int summarized;

  private int newest;
  private int usedSlots;

  /**
   * @param capacity how many writes it has room for: a power of two, from 2<sup>3</sup> to
   *     2<sup>22</sup>
   */
  RecentWrites(int capacity) {
    this.slots = new long[2 * capacity];
    this.generationSlots = Math.min(MAX_GENERATION_SLOTS, slots.length / MIN_GENERATIONS);
    this.baseRounds = new long[slots.length / generationSlots];
    this.lastRounds = new long[baseRounds.length];
    this.looks = new int[baseRounds.length];
    this.summaries = new int[generationSlots << SUMMARY_SHIFT];
  }

  void clear() {
    Arrays.fill(slots, 0);
    Arrays.fill(baseRounds, 0);
    Arrays.fill(lastRounds, 0);
    forgottenRound = 0;
    usedSlots = 0;
  }

  /** Loads what calls about these hashes and this round will look at first. */
  long touch(long[] hashes, int count, long round) {
    long sum = 0;
    for (int back = 0; back < YOUNG_GENERATIONS && (back == 0 || isAfter(back, round)); back++) {
      int first = generationOf(back) * generationSlots;
      for (int i = 0; i < count; i++) {
        sum += slots[first + homeOf(hashes[i])];
      }
    }
    for (int i = isAfter(YOUNG_GENERATIONS, round) ? 0 : count; i < count; i++) {
      sum += summaries[placeInSummary(hashes[i])];
    }
    return sum;
  }

  /** A fine byte of zero is equal to any. */
  boolean mayHaveAfter(long hash, byte fine, long round) {
    int ruledOut =
        isAfter(YOUNG_GENERATIONS, round) ? summarized & ~summaries[placeInSummary(hash)] : 0;
    for (int back = 0; back < baseRounds.length; back++) {
      int generation = generationOf(back);
      if (lastRounds[generation] <= round) {
        return false;
      }
      if ((ruledOut & 1 << generation) != 0) {
        continue;
      }
      if (back >= YOUNG_GENERATIONS && looks[generation]++ == generationSlots / SLOTS_PER_LOOK) {
        summarize(generation);
      }
      int first = generation * generationSlots;
      for (int at = homeOf(hash); slots[first + at] != 0; at = after(at)) {
        long slot = slots[first + at];
        byte itsFine = (byte) (slot >>> AGE_BITS);
        if (slot >>> (AGE_BITS + Byte.SIZE) == hash
            && (itsFine == fine || itsFine == 0 || fine == 0)
            && baseRounds[generation] + (slot & MAX_AGE) > round) {
          return true;
        }
      }
    }
    return forgottenRound > round;
  }

  /** Rounds never fall. */
  void add(long hash, byte fine, long round) {
    if (2 * usedSlots == generationSlots || round - baseRounds[newest] > MAX_AGE) {
      beginGeneration(round);
    }
    long name = (hash << Byte.SIZE) | (fine & 0xff);
    int first = newest * generationSlots;
    int at = homeOf(hash);
    while (slots[first + at] != 0 && slots[first + at] >>> AGE_BITS != name) {
      at = after(at);
    }
    usedSlots += slots[first + at] == 0 ? 1 : 0;
    slots[first + at] = (name << AGE_BITS) | (round - baseRounds[newest]);
    lastRounds[newest] = round;
  }

  private void beginGeneration(long round) {
    newest = (newest + 1) & (baseRounds.length - 1);
    int first = newest * generationSlots;
    forgottenRound = lastRounds[newest];
    Arrays.fill(slots, first, first + generationSlots, 0);
    baseRounds[newest] = round - 1;
    usedSlots = 0;
    looks[newest] = 0;
    summarized &= ~(1 << newest);
  }

  private void summarize(int generation) {
    int bit = 1 << generation;
    for (int place = 0; place < summaries.length; place++) {
      summaries[place] &= ~bit;
    }
    for (int at = 0; at < generationSlots; at++) {
      summaries[
              placeInSummary(
                  slots[generation * generationSlots + at] >>> (AGE_BITS + Byte.SIZE))] |=
          bit;
    }
    summarized |= bit;
  }

  private boolean isAfter(int back, long round) {
    return lastRounds[generationOf(back)] > round;
  }

  private int generationOf(int back) {
    return (newest - back) & (baseRounds.length - 1);
  }

  /** In the order of the slots, so that a summary is made in one sweep. */
  private int placeInSummary(long hash) {
    return homeOf(hash) << SUMMARY_SHIFT
        | (int) (hash >>> TransactionHeaders.HASH_BITS - SUMMARY_SHIFT);
  }

  /** It leaves out the last bit, so that a group's sweeps lie beside its writes. */
  private int homeOf(long hash) {
    return (int) (hash >>> 1) & (generationSlots - 1);
  }

  private int after(int at) {
    return (at + 1) & (generationSlots - 1);
  }
}
