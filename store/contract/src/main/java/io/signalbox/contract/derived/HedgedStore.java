package io.signalbox.contract.derived;

import io.signalbox.contract.ForwardingStore;
import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A handle for work that has a deadline. Such work makes several calls in a row, and would start
 * again at each failure. So for a while after one, its calls are {@linkplain Hedging hedged}.
 */
public final class HedgedStore extends ForwardingStore {
  /** A larger transaction is too dear to copy. */
  private static final int MAX_MUTATIONS = 500;

  private final Hedging reads;
  private final Hedging commits;

  /**
   * @param maxCopies how many may be under way while few calls fail. No budget counts their answers
   */
  public HedgedStore(Loop loop, Store store, int maxCopies) {
    super(store);
    this.reads = new Hedging(loop, maxCopies);
    this.commits = new Hedging(loop, maxCopies);
  }

  /** Whether so many reads fail at random that the store is as good as out. */
  public boolean failsTooOften() {
    return reads.failsTooOften();
  }

  @Override
  public void freshVersion(Consumer<OptionalLong> done) {
    ask(store::freshVersion, OptionalLong::isEmpty, done);
  }

  @Override
  public void read(long version, List<Query> queries, Consumer<ReadResult> done) {
    ask(
        answer -> store.read(version, queries, answer),
        ReadResult.Failed.UNAVAILABLE::equals,
        done);
  }

  @Override
  public void readFresh(List<Query> queries, Consumer<ReadResult> done) {
    ask(answer -> store.readFresh(queries, answer), ReadResult.Failed.UNAVAILABLE::equals, done);
  }

  private <R> void ask(Consumer<Consumer<R>> attempt, Predicate<R> isFailure, Consumer<R> done) {
    var read = reads.call(attempt, isFailure, done);
    if (reads.isWary()) {
      read.hedge(1);
    }
  }

  /** Only a transaction that conflicts with itself is copied, so that it commits at most once. */
  @Override
  public Pending commit(Transaction transaction, Consumer<Outcome> done) {
    Copies copies = new Copies(transaction, done);
    var commit =
        commits.call(copies::send, HedgedStore::isFailure, _ -> copies.awaitsOutcome = true);
    if (commits.isWary() && abortsItsCopies(transaction)) {
      commit.hedge(1);
    }
    return copies.sent.getFirst();
  }

  /** Whether another attempt at the very same transaction may fare better. */
  public static boolean isFailure(Outcome outcome) {
    return outcome instanceof Outcome.Unknown || outcome == Outcome.Aborted.REFUSED;
  }

  private static boolean abortsItsCopies(Transaction transaction) {
    if (transaction.mutations().size() > MAX_MUTATIONS) {
      return false;
    }
    Set<Key> read = Set.copyOf(transaction.readKeys());
    return transaction.mutations().stream()
        .filter(
            it ->
                it instanceof Mutation.Set
                    || it instanceof Mutation.Clear
                    || it instanceof Mutation.SetVersionstampedValue)
        .map(Mutation::leastKey)
        .anyMatch(
            key ->
                read.contains(key)
                    || transaction.readRanges().stream().anyMatch(it -> it.contains(key)));
  }

  /** One may be aborted by another whose outcome is late or lost, so only all of them tell. */
  private final class Copies {
    private final Transaction transaction;
    private final Consumer<Outcome> done;
    private final List<Pending> sent = new ArrayList<>(1);
    private Outcome outcome = Outcome.Aborted.REFUSED;
    private int answered;

    /** Whether no more will be sent, and the caller has yet to be told. */
    private boolean awaitsOutcome;

    Copies(Transaction transaction, Consumer<Outcome> done) {
      this.transaction = transaction;
      this.done = done;
    }

    void send(Consumer<Outcome> answer) {
      sent.add(
          store.commit(
              transaction,
              own -> {
                answered++;
                outcome = weight(own) > weight(outcome) ? own : outcome;
                answer.accept(own);
                if (awaitsOutcome
                    && (outcome instanceof Outcome.Committed || answered == sent.size())) {
                  awaitsOutcome = false;
                  done.accept(outcome);
                }
              }));
    }

    private static int weight(Outcome outcome) {
      return switch (outcome) {
        case Outcome.Committed _ -> 3;
        case Outcome.Unknown _ -> 2;
        case Outcome.Aborted aborted -> aborted == Outcome.Aborted.REFUSED ? 0 : 1;
      };
    }
  }
}
