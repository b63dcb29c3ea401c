package io.signalbox.foundationdb;

import io.signalbox.contract.StampFormat;
import java.nio.ByteBuffer;

/**
 * Packs FoundationDB's versions and versionstamps into the contract's 63 bits, and throws rather
 * than give a number that is out of order.
 *
 * <pre>
 * number    50 bits: version less the base    8 bits: place in its batch    5 bits: slot
 * spelling   8 bytes: version                 2 bytes: place                2 bytes: slot
 * </pre>
 *
 * <p>Versions rise by a million a second, so this lasts 35 years from the base.
 */
final class NumberLine implements StampFormat {
  /** What FoundationDB fills in: the version and the place. */
  static final int VERSIONSTAMP_BYTES = 10;

  private static final int SLOT_BITS = 5;
  private static final int PLACE_BITS = 8;
  private static final int LOW_BITS = PLACE_BITS + SLOT_BITS;
  private static final long MAX_VERSIONS = Long.MAX_VALUE >>> LOW_BITS;

  /** The most transactions that a commit proxy may put in one batch. */
  static final int MAX_BATCH = 1 << PLACE_BITS;

  private final long base;

  /** The base is a version from before the first of our commits. */
  NumberLine(long base) {
    this.base = base;
  }

  /** The highest number that a read at FoundationDB's version can see. */
  long through(long version) {
    return first(version) + (1 << LOW_BITS) - 1;
  }

  /** FoundationDB's version in which the number lies. */
  long versionOf(long number) {
    return base + (number >>> LOW_BITS);
  }

  /** The stamp of a transaction's first slot. */
  long firstStamp(byte[] versionstamp) {
    return firstStamp(ByteBuffer.wrap(versionstamp));
  }

  /** A slot's spelling, with a gap for the versionstamp. */
  static byte[] incomplete(int slot) {
    return ByteBuffer.allocate(VERSIONSTAMP_BYTES + Short.BYTES)
        .putShort(VERSIONSTAMP_BYTES, (short) slot)
        .array();
  }

  @Override
  public int length() {
    return VERSIONSTAMP_BYTES + Short.BYTES;
  }

  @Override
  public int maxSlots() {
    return 1 << SLOT_BITS;
  }

  @Override
  public long decode(byte[] bytes, int offset) {
    ByteBuffer spelling = ByteBuffer.wrap(bytes, offset, length());
    return firstStamp(spelling) + spelling.getShort();
  }

  @Override
  public byte[] encode(long stamp) {
    if (stamp < 0) {
      throw new IllegalArgumentException("the stamp " + stamp + " is negative");
    }
    return ByteBuffer.allocate(length())
        .putLong(versionOf(stamp))
        .putShort((short) ((stamp >>> SLOT_BITS) % MAX_BATCH))
        .putShort((short) (stamp % maxSlots()))
        .array();
  }

  private long firstStamp(ByteBuffer versionstamp) {
    long first = first(versionstamp.getLong());
    int place = Short.toUnsignedInt(versionstamp.getShort());
    if (place >= MAX_BATCH) {
      throw new FoundationDbException(
          "FoundationDB put more than %d transactions in one batch, which zxids cannot tell apart:"
                  .formatted(MAX_BATCH)
              + " see docs/foundationdb.md");
    }
    return first + ((long) place << SLOT_BITS);
  }

  private long first(long version) {
    if (version < base) {
      throw new FoundationDbException(
          "FoundationDB's version, %d, is below the one at which this tree began, %d: were its keys"
                  .formatted(version, base)
              + " copied from another cluster? See docs/foundationdb.md");
    }
    if (version - base > MAX_VERSIONS) {
      throw new FoundationDbException(
          "FoundationDB's version, %d, is too far past the one at which this tree began, %d, for"
                  .formatted(version, base)
              + " a zxid: was 'versionepoch commit' run? See docs/foundationdb.md");
    }
    return (version - base) << LOW_BITS;
  }
}
