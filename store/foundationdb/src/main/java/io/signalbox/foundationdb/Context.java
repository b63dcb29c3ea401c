package io.signalbox.foundationdb;

import com.apple.foundationdb.Database;
import com.apple.foundationdb.FDBException;
import com.apple.foundationdb.Transaction;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What the parts of one handle share, and their one way from a future back to the loop. */
record Context(
    Loop loop,
    Supplier<Database> databases,
    Prefix prefix,
    VersionstampMapping mapping,
    HeaderCheck header,
    StatusMonitor status) {
  /** Before "not now" is said, so that callers who try again at once do not spin. */
  private static final Duration PAUSE = Duration.ofMillis(20);

  /**
   * Its futures complete on the loop. The binding's default is an unbounded pool of threads, which
   * would add a wake-up to every result.
   */
  Transaction begin() {
    return databases.get().createTransaction(loop);
  }

  /**
   * As {@link #begin}, at one of the contract's versions. A server never reads what it has written,
   * so the client need keep no copy, and it sends mutations in the order given.
   */
  Transaction beginAt(long version) {
    Transaction transaction = begin();
    transaction.options().setReadYourWritesDisable();
    transaction.setReadVersion(mapping.versionOf(version));
    return transaction;
  }

  /**
   * Runs one of the callbacks in a task of its own. Inside the future, what it threw would be
   * swallowed, and a broken invariant would not stop the process.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // All that it does is to hand over to the loop.
  <T> void when(CompletableFuture<T> future, Consumer<T> done, Consumer<FDBException> failed) {
    future.whenComplete(
        (result, failure) ->
            loop.execute(
                () -> {
                  if (failure == null) {
                    done.accept(result);
                  } else {
                    failed.accept(checked(failure));
                  }
                }));
  }

  void afterPause(Runnable task) {
    loop.schedule(PAUSE, task);
  }

  private static FDBException checked(Throwable failure) {
    FDBException error = Errors.of(failure);
    if (Errors.isMisuse(error)) {
      throw new IllegalStateException("FoundationDB says: " + error.getMessage(), error);
    }
    return error;
  }
}
