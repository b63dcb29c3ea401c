package io.signalbox.foundationdb;

import com.apple.foundationdb.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One handle's fresh versions. All who ask in one turn of the loop share a question. */
final class FreshVersions {
  private final Context context;
  private final boolean checksHeader;
  private List<Consumer<OptionalLong>> asking = new ArrayList<>();
  private long newest;

  /** The {@link HeaderCheck} takes one more trip, and is for callers who will read nothing. */
  FreshVersions(Context context, boolean checksHeader) {
    this.context = context;
    this.checksHeader = checksHeader;
  }

  void get(Consumer<OptionalLong> done) {
    if (asking.isEmpty()) {
      context.loop().execute(this::ask);
    }
    asking.add(done);
  }

  /** The highest version that this handle has been given. */
  long newest() {
    return newest;
  }

  /** Notes an answer to a call, which cannot be below what was the newest before the call. */
  void learn(long version, long newestBefore) {
    if (version < newestBefore) {
      throw new FoundationDbException(
          "FoundationDB's version has gone back: was the cluster replaced or rolled back?");
    }
    newest = Math.max(newest, version);
  }

  private void ask() {
    List<Consumer<OptionalLong>> waiting = asking;
    asking = new ArrayList<>();
    long newestBefore = newest;
    Transaction transaction = context.begin();
    context.when(
        versionOf(transaction),
        version -> {
          transaction.close();
          learn(version, newestBefore);
          waiting.forEach(done -> done.accept(OptionalLong.of(version)));
        },
        _ -> {
          transaction.close();
          context.afterPause(() -> waiting.forEach(done -> done.accept(OptionalLong.empty())));
        });
  }

  private CompletableFuture<Long> versionOf(Transaction transaction) {
    CompletableFuture<Long> fresh =
        transaction.getReadVersion().thenApply(context.mapping()::through);
    return checksHeader
        ? fresh.thenCompose(version -> context.header().at(version).thenApply(_ -> version))
        : fresh;
  }
}
