package io.signalbox.server.recovery;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Limits;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Page;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Row;
import io.signalbox.contract.Store;
import io.signalbox.runtime.FormatMismatch;
import io.signalbox.runtime.Loop;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.cluster.Losses;
import io.signalbox.server.schema.cluster.Restarts;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.keys.TransactionBuilder;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One transfer's calls to the store, on one loop. It rides out failures for a while, and runs no
 * callback once the transfer has ended. Any callback ends it by throwing {@link TransferFailure}.
 */
public final class TransferAccess {
  /** Outlasts a failover of either store: FoundationDB's takes up to 19 s. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Loop loop;
  private final Store store;
  private final Tables tables;
  private final CompletableFuture<?> outcome;
  private long version;
  private long leastTripNanos = Long.MAX_VALUE;
  private boolean needsOneHistory;

  /** Those of its version. Null unless it needs one history, and has been refreshed. */
  private @Nullable List<Row> markers;

  /** The transfer has ended when the outcome is complete. */
  public TransferAccess(Loop loop, Store store, CompletableFuture<?> outcome) {
    this.loop = loop;
    this.store = store;
    this.tables = Tables.of(store.versionstamps());
    this.outcome = outcome;
  }

  public Tables tables() {
    return tables;
  }

  /** The version at which {@link #look} reads. It rises when it can no longer be read. */
  public long version() {
    return version;
  }

  /** The quickest answer so far, which shows how far away the store is. Ask after a refresh. */
  public long leastTripNanos() {
    return leastTripNanos;
  }

  public long nowNanos() {
    return loop.nowNanos();
  }

  public void later(Duration delay, Runnable task) {
    loop.schedule(delay, () -> guard(task));
  }

  /**
   * Has each refresh fail if the store has lost writes since the last. A process that was paused
   * meanwhile has no other sign of that, once the new history has overtaken the old.
   */
  public void requireOneHistory() {
    needsOneHistory = true;
  }

  /** Moves to a fresh version. */
  public void refresh(Runnable then) {
    new Attempts().refresh(then);
  }

  /** Fails after so long, unless the store has given any answer. */
  public void requireAnswer(Duration patience, Runnable then) {
    Attempts attempts = new Attempts();
    attempts.patience = patience;
    attempts.refresh(then);
  }

  /** Throws {@link TransferFailure} if no store can go on from the zxid. */
  public static void requireRoomAbove(long zxid) {
    if (zxid < 0 || zxid > Limits.MAX_SKIPPED_VERSIONSTAMP) {
      throw new TransferFailure("the zxid 0x%x leaves too little room above it".formatted(zxid));
    }
  }

  public void skipPast(long zxid, Runnable then) {
    new Attempts().skipPast(zxid, then);
  }

  /** Runs a function of a {@link ReadView} until it has no misses, all of it at one version. */
  public <T> void look(Function<ReadView, T> look, Consumer<T> done) {
    new Attempts().look(look, done);
  }

  /** The same at a fresh version of its own, which comes with the first read. */
  public <T> void lookAfresh(Function<ReadView, T> look, Consumer<T> done) {
    new Attempts().lookAfresh(look, done);
  }

  /** Gives a page for each query, at a fresh version of their own. */
  public void read(List<Query> queries, Consumer<List<Page>> done) {
    new Attempts().read(queries, done);
  }

  /**
   * Looks at a fresh version, and commits what follows from that, if anything. After an unknown
   * outcome it does so again. So the decision must be able to tell that it has happened, and must
   * conflict with its own earlier attempts.
   */
  public <T> void transact(
      Function<ReadView, T> look, Function<T, TransactionBuilder> decide, Runnable done) {
    new Attempts().transact(look, decide, done);
  }

  /** Decides at the version, and makes one attempt to commit. */
  public void attempt(
      long readVersion, Function<ReadView, TransactionBuilder> decide, Consumer<Outcome> done) {
    Attempts attempts = new Attempts();
    attempts.read(
        attempts.at(readVersion),
        decide,
        builder -> {
          if (!builder.fits()) {
            done.accept(Outcome.Aborted.TOO_LARGE);
          } else if (builder.changeNothing()) {
            throw new TransferFailure("the store does not hold what it was known to hold");
          } else {
            builder.send(builder.toTransaction(readVersion, 1), store, null, guarded(done));
          }
        },
        () -> done.accept(Outcome.Aborted.REFUSED));
  }

  private void guard(Runnable task) {
    try {
      if (!outcome.isDone()) {
        task.run();
      }
    } catch (TransferFailure | FormatMismatch | UncheckedIOException failure) {
      outcome.completeExceptionally(failure);
    }
  }

  private <T> Consumer<T> guarded(Consumer<T> callback) {
    return answer -> guard(() -> callback.accept(answer));
  }

  /** The attempts at one thing. */
  private final class Attempts {
    private final long startNanos = loop.nowNanos();
    private Duration patience = PATIENCE;
    private boolean wasFull;

    void refresh(Runnable then) {
      if (needsOneHistory) {
        ReadView view = at(ReadView.FRESH);
        List<Row> markersThen = markers;
        long versionThen = version;
        read(
            view,
            it -> it.get(ChangeStream.markers()),
            now -> {
              if (view.version() < version) {
                // Another refresh may have overtaken this one.
                requireKept(markersThen, versionThen, now);
              } else {
                requireKept(markers, version, now);
                version = view.version();
                markers = now;
              }
              then.run();
            },
            () -> refresh(then));
        return;
      }
      fresh(
          fresh -> {
            version = Math.max(version, fresh);
            noteAnswer();
            then.run();
          });
    }

    private static void requireKept(@Nullable List<Row> earlier, long itsVersion, List<Row> later) {
      if (earlier != null) {
        Restarts.requireKept(earlier, itsVersion, later);
        if (Losses.outlived(earlier, itsVersion, later)) {
          throw new TransferFailure("the store has lost writes meanwhile: run this again");
        }
      }
    }

    void skipPast(long zxid, Runnable then) {
      store.skipPast(
          zxid,
          guarded(
              (OptionalLong reached) -> {
                if (reached.orElse(0) > zxid) {
                  then.run();
                } else {
                  retry(() -> skipPast(zxid, then));
                }
              }));
    }

    /** One failure may be the network's, and a backup would rather keep its version. */
    <T> void look(Function<ReadView, T> look, Consumer<T> done) {
      long first = version;
      Runnable atAnother = () -> refresh(() -> look(look, done));
      read(at(first), look, done, () -> read(at(version), look, done, atAnother));
    }

    <T> void lookAfresh(Function<ReadView, T> look, Consumer<T> done) {
      read(at(ReadView.FRESH), look, done, () -> lookAfresh(look, done));
    }

    <T> void transact(
        Function<ReadView, T> look, Function<T, TransactionBuilder> decide, Runnable done) {
      Runnable again = () -> transact(look, decide, done);
      fresh(
          fresh ->
              read(at(fresh), look, seen -> commit(decide.apply(seen), fresh, done, again), again));
    }

    void read(List<Query> queries, Consumer<List<Page>> done) {
      store.readFresh(
          queries,
          guarded(
              result -> {
                if (result instanceof ReadResult.Found found) {
                  done.accept(found.pages());
                } else {
                  retry(() -> read(queries, done));
                }
              }));
    }

    private void noteAnswer() {
      leastTripNanos = Math.min(leastTripNanos, loop.nowNanos() - startNanos);
    }

    private void fresh(LongConsumer then) {
      store.freshVersion(
          guarded(
              (OptionalLong fresh) -> fresh.ifPresentOrElse(then, () -> retry(() -> fresh(then)))));
    }

    private <T> void read(
        ReadView view, Function<ReadView, T> look, Consumer<T> done, Runnable failed) {
      long misses = view.misses();
      T seen;
      try {
        seen = look.apply(view);
      } catch (Losses.Unsettled notYet) {
        throw new TransferFailure(requireNonNull(notYet.getMessage()));
      }
      if (view.misses() == misses) {
        noteAnswer();
        done.accept(seen);
      } else {
        view.load(
            () -> guard(() -> read(view, look, done, failed)), () -> guard(() -> retry(failed)));
      }
    }

    private void commit(
        TransactionBuilder builder, long readVersion, Runnable done, Runnable failed) {
      if (builder.changeNothing()) {
        done.run();
        return;
      }
      store.commit(
          builder.toTransaction(readVersion, 1),
          guarded(
              result -> {
                if (result instanceof Outcome.Committed) {
                  done.run();
                } else {
                  wasFull = result == Outcome.Aborted.FULL;
                  retry(failed);
                }
              }));
    }

    private void retry(Runnable attempt) {
      if (loop.nowNanos() - startNanos > patience.toNanos()) {
        throw new TransferFailure(
            "the store has not served for %d s: %s"
                .formatted(
                    patience.toSeconds(),
                    wasFull
                        ? "it is full"
                        : "check that it runs, and that --config or --dir names it"));
      }
      attempt.run();
    }

    private ReadView at(long readVersion) {
      return new ReadView(store, tables, readVersion);
    }
  }
}
