package io.signalbox.foundationdb;

import io.signalbox.contract.VersionstampFormat;
import java.nio.ByteBuffer;
import java.util.OptionalLong;

/**
 * Packs FoundationDB's versions and versionstamps into the contract's 63 bits, and throws rather
 * than give a number that is out of order.
 *
 * <pre>
 * number less the origin   50 bits: version less the base   8 bits: place in its batch   5 bits: slot
 * its spelling   byte 1     8 bytes: version                2 bytes: place               1 byte: slot
 * </pre>
 *
 * <p>Versions rise by a million a second, so the numbers last 35 years. No commit has a number
 * below the origin: those are for zxids that a tree brings from elsewhere, and are spelt as the
 * byte 0 and the number itself.
 *
 * @param base a version from before the first of our commits
 * @param origin the first number of that version
 */
record VersionstampMapping(long base, long origin) implements VersionstampFormat {
  /** Where in a spelling FoundationDB fills in the version and the place. */
  static final int VERSIONSTAMP_OFFSET = 1;

  private static final int VERSIONSTAMP_BYTES = 10;
  private static final int LENGTH = VERSIONSTAMP_OFFSET + VERSIONSTAMP_BYTES + 1;
  private static final byte BELOW_ORIGIN = 0;
  private static final byte FROM_ORIGIN = 1;

  private static final long VERSIONS_PER_SECOND = 1_000_000;

  private static final int SLOT_BITS = 5;
  private static final int PLACE_BITS = 8;
  private static final int LOW_BITS = PLACE_BITS + SLOT_BITS;

  /** The most transactions that a commit proxy may put in one batch. */
  static final int MAX_BATCH = 1 << PLACE_BITS;

  /** A mapping in which every commit after the version has a number above the given one. */
  static VersionstampMapping startingAbove(long number, long version) {
    return new VersionstampMapping(version, number >>> LOW_BITS << LOW_BITS);
  }

  /** Whether FoundationDB's version has numbers in this mapping. */
  boolean covers(long version) {
    return version >= base && version - base <= (Long.MAX_VALUE - origin) >>> LOW_BITS;
  }

  /** The highest number that a read at FoundationDB's version can see. */
  long through(long version) {
    return first(version) + (1 << LOW_BITS) - 1;
  }

  /** FoundationDB's version in which the number lies. Below the origin that is the base. */
  long versionOf(long number) {
    return base + (Math.max(0, number - origin) >>> LOW_BITS);
  }

  /** The versionstamp of a transaction's first slot. */
  long firstVersionstamp(byte[] versionstamp) {
    return firstVersionstamp(ByteBuffer.wrap(versionstamp));
  }

  /** A slot's spelling, with a gap for the versionstamp. */
  static byte[] incomplete(int slot) {
    return ByteBuffer.allocate(LENGTH).put(FROM_ORIGIN).put(LENGTH - 1, (byte) slot).array();
  }

  @Override
  public int length() {
    return LENGTH;
  }

  @Override
  public int maxSlots() {
    return 1 << SLOT_BITS;
  }

  @Override
  public OptionalLong perSecond() {
    return OptionalLong.of(VERSIONS_PER_SECOND << LOW_BITS);
  }

  @Override
  public long decode(byte[] bytes, int offset) {
    ByteBuffer spelling = ByteBuffer.wrap(bytes, offset, length());
    return spelling.get() == BELOW_ORIGIN
        ? spelling.getLong()
        : firstVersionstamp(spelling) + spelling.get();
  }

  @Override
  public byte[] encode(long versionstamp) {
    if (versionstamp < 0) {
      throw new IllegalArgumentException("the versionstamp " + versionstamp + " is negative");
    }
    if (versionstamp < origin) {
      return ByteBuffer.allocate(LENGTH).put(BELOW_ORIGIN).putLong(versionstamp).array();
    }
    return ByteBuffer.allocate(LENGTH)
        .put(FROM_ORIGIN)
        .putLong(versionOf(versionstamp))
        .putShort((short) ((versionstamp >>> SLOT_BITS) % MAX_BATCH))
        .put((byte) (versionstamp % maxSlots()))
        .array();
  }

  private long firstVersionstamp(ByteBuffer versionstamp) {
    long first = first(versionstamp.getLong());
    int place = Short.toUnsignedInt(versionstamp.getShort());
    if (place >= MAX_BATCH) {
      throw new FoundationDbException(
          "FoundationDB put more than %d transactions in one batch, which zxids cannot tell apart:"
                  .formatted(MAX_BATCH)
              + " see docs/operate/foundationdb.md");
    }
    return first + ((long) place << SLOT_BITS);
  }

  private long first(long version) {
    if (version < base) {
      throw new FoundationDbException(
          "FoundationDB's version, %d, is below the one at which this tree began, %d: were its keys"
                  .formatted(version, base)
              + " copied from another cluster? See docs/operate/foundationdb.md");
    }
    if (!covers(version)) {
      throw new FoundationDbException(
          "FoundationDB's version, %d, is too far past the one at which this tree began, %d, for"
                  .formatted(version, base)
              + " a zxid: was 'versionepoch commit' run? See docs/operate/foundationdb.md");
    }
    return origin + ((version - base) << LOW_BITS);
  }
}
