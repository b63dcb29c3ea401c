package io.signalbox.cli.node;

import io.signalbox.cli.monitor.Role;
import io.signalbox.runtime.Loop;
import io.signalbox.store.StoreOperator;
import io.signalbox.store.StoreStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Whether the others cover for a node that has yet to serve. It asks again and again, and the first
 * no is final. So is silence: a node that cannot tell takes itself to be needed.
 */
final class Cover implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(400);

  /**
   * Silence is counted in so many steps on the loop, 0.75 s in all. The time in which a cold or
   * starved loop does not run is no silence of the others.
   */
  private static final int PATIENCE_STEPS = 25;

  private static final Duration STEP = Duration.ofMillis(30);

  private final Loop loop;
  private final Supplier<CompletableFuture<Boolean>> question;
  private final CompletableFuture<Void> firstAnswer;
  private volatile boolean isOver;

  /** Begins to ask, on the loop. */
  Cover(Loop loop, Supplier<CompletableFuture<Boolean>> question) {
    this(loop, question, PATIENCE_STEPS);
  }

  private Cover(Loop loop, Supplier<CompletableFuture<Boolean>> question, int firstSteps) {
    this.loop = loop;
    this.question = question;
    this.firstAnswer = ask(firstSteps);
  }

  /** The store serves. */
  static Cover ofStore(StoreOperator operator) {
    return ofStore(operator, _ -> false, PATIENCE_STEPS);
  }

  /**
   * For a store node: the store serves, and its status is not yet the awaited one. The first answer
   * waits for the starting node's own, and delays nothing, so it has only the operator's timeout.
   */
  static Cover ofStoreUntil(StoreOperator operator, Predicate<StoreStatus> isAwaited) {
    return ofStore(operator, isAwaited, Integer.MAX_VALUE);
  }

  private static Cover ofStore(
      StoreOperator operator, Predicate<StoreStatus> isAwaited, int firstSteps) {
    return new Cover(
        operator.loop(),
        () ->
            Role.ask(operator::status)
                .thenApply(
                    it -> it.health() != StoreStatus.Health.UNAVAILABLE && !isAwaited.test(it)),
        firstSteps);
  }

  /** Waits for the first answer. */
  boolean holds() {
    firstAnswer.join();
    return !isOver;
  }

  @Override
  public void close() {
    isOver = true;
  }

  private CompletableFuture<Void> ask(int steps) {
    CompletableFuture<Boolean> answer =
        CompletableFuture.completedFuture(question)
            .thenComposeAsync(
                it -> isOver ? CompletableFuture.completedFuture(false) : it.get(), loop)
            .exceptionally(_ -> false);
    loop.execute(() -> giveUpAfter(steps, answer));
    return answer.thenAcceptAsync(this::onAnswer, loop);
  }

  private void giveUpAfter(int steps, CompletableFuture<Boolean> answer) {
    if (steps == 0) {
      answer.complete(false);
    } else if (!answer.isDone()) {
      loop.schedule(STEP, () -> giveUpAfter(steps - 1, answer));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Its outcome comes here.
  private void onAnswer(boolean yes) {
    if (yes) {
      loop.schedule(INTERVAL, () -> ask(PATIENCE_STEPS));
    } else {
      close();
    }
  }
}
