package io.signalbox.store.replica;

import io.signalbox.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Divides the checking and parsing of megabytes of sections among a few threads. */
final class Parsers {
  /** So many keep up with a thread that reads. */
  private static final int THREADS = 3;

  /** Fewer sections than this are seldom worth a wake-up. */
  private static final int MIN_EACH = 16;

  private Parsers() {}

  /**
   * Gives the results in their order.
   *
   * @param loop the caller's
   * @param besides other parts of its task: see {@link Loop#runSideBySide}
   */
  static <T, R> List<R> map(Loop loop, List<T> items, Function<T, R> parser, Runnable... besides) {
    int threads = Math.clamp(items.size() / MIN_EACH, 1, THREADS);
    List<Runnable> parts = new ArrayList<>(List.of(besides));
    List<List<R>> results = new ArrayList<>();
    for (int i = 0; i < threads; i++) {
      List<T> own = items.subList(items.size() * i / threads, items.size() * (i + 1) / threads);
      List<R> parsed = new ArrayList<>(own.size());
      results.add(parsed);
      parts.add(() -> own.forEach(item -> parsed.add(parser.apply(item))));
    }
    loop.runSideBySide(parts);
    return results.stream().flatMap(List::stream).toList();
  }
}
