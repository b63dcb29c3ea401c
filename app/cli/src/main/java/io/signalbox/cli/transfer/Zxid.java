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
    if (!text.matches("[0-9]|0[xX]0*[0-7]?\\p{XDigit}{1,15}")) {
      throw new TypeConversionException(
          ("'%s' is not a zxid in hexadecimal with 0x, as 0x100000002 is. Without 0x, digits could"
                  + " be decimal, or hexadecimal as in the name of a log")
              .formatted(text));
    }
    return Long.decode(text);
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
