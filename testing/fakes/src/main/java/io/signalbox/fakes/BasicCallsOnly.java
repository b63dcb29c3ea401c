package io.signalbox.fakes;

import io.signalbox.contract.Key;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.contract.VersionstampFormat;
import io.signalbox.contract.derived.DerivedStore;
import io.signalbox.runtime.Loop;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * A handle that uses only another's basic calls and derives the rest, as the FoundationDB adapter
 * does. Over a model store, it runs that code in virtual time and under faults.
 */
public final class BasicCallsOnly extends DerivedStore {
  private final Store store;

  public BasicCallsOnly(Loop loop, Store store) {
    super(loop);
    this.store = store;
  }

  @Override
  public void freshVersion(Consumer<OptionalLong> done) {
    store.freshVersion(done);
  }

  @Override
  public void skipPast(long versionstamp, Consumer<OptionalLong> done) {
    store.skipPast(versionstamp, done);
  }

  @Override
  public void read(long version, List<Query> queries, Consumer<ReadResult> done) {
    store.read(version, queries, done);
  }

  @Override
  protected void commitPlain(Transaction transaction, Consumer<Outcome> done) {
    store.commit(transaction, done);
  }

  @Override
  public Watch watch(Key key, byte[] value, long version, LongConsumer fired) {
    return store.watch(key, value, version, fired);
  }

  @Override
  public boolean hasDearReads() {
    return store.hasDearReads();
  }

  @Override
  public VersionstampFormat versionstamps() {
    return store.versionstamps();
  }
}
