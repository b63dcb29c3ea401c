package io.signalbox.layer.access;

import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongConsumer;

/** The newest version that one loop knows of. */
final class Versions {
  /** Starting from a version older than this risks more in conflicts than it saves in asking. */
  private static final Duration RECENT = Duration.ofMillis(20);

  private final Loop loop;
  private final Store store;
  private long newest;
  private long learnedNanos;
  private long preferred;
  private long preferredNanos;

  Versions(Loop loop, Store store) {
    this.loop = loop;
    this.store = store;
    this.learnedNanos = loop.nowNanos() - RECENT.toNanos();
    this.preferredNanos = learnedNanos;
  }

  long newest() {
    return newest;
  }

  /** Notes a version that the store has only just given out. */
  void learn(long version) {
    newest = Math.max(newest, version);
    learnedNanos = loop.nowNanos();
  }

  void prefer(long version) {
    preferred = version;
    preferredNanos = loop.nowNanos();
  }

  /** Gets a version that includes everything that anyone has seen by now. */
  void fresh(LongConsumer then, Runnable failed) {
    store.freshVersion(
        version -> {
          if (version.isPresent()) {
            learn(version.getAsLong());
            then.accept(newest);
          } else {
            failed.run();
          }
        });
  }

  OptionalLong recent() {
    return loop.nowNanos() - learnedNanos < RECENT.toNanos()
        ? OptionalLong.of(newest)
        : OptionalLong.empty();
  }

  /** Gets a version that is good enough to start a transaction from, perhaps inside this call. */
  void recent(boolean mayLag, LongConsumer then, Runnable failed) {
    if (mayLag && loop.nowNanos() - preferredNanos < RECENT.toNanos()) {
      then.accept(preferred);
    } else {
      recent().ifPresentOrElse(then, () -> fresh(then, failed));
    }
  }
}
