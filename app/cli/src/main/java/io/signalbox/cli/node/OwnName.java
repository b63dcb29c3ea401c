package io.signalbox.cli.node;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits for a name server, which may learn of a new pod or machine only after that has started. */
final class OwnName {
  /** Name servers commonly remember for 30 or 60 s that they had no answer. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final Duration INTERVAL = Duration.ofMillis(500);

  private OwnName() {}

  static boolean resolves(String host) {
    return !new InetSocketAddress(host, 0).isUnresolved();
  }

  static void await(String host) {
    await(host, () -> resolves(host));
  }

  /** If its patience ends it returns all the same, and whatever needs the name then fails. */
  static void await(String what, BooleanSupplier isKnown) {
    if (isKnown.getAsBoolean()) {
      return;
    }
    System.out.printf("Waiting for up to %d s for %s to resolve%n", PATIENCE.toSeconds(), what);
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < PATIENCE.toNanos() && !isKnown.getAsBoolean()) {
      LockSupport.parkNanos(INTERVAL.toNanos());
    }
  }
}
