package io.signalbox.importer;

import io.signalbox.cli.Signalbox;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.HelpOption;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.cli.transfer.Report;
import io.signalbox.cli.transfer.Target;
import io.signalbox.cli.transfer.Zxid;
import io.signalbox.server.transfer.BackupReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signalbox export}. */
@Command(
    name = "signalbox export",
    description = {
      "Writes every node and session, as of one zxid, as a data directory for ZooKeeper.",
      "Stop the servers first if ZooKeeper is to take over from them."
    })
public final class ExportCommand implements Runnable {
  @Mixin HelpOption help;
  @Mixin private ClusterOptions cluster;

  @Parameters(paramLabel = "DATA_DIR", description = "The new dataDir. It must have no version-2.")
  private Path dataDirectory;

  @Option(
      names = "--backup",
      paramLabel = "FILE",
      description = "Take them from what 'signalbox backup' wrote, and not from a store.")
  private @Nullable Path backup;

  @Option(
      names = "--above",
      paramLabel = "ZXID",
      converter = Zxid.class,
      description =
          "With --backup, start above the last zxid of the lost cluster, and end its sessions.")
  private long aboveZxid;

  /**
   * Gets an export where ZooKeeper cannot hold everything. It is off because a counter then wraps,
   * or sessions end. Give it if you can do without what the refusal names. Nothing was measured.
   * See journal/bug-export-wraps-a-sequential-counter.md.
   */
  @Option(
      names = "--force",
      description =
          "Export even a sequential counter that is too high for ZooKeeper, and end the sessions"
              + " that have not reconnected since a restore.")
  private boolean force;

  public static void main(String[] arguments) {
    Signalbox.execute(new ExportCommand(), arguments);
  }

  @Override
  public void run() {
    if (backup == null && aboveZxid != 0) {
      throw new CommandFailure("--above is for --backup: a store knows its last zxid");
    }
    ZooKeeperLibrary.configure();
    Report report = new Report();
    Path folder = dataDirectory.resolve(DataFiles.FOLDER);
    try {
      Files.createDirectories(dataDirectory);
      requireUnused(folder);
      Export export = new Export();
      if (force) {
        export.letCountersWrap();
        export.endDoubtfulSessions();
      }
      long zxid = backup == null ? readStore(export, report) : readBackup(export, report);
      // Only its owner can read it, as is right for nodes whose ACLs guard them.
      Path partial = Files.createTempDirectory(dataDirectory, DataFiles.FOLDER + ".partial.");
      partial.toFile().deleteOnExit();
      report.say("Writing " + folder);
      String summary = "Exported " + export.write(zxid, partial);
      sync(partial);
      Files.move(partial, folder, StandardCopyOption.ATOMIC_MOVE);
      sync(dataDirectory);
      report.say(summary);
      export.warnings().forEach(Report::warn);
    } catch (IOException failure) {
      throw new CommandFailure("cannot write " + folder, failure);
    }
  }

  private long readStore(Export into, Report report) {
    try (Target target = new Target(cluster.configuration())) {
      return target.copyTo(into, report);
    }
  }

  private long readBackup(Export into, Report report) {
    report.say("Reading " + backup);
    try (InputStream in = Files.newInputStream(backup)) {
      BackupReader reader = new BackupReader(in);
      reader.forEachRemaining(into::add);
      if (aboveZxid > reader.zxid()) {
        into.endSessions();
      } else if (aboveZxid == 0) {
        Report.warn("if the cluster served on after this backup, its zxids repeat without --above");
      }
      return Zxid.above(reader.zxid(), aboveZxid);
    } catch (IOException failure) {
      throw new CommandFailure("cannot read " + backup, failure);
    } catch (UncheckedIOException failure) {
      throw new CommandFailure("cannot read " + backup, failure);
    }
  }

  /** ZooKeeper would mix old files with the new, and an old epoch would stop it from starting. */
  private static void requireUnused(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> files = Files.list(folder)) {
        if (files.findAny().isPresent()) {
          throw new CommandFailure(folder + " is not empty, and was left as it is: move it away");
        }
      }
    }
  }

  private static void sync(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
