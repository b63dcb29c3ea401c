package io.signalbox.contract;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes every call on to another store, so that a wrapper overrides only those that it changes.
 */
public abstract class ForwardingStore implements Store {
  protected final Store store;

  protected ForwardingStore(Store store) {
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
  public void readFresh(List<Query> queries, Consumer<ReadResult> done) {
    store.readFresh(queries, done);
  }

  @Override
  public Pending commit(Transaction transaction, Consumer<Outcome> done) {
    return store.commit(transaction, done);
  }

  @Override
  public Pending commitAfter(Pending earlier, Transaction transaction, Consumer<Outcome> done) {
    return store.commitAfter(earlier, transaction, done);
  }

  @Override
  public void counted(
      Key key, long readVersion, long firstVersionstamp, Consumer<CountResult> done) {
    store.counted(key, readVersion, firstVersionstamp, done);
  }

  @Override
  public Tail tail(List<Tail.Log> logs, long afterVersion, Tail.Listener listener) {
    return store.tail(logs, afterVersion, listener);
  }

  @Override
  public Watch watch(Key key, byte @Nullable [] value, long version, LongConsumer fired) {
    return store.watch(key, value, version, fired);
  }

  @Override
  public boolean overlapsDependentCommits() {
    return store.overlapsDependentCommits();
  }

  @Override
  public boolean needsSignals() {
    return store.needsSignals();
  }

  @Override
  public VersionstampFormat versionstamps() {
    return store.versionstamps();
  }

  @Override
  public boolean hasDearReads() {
    return store.hasDearReads();
  }

  @Override
  public boolean hasUnreadableKeys() {
    return store.hasUnreadableKeys();
  }
}
