package io.signalbox.simulator;

import io.signalbox.contract.Key;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.StampFormat;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Counts the bad news that one loop gets from its store, and can hold its calls back. */
record TappedStore(
    Store store,
    Loop loop,
    Supplier<Duration> commitHolds,
    Supplier<Duration> readHolds,
    Counters counters)
    implements Store {
  @Override
  public void freshVersion(Consumer<OptionalLong> done) {
    store.freshVersion(
        version -> {
          if (version.isEmpty()) {
            counters.count("contract: no fresh version");
          }
          done.accept(version);
        });
  }

  @Override
  public void skipPast(long stamp, Consumer<OptionalLong> done) {
    store.skipPast(stamp, done);
  }

  @Override
  public void read(long version, List<Query> queries, Consumer<ReadResult> done) {
    after(readHolds.get(), () -> send(version, queries, done));
  }

  private void send(long version, List<Query> queries, Consumer<ReadResult> done) {
    store.read(
        version,
        queries,
        result -> {
          if (result instanceof ReadResult.Failed failure) {
            counters.count("contract: read " + failure);
          }
          done.accept(result);
        });
  }

  @Override
  public void commit(Transaction transaction, Consumer<Outcome> done) {
    after(transaction.isBlind() ? Duration.ZERO : commitHolds.get(), () -> send(transaction, done));
  }

  private void after(Duration hold, Runnable call) {
    if (hold.isZero()) {
      call.run();
    } else {
      loop.schedule(hold, call);
    }
  }

  private void send(Transaction transaction, Consumer<Outcome> done) {
    store.commit(
        transaction,
        outcome -> {
          if (outcome instanceof Outcome.Aborted reason) {
            counters.count("contract: commit " + reason);
          } else if (outcome instanceof Outcome.Unknown) {
            counters.count("contract: commit UNKNOWN");
          }
          done.accept(outcome);
        });
  }

  @Override
  public Watch watch(Key key, byte[] value, long version, LongConsumer fired) {
    return store.watch(key, value, version, fired);
  }

  @Override
  public StampFormat stamps() {
    return store.stamps();
  }
}
