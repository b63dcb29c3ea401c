package io.signalbox.store;

import io.signalbox.contract.Key;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.StampFormat;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.store.client.CommitCall;
import io.signalbox.store.client.Dispatcher;
import io.signalbox.store.client.FreshCall;
import io.signalbox.store.client.ReadCall;
import io.signalbox.store.client.WatchCall;
import io.signalbox.store.protocol.Rounds;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The built-in store as one loop sees it. It connects to every node when first used, sends the
 * calls of one turn together, and moves them to another node when theirs fails or lags. It sends a
 * transaction a second time only if a node has said that the first had no effect.
 */
public final class StoreClient implements Store, AutoCloseable {
  private final Loop loop;
  private final Dispatcher dispatcher;
  private FreshCall fresh;

  /** May be called on any thread. The addresses are all of the cluster's, in their order. */
  public StoreClient(Loop loop, Network network, String cluster, List<Address> nodes) {
    this.loop = loop;
    this.dispatcher = new Dispatcher(loop, network, cluster, nodes);
  }

  @Override
  public void freshVersion(Consumer<OptionalLong> done) {
    if (fresh == null || !fresh.tryJoin(done)) {
      fresh = new FreshCall(done);
      dispatcher.submit(fresh);
    }
  }

  @Override
  public void skipPast(long stamp, Consumer<OptionalLong> done) {
    if (stamp > Limits.MAX_SKIPPED_STAMP) {
      throw new IllegalArgumentException("the stamp " + stamp + " is too high to skip past");
    }
    dispatcher.submit(new FreshCall(stamp, done));
  }

  @Override
  public void read(long version, List<Query> queries, Consumer<ReadResult> done) {
    if (queries.isEmpty()) {
      loop.execute(() -> done.accept(new ReadResult.Found(List.of())));
    } else {
      ReadCall.submitAll(dispatcher, version, queries, done);
    }
  }

  @Override
  public void commit(Transaction transaction, Consumer<Outcome> done) {
    if (transaction.slots() > stamps().maxSlots()) {
      throw new IllegalArgumentException(
          transaction.slots() + " slots; the limit is " + stamps().maxSlots());
    }
    dispatcher.submit(new CommitCall(transaction, done));
  }

  @Override
  public Watch watch(Key key, byte[] value, long version, LongConsumer fired) {
    if (key.length() > Limits.MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "a key of " + key.length() + " bytes; the limit is " + Limits.MAX_KEY_BYTES);
    }
    WatchCall call = new WatchCall(key, value, version, fired);
    dispatcher.submit(call);
    return () -> dispatcher.cancel(call);
  }

  @Override
  public StampFormat stamps() {
    return Rounds.STAMPS;
  }

  /** Closes the links. Calls that are under way never complete. Only on the client's loop. */
  @Override
  public void close() {
    dispatcher.close();
  }
}
