package io.signalbox.cli.transfer;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.PrivateFiles;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.contract.Limits;
import io.signalbox.server.schema.Failover;
import io.signalbox.server.transfer.BackupNote;
import io.signalbox.server.transfer.BackupReader;
import io.signalbox.server.transfer.BackupWriter;
import io.signalbox.server.transfer.Inventory;
import io.signalbox.server.transfer.Lineage;
import io.signalbox.server.transfer.TransferFailure;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signalbox backup}. */
@Command(
    name = "backup",
    description = {
      "Writes every node and session, as of one zxid, to a file. The cluster goes on serving.",
      "The file is replaced only once the new one is whole. It needs about twice its size free."
    })
public final class BackupCommand implements Runnable {
  @Mixin private ClusterOptions cluster;

  @Parameters(paramLabel = "FILE", description = "Where the backup goes.")
  private Path file;

  /**
   * Lets one file serve a new store. It is off because that file may be the last copy of a lost
   * one. Give it once you no longer need the old backup. Nothing was measured. See
   * journal/bug-backup-of-a-lost-store-replaces-the-good-one.md.
   */
  @Option(
      names = "--force",
      description = "Replace the file even if it is a backup of another store, or a later one.")
  private boolean force;

  @Override
  public void run() {
    Report report = new Report();
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new CommandFailure("cannot write " + file + ": it is not a file");
    }
    if (!Files.isDirectory(file.toAbsolutePath().resolveSibling("."))) {
      throw new CommandFailure("cannot write " + file + ": its directory does not exist");
    }
    try (Target target = new Target(cluster.configuration());
        Spool spool = new Spool(newFileBeside())) {
      Instant begun = Instant.now();
      BooleanSupplier servers = target.watchForServers();
      long zxid = target.copyTo(spool, report);
      BackupNote note =
          new BackupNote(
              begun,
              servers.getAsBoolean() || target.blocking().look(Failover::stoppedFor).isPresent(),
              BackupNote.ancestryOf(target.blocking(), Instant.now()));
      if (!note.sawServers()) {
        report.say("No server ran. If none is started again, restore this with --planned-move");
      }
      report.say("Writing " + file);
      report.say("Backed up " + write(zxid, note, spool));
      if (zxid > Limits.MAX_SKIPPED_VERSIONSTAMP) {
        Report.warn("its zxid is too high to be restored, so only 'export --backup' can use it");
      }
    } catch (IOException failure) {
      throw new CommandFailure("cannot write " + file, failure);
    } catch (UncheckedIOException failure) {
      throw new CommandFailure("cannot write " + file, failure);
    }
  }

  private Inventory write(long zxid, BackupNote note, Spool spool) throws IOException {
    Path partial = newFileBeside();
    partial.toFile().deleteOnExit();
    Inventory inventory = new Inventory(zxid);
    Optional<Lineage> lineage = readEarlier();
    try (FileChannel out = FileChannel.open(partial, StandardOpenOption.WRITE)) {
      BackupWriter writer = new BackupWriter(Channels.newOutputStream(out), zxid, note);
      spool.drain(
          item -> {
            inventory.add(item);
            lineage.ifPresent(it -> it.add(item));
            writer.add(item);
          });
      inventory.requireWhole();
      Optional<String> objection = lineage.flatMap(it -> it.objection(zxid));
      if (objection.isPresent()) {
        throw new CommandFailure(
            "%s was left as it is: %s. Name another file, or replace it with --force"
                .formatted(file, objection.get()));
      }
      writer.finish();
    }
    PrivateFiles.putInPlace(partial, file);
    return inventory;
  }

  /** Of the backup that would be replaced, if there is one to protect. */
  private Optional<Lineage> readEarlier() throws IOException {
    if (force || !Files.exists(file)) {
      return Optional.empty();
    }
    try (InputStream in = Files.newInputStream(file)) {
      return Optional.of(new Lineage(new BackupReader(in)));
    } catch (TransferFailure noBackup) {
      return Optional.empty();
    }
  }

  /** Only its owner can read it, as is right for sessions' passwords. */
  private Path newFileBeside() throws IOException {
    return Files.createTempFile(
        file.toAbsolutePath().getParent(), file.getFileName() + ".", ".partial");
  }
}
