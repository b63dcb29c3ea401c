package io.signalbox.server.session;

import io.signalbox.server.schema.ClusterView.Tick;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/** This server's last ticks, which tie the times of one loop to the store's versions. */
final class RecentTicks {
  private static final Duration MEMORY = Duration.ofSeconds(30);

  private final Deque<Tick> ticks = new ArrayDeque<>();

  void add(Tick tick) {
    ticks.add(tick);
    while (tick.sentNanos() - ticks.getFirst().sentNanos() > MEMORY.toNanos()) {
      ticks.remove();
    }
  }

  Optional<Tick> lastSentBy(long nanos) {
    for (Tick tick : ticks.reversed()) {
      if (tick.sentNanos() - nanos <= 0) {
        return Optional.of(tick);
      }
    }
    return Optional.empty();
  }

  Optional<Tick> firstSentFrom(long nanos) {
    Tick first = null;
    for (Tick tick : ticks.reversed()) {
      if (tick.sentNanos() - nanos < 0) {
        break;
      }
      first = tick;
    }
    return Optional.ofNullable(first);
  }
}
