package io.signalbox.server.schema.nodes;

import io.signalbox.server.schema.keys.Paths;

/** The two parts of a path that {@linkplain Paths#looksNumbered looks numbered}. */
public record SequentialName(String prefix, long number) {
  public static SequentialName of(String path) {
    int start = path.length() - Paths.SUFFIX_DIGITS;
    return new SequentialName(path.substring(0, start), Long.parseLong(path.substring(start)));
  }

  /**
   * Whether a parent with this next name can have given the path out. Ten digits that its counter
   * has not reached are something else, such as a time or an id.
   */
  public static boolean isBelow(String path, long nextName) {
    return Paths.looksNumbered(path) && of(path).number < nextName;
  }

  /** The path with the same prefix. */
  public String withNumber(long other) {
    return Paths.numbered(prefix, other);
  }
}
