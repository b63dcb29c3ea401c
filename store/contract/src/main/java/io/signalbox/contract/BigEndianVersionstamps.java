package io.signalbox.contract;

import java.nio.ByteBuffer;

/** The plainest format: a versionstamp is the eight bytes of its number, the highest first. */
public record BigEndianVersionstamps(int maxSlots) implements VersionstampFormat {
  @Override
  public int length() {
    return Long.BYTES;
  }

  @Override
  public long decode(byte[] bytes, int offset) {
    return ByteBuffer.wrap(bytes).getLong(offset);
  }

  @Override
  public byte[] encode(long versionstamp) {
    return ByteBuffer.allocate(Long.BYTES).putLong(versionstamp).array();
  }
}
