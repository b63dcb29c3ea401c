package io.signalbox.cli.node;

import java.time.Duration;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Which of a node's threads go first when they share a core: the one with the shorter time slice. A
 * request passes a dozen relays, each of which has little to do for it.
 */
final class TimeSlices {
  private static final Pattern RELAYS =
      Pattern.compile("store-(main|front|sync).*|to-store-.*|owner-.*|timekeeper");

  /** Each turn of these is long. */
  private static final Pattern WORKERS = Pattern.compile("(server|store-shard)-\\d+");

  /** Every request passes one of each. */
  private static final Pattern POLLERS = Pattern.compile("store-main|to-store-.*|server-\\d+");

  private static final Duration OF_A_RELAY = Duration.ofNanos(100_000);
  private static final Duration OF_A_WORKER = Duration.ofNanos(500_000);

  private TimeSlices() {}

  /** Whether the loop may poll before it sleeps, while there are cores to spare. */
  static boolean mayPoll(String loop) {
    return POLLERS.matcher(loop).matches();
  }

  /** Empty for a thread that keeps the kernel's own, which is longer than these. */
  static Optional<Duration> of(String thread) {
    if (RELAYS.matcher(thread).matches()) {
      return Optional.of(OF_A_RELAY);
    }
    return WORKERS.matcher(thread).matches() ? Optional.of(OF_A_WORKER) : Optional.empty();
  }
}
