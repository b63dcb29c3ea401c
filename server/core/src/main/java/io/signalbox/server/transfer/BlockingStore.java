package io.signalbox.server.transfer;

import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import io.signalbox.server.quota.QuotaCache;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.TransactionBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Lets a command's own thread call the store, and wait for each answer. Its methods throw {@link
 * TransferFailure} if the store does not serve for long. Their functions run on the store's loop.
 */
public final class BlockingStore {
  /** Starts something on the store's loop, and returns or throws its outcome. */
  public interface Waiter {
    <T> T await(Supplier<CompletableFuture<T>> start);
  }

  private final Loop loop;
  private final Store store;
  private final Tables tables;
  private final Waiter waiter;

  public BlockingStore(Loop loop, Store store, Waiter waiter) {
    this.loop = loop;
    this.store = store;
    this.tables = Tables.of(store.versionstamps());
    this.waiter = waiter;
  }

  public Tables tables() {
    return tables;
  }

  public QuotaCache newQuotaCache() {
    return new QuotaCache(loop, store, tables);
  }

  public void sleep(Duration time) {
    var _ = this.<Boolean>call((access, done) -> access.later(time, () -> done.accept(true)));
  }

  /** Looks at a fresh version. */
  public <T> T look(Function<ReadView, T> look) {
    return call((access, done) -> access.refresh(() -> access.look(look, done)));
  }

  /** As {@link TransferAccess#transact}. */
  public <T> void transact(Function<ReadView, T> look, BiConsumer<T, TransactionBuilder> decide) {
    Function<T, TransactionBuilder> build =
        seen -> {
          TransactionBuilder builder = new TransactionBuilder();
          decide.accept(seen, builder);
          return builder;
        };
    var _ =
        this.<Boolean>call((access, done) -> access.transact(look, build, () -> done.accept(true)));
  }

  /** Makes one attempt. */
  public ReadResult tryToRead(long version, List<Query> queries) {
    return call((_, done) -> store.read(version, queries, done));
  }

  /** Decides some transactions at one version, and makes one attempt at each, side by side. */
  public List<Outcome> tryToCommit(
      long version, List<Function<ReadView, TransactionBuilder>> decisions) {
    return call(
        (access, done) -> {
          List<Outcome> outcomes = new ArrayList<>();
          Consumer<Outcome> collect =
              outcome -> {
                outcomes.add(outcome);
                if (outcomes.size() == decisions.size()) {
                  done.accept(outcomes);
                }
              };
          decisions.forEach(decide -> access.attempt(version, decide, collect));
        });
  }

  private <T> T call(BiConsumer<TransferAccess, Consumer<T>> call) {
    return waiter.await(
        () -> {
          CompletableFuture<T> answer = new CompletableFuture<>();
          call.accept(new TransferAccess(loop, store, answer), answer::complete);
          return answer;
        });
  }
}
