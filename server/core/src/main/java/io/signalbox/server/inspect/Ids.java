package io.signalbox.server.inspect;

import io.signalbox.server.schema.Node;
import java.util.Optional;

/** Session ids and zxids as ZooKeeper's tools write them. A number in JSON would lose digits. */
public final class Ids {
  private Ids() {}

  public static String text(long id) {
    return "0x" + Long.toHexString(id);
  }

  /** Takes hexadecimal after "0x", and otherwise decimal, as some clients log them. */
  public static long parse(String text) {
    try {
      return text.startsWith("0x")
          ? Long.parseUnsignedLong(text.substring(2), 16)
          : Long.parseLong(text);
    } catch (NumberFormatException _) {
      throw new InspectionFailure(
          InspectionFailure.Kind.BAD_QUESTION, "'" + text + "' is not a session id, as 0x1f is");
    }
  }

  static Optional<Long> owner(Node node) {
    return Optional.of(node.identity().owner()).filter(owner -> owner != 0);
  }
}
