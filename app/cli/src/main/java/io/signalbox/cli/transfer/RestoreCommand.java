package io.signalbox.cli.transfer;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.server.transfer.BackupReader;
import io.signalbox.server.transfer.BulkLoad;
import io.signalbox.server.transfer.Inventory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signalbox restore}. */
@Command(
    name = "restore",
    description = {
      "Fills an empty store from a backup, which it checks first.",
      "No client is served until all is there. If it is interrupted, run it again."
    })
public final class RestoreCommand implements Runnable {
  @Mixin private ClusterOptions cluster;

  @Parameters(paramLabel = "FILE", description = "What 'signalbox backup' wrote.")
  private Path file;

  @Option(
      names = "--above",
      paramLabel = "ZXID",
      converter = Zxid.class,
      description = "Start above this zxid too, such as the last that the lost cluster gave out.")
  private long aboveZxid;

  @Override
  public void run() {
    Report report = new Report();
    try (FileChannel in = FileChannel.open(file);
        Target target = open(Zxid.above(fromTheStart(in).zxid(), aboveZxid))) {
      target.requireEmpty();
      report.say("Checking " + file);
      BackupReader check = fromTheStart(in);
      Inventory inventory = Inventory.of(check.zxid(), check);
      target.load(inventory, fromTheStart(in), aboveZxid, report);
      report.say("Restored and verified " + inventory);
    } catch (IOException failure) {
      throw new CommandFailure("cannot read " + file, failure);
    } catch (UncheckedIOException failure) {
      throw new CommandFailure("cannot read " + file, failure);
    }
  }

  private Target open(long lastZxid) {
    BulkLoad.requireRoomAbove(lastZxid);
    return new Target(cluster.configuration(), lastZxid);
  }

  private static BackupReader fromTheStart(FileChannel in) throws IOException {
    return new BackupReader(Channels.newInputStream(in.position(0)));
  }
}
