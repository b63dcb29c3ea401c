package io.signalbox.contract;

import java.util.OptionalLong;

/**
 * How a store encodes versionstamps inside keys and values. All have one length, and they sort as
 * bytes in the order of their numbers.
 */
public interface VersionstampFormat {
  /** At most {@link Limits#MAX_VERSIONSTAMP_BYTES}. */
  int length();

  /** The most versionstamps that one transaction may take: at least 32. */
  int maxSlots();

  /** How far they usually move in a second, if they go by time. They may also jump ahead. */
  default OptionalLong perSecond() {
    return OptionalLong.empty();
  }

  /** Reads the versionstamp that starts at the offset. */
  long decode(byte[] bytes, int offset);

  /** Encodes any number from zero up, whether or not a transaction had it. */
  byte[] encode(long versionstamp);
}
