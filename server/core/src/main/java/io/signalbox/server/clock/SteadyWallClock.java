package io.signalbox.server.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.signalbox.server.schema.ExpiryIndex.LastTick;
import java.time.Duration;
import java.util.List;

/**
 * What the {@link AgreedWallClock} would show, had it not jumped ahead in the last minute or two.
 */
final class SteadyWallClock {
  private static final Duration PERIOD = Duration.ofMinutes(1);
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final long NO_SAMPLE = Long.MAX_VALUE;

  private final AgreedWallClock agreed;

  /** The least by which it has led the monotonic clock, in this period and in the one before. */
  private long leadMillis = NO_SAMPLE;

  private long earlierLeadMillis = NO_SAMPLE;
  private long periodStartNanos;
  private long sampledNanos;
  private long sampledVersion = Long.MAX_VALUE;

  SteadyWallClock(AgreedWallClock agreed, long nowNanos) {
    this.agreed = agreed;
    periodStartNanos = nowNanos;
    sampledNanos = nowNanos - SAMPLE_INTERVAL.toNanos();
  }

  /** Takes the ticks that the agreed clock has just taken. */
  void onTicks(long version, List<LastTick> others, long nowNanos) {
    long sinceNanos = nowNanos - sampledNanos;
    if (sinceNanos < SAMPLE_INTERVAL.toNanos()) {
      return;
    }
    // After a start or an outage, ticks from long ago still pass for those of live servers.
    boolean wasOut = sinceNanos > StoreClock.MAX_SLOW_STEP.toNanos();
    if (others.stream().allMatch(tick -> !wasOut && tick.versionstamp() > sampledVersion)) {
      sample(nowNanos);
    }
    sampledNanos = nowNanos;
    sampledVersion = version;
  }

  private void sample(long nowNanos) {
    if (nowNanos - periodStartNanos >= PERIOD.toNanos()) {
      periodStartNanos = nowNanos;
      earlierLeadMillis = leadMillis;
      leadMillis = NO_SAMPLE;
    }
    leadMillis = Math.min(leadMillis, agreed.millis() - NANOSECONDS.toMillis(nowNanos));
  }

  long millis(long nowNanos) {
    return leadMillis == NO_SAMPLE
        ? agreed.millis()
        : NANOSECONDS.toMillis(nowNanos) + Math.min(leadMillis, earlierLeadMillis);
  }
}
