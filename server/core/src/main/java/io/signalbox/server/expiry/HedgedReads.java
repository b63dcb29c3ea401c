package io.signalbox.server.expiry;

import io.signalbox.contract.ForwardingStore;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import io.signalbox.server.clock.Hedging;
import java.util.List;
import java.util.function.Consumer;

/**
 * The {@link Timekeeper}'s handle on the store. A tick or a cleanup makes several reads in a row,
 * and would start again at each failure. So for a while after one, reads are {@linkplain Hedging
 * hedged}.
 */
public final class HedgedReads extends ForwardingStore {
  /** Past this a handshake, whose reads are not hedged, may not get through in time. */
  private static final double MAX_FAILURE_RATE = 0.42;

  /** No budget counts their answers. */
  private static final int MAX_COPIES_UNDER_WAY = 32;

  private final Hedging hedging;

  public HedgedReads(Loop loop, Store store) {
    super(store);
    this.hedging = new Hedging(loop, MAX_COPIES_UNDER_WAY);
  }

  /** Whether so many reads fail at random that the store is as good as out for a client. */
  boolean failTooOften() {
    return hedging.failureRate() > MAX_FAILURE_RATE;
  }

  @Override
  public void read(long version, List<Query> queries, Consumer<ReadResult> done) {
    call(answer -> store.read(version, queries, answer), done);
  }

  @Override
  public void readFresh(List<Query> queries, Consumer<ReadResult> done) {
    call(answer -> store.readFresh(queries, answer), done);
  }

  private void call(Consumer<Consumer<ReadResult>> attempt, Consumer<ReadResult> done) {
    var read = hedging.call(attempt, result -> result == ReadResult.Failed.UNAVAILABLE, done);
    if (hedging.isWary()) {
      read.hedge(1);
    }
  }
}
