package io.signalbox.cli.transfer;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.server.transfer.BackupWriter;
import io.signalbox.server.transfer.Inventory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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
      long zxid = target.copyTo(spool, report);
      report.say("Writing " + file);
      report.say("Backed up " + write(zxid, spool));
    } catch (IOException failure) {
      throw new CommandFailure("cannot write " + file, failure);
    } catch (UncheckedIOException failure) {
      throw new CommandFailure("cannot write " + file, failure);
    }
  }

  private Inventory write(long zxid, Spool spool) throws IOException {
    Path partial = newFileBeside();
    partial.toFile().deleteOnExit();
    Inventory inventory = new Inventory(zxid);
    try (FileChannel out = FileChannel.open(partial, StandardOpenOption.WRITE)) {
      BackupWriter writer = new BackupWriter(Channels.newOutputStream(out), zxid);
      spool.drain(
          item -> {
            inventory.add(item);
            writer.add(item);
          });
      inventory.requireWhole();
      writer.finish();
      out.force(true);
    }
    Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel directory = FileChannel.open(partial.getParent())) {
      directory.force(true);
    }
    return inventory;
  }

  /** Only its owner can read it, as is right for sessions' passwords. */
  private Path newFileBeside() throws IOException {
    return Files.createTempFile(
        file.toAbsolutePath().getParent(), file.getFileName() + ".", ".partial");
  }
}
