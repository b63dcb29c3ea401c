package io.signalbox.server.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.signalbox.server.schema.ExpiryIndex.LastTick;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * What the {@link AgreedWallClock} would show, had it not jumped ahead in the last few seconds. It
 * counts only moments at which every live server has just told its wall clock.
 */
final class SteadyWallClock {
  /** Long enough to notice a load's end. A clock that is behind meanwhile makes nodes late. */
  private static final Duration MEMORY = Duration.ofSeconds(4);

  /** By how much so many servers' agreed clock led the monotonic one. */
  private record Sample(long nanos, long leadMillis, int servers) {}

  private final AgreedWallClock agreed;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long lastNanos;
  private long lastVersion = Long.MAX_VALUE;

  SteadyWallClock(AgreedWallClock agreed) {
    this.agreed = agreed;
  }

  /** Takes the ticks that the agreed clock has just taken, about once a second. */
  void onTicks(long version, List<LastTick> others, long nowNanos) {
    samples.removeIf(sample -> nowNanos - sample.nanos > MEMORY.toNanos());
    // After a start or an outage, ticks from long ago still pass for those of live servers.
    boolean wasOut = nowNanos - lastNanos > StoreClock.MAX_SLOW_STEP.toNanos();
    if (others.stream()
        .allMatch(
            it -> !wasOut && it.versionstamp() > lastVersion && it.wallMillis().isPresent())) {
      long leadMillis = agreed.millis() - NANOSECONDS.toMillis(nowNanos);
      samples.add(new Sample(nowNanos, leadMillis, others.size() + 1));
    }
    lastNanos = nowNanos;
    lastVersion = version;
  }

  /** How many servers it goes by, or zero if it has not heard them all lately. */
  int servers() {
    return samples.isEmpty() ? 0 : samples.getLast().servers;
  }

  long millis(long nowNanos) {
    return samples.stream()
        .mapToLong(sample -> NANOSECONDS.toMillis(nowNanos) + sample.leadMillis)
        .min()
        .orElseGet(agreed::millis);
  }
}
