package io.signalbox.server.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.signalbox.fakes.KnownBug;
import io.signalbox.fakes.Simulation;
import java.time.Instant;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the batches that a loop admits may read, beside its part of the heap. */
class SmallHeapTest {
  private static final long HEAP_BYTES = 64 << 20;
  private static final long BATCH_BYTES = 170_000;

  private final Scheduler scheduler =
      new Scheduler(
          new Simulation(1).newProcess().newLoop(),
          () -> Instant.EPOCH,
          new CommitTime(),
          128 << 20,
          HEAP_BYTES);
  private final Accounts accounts =
      new Accounts(scheduler, scheduler, 1 << 30, new SimpleMeterRegistry());

  @Test
  void shortWritesTakeAQuarterAtMost() {
    assertThat(bytesOf(it -> it.tryWrite(1, 10, 500))).isBetween(BATCH_BYTES, HEAP_BYTES / 4);
  }

  @Test
  @ExpectedToFail(
      value = "Each room is sized by itself, and no batch is charged for what it reads.",
      withExceptions = KnownBug.class)
  void soDoAllKindsOfBatchTogether() {
    long writes = bytesOf(it -> it.tryWrite(1, 10, 500)) + bytesOf(it -> it.tryWrite(4, 10, 2000));
    long reads = bytesOf(it -> it.tryRead(1)) + bytesOf(it -> it.tryRead(4));

    KnownBug.showsIn(() -> assertThat(writes + reads).isLessThan(HEAP_BYTES / 4));
  }

  private long bytesOf(Predicate<Account> begins) {
    return BATCH_BYTES * Stream.generate(this::newAccount).takeWhile(begins).count();
  }

  private Account newAccount() {
    return new Account(accounts) {
      @Override
      public long deadlineNanos() {
        return Long.MAX_VALUE;
      }

      @Override
      protected void evict() {}

      @Override
      protected void resume() {}
    };
  }
}
