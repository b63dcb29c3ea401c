package io.signalbox.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.CountResult;
import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Page;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Row;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.contract.VersionstampFormat;
import io.signalbox.storechecker.Client;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Lets a test call a store as if calls blocked. Methods named "try" make one call. The others ride
 * out "not now", which the contract allows at any time.
 */
public final class Caller {
  /** The contract's "a few seconds". */
  static final Duration MAX_CALL_TIME = Duration.ofSeconds(10);

  /** How long a store may keep saying "not now", as it does while it starts. */
  static final Duration PATIENCE = Duration.ofSeconds(60);

  private final StoreUnderTest subject;
  private final Client client;

  Caller(StoreUnderTest subject) {
    this.subject = subject;
    client = subject.connect();
  }

  VersionstampFormat versionstamps() {
    return client.store().versionstamps();
  }

  boolean needsSignals() {
    return client.store().needsSignals();
  }

  /** Makes a call on the handle's loop. The result fails if it is answered inside the call. */
  <T> CompletableFuture<T> start(BiConsumer<Store, Consumer<T>> call) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    CompletableFuture<T> result = new CompletableFuture<>();
    client
        .loop()
        .execute(
            () -> {
              call.accept(client.store(), answer::complete);
              if (answer.isDone()) {
                result.completeExceptionally(new AssertionError("answered inside the call"));
              }
              var _ = answer.thenAccept(result::complete);
            });
    return result;
  }

  /** Runs a step on the handle's loop, waits for it, and throws what it threw. */
  void run(Consumer<Store> step) {
    CompletableFuture<Void> ran =
        CompletableFuture.runAsync(() -> step.accept(client.store()), client.loop());
    try {
      await(ran);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  <T> T await(CompletableFuture<T> future) {
    return await(future, MAX_CALL_TIME);
  }

  <T> T await(CompletableFuture<T> future, Duration limit) {
    subject.runUntil(future, limit);
    assertThat(future).as("an answer within " + limit).isDone();
    return future.join();
  }

  void letPass(Duration time) {
    subject.runUntil(new CompletableFuture<>(), time);
  }

  OptionalLong tryFreshVersion() {
    return await(start(Store::freshVersion));
  }

  long freshVersion() {
    return retry(this::tryFreshVersion, OptionalLong::isPresent).orElseThrow();
  }

  long skipPast(long versionstamp) {
    return retry(
            () ->
                await(
                    start(
                        (Store store, Consumer<OptionalLong> done) ->
                            store.skipPast(versionstamp, done))),
            version -> version.orElse(0) > versionstamp)
        .orElseThrow();
  }

  ReadResult tryRead(long version, List<Query> queries) {
    return await(start((store, done) -> store.read(version, queries, done)));
  }

  ReadResult read(long version, List<Query> queries) {
    return retry(() -> tryRead(version, queries), read -> read != ReadResult.Failed.UNAVAILABLE);
  }

  ReadResult tryReadFresh(List<Query> queries) {
    return await(start((store, done) -> store.readFresh(queries, done)));
  }

  ReadResult.Found readFresh(Query... queries) {
    return (ReadResult.Found)
        retry(() -> tryReadFresh(List.of(queries)), read -> read != ReadResult.Failed.UNAVAILABLE);
  }

  List<Page> pages(long version, Query... queries) {
    ReadResult result = read(version, List.of(queries));
    assertThat(result).isInstanceOf(ReadResult.Found.class);
    assertThat(((ReadResult.Found) result).version()).isEqualTo(version);
    return ((ReadResult.Found) result).pages();
  }

  byte[] get(long version, Key key) {
    return pages(version, new Query.Get(key)).getFirst().value();
  }

  byte[] get(Key key) {
    return get(freshVersion(), key);
  }

  /** All of the range, read in pages of at most the limit, each of which must be well formed. */
  List<Row> scan(long version, Range range, int limit) {
    List<Row> rows = new ArrayList<>();
    while (true) {
      Range rest = rows.isEmpty() ? range : range.after(rows.getLast().key());
      Page page = pages(version, new Query.Scan(rest, limit)).getFirst();
      assertThat(page.rows()).hasSizeBetween(page.more() ? 1 : 0, limit);
      assertThat(page.rows()).allMatch(row -> rest.contains(row.key()));
      rows.addAll(page.rows());
      if (!page.more()) {
        return rows;
      }
    }
  }

  List<Key> keys(Range range) {
    return scan(freshVersion(), range, 1000).stream().map(Row::key).toList();
  }

  Outcome tryCommit(Transaction transaction) {
    return await(start((store, done) -> store.commit(transaction, done)));
  }

  Outcome commit(Transaction transaction) {
    return retry(() -> tryCommit(transaction), outcome -> outcome != Outcome.Aborted.REFUSED);
  }

  Outcome.Committed write(int slots, List<Mutation> mutations) {
    Outcome outcome = commit(new Transaction(0, List.of(), List.of(), mutations, slots));
    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    return (Outcome.Committed) outcome;
  }

  Outcome.Committed write(Mutation... mutations) {
    return write(1, List.of(mutations));
  }

  /** Commits what read nothing, but may count from the version. */
  Outcome.Committed count(long readVersion, Mutation... mutations) {
    Outcome outcome =
        commit(new Transaction(readVersion, List.of(), List.of(), List.of(mutations), 1));
    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    return (Outcome.Committed) outcome;
  }

  CountResult tryCounted(Key key, long readVersion, long firstVersionstamp) {
    return await(start((store, done) -> store.counted(key, readVersion, firstVersionstamp, done)));
  }

  CountResult counted(Key key, long readVersion, long firstVersionstamp) {
    return retry(
        () -> tryCounted(key, readVersion, firstVersionstamp),
        figure -> figure != CountResult.Failed.UNAVAILABLE);
  }

  private <T> T retry(Supplier<T> attempt, Predicate<T> isAnswer) {
    long startNanos = subject.nowNanos();
    while (true) {
      T result = attempt.get();
      if (isAnswer.test(result)) {
        return result;
      }
      assertThat(Duration.ofNanos(subject.nowNanos() - startNanos))
          .as("the time for which the store has said " + result)
          .isLessThan(PATIENCE);
    }
  }
}
