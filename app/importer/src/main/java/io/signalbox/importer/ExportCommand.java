package io.signalbox.importer;

import io.signalbox.cli.Signalbox;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.HelpOption;
import io.signalbox.cli.common.PrivateFiles;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.cli.transfer.BackupFile;
import io.signalbox.cli.transfer.RaisedItems;
import io.signalbox.cli.transfer.Recovery;
import io.signalbox.cli.transfer.Report;
import io.signalbox.cli.transfer.Target;
import io.signalbox.server.transfer.Leap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.BooleanSupplier;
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
      "Stop the servers first."
    })
public final class ExportCommand implements Runnable {
  @Mixin HelpOption help;
  @Mixin private ClusterOptions cluster;
  @Mixin private Recovery recovery;

  @Parameters(paramLabel = "DATA_DIR", description = "The new dataDir. It must have no version-2.")
  private Path dataDirectory;

  @Option(
      names = "--backup",
      paramLabel = "FILE",
      description = "Take them from what 'signalbox backup' wrote, and not from a store.")
  private @Nullable Path backup;

  /**
   * Lets an export be tried while the cluster serves. It is off because ZooKeeper would lack the
   * later writes. Give it only for a copy that no client will use. Nothing was measured. See
   * journal/rehearsals-say-so.md.
   */
  @Option(
      names = "--rehearsal",
      description = "Export though servers are running. Their later writes will be missing.")
  private boolean isRehearsal;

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
    if (backup == null && recovery.isGiven()) {
      throw new CommandFailure(
          "--above, --counter-margin and --planned-move are for --backup: a store has lost nothing");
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
      long zxid = backup == null ? readStore(export, report) : readBackup(backup, export, report);
      // Only its owner can read it, as is right for nodes whose ACLs guard them.
      Path partial = Files.createTempDirectory(dataDirectory, DataFiles.FOLDER + ".partial.");
      partial.toFile().deleteOnExit();
      report.say("Writing " + folder);
      String summary = "Exported " + export.write(zxid, partial);
      PrivateFiles.putInPlace(partial, folder);
      report.say(summary);
      export.warnings().forEach(Report::warn);
    } catch (IOException failure) {
      throw new CommandFailure("cannot write " + folder, failure);
    }
  }

  private long readStore(Export into, Report report) {
    try (Target target = new Target(cluster.configuration())) {
      BooleanSupplier servers = isRehearsal ? () -> false : target.watchForServers();
      requireNone(servers);
      long zxid = target.copyTo(into, report);
      requireNone(servers);
      return zxid;
    }
  }

  private static void requireNone(BooleanSupplier servers) {
    if (servers.getAsBoolean()) {
      throw new CommandFailure(
          "a server is running, and ZooKeeper would lack what it serves from now on. Stop every"
              + " server, or give --rehearsal if no client will use this export");
    }
  }

  private long readBackup(Path file, Export into, Report report) {
    report.say("Reading " + file);
    return BackupFile.read(
        file,
        reader -> {
          long zxid = reader.get().zxid();
          Path directory = file.toAbsolutePath().resolveSibling(".").normalize();
          Instant now = Instant.now();
          Recovery.Plan plan = recovery.plan(reader.get(), directory, now);
          Leap leap = plan.leap();
          RaisedItems items = new RaisedItems(reader.get(), leap);
          items.forEachRemaining(into::add);
          plan.noteIn(directory, now);
          items.explain(report);
          if (!recovery.isPlannedMove()) {
            into.endSessions();
            report.say("The sessions are left out, with their ephemerals");
          }
          return Math.max(zxid, leap.aboveZxid());
        });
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
}
