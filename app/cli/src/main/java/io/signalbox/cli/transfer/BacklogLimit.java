package io.signalbox.cli.transfer;

import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.store.StoreQuestion;
import io.signalbox.store.StoreOperator;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How much a store may keep for a reader of its stream that is away. It follows the store's free
 * room.
 */
final class BacklogLimit implements AutoCloseable {
  private static final long MEGABYTE = 1_000_000;

  /** Some minutes of the main job. FoundationDB keeps it on disk, and always gets this. */
  private static final long MOST_BACKLOG_BYTES = 4000 * MEGABYTE;

  /** Until a node has told its room. */
  private static final long FIRST_BACKLOG_BYTES = 32 * MEGABYTE;

  /** In a store that is full, this still outlasts a restart. */
  private static final long LEAST_BACKLOG_BYTES = 8 * MEGABYTE;

  private static final int PARTS_OF_FREE_ROOM = 4;
  private static final Duration ROOM_PERIOD = Duration.ofSeconds(10);

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private volatile long maxBacklogBytes;

  BacklogLimit(Configuration configuration, @Nullable Integer megabytes) {
    if (megabytes != null) {
      maxBacklogBytes = megabytes * MEGABYTE;
    } else if (configuration.usesFoundationDb()) {
      maxBacklogBytes = MOST_BACKLOG_BYTES;
    } else {
      maxBacklogBytes = FIRST_BACKLOG_BYTES;
      var _ =
          thread.scheduleWithFixedDelay(
              () -> askForRoom(configuration), 0, ROOM_PERIOD.toSeconds(), TimeUnit.SECONDS);
    }
  }

  long bytes() {
    return maxBacklogBytes;
  }

  /** Waits until the store has been asked once. */
  void awaitFirstAnswer() {
    CompletableFuture.runAsync(() -> {}, thread).join();
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void askForRoom(Configuration configuration) {
    StoreQuestion.ask(StoreOperator::status, configuration).view().stream()
        .flatMap(view -> view.capacities().byNode().values().stream())
        .mapToLong(it -> it.dataBytes() - it.partitionBytes().stream().reduce(0L, Long::sum))
        .min()
        .ifPresent(
            free ->
                maxBacklogBytes =
                    Math.clamp(free / PARTS_OF_FREE_ROOM, LEAST_BACKLOG_BYTES, MOST_BACKLOG_BYTES));
  }
}
