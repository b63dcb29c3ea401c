package io.signalbox.server.quota;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Quotas;
import io.signalbox.server.schema.nodes.Usage;

/** The limits on one subtree, its top node included. Passing a soft one is only logged. */
public record Quota(String path, Usage soft, Usage hard) {
  private static final long UNLIMITED = Long.MAX_VALUE;
  private static final Usage NO_LIMITS = new Usage(UNLIMITED, UNLIMITED);

  /**
   * Reads what ZooKeeper's shell writes, such as {@code count=-1,bytes=9=;countHardLimit=5}. A
   * limit that is negative, missing or unreadable is none.
   */
  static Quota parse(String path, String text) {
    return new Quota(
        path,
        new Usage(limit("count", text), limit("bytes", text)),
        new Usage(limit("countHardLimit", text), limit("byteHardLimit", text)));
  }

  /** As the node {@code zookeeper_limits} sets it. */
  static Quota of(String path, Node limits) {
    return parse(path, limits.exists() ? new String(Quotas.limits(limits), UTF_8) : "");
  }

  /** As ZooKeeper's shell expects it in the node {@code zookeeper_stats}. */
  static String format(Usage usage) {
    return "count=" + Math.max(0, usage.nodes()) + ",bytes=" + Math.max(0, usage.bytes());
  }

  public boolean isHard() {
    return !hard.equals(NO_LIMITS);
  }

  /** Whether a change grows something that has a hard limit. Any other is allowed unseen. */
  public boolean restricts(Usage change) {
    return (change.nodes() > 0 && hard.nodes() != UNLIMITED)
        || (change.bytes() > 0 && hard.bytes() != UNLIMITED);
  }

  public boolean refuses(Usage change, Usage before) {
    Usage after = before.plus(change);
    return (change.nodes() > 0 && after.nodes() > hard.nodes())
        || (change.bytes() > 0 && after.bytes() > hard.bytes());
  }

  public boolean isExceededBy(Usage usage) {
    return usage.nodes() > Math.min(soft.nodes(), hard.nodes())
        || usage.bytes() > Math.min(soft.bytes(), hard.bytes());
  }

  private static long limit(String name, String text) {
    for (String field : text.split("[,;]")) {
      String[] parts = field.strip().split("=");
      if (parts.length == 2 && parts[0].equals(name)) {
        try {
          long limit = Long.parseLong(parts[1]);
          return limit < 0 ? UNLIMITED : limit;
        } catch (NumberFormatException _) {
          return UNLIMITED;
        }
      }
    }
    return UNLIMITED;
  }
}
