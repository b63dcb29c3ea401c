package io.signalbox.importer;

import io.signalbox.cli.Signalbox;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.HelpOption;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.cli.transfer.Target;
import io.signalbox.cli.transfer.TransferReport;
import io.signalbox.cli.transfer.Zxid;
import io.signalbox.data.cutover.Load;
import io.signalbox.data.cutover.Source;
import io.signalbox.data.item.Item;
import io.signalbox.data.snapshot.Inventory;
import io.signalbox.runtime.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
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

  /**
   * Saves what is left of damaged files. It is off because acknowledged writes may be missing. Give
   * it if no member has whole files. Nothing was measured. See
   * journal/experiments/closing-review-of-migration.md.
   */
  @Option(
      names = "--incomplete",
      description =
          "Take what is there even if the log is missing, damaged or has gaps. Writes may be lost.")
  private boolean mayBeIncomplete;

  /**
   * Keeps sessions through the move: with 3 million nodes it served 0.17 s after ZooKeeper had
   * stopped, where a plain import took 26 s. It is off because it runs until the operator cuts
   * over. Give it if a plain import would outlast a session's timeout. See
   * journal/decisions/migration/following-zookeeper.md.
   */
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

  @Option(
      names = "--zookeeper",
      paramLabel = "HOST:PORT",
      split = ",",
      converter = ClientAddress.class,
      description = "With --follow, the members' client addresses, if it does not find them.")
  private List<InetSocketAddress> clientAddresses = new ArrayList<>();

  @Option(
      names = "--zookeeper-config",
      paramLabel = "FILE",
      description = "With --follow, the zoo.cfg that the ensemble runs by, if it does not find it.")
  private @Nullable Path zooKeeperConfig;

  @Option(
      names = "--stopped",
      paramLabel = "ID",
      split = ",",
      description = "With --follow, your word that these members are down already, and stay so.")
  private List<Long> stoppedMembers = new ArrayList<>();

  @Option(
      names = "--last-zxid",
      paramLabel = "ZXID",
      converter = Zxid.class,
      description =
          "The Zxid that the leader's 'srvr' showed last. Files that end before it are refused.")
  private @Nullable Long lastZxid;

  /**
   * Lets an import be tried on a ZooKeeper that still runs. It is off because acknowledged writes
   * may be missing, and two services would give out locks. Give it only for a store that no client
   * will use. Nothing was measured. See journal/decisions/migration/rehearsals-say-so.md.
   */
  @Option(
      names = "--rehearsal",
      description =
          "Import without --last-zxid, and though ZooKeeper is running. Writes may be missing.")
  private boolean isRehearsal;

  public static void main(String[] arguments) {
    Signalbox.execute(new ImportCommand(), arguments);
  }

  @Override
  public void run() {
    if (follow && mayBeIncomplete) {
      throw new CommandFailure("--follow needs the whole log, so it cannot be --incomplete");
    }
    if (follow && lastZxid != null) {
      throw new CommandFailure("with --follow, write the last zxid in the cut-over file");
    }
    if (follow && isRehearsal) {
      throw new CommandFailure(
          "--follow serves nothing until its cut-over, and needs no --rehearsal");
    }
    ZooKeeperLibrary.configure();
    TransferReport report = new TransferReport();
    try (Target target = new Target(cluster.configuration())) {
      var files = DataFiles.in(dataDirectory, logDirectory == null ? dataDirectory : logDirectory);
      target.requireEmpty();
      Inventory imported = follow ? follow(files, target, report) : load(files, target, report);
      report.say("Imported and verified " + imported);
    } catch (IOException failure) {
      throw new CommandFailure("cannot read ZooKeeper's data in " + dataDirectory, failure);
    }
  }

  private Inventory load(DataFiles files, Target target, TransferReport report) throws IOException {
    Load load = new Load(target.blocking(), new SecureRandom(), report);
    try (ZooKeeperData data = read(files, report)) {
      Source<IOException> stopped =
          new Source<>() {
            @Override
            public void prepare() throws IOException {
              List<Item> items = data.takeItems(report);
              data.takeWarnings().forEach(TransferReport::warn);
              requireStopped(data, files);
              requireLastWrite(data.zxid());
              load.fillFromZooKeeper(items, data.zxid());
            }

            @Override
            public void fence() throws IOException {
              requireStopped(data, files);
            }
          };
      target.cutoverRunner().run(stopped, load);
      return load.inventory();
    }
  }

  private void requireStopped(ZooKeeperData data, DataFiles files) throws IOException {
    Optional<String> sign = isRehearsal ? Optional.empty() : Activity.sign(data, files);
    if (sign.isPresent()) {
      throw new CommandFailure(
          "ZooKeeper is still running (%s), so its data are not served. Stop it, or use --follow, or"
                  .formatted(sign.get())
              + " give --rehearsal if no client will use this store");
    }
  }

  private void requireLastWrite(long loggedZxid) {
    if (lastZxid != null) {
      Replay.requireReaches(loggedZxid, lastZxid);
    } else if (!isRehearsal) {
      throw new CommandFailure(
          ("these files end at the zxid 0x%x, and cannot show that ZooKeeper got no further. Give"
                  + " --last-zxid with the Zxid that its leader's 'srvr' showed last, or use"
                  + " --follow, or give --rehearsal if no client will use this store")
              .formatted(loggedZxid));
    }
  }

  private Inventory follow(DataFiles files, Target target, TransferReport report)
      throws IOException {
    if (LocalServer.withAnotherLog(files).orElse(null) instanceof ProcessHandle server) {
      throw new CommandFailure(
          "ZooKeeper, which is the process %d, does not keep its log in %s: give its dataLogDir as --log-dir"
              .formatted(server.pid(), files.logFolder()));
    }
    var membership = new Membership(files, Optional.ofNullable(zooKeeperConfig));
    try (ZooKeeperStop stop =
        new ZooKeeperStop(
            cutOverFile, files, membership, clientAddresses, Set.copyOf(stoppedMembers))) {
      while (true) {
        try (ZooKeeperData data = read(files, report)) {
          Load load = new Load(target.blocking(), new SecureRandom(), report);
          target
              .cutoverRunner()
              .run(new FollowingImport(target.blocking(), load, data, stop, report), load);
          return load.inventory();
        } catch (HistoryChanged change) {
          report.say("Starting again, so do not cut over yet: " + change.getMessage());
        }
      }
    }
  }

  private ZooKeeperData read(DataFiles files, TransferReport report) throws IOException {
    report.say("Reading the snapshot in " + dataDirectory);
    return new ZooKeeperData(new Replay(files, mayBeIncomplete, report), mayBeIncomplete);
  }

  static final class ClientAddress implements ITypeConverter<InetSocketAddress> {
    @Override
    public InetSocketAddress convert(String text) {
      Address address = Address.parse(text);
      return InetSocketAddress.createUnresolved(address.host(), address.port());
    }
  }
}
