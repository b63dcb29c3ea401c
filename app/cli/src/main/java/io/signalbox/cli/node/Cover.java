package io.signalbox.cli.node;

import io.signalbox.cli.monitor.Role;
import io.signalbox.runtime.Loop;
import io.signalbox.store.StoreOperator;
import io.signalbox.store.StoreStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Whether the others cover for a node that has yet to start. It asks again and again, and the first
 * no is final. So is silence: a node that cannot tell takes itself to be needed.
 */
final class Cover implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(400);
  private static final Duration PATIENCE = Duration.ofMillis(750);

  private final Loop loop;
  private final Supplier<CompletableFuture<Boolean>> question;
  private volatile boolean isOver;

  private Cover(Loop loop, Supplier<CompletableFuture<Boolean>> question) {
    this.loop = loop;
    this.question = question;
  }

  /** Waits for the first answer. The question is put on the loop. */
  static Cover begin(Loop loop, Supplier<CompletableFuture<Boolean>> question) {
    Cover cover = new Cover(loop, question);
    cover.ask().join();
    return cover;
  }

  static CompletableFuture<Boolean> storeServes(StoreOperator operator) {
    return Role.ask(operator::status)
        .thenApply(it -> it.health() != StoreStatus.Health.UNAVAILABLE);
  }

  boolean holds() {
    return !isOver;
  }

  @Override
  public void close() {
    isOver = true;
  }

  private CompletableFuture<Void> ask() {
    return CompletableFuture.completedFuture(question)
        .thenComposeAsync(it -> isOver ? CompletableFuture.completedFuture(false) : it.get(), loop)
        .exceptionally(_ -> false)
        .completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .thenAcceptAsync(this::onAnswer, loop);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Its outcome comes here.
  private void onAnswer(boolean yes) {
    if (yes) {
      loop.schedule(INTERVAL, this::ask);
    } else {
      close();
    }
  }
}
