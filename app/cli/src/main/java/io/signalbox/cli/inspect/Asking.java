package io.signalbox.cli.inspect;

import io.signalbox.cli.common.Json;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.server.inspect.Inspector;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that all questions to a cluster share, and the way to print an answer. */
final class Asking {
  /** The exit status if some server is left out. */
  static final int INCOMPLETE = 3;

  @Mixin private ClusterOptions cluster;

  @Option(names = "--json", description = "Print the answer as JSON.")
  boolean json;

  Configuration configuration() {
    return cluster.configuration();
  }

  <T extends Record> int print(
      Function<Inspector, CompletableFuture<T>> question,
      Function<T, String> text,
      Function<T, List<String>> unanswered) {
    T answer = Questions.lend(configuration(), it -> it.ask(question));
    return show(answer, text.apply(answer), unanswered.apply(answer));
  }

  /** Returns the exit status. */
  int show(Record answer, String text, List<String> unanswered) {
    System.out.println(json ? Json.of(answer) : text.stripTrailing());
    if (unanswered.isEmpty()) {
      return 0;
    }
    System.err.println("signalbox: could not ask the servers at " + String.join(", ", unanswered));
    return INCOMPLETE;
  }
}
