package io.signalbox.server.slow;

import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * When this server's ticks have lately failed to come. A tick waits for no client and no contended
 * znode, so a request that stood still meanwhile did so for the tick's reason. A timer tells
 * whether that lay in this process. It fires only if a tick is late.
 */
final class Stalls {
  /** Ticks come ten times a second. */
  private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();

  private static final Duration PATIENCE = Duration.ofMillis(150);
  private static final long MIN_NANOS = Duration.ofMillis(50).toNanos();
  private static final int MAX_KEPT = 128;

  private record Stall(long fromNanos, long toNanos) {
    long within(Stopwatch times) {
      long length = times.totalNanos();
      return Math.clamp(toNanos - times.beganNanos(), 0, length)
          - Math.clamp(fromNanos - times.beganNanos(), 0, length);
    }
  }

  private final Loop loop;
  private final Deque<Stall> ofStore = new ArrayDeque<>();
  private final Deque<Stall> ofProcess = new ArrayDeque<>();
  private long tickNanos;
  private long awakeNanos;
  private Loop.Timer timer;

  Stalls(Loop loop) {
    this.loop = loop;
    this.tickNanos = loop.nowNanos();
    this.awakeNanos = tickNanos;
    this.timer = loop.schedule(PATIENCE, this::noteAwake);
  }

  void noteTick() {
    timer.cancel();
    noteAwake();
    keep(ofStore, tickNanos, TICK_NANOS);
    tickNanos = awakeNanos;
  }

  private void noteAwake() {
    long beforeNanos = awakeNanos;
    awakeNanos = loop.nowNanos();
    keep(ofProcess, beforeNanos, PATIENCE.toNanos());
    timer = loop.schedule(PATIENCE, this::noteAwake);
  }

  /** It may have begun at any moment of the wait that is usual. */
  private void keep(Deque<Stall> stalls, long sinceNanos, long usualNanos) {
    if (awakeNanos - sinceNanos >= usualNanos + MIN_NANOS) {
      stalls.add(new Stall(sinceNanos + TICK_NANOS / 2, awakeNanos));
    }
    if (stalls.size() > MAX_KEPT) {
      stalls.remove();
    }
  }

  /** For how much of a request's time this process stood still. */
  long pausedNanos(Stopwatch times) {
    return ofProcess.stream().mapToLong(it -> it.within(times)).sum();
  }

  /** The longest stretch of it in which no tick committed. */
  long stalledNanos(Stopwatch times) {
    long now = new Stall(tickNanos + TICK_NANOS, loop.nowNanos()).within(times);
    return Math.max(now, ofStore.stream().mapToLong(it -> it.within(times)).max().orElse(0));
  }
}
