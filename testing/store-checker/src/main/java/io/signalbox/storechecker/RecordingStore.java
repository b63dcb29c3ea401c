package io.signalbox.storechecker;

import io.signalbox.contract.CountResult;
import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Row;
import io.signalbox.contract.Store;
import io.signalbox.contract.Tail;
import io.signalbox.contract.Transaction;
import io.signalbox.contract.VersionstampFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A handle that notes every call and answer in a history, and adds a receipt to each commit. */
final class RecordingStore implements Store {
  private final Store store;
  private final History history;
  private final Keyspace keyspace;
  private final int client;
  private boolean insideCall;

  RecordingStore(Store store, History history, Keyspace keyspace, int client) {
    this.store = store;
    this.history = history;
    this.keyspace = keyspace;
    this.client = client;
  }

  @Override
  public void freshVersion(Consumer<OptionalLong> done) {
    record(new Call.Fresh(), done, store::freshVersion);
  }

  @Override
  public void skipPast(long versionstamp, Consumer<OptionalLong> done) {
    record(new Call.Fresh(), done, noted -> store.skipPast(versionstamp, noted));
  }

  @Override
  public void read(long version, List<Query> queries, Consumer<ReadResult> done) {
    record(
        new Call.Read(OptionalLong.of(version), queries),
        done,
        noted -> store.read(version, queries, noted));
  }

  @Override
  public void readFresh(List<Query> queries, Consumer<ReadResult> done) {
    record(
        new Call.Read(OptionalLong.empty(), queries),
        done,
        noted -> store.readFresh(queries, noted));
  }

  @Override
  public Pending commit(Transaction transaction, Consumer<Outcome> done) {
    Recorded commit = new Recorded(history.newCommit(transaction, null));
    record(commit.call, done, noted -> commit.sent = store.commit(withReceipt(commit.call), noted));
    return commit;
  }

  @Override
  public Pending commitAfter(Pending earlier, Transaction transaction, Consumer<Outcome> done) {
    Recorded predecessor = (Recorded) earlier;
    Recorded commit = new Recorded(history.newCommit(transaction, predecessor.call));
    record(
        commit.call,
        done,
        noted ->
            commit.sent = store.commitAfter(predecessor.sent, withReceipt(commit.call), noted));
    return commit;
  }

  @Override
  public void counted(
      Key key, long readVersion, long firstVersionstamp, Consumer<CountResult> done) {
    record(
        new Call.Counted(key, readVersion, firstVersionstamp),
        done,
        noted -> store.counted(key, readVersion, firstVersionstamp, noted));
  }

  @Override
  public Tail tail(List<Tail.Log> logs, long afterVersion, Tail.Listener listener) {
    RecordingTail tail = new RecordingTail(new TailRecord(client, logs, afterVersion), listener);
    history.opened(tail.record);
    call(() -> tail.real = store.tail(logs, afterVersion, tail));
    return tail;
  }

  @Override
  public Watch watch(Key key, byte[] value, long version, LongConsumer fired) {
    Call.Watch call = new Call.Watch(key, version);
    List<Watch> watch = new ArrayList<>(1);
    record(
        call, fired::accept, noted -> watch.add(store.watch(key, value, version, noted::accept)));
    return () -> {
      watch.getFirst().cancel();
      history.cancelled(call);
    };
  }

  @Override
  public VersionstampFormat versionstamps() {
    return store.versionstamps();
  }

  private Transaction withReceipt(Call.Commit call) {
    Transaction asked = call.transaction;
    List<Mutation> mutations = new ArrayList<>(asked.mutations());
    mutations.add(keyspace.receipt(call.number));
    return new Transaction(
        asked.readVersion(),
        asked.readKeys(),
        asked.readRanges(),
        mutations,
        asked.slots(),
        asked.essential(),
        asked.deferrable(),
        asked.lastResort());
  }

  private <A> void record(Call<A> call, Consumer<A> done, Consumer<Consumer<A>> send) {
    history.sent(client, call);
    Consumer<A> noted =
        answer -> {
          history.answered(call, answer, insideCall);
          if (call.answerCount == 1) {
            done.accept(answer);
          }
        };
    call(() -> send.accept(noted));
  }

  private void call(Runnable call) {
    insideCall = true;
    call.run();
    insideCall = false;
  }

  /** A commit under both of its names: the history's and the store's. */
  private static final class Recorded implements Pending {
    final Call.Commit call;
    Pending sent;

    Recorded(Call.Commit call) {
      this.call = call;
    }
  }

  /** Stands between a tail and its listener, in both directions. */
  private final class RecordingTail implements Tail, Tail.Listener {
    final TailRecord record;
    final Tail.Listener listener;
    Tail real;

    RecordingTail(TailRecord record, Tail.Listener listener) {
      this.record = record;
      this.listener = listener;
    }

    @Override
    public void want(long version) {
      history.wanted(record, version);
      call(() -> real.want(version));
    }

    @Override
    public void close() {
      history.closed(record);
      real.close();
    }

    @Override
    public void onEntries(int log, List<Row> entries) {
      history.told(record, new TailRecord.Entries(log, entries), insideCall);
      listener.onEntries(log, entries);
    }

    @Override
    public void onMarkers(int log, List<Row> markers) {
      history.told(record, new TailRecord.Markers(log, markers), insideCall);
      listener.onMarkers(log, markers);
    }

    @Override
    public void onWatermark(long version) {
      history.told(record, new TailRecord.Watermark(version), insideCall);
      listener.onWatermark(version);
    }
  }
}
