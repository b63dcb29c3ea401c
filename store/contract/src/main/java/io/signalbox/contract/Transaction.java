package io.signalbox.contract;

import java.util.List;

/**
 * Mutations that commit only if nothing in {@code readKeys} or {@code readRanges} was written after
 * {@code readVersion}. A key that appears in a range counts as a write to it. A transaction that
 * read nothing and has no {@linkplain Mutation.Count counts} is blind: its read version is ignored,
 * and it is never in conflict or too old.
 *
 * <p>The lists are taken over, not copied.
 *
 * @param slots how many consecutive versionstamps it takes, one for each request that it carries;
 *     at most {@link VersionstampFormat#maxSlots}
 * @param essential whether a {@linkplain Outcome.Aborted#FULL full} store must take it all the
 *     same. This is for what frees space, and for the little that keeps the service alive.
 * @param deferrable whether it is essential, but leaves more in the store for a while than it
 *     frees. A store may then refuse it after all, once it is well past being full.
 * @param lastResort whether it is essential, but may add to the store for good, as a new session
 *     does. A store refuses it only when it is about to run out of room.
 */
public record Transaction(
    long readVersion,
    List<Key> readKeys,
    List<Range> readRanges,
    List<Mutation> mutations,
    int slots,
    boolean essential,
    boolean deferrable,
    boolean lastResort) {

  public Transaction {
    if (slots < 1 || mutations.isEmpty()) {
      throw new IllegalArgumentException("a transaction needs a slot and a mutation");
    }
    for (int i = 0; i < readKeys.size(); i++) {
      Limits.require("a key", readKeys.get(i).length(), Limits.MAX_KEY_BYTES);
    }
    for (Mutation mutation : mutations) {
      int slot =
          switch (mutation) {
            case Mutation.SetVersionstampedKey versionstamped -> versionstamped.slot();
            case Mutation.SetVersionstampedValue versionstamped -> versionstamped.slot();
            default -> 0;
          };
      if (slot < 0 || slot >= slots) {
        throw new IllegalArgumentException("slot " + slot + " in a transaction of " + slots);
      }
    }
    Limits.require(
        "a transaction", sizeBytes(readKeys, readRanges, mutations), Limits.MAX_TRANSACTION_BYTES);
  }

  /** A transaction that is neither deferrable nor a last resort. */
  public Transaction(
      long readVersion,
      List<Key> readKeys,
      List<Range> readRanges,
      List<Mutation> mutations,
      int slots,
      boolean essential) {
    this(readVersion, readKeys, readRanges, mutations, slots, essential, false, false);
  }

  /** A transaction that is not essential. */
  public Transaction(
      long readVersion,
      List<Key> readKeys,
      List<Range> readRanges,
      List<Mutation> mutations,
      int slots) {
    this(readVersion, readKeys, readRanges, mutations, slots, false);
  }

  /** A transaction of one slot that read nothing. */
  public static Transaction blind(List<Mutation> mutations) {
    return new Transaction(0, List.of(), List.of(), mutations, 1);
  }

  /** The same transaction, marked as essential. */
  public Transaction asEssential() {
    return new Transaction(readVersion, readKeys, readRanges, mutations, slots, true);
  }

  /** The same transaction, marked as essential and deferrable. */
  public Transaction asDeferrable() {
    return new Transaction(readVersion, readKeys, readRanges, mutations, slots, true, true, false);
  }

  /** The same transaction, marked as essential and a last resort. */
  public Transaction asLastResort() {
    return new Transaction(readVersion, readKeys, readRanges, mutations, slots, true, false, true);
  }

  public boolean isBlind() {
    return readKeys.isEmpty() && readRanges.isEmpty() && !hasCounts();
  }

  public boolean hasCounts() {
    for (Mutation mutation : mutations) {
      if (mutation instanceof Mutation.Count) {
        return true;
      }
    }
    return false;
  }

  /** What a read key counts for against the limit: twice, as in FoundationDB. */
  public static int sizeBytes(Key read) {
    return 2 * read.length() + 1;
  }

  /** What these would count for against the limit. */
  public static long sizeBytes(List<Key> keys, List<Range> ranges, List<Mutation> mutations) {
    long bytes = 0;
    for (Key key : keys) {
      bytes += sizeBytes(key);
    }
    for (Range range : ranges) {
      bytes += range.sizeBytes();
    }
    for (Mutation mutation : mutations) {
      bytes += mutation.sizeBytes();
    }
    return bytes;
  }
}
