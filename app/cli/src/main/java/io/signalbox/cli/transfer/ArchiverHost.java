package io.signalbox.cli.transfer;

import io.signalbox.cli.archive.ArchiveDirectory;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.store.StoreQuestion;
import io.signalbox.server.archive.Archiver;
import io.signalbox.server.archive.Base;
import io.signalbox.server.schema.Ancestry;
import io.signalbox.server.transfer.BackupNote;
import io.signalbox.store.StoreOperator;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Does an archiver's slow work on other threads: it copies bases, and asks the store for its room.
 */
final class ArchiverHost implements Archiver.Host, AutoCloseable {
  private static final long MEGABYTE = 1_000_000;

  /** Some minutes of the main job. FoundationDB keeps it on disk, and always gets this. */
  private static final long MOST_BACKLOG_BYTES = 4000 * MEGABYTE;

  /** Until a node has told its room. */
  private static final long FIRST_BACKLOG_BYTES = 32 * MEGABYTE;

  /** In a store that is full, this still outlasts a restart. */
  private static final long LEAST_BACKLOG_BYTES = 8 * MEGABYTE;

  private static final int PARTS_OF_FREE_ROOM = 4;
  private static final Duration ROOM_PERIOD = Duration.ofSeconds(10);

  private final ScheduledExecutorService threads =
      Executors.newScheduledThreadPool(2, Thread.ofPlatform().daemon().factory());
  private final Target target;
  private final ArchiveDirectory folder;
  private final Report report;
  private volatile long maxBacklogBytes;

  ArchiverHost(
      Configuration configuration,
      Target target,
      ArchiveDirectory folder,
      @Nullable Integer backlogMegabytes,
      Report report) {
    this.target = target;
    this.folder = folder;
    this.report = report;
    if (backlogMegabytes != null) {
      maxBacklogBytes = backlogMegabytes * MEGABYTE;
    } else if (configuration.usesFoundationDb()) {
      maxBacklogBytes = MOST_BACKLOG_BYTES;
    } else {
      maxBacklogBytes = FIRST_BACKLOG_BYTES;
      var _ =
          threads.scheduleWithFixedDelay(
              () -> askForRoom(configuration), 0, ROOM_PERIOD.toSeconds(), TimeUnit.SECONDS);
    }
  }

  @Override
  public CompletableFuture<Base.Written> copyBase() {
    return CompletableFuture.supplyAsync(this::writeBase, threads);
  }

  @Override
  public long maxBacklogBytes() {
    return maxBacklogBytes;
  }

  @Override
  public void say(String news) {
    report.say(news);
  }

  @Override
  public void warn(String warning) {
    Report.warn(warning);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private Base.Written writeBase() {
    try (Spool spool = new Spool(folder.newDraft())) {
      Instant begun = Instant.now();
      long zxid = target.copyBaseTo(spool, report);
      Ancestry ancestry = BackupNote.ancestryOf(target.blocking(), Instant.now());
      return Base.write(folder, zxid, new BackupNote(begun, true, ancestry), spool::drain);
    } catch (IOException failure) {
      throw new CommandFailure("cannot write to " + folder.path(), failure);
    }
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
