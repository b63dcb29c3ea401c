package io.signalbox.cli.monitor;

import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A server or a store node, as its process monitors and stops it. Any thread may call. */
public interface Role {
  /**
   * Whether it should be sent work.
   *
   * @param text says why, and what to do, in words that stay the same while the reason does
   */
  record Readiness(boolean isReady, String text) {}

  /** Never answered if the role's loops are stuck. */
  CompletableFuture<Readiness> readiness();

  /** Why the cluster cannot do without it now, if so. */
  CompletableFuture<Optional<String>> objectionToStopping();

  CompletableFuture<List<MetricSnapshot>> metrics();

  /** Is told before any role of the process prepares to stop, which may take long. */
  default void expectStop() {}

  /** Passes its work on to other nodes, and returns within a bounded time. */
  void prepareToStop();

  /** The answer to a question that takes a callback. */
  static <T> CompletableFuture<T> ask(Consumer<Consumer<T>> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    question.accept(answer::complete);
    return answer;
  }
}
