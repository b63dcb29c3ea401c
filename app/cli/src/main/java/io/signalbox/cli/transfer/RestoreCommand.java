package io.signalbox.cli.transfer;

import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.server.transfer.BackupNote;
import io.signalbox.server.transfer.BackupReader;
import io.signalbox.server.transfer.BulkLoad;
import io.signalbox.server.transfer.Inventory;
import io.signalbox.server.transfer.Leap;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code signalbox restore}. */
@Command(
    name = "restore",
    description = {
      "Fills an empty store from a backup, which it checks first.",
      "Zxids and sequential names go on above those that a lost cluster may have given out.",
      "No client is served until all is there. If it is interrupted, run it again."
    })
public final class RestoreCommand implements Runnable {
  @Mixin private ClusterOptions cluster;
  @Mixin private Recovery recovery;

  @Parameters(paramLabel = "FILE", description = "What 'signalbox backup' wrote.")
  private Path file;

  @Override
  public void run() {
    Report report = new Report();
    report.say("Restored and verified " + BackupFile.read(file, it -> restore(it, report)));
  }

  private Inventory restore(Supplier<BackupReader> backup, Report report) {
    report.say("Checking " + file);
    long zxid = backup.get().zxid();
    Leap leap = recovery.leap(backup.get(), Instant.now());
    long lastZxid = Math.max(zxid, leap.aboveZxid());
    BulkLoad.requireRoomAbove(lastZxid);
    try (Target target = new Target(cluster.configuration(), lastZxid)) {
      target.requireEmpty();
      // The inventory keeps the backup's own zxid, by which sessions are judged.
      Inventory inventory = Inventory.of(zxid, new RaisedItems(backup.get(), leap));
      backup
          .get()
          .note()
          .map(BackupNote::begun)
          .filter(Instant.now()::isAfter)
          .ifPresent(date -> inventory.noteSourceTime(date.toEpochMilli()));
      RaisedItems items = new RaisedItems(backup.get(), leap);
      target.load(inventory, items, lastZxid, report);
      items.explain(report);
      return inventory;
    }
  }
}
