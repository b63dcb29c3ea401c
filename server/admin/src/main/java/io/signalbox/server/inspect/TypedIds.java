package io.signalbox.server.inspect;

import io.signalbox.server.peers.InspectionFailure;

/** Reads a session id or a zxid that an operator has typed. */
public final class TypedIds {
  private TypedIds() {}

  /** Takes hexadecimal after "0x" or if it is long and has a letter, and otherwise decimal. */
  public static long parse(String text) {
    if (text.matches("(?=.*[a-f])[0-9a-f]{12,16}")) {
      return Long.parseUnsignedLong(text, 16);
    }
    try {
      return text.startsWith("0x")
          ? Long.parseUnsignedLong(text.substring(2), 16)
          : Long.parseLong(text);
    } catch (NumberFormatException _) {
      throw new InspectionFailure(
          InspectionFailure.Kind.BAD_QUESTION, "'" + text + "' is not a session id, as 0x1f is");
    }
  }
}
