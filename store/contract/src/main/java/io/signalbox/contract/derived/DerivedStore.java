package io.signalbox.contract.derived;

import io.signalbox.contract.CountResult;
import io.signalbox.contract.Key;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Store;
import io.signalbox.contract.Tail;
import io.signalbox.contract.Transaction;
import io.signalbox.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A handle on a store that has versions, reads, plain commits and key watches, and nothing more. It
 * derives the rest of the contract from those, at the price of further trips: counts from {@link
 * CountRecords}, tails by {@linkplain PollingTail polling}, and dependent commits by waiting.
 */
public abstract class DerivedStore implements Store {
  private final Loop loop;
  private final CountRecords countRecords;
  private final List<PollingTail> tails = new ArrayList<>();

  /** The handle, on another loop, whose tails serve this one's caller. */
  private final @Nullable DerivedStore tailing;

  protected DerivedStore(Loop loop) {
    this(loop, null);
  }

  @SuppressWarnings("this-escape") // CountRecords makes no call until it is called itself.
  protected DerivedStore(Loop loop, @Nullable DerivedStore tailing) {
    this.tailing = tailing;
    this.loop = loop;
    this.countRecords = new CountRecords(loop, this);
  }

  /** As {@link #commit}, for a transaction that has no counts and whose slots fit. */
  protected abstract void commitPlain(Transaction transaction, Consumer<Outcome> done);

  @Override
  public final void readFresh(List<Query> queries, Consumer<ReadResult> done) {
    freshVersion(
        fresh ->
            fresh.ifPresentOrElse(
                version -> {
                  prefetchTails(version);
                  read(version, queries, done);
                },
                () -> done.accept(ReadResult.Failed.UNAVAILABLE)));
  }

  @Override
  public final Pending commit(Transaction transaction, Consumer<Outcome> done) {
    Attempt attempt = new Attempt(transaction, done);
    attempt.send();
    return attempt;
  }

  @Override
  public final Pending commitAfter(
      Pending earlier, Transaction transaction, Consumer<Outcome> done) {
    if (!(earlier instanceof Attempt predecessor) || predecessor.handle() != this) {
      throw new IllegalArgumentException("a commit can only follow one of the same handle");
    }
    Attempt attempt = new Attempt(transaction, done);
    predecessor.precede(attempt);
    return attempt;
  }

  @Override
  public final void counted(
      Key key, long readVersion, long firstVersionstamp, Consumer<CountResult> done) {
    countRecords.counted(key, readVersion, firstVersionstamp, done);
  }

  @Override
  public final Tail tail(List<Tail.Log> logs, long afterVersion, Tail.Listener listener) {
    tails.removeIf(PollingTail::isClosed);
    tails.add(PollingTail.start(loop, this, logs, afterVersion, listener));
    return tails.getLast();
  }

  /**
   * For a version that the caller will learn only after one more read. It is likely to want its
   * tails to get there, and they can do so during that read.
   */
  private void prefetchTails(long version) {
    tails.forEach(tail -> tail.want(version));
    if (tailing instanceof DerivedStore other) {
      other.loop.execute(() -> other.prefetchTails(version));
    }
  }

  /** One commit, and those that wait to hear how it ended. */
  private final class Attempt implements Pending {
    private final Transaction transaction;
    private final Consumer<Outcome> done;
    private final List<Attempt> dependents = new ArrayList<>(0);
    private boolean ended;
    private boolean committed;

    Attempt(Transaction transaction, Consumer<Outcome> done) {
      if (transaction.slots() > versionstamps().maxSlots()) {
        throw new IllegalArgumentException(
            transaction.slots() + " slots; the limit is " + versionstamps().maxSlots());
      }
      this.transaction = transaction;
      this.done = done;
    }

    DerivedStore handle() {
      return DerivedStore.this;
    }

    void send() {
      countRecords
          .toPlain(transaction)
          .ifPresentOrElse(
              plain -> commitPlain(plain, this::end), () -> abort(Outcome.Aborted.TOO_LARGE));
    }

    void precede(Attempt dependent) {
      if (!ended) {
        dependents.add(dependent);
      } else if (committed) {
        dependent.send();
      } else {
        dependent.abort(Outcome.Aborted.PREDECESSOR_FAILED);
      }
    }

    private void abort(Outcome.Aborted reason) {
      loop.execute(() -> end(reason));
    }

    /** Dependents need not wait for the sums of this one's counts. */
    private void end(Outcome outcome) {
      ended = true;
      committed = outcome instanceof Outcome.Committed;
      dependents.forEach(this::precede);
      dependents.clear();
      if (outcome instanceof Outcome.Committed plain) {
        if (transaction.hasCounts()) {
          prefetchTails(plain.version());
        }
        countRecords.complete(transaction, plain, done);
      } else {
        done.accept(outcome);
      }
    }
  }
}
