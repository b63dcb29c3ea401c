package io.signalbox.cli.transfer;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.contract.Limits;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A zxid that an operator gives. */
public final class Zxid implements ITypeConverter<Long> {
  /** Four years' worth on FoundationDB, whose zxids rise the fastest. */
  private static final long ENOUGH_ZXIDS = 1L << 60;

  @Override
  public Long convert(String text) {
    long zxid = Long.decode(text);
    if (zxid < 0) {
      throw new TypeConversionException("it must not be negative");
    }
    return zxid;
  }

  /**
   * The zxid above which data of this one go on, given an {@code --above}. None is ever given back,
   * so that must leave enough of those from which a backup can be restored, or half of them.
   */
  static long above(long zxid, long above) {
    if (above > highestAbove(zxid)) {
      throw new CommandFailure("--above must be at most 0x%x".formatted(highestAbove(zxid)));
    }
    return Math.max(zxid, above);
  }

  static long highestAbove(long zxid) {
    long left = Math.max(0, Limits.MAX_SKIPPED_VERSIONSTAMP - zxid);
    return zxid + Math.max(left / 2, left - ENOUGH_ZXIDS);
  }
}
