package io.signalbox.server;

import io.signalbox.contract.ForwardingStore;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Store;
import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * FoundationDB's storage server: it answers so many queries a second, in one line of any length.
 */
final class DearReads {
  private final Simulation simulation;
  private final long nanosAQuery;
  private long busyUntilNanos;

  /** If not, the servers hold nothing back. */
  boolean isKnown = true;

  /** What a query takes beyond a fresh version's trip, while it keeps nobody else waiting. */
  Function<Query, Duration> delay = _ -> Duration.ZERO;

  Duration trip;
  LongSummaryStatistics waitsMillis = new LongSummaryStatistics();
  Duration longestWait = Duration.ZERO;

  DearReads(Simulation simulation, int queriesASecond, Duration trip) {
    this.simulation = simulation;
    this.nanosAQuery = 1_000_000_000 / queriesASecond;
    this.trip = trip;
  }

  Store handle(Loop loop, Store store) {
    return new ForwardingStore(store) {
      @Override
      public boolean hasDearReads() {
        return isKnown;
      }

      @Override
      public void freshVersion(Consumer<OptionalLong> done) {
        loop.schedule(trip, () -> super.freshVersion(done));
      }

      @Override
      public void read(long version, List<Query> asked, Consumer<ReadResult> done) {
        Duration slowest = asked.stream().map(delay).max(Duration::compareTo).orElse(Duration.ZERO);
        loop.schedule(
            enter(asked.size()).plus(trip).plus(slowest), () -> super.read(version, asked, done));
      }
    };
  }

  private Duration enter(int count) {
    busyUntilNanos = Math.max(busyUntilNanos, simulation.nowNanos()) + count * nanosAQuery;
    Duration wait = Duration.ofNanos(busyUntilNanos - simulation.nowNanos());
    longestWait = wait.compareTo(longestWait) > 0 ? wait : longestWait;
    waitsMillis.accept(wait.toMillis());
    return wait;
  }
}
