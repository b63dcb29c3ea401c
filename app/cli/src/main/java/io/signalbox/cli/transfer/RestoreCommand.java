package io.signalbox.cli.transfer;

import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.server.transfer.BackupNote;
import io.signalbox.server.transfer.BackupReader;
import io.signalbox.server.transfer.Inventory;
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
    Path directory = file.toAbsolutePath().resolveSibling(".").normalize();
    Instant now = Instant.now();
    Recovery.Plan plan = recovery.plan(backup.get(), directory, now);
    BackupReader head = backup.get();
    return new Refill(head.zxid(), head.note().map(BackupNote::begun), backup::get)
        .load(cluster.configuration(), plan, () -> plan.noteIn(directory, now), report);
  }
}
