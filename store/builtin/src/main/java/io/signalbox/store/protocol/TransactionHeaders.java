package io.signalbox.store.protocol;

import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The headers of a bundle's transactions: all that the leader needs in order to judge them, and
 * none of their keys or values. An instance walks them in order.
 *
 * <pre>
 * head  slots, flags, read round, [predecessor's bundle, its transaction],
 *       number of footprints, footprint*, number of counts, (128-bit hash, delta)*
 * </pre>
 *
 * <p>A <i>footprint</i> is part of the hash of a key or a group, and what was done with it. A key
 * is read or written. A group is read by a range in it, and written by any mutation in it. A group
 * is also <i>swept</i> by a write to keys that cannot be named beforehand (a cleared range or a
 * versionstamped key), and reading a key depends on there being no such sweep. Ranges wider than a
 * group are flags.
 *
 * <p>A footprint has 36 bits of its hash. The half million writes of a lost rack would then abort
 * one or two of its own cleanups by chance. So since the format 0.3 a <i>fine byte</i> follows.
 */
public final class TransactionHeaders {
  /** The most slots in one bundle, and so the most transactions. */
  public static final int MAX_SLOTS = 2 * Rounds.VERSIONSTAMPS.maxSlots();

  public static final int READ = 1;
  public static final int WRITE = 2;
  public static final int DEPENDS_ON_SWEEPS = 4;
  public static final int SWEEP = 8;
  public static final int USE_BITS = 4;

  public static final int HASH_BITS = 36;
  private static final int FOOTPRINT_BYTES = (HASH_BITS + USE_BITS) / Byte.SIZE;
  private static final int COUNT_BYTES = 3 * Long.BYTES;

  static final int BLIND = 1;
  static final int READS_WIDE = 2;
  static final int CLEARS_WIDE = 4;
  static final int ESSENTIAL = 8;
  private static final int DEPENDENT = 16;
  static final int DEFERRABLE = 32;
  public static final int FINE = 64;

  /** Nodes of 0.5 pass over it, so it needs no new format. */
  static final int LAST_RESORT = 128;

  private final ByteReader in;
  private int index = -1;
  private int firstSlot;
  private int slots;
  private int flags;
  private long readRound;
  private Optional<Predecessor> predecessor = Optional.empty();
  private int footprintCount;
  private int footprintsStart;
  private int countCount;
  private int countsStart;

  /** An earlier transaction of the same client, which must have committed for this one to. */
  public record Predecessor(long sequence, int transaction) {}

  public TransactionHeaders(ByteBuffer headers) {
    this.in = new ByteReader(headers);
  }

  static void put(
      ByteWriter out, EncodedTransaction transaction, Optional<Predecessor> predecessor) {
    out.putNumber(transaction.slots())
        .putByte(transaction.flags | (predecessor.isEmpty() ? 0 : DEPENDENT))
        .putNumber(transaction.readRound);
    predecessor.ifPresent(it -> out.putNumber(it.sequence).putNumber(it.transaction));
    transaction.putFootprintsAndCounts(out);
  }

  /** Moves to the next transaction, if there is one. Bad input fails as in {@link Codec}. */
  public boolean next() {
    firstSlot += slots;
    slots = 0;
    if (!in.hasRemaining()) {
      return false;
    }
    index++;
    slots = (int) in.number();
    Codec.require(slots > 0 && slots <= MAX_SLOTS - firstSlot, "fewer slots");
    flags = in.getByte();
    readRound = in.number();
    predecessor =
        (flags & DEPENDENT) == 0
            ? Optional.empty()
            : Optional.of(new Predecessor(in.number(), (int) in.number()));
    footprintCount = (int) in.number();
    footprintsStart = in.take((long) footprintCount * footprintBytes());
    countCount = (int) in.number();
    countsStart = in.take((long) countCount * COUNT_BYTES);
    Codec.require(countCount == 0 || !isBlind(), "a read version to count from");
    return true;
  }

  /** How many transactions of the bundle come before this one. */
  public int index() {
    return index;
  }

  /** How many slots of the bundle come before this transaction's: at the end, all of them. */
  public int firstSlot() {
    return firstSlot;
  }

  public boolean isBlind() {
    return (flags & BLIND) != 0;
  }

  public boolean readsWide() {
    return (flags & READS_WIDE) != 0;
  }

  public boolean clearsWide() {
    return (flags & CLEARS_WIDE) != 0;
  }

  public boolean isEssential() {
    return (flags & ESSENTIAL) != 0;
  }

  public boolean isDeferrable() {
    return (flags & DEFERRABLE) != 0;
  }

  public boolean isLastResort() {
    return (flags & LAST_RESORT) != 0;
  }

  public long readRound() {
    return readRound;
  }

  public Optional<Predecessor> predecessor() {
    return predecessor;
  }

  public int footprintCount() {
    return footprintCount;
  }

  /** The hash, and below it {@link #USE_BITS} for how it was used. */
  public long footprint(int i) {
    int start = footprintsStart + i * footprintBytes();
    // A header has more bytes before its footprints than this reads.
    return in.longAt(start + FOOTPRINT_BYTES - Long.BYTES) & ((1L << (HASH_BITS + USE_BITS)) - 1);
  }

  /** More bits of the footprint's hash, or zero if they are not known. */
  public byte fineByte(int i) {
    return (flags & FINE) == 0 ? 0 : in.bytes[footprintsStart + (i + 1) * footprintBytes() - 1];
  }

  private int footprintBytes() {
    return FOOTPRINT_BYTES + ((flags & FINE) == 0 ? 0 : 1);
  }

  public int countCount() {
    return countCount;
  }

  public long countHashLow(int i) {
    return in.longAt(countsStart + i * COUNT_BYTES);
  }

  public long countHashHigh(int i) {
    return in.longAt(countsStart + i * COUNT_BYTES + Long.BYTES);
  }

  public long countDelta(int i) {
    return in.longAt(countsStart + i * COUNT_BYTES + 2 * Long.BYTES);
  }
}
