package io.signalbox.fakes;

import io.signalbox.contract.VersionstampFormat;
import java.nio.ByteBuffer;
import java.util.OptionalLong;

/**
 * Versionstamps shaped like FoundationDB's: a version, a place in its batch and a slot, in 12
 * bytes.
 */
final class WideVersionstamps implements VersionstampFormat {
  private static final int SLOT_BITS = 5;
  private static final int PLACE_BITS = 10;

  private OptionalLong perSecond = OptionalLong.empty();

  void setPerSecond(long rate) {
    perSecond = OptionalLong.of(rate);
  }

  @Override
  public OptionalLong perSecond() {
    return perSecond;
  }

  @Override
  public int length() {
    return Long.BYTES + 2 * Short.BYTES;
  }

  @Override
  public int maxSlots() {
    return 1 << SLOT_BITS;
  }

  @Override
  public long decode(byte[] bytes, int offset) {
    ByteBuffer versionstamp = ByteBuffer.wrap(bytes, offset, length());
    return ((versionstamp.getLong() << PLACE_BITS | versionstamp.getShort()) << SLOT_BITS)
        | versionstamp.getShort();
  }

  @Override
  public byte[] encode(long versionstamp) {
    if (versionstamp < 0) {
      throw new IllegalArgumentException("the versionstamp " + versionstamp + " is negative");
    }
    return ByteBuffer.allocate(length())
        .putLong(versionstamp >>> (PLACE_BITS + SLOT_BITS))
        .putShort((short) ((versionstamp >>> SLOT_BITS) % (1 << PLACE_BITS)))
        .putShort((short) (versionstamp % (1 << SLOT_BITS)))
        .array();
  }
}
