package io.signalbox.cli.monitor;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * A text that is costly to make, and that anybody may ask for. Whoever asks while it is being made
 * gets the same one. Each asker's connection still needs a copy, so a long text goes to only a few.
 */
final class SharedAnswer implements Supplier<CompletableFuture<String>> {
  static final String BUSY = "Too many are asking for this at once: try again\n";

  /** The copies of one text may be so long together, or else so many. */
  private static final int MAX_CHARS = 8 << 20;

  private static final int MIN_COPIES = 8;

  /** No copy of a text this short matters beside the connection that it is for. */
  private static final int SHORT_CHARS = 1024;

  private record Making(CompletableFuture<String> text, AtomicInteger askers) {
    Making(CompletableFuture<String> text) {
      this(text, new AtomicInteger());
    }
  }

  private final Supplier<CompletableFuture<String>> make;
  private final AtomicReference<Making> latest =
      new AtomicReference<>(new Making(CompletableFuture.completedFuture("")));

  SharedAnswer(Supplier<CompletableFuture<String>> make) {
    this.make = make;
  }

  /** Any thread may call this. */
  @Override
  public CompletableFuture<String> get() {
    CompletableFuture<Void> start = new CompletableFuture<>();
    Making next = new Making(start.thenCompose(_ -> make.get()));
    Making making = latest.updateAndGet(last -> last.text.isDone() ? next : last);
    long place = making.askers.incrementAndGet();
    if (making.equals(next)) {
      start.complete(null);
    }
    return making.text.thenApply(text -> hasCopyFor(place, text.length()) ? text : BUSY);
  }

  private static boolean hasCopyFor(long place, int chars) {
    return place <= MIN_COPIES || chars <= SHORT_CHARS || place * chars <= MAX_CHARS;
  }
}
