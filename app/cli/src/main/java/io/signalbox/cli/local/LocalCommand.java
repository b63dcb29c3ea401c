package io.signalbox.cli.local;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.ConfigurationOptions;
import io.signalbox.cli.config.SecuritySettings;
import io.signalbox.cli.config.Settings;
import io.signalbox.cli.roll.Roll;
import io.signalbox.cli.roll.RollOptions;
import io.signalbox.cli.tls.Certificates;
import io.signalbox.runtime.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signalbox local}: one method for each verb. */
@Command(
    name = "local",
    description = "Runs a cluster on this machine, one process a node, and does harm to it.",
    synopsisSubcommandLabel = "VERB")
public final class LocalCommand {
  private static final int MAX_DELAY_MILLIS = 60_000;

  @Command(description = "Starts every node, waits until they serve, and writes D/connect.")
  void up(
      @Mixin InDirectory in,
      @Option(
              names = "--stores",
              paramLabel = "N",
              description =
                  "Store nodes. Default: as many as have data in D, or else 1, or 0 with --foundationdb.")
          @Nullable Integer givenStores,
      @Option(
              names = "--servers",
              paramLabel = "M",
              description = "Servers. Default: 1, or none besides those of --combined.")
          @Nullable Integer givenServers,
      // It saves the sockets between a server and one store node. It is off because the two then
      // fail
      // together and share a collector. It is for clusters of three machines. See
      // journal/decisions/operations/one-process-for-both-roles.md.
      @Option(
              names = "--combined",
              description = "Each store node runs a server too, in the same process.")
          boolean isCombined,
      @Option(
              names = "--port",
              paramLabel = "P",
              defaultValue = "2181",
              description = "The first of 100 ports. Default: 2181.")
          int port,
      @Option(
              names = "--zones",
              paramLabel = "Z",
              description =
                  "Deals the nodes out in turn to so many zones, named a, b, c and so on.")
          int zones,
      @Option(
              names = "--copies",
              paramLabel = "C",
              description = "Short for --set store.copies=C: 3 (the default) or 5.")
          @Nullable Integer copies,
      @Option(
              names = "--voters",
              paramLabel = "V",
              description = "Short for --set store.voters=V: 3 (the default) or 5.")
          @Nullable Integer voters,
      @Option(
              names = "--without-data",
              paramLabel = "W",
              description = "So many of the store nodes keep only the order log.")
          int withoutData,
      // For trying clients with TLS. It is off because they then need certificates, which loopback
      // does not call for. On every link it took 20 to 24% off the peak rate of writes. See
      // journal/decisions/security/tls.md.
      @Option(
              names = "--tls",
              description = "Makes certificates in D/tls. Nodes and clients must then use TLS.")
          boolean tls,
      @Mixin ConfigurationOptions options) {
    Configuration configuration =
        options.load().with(Settings.STORE_COPIES, copies).with(Settings.STORE_VOTERS, voters);
    int stores =
        givenStores != null
            ? givenStores
            : configuration.usesFoundationDb() ? 0 : Cluster.storesWithData(in.directory).orElse(1);
    int servers = givenServers != null ? givenServers : isCombined ? 0 : 1;
    LocalPlan.Requested requested =
        new LocalPlan.Requested(
            stores,
            withoutData,
            isCombined,
            servers,
            zones,
            port,
            System.getenv().getOrDefault("SIGNALBOX_JAVA_OPTS", ""));
    Configuration given = tls ? withTls(configuration, in.directory) : configuration;
    boolean isNew = Cluster.storesWithData(in.directory).isEmpty() && !given.usesFoundationDb();
    Cluster cluster = Cluster.create(in.directory, requested, given);
    new Startup(cluster).startAll();
    if (!isNew) {
      LocalResizing.forgetFormerServers(cluster);
    }
    Cluster.publishConnectString(in.directory);
    System.out.print(cluster.renderStatus());
    System.out.println("Clients connect to " + cluster.connectString());
    if (servers > 0 || isCombined) {
      System.out.println("Each server has the web console on its HTTP port.");
    }
  }

  @Command(description = "Starts one more node, and waits until it carries its share.")
  void add(
      @Mixin InDirectory in,
      @Parameters(paramLabel = "KIND", description = "store or server.") LocalPlan.Kind kind,
      @Option(
              names = "--zone",
              paramLabel = "NAME",
              description = "Default: the zone with the fewest of its kind, if there are zones.")
          Optional<String> zone,
      @Option(names = "--without-data", description = "The store node keeps only the order log.")
          boolean isWithoutData) {
    // A configuration is valid if it exists.
    zone.ifPresent(it -> new Configuration(Map.of(Settings.STORE_ZONE.key(), it)));
    LocalResizing.add(in.directory, kind, zone, isWithoutData);
  }

  @Command(
      description = "Drains a node, running or not, waits until it is gone, and deletes its disk.")
  void remove(@Mixin OnNode on) {
    LocalResizing.remove(on.in.directory, on.name);
  }

  @Command(description = "Restarts every node, one at a time, and waits until each step is safe.")
  void roll(@Mixin InDirectory in, @Mixin RollOptions options) {
    Cluster cluster = Cluster.open(in.directory);
    Roll.run(
        cluster.configuration(),
        options,
        in.directory.resolve("run/roll.json"),
        "local roll",
        it -> {
          LocalNode node = cluster.nodeOnPort(Address.parse(it.address()).port());
          node.stop();
          new Startup(cluster).startListening(node);
        });
  }

  @Command(description = "Lists the nodes.")
  void status(@Mixin InDirectory in) {
    System.out.print(Cluster.open(in.directory).renderStatus());
  }

  @Command(description = "Stops every node, and keeps the data.")
  void down(@Mixin InDirectory in) {
    Cluster.open(in.directory).stop();
  }

  @Command(description = "Stops a node with SIGTERM, so that it passes on its work first.")
  void stop(@Mixin OnNode on) {
    on.node().stop();
  }

  @Command(description = "Kills a node, as kill -9 does.")
  void kill(@Mixin OnNode on) {
    on.node().kill();
  }

  @Command(description = "Starts a stopped node, and waits until it serves.")
  void start(@Mixin OnNode on) {
    LocalNode node = on.node();
    if (node.isRunning()) {
      System.out.println(node.name() + " is already running");
    } else if (!new Startup(Cluster.open(on.in.directory)).start(node)) {
      System.out.println(
          node.name() + " is running, but does not serve yet: see 'signalbox status'");
    }
  }

  @Command(description = "Freezes a node.")
  void pause(@Mixin OnNode on) {
    on.node().pause();
  }

  @Command(description = "Wakes a frozen node.")
  void resume(@Mixin OnNode on) {
    on.node().resume();
  }

  @Command(description = "Empties a stopped node's disk.")
  void wipe(@Mixin OnNode on) {
    on.node().wipe();
  }

  @Command(description = "Silently cuts a node off from all other nodes. Clients still reach it.")
  void cut(
      @Mixin OnNode on,
      @Option(
              names = "--direction",
              paramLabel = "WAY",
              defaultValue = "both",
              description = "What is stopped: incoming, outgoing or both (the default).")
          Cut cut) {
    on.faults().setCut(cut);
  }

  @Command(name = "slow-disk", description = "Makes each of a store node's syncs take longer.")
  void slowDisk(
      @Mixin OnNode on,
      @Option(
              names = "--millis",
              paramLabel = "MS",
              defaultValue = "70",
              description = "By how much. Default: 70.")
          int millis) {
    if (!on.node().isStore()) {
      throw new CommandFailure(on.name + " has no disk: only store nodes do");
    }
    on.node().faults().setSyncDelayMillis(within("--millis", millis, MAX_DELAY_MILLIS));
  }

  @Command(name = "slow-link", description = "Delays all that a node sends to other nodes.")
  void slowLink(
      @Mixin OnNode on,
      @Option(
              names = "--millis",
              paramLabel = "MS",
              defaultValue = "30",
              description = "By how much. Default: 30.")
          int millis) {
    on.faults().setLinkDelayMillis(within("--millis", millis, MAX_DELAY_MILLIS));
  }

  @Command(
      name = "lose-packets",
      description =
          "Holds up some of what a node sends to other nodes, as TCP's retransmissions would.")
  void losePackets(
      @Mixin OnNode on,
      @Option(
              names = "--percent",
              paramLabel = "P",
              defaultValue = "5",
              description = "How much is lost. Default: 5.")
          int percent) {
    on.faults().setLossPercent(within("--percent", percent, 100));
  }

  @Command(description = "Ends a node's cut, slowness and loss of packets.")
  void heal(@Mixin OnNode on) {
    on.faults().heal();
  }

  private static int within(String option, int value, int most) {
    if (value < 0 || value > most) {
      throw new CommandFailure(option + " must be from 0 to " + most);
    }
    return value;
  }

  private static Configuration withTls(Configuration given, Path directory) {
    Certificates certificates = new Certificates(directory.resolve("tls").toAbsolutePath());
    if (!certificates.exist()) {
      certificates.issueForCluster();
      certificates.issueForServers(List.of("localhost", LocalPlan.HOST));
      certificates.issueForClient("local");
    }
    return given
        .withDefault(SecuritySettings.CLUSTER_TLS_DIR, certificates.clusterDirectory())
        .withDefault(SecuritySettings.SERVER_TLS_DIR, certificates.serverDirectory());
  }

  static final class InDirectory {

    @Option(
        names = "--dir",
        paramLabel = "D",
        required = true,
        description = "The cluster's directory.")
    @SuppressWarnings("NullAway.Init") // The option is required.
    private Path directory;
  }

  static final class OnNode {
    @Mixin private InDirectory in;

    @Parameters(
        paramLabel = "NODE",
        description =
            "Such as store-1 or server-2. For faults of links, primary is a standby's link to that.")
    private String name;

    FaultFile faults() {
      Optional<FaultFile> ofLink =
          name.equals("primary") ? FaultFile.toPrimary(in.directory) : Optional.empty();
      return ofLink.orElseGet(() -> node().faults());
    }

    LocalNode node() {
      return Cluster.open(in.directory).node(name);
    }
  }
}
