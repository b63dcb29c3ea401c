package io.signalbox.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.PrivateFiles;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.IdleSettings;
import io.signalbox.cli.config.MonitoringSettings;
import io.signalbox.cli.config.SecuritySettings;
import io.signalbox.cli.config.Setting;
import io.signalbox.cli.config.Settings;
import io.signalbox.cli.local.LocalPlan.Kind;
import io.signalbox.runtime.Address;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** A local cluster's directory, which is all that lasts from one {@code local} verb to the next. */
final class Cluster {
  private static final String PLAN_FILE = "run/plan.json";

  /** How long nodes may take to stop by themselves before they are killed. */
  private static final Duration MAX_STOP_DELAY = Duration.ofSeconds(10);

  /** Each node needs its own value of these, so the plan decides them. */
  private static final List<Setting<?>> PLANNED =
      List.of(
          Settings.STORE_NODES,
          Settings.STORE_ADDRESS,
          Settings.STORE_DIR,
          Settings.SERVER_PORT,
          Settings.SERVER_PEER_PORT,
          MonitoringSettings.SERVER_HTTP_PORT,
          MonitoringSettings.STORE_HTTP_PORT);

  private final Path directory;
  private final LocalPlan plan;
  private final List<LocalNode> nodes = new ArrayList<>();

  private Cluster(Path directory, LocalPlan plan) {
    this.directory = directory.toAbsolutePath().normalize();
    this.plan = plan;
    plan.slots(Kind.STORE).forEach(slot -> nodes.add(store(slot)));
    plan.slots(Kind.SERVER).forEach(slot -> nodes.add(server(slot)));
  }

  static Cluster open(Path directory) {
    if (!Files.exists(directory.resolve(PLAN_FILE))) {
      throw new CommandFailure("there is no cluster in " + directory + ": 'local up' makes one");
    }
    return new Cluster(directory, LocalPlan.read(directory.resolve(PLAN_FILE)));
  }

  /** How many store nodes the data in the directory is for, if there is any. */
  static Optional<Integer> storesWithData(Path directory) {
    return find(directory).filter(Cluster::hasData).map(it -> it.plan.slots(Kind.STORE).size());
  }

  /** Lays out a cluster without starting it. One that was there before keeps its name and data. */
  static Cluster create(Path directory, LocalPlan.Requested requested, Configuration given) {
    Optional<Cluster> earlier = find(directory);
    earlier.ifPresent(it -> it.checkReplaceableBy(requested));
    Optional<LocalPlan> kept = earlier.filter(Cluster::hasData).map(Cluster::plan);
    checkPossible(requested, given, kept.isEmpty());
    String name =
        earlier
            .map(it -> it.configuration().get(Settings.CLUSTER_NAME))
            .orElse("local-" + HexFormat.of().toHexDigits(RandomGenerator.getDefault().nextInt()));
    int coresEach =
        Runtime.getRuntime().availableProcessors()
            / ((requested.isCombined() ? 2 : 1) * requested.stores() + requested.servers());
    Cluster cluster = new Cluster(directory, LocalPlan.of(requested, kept));
    try {
      Files.createDirectories(directory.resolve(PLAN_FILE).getParent());
      Files.deleteIfExists(directory.resolve("connect"));
      Configuration sized = given.withDefault(Settings.SERVER_LOOPS, Math.clamp(coresEach, 1, 8));
      if (requested.stores() > 0) {
        sized = sized.withDefault(Settings.STORE_SHARD_LOOPS, Math.clamp(coresEach / 2, 2, 4));
      }
      cluster.write(
          sized
              .withDefault(Settings.CLUSTER_NAME, name)
              .withDefault(Settings.SERVER_PEER_HOST, LocalPlan.HOST));
    } catch (IOException failure) {
      throw new CommandFailure("cannot write to " + directory, failure);
    }
    cluster.nodes.forEach(node -> node.faults().heal());
    return cluster;
  }

  /** Makes a place for one more node without starting it, and tells its name. */
  static String add(Path directory, Kind kind, Optional<String> zone, boolean isWithoutData) {
    return exclusively(
        directory,
        cluster -> {
          LocalPlan.Slot slot = cluster.plan.newSlot(kind, zone, isWithoutData);
          new Cluster(directory, cluster.plan.with(slot)).write(cluster.configuration());
          return slot.name();
        });
  }

  static void drop(Path directory, String name) {
    exclusively(
        directory,
        cluster -> {
          new Cluster(directory, cluster.plan.without(name)).write(cluster.configuration());
          return name;
        });
  }

  /** Written last, so that a script may take the file to mean that the cluster serves. */
  static void publishConnectString(Path directory) {
    exclusively(
        directory,
        cluster -> {
          Path txn = directory.resolve("run/connect");
          Files.writeString(txn, cluster.connectString() + "\n");
          return Files.move(txn, directory.resolve("connect"), StandardCopyOption.ATOMIC_MOVE);
        });
  }

  LocalPlan plan() {
    return plan;
  }

  Configuration configuration() {
    return new Configuration(Configuration.read(directory.resolve(Configuration.LOCAL_FILE)));
  }

  List<LocalNode> nodes() {
    return List.copyOf(nodes);
  }

  LocalNode node(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new CommandFailure(
                    "there is no node '"
                        + name
                        + "', only "
                        + join(nodes.stream().map(LocalNode::name).toList())));
  }

  LocalNode nodeOnPort(int port) {
    return plan.slots().stream()
        .filter(
            it ->
                plan.address(it).port() == port
                    || (it.hasServer() && plan.clientAddress(it).port() == port))
        .findFirst()
        .map(it -> node(it.name()))
        .orElseThrow(() -> new CommandFailure("'local' has started no node on port " + port));
  }

  String connectString() {
    return join(plan.clientAddresses());
  }

  /** Stops the servers first, while they still have a store to finish their work with. */
  void stop() {
    stop(nodes.stream().filter(node -> !node.isStore()).toList());
    stop(nodes.stream().filter(LocalNode::isStore).toList());
  }

  String renderStatus() {
    String row = "%-10s %-8s %-8s %-16s %-9s %-16s %-10s %s\n";
    StringBuilder table =
        new StringBuilder(
            row.formatted("NODE", "STATE", "PID", "ADDRESS", "CUT", "HTTP", "SLOWED", "ZONE"));
    for (LocalNode node : nodes) {
      String state = !node.isRunning() ? "stopped" : node.isPaused() ? "paused" : "running";
      String pid = node.pid().stream().mapToObj(Long::toString).findAny().orElse("-");
      Cut cut = node.faults().cut();
      String cutText = cut == Cut.NONE ? "-" : cut.name().toLowerCase(Locale.ROOT);
      table.append(
          row.formatted(
              node.name(),
              state,
              pid,
              node.address(),
              cutText,
              node.httpAddress(),
              node.faults().describeSlowness(),
              node.zone().isEmpty() ? "-" : node.zone()));
    }
    return table.toString();
  }

  private static void stop(List<LocalNode> some) {
    some.forEach(LocalNode::askToStop);
    Waiting.until(() -> some.stream().noneMatch(LocalNode::isRunning), MAX_STOP_DELAY);
    some.forEach(LocalNode::kill);
  }

  private static Optional<Cluster> find(Path directory) {
    return Optional.of(directory)
        .filter(it -> Files.exists(it.resolve(PLAN_FILE)))
        .map(Cluster::open);
  }

  /** Runs a change to the cluster's files, while no other command does. */
  private static <T> T exclusively(Path directory, Change<T> change) {
    try (FileChannel file = FileChannel.open(directory.resolve("run/plan.lock"), CREATE, WRITE);
        FileLock _ = file.lock()) {
      return change.apply(open(directory));
    } catch (IOException failure) {
      throw new CommandFailure("cannot write to " + directory, failure);
    }
  }

  private interface Change<T> {
    T apply(Cluster cluster) throws IOException;
  }

  private static void checkPossible(
      LocalPlan.Requested requested, Configuration given, boolean isNew) {
    for (Setting<?> setting : PLANNED) {
      if (given.isGiven(setting)) {
        throw new CommandFailure(setting.key() + " follows from --dir and --port: leave it out");
      }
    }
    if (given.usesFoundationDb() && requested.isCombined()) {
      throw new CommandFailure("--combined needs the built-in store");
    }
    if (given.usesFoundationDb() && (requested.stores() > 0 || requested.servers() == 0)) {
      throw new CommandFailure("a cluster on FoundationDB needs --stores 0, and a server");
    }
    if (!given.usesFoundationDb() && requested.stores() == 0) {
      throw new CommandFailure("a local cluster needs a store node, or --foundationdb");
    }
    IdleSettings.refuse(given);
    int copies = given.get(Settings.STORE_COPIES);
    if (isNew && requested.stores() > 1 && requested.stores() - requested.withoutData() < copies) {
      throw new CommandFailure(
          "a new store has one node, or at least %d for its %d copies".formatted(copies, copies)
              + (requested.withoutData() > 0 ? ", besides those without data" : ""));
    }
  }

  private boolean hasData() {
    return nodes.stream().anyMatch(node -> Files.exists(directory.resolve(node.name())));
  }

  private void checkReplaceableBy(LocalPlan.Requested next) {
    if (nodes.stream().anyMatch(LocalNode::isRunning)) {
      throw new CommandFailure(
          "the cluster in " + directory + " is running: 'local down' stops it");
    }
    int stores = plan.slots(Kind.STORE).size();
    long withoutData =
        plan.slots(Kind.STORE).stream().filter(LocalPlan.Slot::isWithoutData).count();
    if (hasData() && next.withoutData() > 0 && next.withoutData() != withoutData) {
      throw new CommandFailure(
          "the store in %s has %d nodes without data: 'local add' and 'local remove' change that"
              .formatted(directory, withoutData));
    }
    if (hasData() && next.stores() != stores) {
      throw new CommandFailure(
          "the data in %s needs --stores %d: 'local add' and 'local remove' change that"
              .formatted(directory, stores));
    }
  }

  /** Every store node is a seed, so none whose disk is wiped can found a store of its own. */
  private void write(Configuration configuration) throws IOException {
    PrivateFiles.write(
        directory.resolve(Configuration.LOCAL_FILE),
        configuration
            .withDefault(SecuritySettings.CONSOLE_ACCESS, "local-or-login")
            .withList(Settings.STORE_NODES, plan.addresses(Kind.STORE))
            .render());
    plan.write(directory.resolve(PLAN_FILE));
  }

  private LocalNode store(LocalPlan.Slot slot) {
    List<String> options = new ArrayList<>();
    options.add("--address=" + plan.address(slot));
    options.add("--dir=" + directory.resolve(slot.name()));
    if (slot.isCombined()) {
      options.addAll(serverOptions(slot));
      return node(slot, "combined", Settings.STORE_ZONE, options);
    }
    options.add(set(MonitoringSettings.STORE_HTTP_PORT, plan.httpAddress(slot)));
    return node(slot, "store", Settings.STORE_ZONE, options);
  }

  private LocalNode server(LocalPlan.Slot slot) {
    return node(slot, "server", Settings.SERVER_ZONE, serverOptions(slot));
  }

  private List<String> serverOptions(LocalPlan.Slot slot) {
    return List.of(
        "--port=" + plan.clientAddress(slot).port(),
        set(Settings.SERVER_PEER_PORT, plan.peerAddress(slot)),
        set(MonitoringSettings.SERVER_HTTP_PORT, plan.httpAddress(slot)));
  }

  private LocalNode node(
      LocalPlan.Slot slot, String command, Setting<String> zone, List<String> options) {
    List<String> arguments = new ArrayList<>(List.of(command, configOption()));
    arguments.addAll(options);
    if (!slot.zone().isEmpty()) {
      arguments.add("--set=" + zone.key() + "=" + slot.zone());
    }
    if (slot.isWithoutData()) {
      arguments.add("--set=" + Settings.STORE_HOLDS_DATA.key() + "=false");
    }
    return new LocalNode(directory, slot, plan.address(slot), plan.httpAddress(slot), arguments);
  }

  private static String set(Setting<Integer> port, Address address) {
    return "--set=" + port.key() + "=" + address.port();
  }

  private String configOption() {
    return "--config=" + directory.resolve(Configuration.LOCAL_FILE);
  }

  private static String join(List<?> items) {
    return items.stream().map(Object::toString).collect(Collectors.joining(","));
  }
}
