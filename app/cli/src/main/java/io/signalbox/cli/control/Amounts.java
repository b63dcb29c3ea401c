package io.signalbox.cli.control;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads the bound of a limit as people type it: 1500, 1,500, 2k, or for bytes 10MB or 4 KiB. */
class Amounts implements ITypeConverter<Long> {
  private static final Pattern AMOUNT =
      Pattern.compile("(\\d{1,3}(?:[,_]\\d{3})+|\\d+(?:\\.\\d+)?) ?([kmg]?)(i?b)?(?:/s)?");
  private static final long MAX = 1_000_000_000_000L;

  /** One that also takes a unit of bytes. */
  static final class OfBytes extends Amounts {}

  @Override
  public Long convert(String typed) {
    Matcher parts = AMOUNT.matcher(typed.strip().toLowerCase(Locale.ROOT));
    if (parts.matches() && (parts.group(3) == null || this instanceof OfBytes)) {
      int power = parts.group(2).isEmpty() ? 0 : 1 + "kmg".indexOf(parts.group(2));
      BigDecimal unit = BigDecimal.valueOf("ib".equals(parts.group(3)) ? 1024 : 1000).pow(power);
      BigDecimal amount = new BigDecimal(parts.group(1).replaceAll("[,_]", "")).multiply(unit);
      // 1.000 may be meant as a thousand.
      boolean isWhole = power > 0 ? amount.stripTrailingZeros().scale() <= 0 : amount.scale() == 0;
      if (isWhole && amount.signum() > 0 && amount.compareTo(BigDecimal.valueOf(MAX)) <= 0) {
        return amount.longValue();
      }
    }
    throw new TypeConversionException(
        "'" + typed + "' is no whole number from 1 to 1000G, such as 500 or 2k");
  }
}
