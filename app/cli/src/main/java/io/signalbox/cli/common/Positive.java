package io.signalbox.cli.common;

import picocli.CommandLine;

/** Reads an option that is a count of at least one. */
public final class Positive implements CommandLine.ITypeConverter<Integer> {
  @Override
  public Integer convert(String text) {
    if (!text.matches("[1-9]\\d{0,8}")) {
      throw new CommandLine.TypeConversionException(
          "'" + text + "' is not a whole number from 1 to 999999999");
    }
    return Integer.valueOf(text);
  }
}
