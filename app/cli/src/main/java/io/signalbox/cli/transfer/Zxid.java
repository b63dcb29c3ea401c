package io.signalbox.cli.transfer;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.contract.Limits;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A zxid that an operator gives. */
public final class Zxid implements ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    long zxid = Long.decode(text);
    if (zxid < 0) {
      throw new TypeConversionException("it must not be negative");
    }
    return zxid;
  }

  /**
   * The zxid above which data of this one go on, given an {@code --above}. That may take only half
   * of the zxids from which a backup can still be restored, since none is ever given back.
   */
  public static long above(long zxid, long above) {
    long highest = zxid + Math.max(0, Limits.MAX_SKIPPED_VERSIONSTAMP - zxid) / 2;
    if (above > highest) {
      throw new CommandFailure("--above must be at most 0x%x".formatted(highest));
    }
    return Math.max(zxid, above);
  }
}
