package io.signalbox.importer;

import io.signalbox.cli.Signalbox;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.HelpOption;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.cli.transfer.Report;
import io.signalbox.cli.transfer.Target;
import io.signalbox.server.transfer.Inventory;
import io.signalbox.server.transfer.Item;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signalbox import}. */
@Command(
    name = "signalbox import",
    description = {
      "Fills an empty store from ZooKeeper's files, which it does not change.",
      "No client is served until all is there. If it is interrupted, run it again."
    })
public final class ImportCommand implements Runnable {
  @Mixin HelpOption help;
  @Mixin private ClusterOptions cluster;

  @Parameters(paramLabel = "DATA_DIR", description = "ZooKeeper's dataDir.")
  private Path dataDirectory;

  @Option(
      names = "--log-dir",
      paramLabel = "DATA_LOG_DIR",
      description = "Its dataLogDir, if it has one.")
  private @Nullable Path logDirectory;

  @Option(
      names = "--incomplete",
      description =
          "Take what is there even if the log is missing, damaged or has gaps. Writes may be lost.")
  private boolean mayBeIncomplete;

  @Option(
      names = "--follow",
      description =
          "Load while ZooKeeper still serves, and keep up with its log until the cut-over.")
  private boolean follow;

  @Option(
      names = "--cut-over-file",
      paramLabel = "FILE",
      description =
          "With --follow, create this once ZooKeeper has stopped. Default: ${DEFAULT-VALUE}.")
  private Path cutOverFile = Path.of("signalbox-cut-over");

  public static void main(String[] arguments) {
    Signalbox.execute(new ImportCommand(), arguments);
  }

  @Override
  public void run() {
    if (follow && mayBeIncomplete) {
      throw new CommandFailure("--follow needs the whole log, so it cannot be --incomplete");
    }
    ZooKeeperLibrary.configure();
    Report report = new Report();
    try (Target target = new Target(cluster.configuration())) {
      var files = DataFiles.in(dataDirectory, logDirectory == null ? dataDirectory : logDirectory);
      target.requireEmpty();
      Inventory imported = follow ? follow(files, target, report) : load(files, target, report);
      report.say("Imported and verified " + imported);
    } catch (IOException failure) {
      throw new CommandFailure("cannot read ZooKeeper's data in " + dataDirectory, failure);
    } catch (InterruptedException _) {
      throw new CommandFailure("the import was interrupted: run it again");
    }
  }

  private Inventory load(DataFiles files, Target target, Report report) throws IOException {
    try (ZooKeeperData data = read(files, report)) {
      List<Item> items = data.takeItems(report);
      data.takeWarnings().forEach(Report::warn);
      Inventory inventory = Inventory.of(data.zxid(), items.iterator());
      target.load(inventory, items.iterator(), 0, report);
      if (data.hasMovedOn()) {
        Report.warn(
            "ZooKeeper is still running, and what it has written since is not in the store");
      }
      return inventory;
    }
  }

  private Inventory follow(DataFiles files, Target target, Report report)
      throws IOException, InterruptedException {
    CutOver cutOver = new CutOver(cutOverFile, files);
    while (true) {
      try (ZooKeeperData data = read(files, report)) {
        return new FollowingImport(target, data, cutOver, report).run();
      } catch (HistoryChanged change) {
        report.say("Starting again, so do not cut over yet: " + change.getMessage());
      }
    }
  }

  private ZooKeeperData read(DataFiles files, Report report) throws IOException {
    report.say("Reading the snapshot in " + dataDirectory);
    return new ZooKeeperData(new Replay(files, mayBeIncomplete, report), mayBeIncomplete);
  }
}
