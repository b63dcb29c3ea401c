package io.signalbox.cli.transfer;

import io.signalbox.cli.archive.ArchiveDirectory;
import io.signalbox.cli.archive.Spans;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.archive.Archiver;
import io.signalbox.data.stream.StreamState;
import io.signalbox.server.recovery.TransferFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code signalbox archive}. */
@Command(
    name = "archive",
    description = {
      "Writes every change to a directory, until it is stopped. 'history' and 'restore' read that.",
      "Started again, it goes on without a gap, since the store keeps a backlog for it.",
      "A full backlog makes the servers refuse writes, so give --off when you stop for good."
    })
public final class ArchiveCommand implements Runnable {

  /** A shorter time would have it copy bases all the while. */
  private static final Duration MIN_KEEP = Duration.ofSeconds(1);

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;

  @Parameters(paramLabel = "DIR", arity = "0..1", description = "The archive, or a new directory.")
  private @Nullable Path directory;

  @Option(
      names = "--keep",
      paramLabel = "TIME",
      converter = Spans.class,
      description = "How far back the archive reaches. Default: 7d.")
  private Duration keep = Duration.ofDays(7);

  @Option(
      names = "--backlog-mb",
      paramLabel = "N",
      description =
          "How many megabytes of changes the store keeps while the archiver is away, before it"
              + " refuses most creates and sets. Default: a quarter of its free room, and at most 4,000.")
  private @Nullable Integer backlogMegabytes;

  /**
   * Spares writers the stream, and ends the alert. It is off because the archive then has a gap.
   * Give it when you stop archiving for good. See
   * journal/decisions/recovery/a-stream-of-changes.md.
   */
  @Option(
      names = "--off",
      description = "In place of DIR: stop archiving for good. A running archiver exits.")
  private boolean off;

  @Override
  public void run() {
    if (off == (directory != null)) {
      throw new ParameterException(spec.commandLine(), "Give either DIR or --off");
    } else if (backlogMegabytes != null && backlogMegabytes < 1) {
      throw new ParameterException(spec.commandLine(), "--backlog-mb must be at least 1");
    } else if (keep.compareTo(MIN_KEEP) < 0) {
      throw new ParameterException(spec.commandLine(), "--keep must be at least 1s");
    }
    Configuration configuration = cluster.configuration();
    try (Target target = new Target(configuration)) {
      if (directory == null) {
        turnOff(target.blocking());
      } else {
        archive(new ArchiveDirectory(directory), configuration, target);
      }
    }
  }

  private static void turnOff(BlockingStore store) {
    store.transact(
        StreamState::in,
        (state, into) ->
            state
                .cursor()
                .ifPresent(
                    _ -> store.tables().stream().leave(state.role(), state.readers(), into)));
    System.out.println("Changes are not recorded for an archive.");
  }

  private void archive(ArchiveDirectory folder, Configuration configuration, Target target) {
    TransferReport report = new TransferReport();
    try (var _ = folder.claim();
        var host = new ArchiverHost(configuration, target, folder, backlogMegabytes, report)) {
      Archiver archiver =
          new Archiver(
              target.blocking(), folder, keep, InstantSource.system(), new SecureRandom(), host);
      archiver.start();
      LagReport lag = new LagReport("Archived", report);
      while (step(archiver)) {
        lag.note(archiver.end());
      }
    } catch (IOException failure) {
      throw new CommandFailure("cannot write to " + folder.path(), failure);
    }
    throw new CommandFailure(
        "archiving has been turned off, or another archiver has taken over, or the store has lost writes");
  }

  /** It outlasts any outage of the store. */
  private static boolean step(Archiver archiver) throws IOException {
    try {
      return archiver.step();
    } catch (TransferFailure failure) {
      TransferReport.warn(failure.getMessage() + ". Trying again");
      return true;
    }
  }
}
