package io.signalbox.foundationdb;

import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether some keys cannot be read, though the cluster gives versions. It repeats a query
 * that has timed out until that works, since clients may have left by then. One loop does that, and
 * any thread may ask or report.
 */
final class DeadShards {
  private static final Duration PERIOD = Duration.ofMillis(500);

  private final AtomicReference<@Nullable Query> suspect = new AtomicReference<>();
  private volatile boolean exist;

  boolean exist() {
    return exist;
  }

  void report(Query timedOut) {
    suspect.compareAndSet(null, timedOut);
  }

  /** Goes on for as long as the loop runs. */
  void follow(Loop loop, Store store) {
    loop.schedule(PERIOD, () -> probe(store, () -> follow(loop, store)));
  }

  private void probe(Store store, Runnable then) {
    if (!(suspect.get() instanceof Query query)) {
      then.run();
      return;
    }
    store.freshVersion(
        fresh ->
            fresh.ifPresentOrElse(
                version ->
                    store.read(
                        version,
                        List.of(query),
                        result -> {
                          exist = !(result instanceof ReadResult.Found);
                          suspect.set(exist ? query : null);
                          then.run();
                        }),
                then));
  }
}
