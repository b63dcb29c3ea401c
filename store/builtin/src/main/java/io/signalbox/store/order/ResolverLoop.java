package io.signalbox.store.order;

import io.signalbox.runtime.Invariant;
import io.signalbox.runtime.Loop;
import io.signalbox.store.protocol.StoreTuning;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Lends a node's {@link Resolver} to a loop of its own, for one large {@link Batch} at a time. A
 * small one is judged at once, since waking a thread would take longer. It belongs to the main
 * loop, and outlasts a term. See journal/decisions/store/the-leaders-threads.md.
 */
final class ResolverLoop {
  /** That makes a small batch one of up to 16 kB, which takes about a tenth of a millisecond. */
  private static final int BUCKETS_PER_SMALL_BYTE = 16;

  /** The resolver takes about two milliseconds for this much, during which nothing is sent. */
  private static final int FULL_BYTES_ON_MAIN = 256 << 10;

  /** It is idle between two batches, so they must be able to grow until that no longer matters. */
  private static final int FULL_BYTES_ON_OWN = 2 << 20;

  /** It takes 120 MB more, and at a million writes a second saves an eighth to a half. */
  private static final int WIDE_SPREAD = 8;

  /** That of a heap of 1 GB. */
  private static final long MIN_ORDER_HEAP_BYTES_TO_WIDEN = 256 << 20;

  /** Made at the start: to get its tens of megabytes can take longer than an election's timeout. */
  private final Resolver resolver;

  private final Loop main;
  private final Optional<Loop> own;
  private final int maxSmallBytes;
  private final Runnable onFree;
  private boolean isBusy;

  /**
   * @param own empty if the main loop is to judge every batch
   * @param onFree is called once a batch that went to the other loop has been dealt with
   */
  ResolverLoop(StoreTuning tuning, Loop main, Optional<Loop> own, Runnable onFree) {
    boolean isWide = own.isPresent() && tuning.orderHeapBytes() >= MIN_ORDER_HEAP_BYTES_TO_WIDEN;
    this.resolver = new Resolver(tuning.conflictBuckets(), isWide ? WIDE_SPREAD : 1, 0);
    this.main = main;
    this.own = own;
    this.maxSmallBytes = tuning.conflictBuckets() / BUCKETS_PER_SMALL_BYTE;
    this.onFree = onFree;
  }

  /** Whether a batch is out, which may be of an earlier term. */
  boolean isBusy() {
    return isBusy;
  }

  /** A batch takes no more bundles past this. */
  int fullBatchBytes() {
    return own.isEmpty() ? FULL_BYTES_ON_MAIN : FULL_BYTES_ON_OWN;
  }

  /** Calls back on the main loop, perhaps inside this call. */
  void judge(Batch batch, Consumer<Batch.Judged> done) {
    Invariant.check(!isBusy, "the resolver has one batch at a time");
    if (own.isEmpty() || batch.headerBytes() <= maxSmallBytes) {
      done.accept(batch.judge(resolver));
      return;
    }
    isBusy = true;
    own.get()
        .execute(
            () -> {
              Batch.Judged judged = batch.judge(resolver);
              main.execute(
                  () -> {
                    isBusy = false;
                    done.accept(judged);
                    onFree.run();
                  });
            });
  }
}
