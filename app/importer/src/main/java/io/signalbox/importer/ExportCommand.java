package io.signalbox.importer;

import io.signalbox.cli.Signalbox;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Drafts;
import io.signalbox.cli.common.HelpOption;
import io.signalbox.cli.common.PrivateFiles;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.cli.transfer.BackupFile;
import io.signalbox.cli.transfer.Recovery;
import io.signalbox.cli.transfer.StoreFinder;
import io.signalbox.cli.transfer.Target;
import io.signalbox.cli.transfer.TransferReport;
import io.signalbox.data.cutover.Move;
import io.signalbox.data.cutover.OldStore;
import io.signalbox.data.cutover.Plan;
import io.signalbox.data.cutover.RaisedItems;
import io.signalbox.server.recovery.CounterJump;
import io.signalbox.server.schema.cluster.Failover;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.cluster.Timeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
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
      "Stop the servers first. No server can use the store afterwards, until 'signalbox reopen'."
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
   * journal/decisions/migration/rehearsals-say-so.md.
   */
  @Option(
      names = "--rehearsal",
      description = "Export though servers are running. Their later writes will be missing.")
  private boolean isRehearsal;

  /**
   * Gets an export where ZooKeeper cannot hold everything. It is off because a counter then wraps,
   * or sessions end. Give it if you can do without what the refusal names. Nothing was measured.
   * See journal/bugs/migration/bug-export-wraps-a-sequential-counter.md.
   */
  @Option(
      names = "--force",
      description =
          "Export even a sequential counter that is too high for ZooKeeper, and end the sessions"
              + " that have not reconnected since a restore or a cold start of the store.")
  private boolean force;

  /** The moment that was read, and for how long clients may trust locks that it lacks. */
  private record Read(long zxid, Duration gracePeriod) {}

  private final long startNanos = System.nanoTime();
  private String summary = "";

  public static void main(String[] arguments) {
    Signalbox.execute(new ExportCommand(), arguments);
  }

  @Override
  public void run() {
    if (backup == null && recovery.isGiven()) {
      throw new CommandFailure(
          "--above, --counter-margin, --down-for and --planned-move are for --backup: a store has lost nothing");
    }
    ZooKeeperLibrary.configure();
    TransferReport report = new TransferReport();
    Path folder = dataDirectory.resolve(DataFiles.FOLDER);
    try {
      Files.createDirectories(dataDirectory);
      requireUnused(folder);
      Export export = new Export();
      if (force) {
        export.letCountersWrap();
        export.endDoubtfulSessions();
      }
      // Only its owner can read it, as is right for nodes whose ACLs guard them.
      Path partial = Drafts.newFolder(dataDirectory, DataFiles.FOLDER + ".partial.");
      if (backup == null) {
        exportStore(export, partial, report);
      } else {
        write(export, readBackup(backup, export, report), partial, report);
        putInPlace(partial);
      }
      report.say("Exported " + summary);
      export.warnings().forEach(TransferReport::warn);
    } catch (IOException failure) {
      throw new CommandFailure("cannot write " + folder, failure);
    }
  }

  private void exportStore(Export export, Path partial, TransferReport report) {
    try (Target target = new Target(cluster.configuration())) {
      Runnable copy = () -> write(export, readStore(target, export, report), partial, report);
      if (isRehearsal) {
        copy.run();
        putInPlace(partial);
      } else if (target.watchForServers().getAsBoolean()) {
        throw new CommandFailure(
            "a server is running, and ZooKeeper would lack what it serves from now on. Stop every"
                + " server, or give --rehearsal if no client will use this export");
      } else {
        Move move = target.stopForMove();
        move.during(copy);
        move.during(() -> putInPlace(partial));
        report.say(
            "The store is stopped. Until ZooKeeper has served, 'signalbox reopen' takes that back");
      }
    }
  }

  private void putInPlace(Path partial) {
    Path folder = dataDirectory.resolve(DataFiles.FOLDER);
    try {
      PrivateFiles.putInPlace(partial, folder);
    } catch (IOException failure) {
      throw new CommandFailure("cannot write " + folder, failure);
    }
  }

  private Read readStore(Target target, Export into, TransferReport report) {
    long zxid = target.copyTo(into, report);
    if (target.blocking().look(Timeline::in).orElse(null) instanceof Timeline timeline) {
      into.addToCounters(timeline.nameOffsets());
      into.skipVersions(timeline.versionSkips());
    }
    return new Read(zxid, Duration.ofMillis(target.blocking().look(Failover::embargoMillis)));
  }

  /** ZooKeeper knows no grace period, so it gets its files only once that is over. */
  private void write(Export export, Read read, Path partial, TransferReport report) {
    Path folder = dataDirectory.resolve(DataFiles.FOLDER);
    report.say("Writing " + folder);
    try {
      summary = export.write(read.zxid, partial);
    } catch (IOException failure) {
      throw new CommandFailure("cannot write " + folder, failure);
    }
    long endNanos =
        startNanos + Math.max(read.gracePeriod.toNanos(), export.trustInOmittedLocks().toNanos());
    if (!isRehearsal) {
      Recovery.waitOut(Duration.ofNanos(endNanos - System.nanoTime()), report);
    }
  }

  private Read readBackup(Path file, Export into, TransferReport report) {
    report.say("Reading " + file);
    return BackupFile.read(
        file,
        reader -> {
          long zxid = reader.get().zxid();
          Path directory = file.toAbsolutePath().resolveSibling(".").normalize();
          Instant now = Instant.now();
          Plan plan = recovery.plan(reader.get(), directory, cluster.configuration(), now);
          CounterJump counterJump = plan.counterJump();
          RaisedItems items = new RaisedItems(reader.get(), plan, NameOffsets.NONE);
          items.forEachRemaining(into::add);
          into.skipVersions(plan.timeline().versionSkips());
          if (!isRehearsal && plan.isWhole()) {
            try (var finder = new StoreFinder(cluster.configuration(), recovery)) {
              OldStore old = finder.sourceOf(reader, report);
              old.fence();
              old.verify();
            }
          } else if (!isRehearsal) {
            plan.leaveNote();
          }
          items.explain(report);
          if (!recovery.isPlannedMove()) {
            into.endSessions();
            report.say("The sessions are left out, with their ephemerals");
          }
          return new Read(Math.max(zxid, counterJump.aboveZxid()), plan.gracePeriod());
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
