package io.signalbox.server.expiry;

import io.signalbox.contract.ForwardingStore;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import io.signalbox.server.clock.Ticker;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The {@link Timekeeper}'s handle on the store, which notices reads that hang or fail while ticks
 * succeed. No tick reads a node, and a server can be cut off from just the part of FoundationDB
 * that holds some. Its cleanups are then stuck, though another server's would not be.
 */
public final class StuckReads extends ForwardingStore {
  /** A read is measured against the ticks, so that a store that is slow for all does not count. */
  private static final Duration OVERTAKEN = Duration.ofSeconds(1);

  /** A large cleanup makes some thirty trips in a row, and has three seconds. */
  private static final Duration SLOW = Duration.ofMillis(80);

  /** Each read moves the average by this part of the difference. */
  private static final int SMOOTHING = 8;

  private final Loop loop;

  /** When each read that is under way was sent, the oldest first. */
  private final SequencedMap<Long, Long> sentNanos = new LinkedHashMap<>();

  private long reads;
  private long usualNanos;
  private long lastNanos;
  private boolean hasFailed;
  private long failedNanos;

  public StuckReads(Loop loop, Store store) {
    super(store);
    this.loop = loop;
  }

  @Override
  public void read(long version, List<Query> queries, Consumer<ReadResult> done) {
    // A fresh read is not timed, since it may wait for a disk.
    long fromNanos = loop.nowNanos();
    Consumer<ReadResult> timed =
        _ -> {
          lastNanos = loop.nowNanos() - fromNanos;
          usualNanos += (lastNanos - usualNanos) / SMOOTHING;
        };
    store.read(version, queries, timed.andThen(noted(done)));
  }

  @Override
  public void readFresh(List<Query> queries, Consumer<ReadResult> done) {
    store.readFresh(queries, noted(done));
  }

  /** Whether they end, but too slowly for a large cleanup. The first slow tick shows that. */
  boolean areSlow() {
    return Math.max(usualNanos, lastNanos) > SLOW.toNanos();
  }

  /** Takes each confirmed tick, and tells whether other reads have fared worse. */
  boolean existBeside(Ticker.Confirmed tick) {
    long sinceNanos = tick.sentNanos() - OVERTAKEN.toNanos();
    hasFailed &= !tick.metFailure() && failedNanos - sinceNanos > 0;
    return hasFailed
        || (!sentNanos.isEmpty() && sentNanos.firstEntry().getValue() - sinceNanos < 0);
  }

  private Consumer<ReadResult> noted(Consumer<ReadResult> done) {
    long number = reads++;
    sentNanos.put(number, loop.nowNanos());
    return result -> {
      sentNanos.remove(number);
      if (result == ReadResult.Failed.UNAVAILABLE) {
        hasFailed = true;
        failedNanos = loop.nowNanos();
      }
      done.accept(result);
    };
  }
}
