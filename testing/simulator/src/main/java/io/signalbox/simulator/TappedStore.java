package io.signalbox.simulator;

import io.signalbox.contract.ForwardingStore;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Store;
import io.signalbox.contract.Tail;
import io.signalbox.contract.Transaction;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Counts the bad news that one loop gets from its store, and can hold its calls back. */
final class TappedStore extends ForwardingStore {
  private final Loop loop;
  private final Supplier<Duration> commitHolds;
  private final Supplier<Duration> readHolds;
  private final Counters counters;

  TappedStore(
      Store store,
      Loop loop,
      Supplier<Duration> commitHolds,
      Supplier<Duration> readHolds,
      Counters counters) {
    super(store);
    this.loop = loop;
    this.commitHolds = commitHolds;
    this.readHolds = readHolds;
    this.counters = counters;
  }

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
  public void read(long version, List<Query> queries, Consumer<ReadResult> done) {
    after(readHolds.get(), () -> store.read(version, queries, countingFailures(done)));
  }

  @Override
  public void readFresh(List<Query> queries, Consumer<ReadResult> done) {
    after(readHolds.get(), () -> store.readFresh(queries, countingFailures(done)));
  }

  @Override
  public Pending commit(Transaction transaction, Consumer<Outcome> done) {
    HeldCommit held = new HeldCommit();
    after(holdOf(transaction), () -> held.sentAs(store.commit(transaction, countingAborts(done))));
    return held;
  }

  @Override
  public Pending commitAfter(Pending earlier, Transaction transaction, Consumer<Outcome> done) {
    HeldCommit held = new HeldCommit();
    Consumer<Pending> send =
        sent -> held.sentAs(store.commitAfter(sent, transaction, countingAborts(done)));
    after(holdOf(transaction), () -> ((HeldCommit) earlier).whenSent(send));
    return held;
  }

  @Override
  public Tail tail(List<Tail.Log> logs, long afterVersion, Tail.Listener listener) {
    return new HeldTail(loop, readHolds, listener).following(store, logs, afterVersion);
  }

  private Duration holdOf(Transaction transaction) {
    return transaction.isBlind() ? Duration.ZERO : commitHolds.get();
  }

  private void after(Duration hold, Runnable call) {
    if (hold.isZero()) {
      call.run();
    } else {
      loop.schedule(hold, call);
    }
  }

  private Consumer<ReadResult> countingFailures(Consumer<ReadResult> done) {
    return result -> {
      if (result instanceof ReadResult.Failed failure) {
        counters.count("contract: read " + failure);
      }
      done.accept(result);
    };
  }

  private Consumer<Outcome> countingAborts(Consumer<Outcome> done) {
    return outcome -> {
      if (outcome instanceof Outcome.Aborted reason) {
        counters.count("contract: commit " + reason);
      } else if (outcome instanceof Outcome.Unknown) {
        counters.count("contract: commit UNKNOWN");
      }
      done.accept(outcome);
    };
  }

  /** A commit that may not have been passed on yet. Those that follow it wait until it has. */
  private static final class HeldCommit implements Pending {
    private final List<Consumer<Pending>> dependents = new ArrayList<>(0);
    private Pending sent;

    void sentAs(Pending pending) {
      sent = pending;
      dependents.forEach(dependent -> dependent.accept(pending));
      dependents.clear();
    }

    void whenSent(Consumer<Pending> dependent) {
      if (sent == null) {
        dependents.add(dependent);
      } else {
        dependent.accept(sent);
      }
    }
  }
}
