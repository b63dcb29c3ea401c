package io.signalbox.netty;

import java.security.Security;
import java.time.Duration;

/**
 * How long this process remembers what a host's name stands for. Java's own 30 s would hide a node
 * that has come back at a new address, as each new pod does.
 */
public final class NameCache {
  private static final Duration LIFETIME = Duration.ofSeconds(1);

  /** While the name server is down or slow, the last answer is better than none. */
  private static final Duration STALE_LIFETIME = Duration.ofDays(1);

  private NameCache() {}

  /** Java reads these settings once, so this must come before the process looks up any name. */
  public static void keepBriefly() {
    set("", LIFETIME);
    set("negative.", LIFETIME);
    set("stale.", STALE_LIFETIME);
  }

  /** An operator's choice on the command line stands. */
  private static void set(String kind, Duration duration) {
    Security.setProperty(
        "networkaddress.cache." + kind + "ttl",
        System.getProperty("sun.net.inetaddr." + kind + "ttl", "" + duration.toSeconds()));
  }
}
