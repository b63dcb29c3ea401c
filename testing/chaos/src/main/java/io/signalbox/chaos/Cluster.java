package io.signalbox.chaos;

import io.signalbox.runtime.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A cluster on this machine, driven through {@code signalbox local} as an operator would. */
final class Cluster implements Processes, AutoCloseable {
  static final Duration MAX_CATCH_UP = Duration.ofSeconds(60);

  private final Path directory;

  /** The release that each node runs, if that has ever changed. */
  private final Map<String, Path> launchers = new ConcurrentHashMap<>();

  /** The release of the operator's commands, and so of any node that is added. */
  private volatile Path launcher = Path.of(System.getProperty("signalbox.launcher"));

  private final Thread stopOnExit = new Thread(() -> local("down"));

  private Cluster(Path directory) {
    this.directory = directory;
  }

  static Cluster up(Path directory, List<String> options) {
    Cluster cluster = new Cluster(directory);
    cluster.local("up", options.toArray(String[]::new));
    // The nodes are detached, and would outlive a run that is interrupted.
    Runtime.getRuntime().addShutdownHook(cluster.stopOnExit);
    return cluster;
  }

  List<Address> servers() throws IOException {
    String connectString = Files.readString(directory.resolve("connect")).strip();
    return Arrays.stream(connectString.split(",")).map(Address::parse).toList();
  }

  @Override
  public void kill(String node) {
    local("kill", node);
  }

  @Override
  public void start(String node) {
    startOn(launcherOf(node), node);
  }

  Path launcher() {
    return launcher;
  }

  void setLauncher(Path next) {
    launcher = next;
  }

  Path launcherOf(String node) {
    return launchers.getOrDefault(node, launcher);
  }

  /** Starts a node on a release, which it then keeps through its restarts. */
  void startOn(Path release, String node) {
    launchers.put(node, release);
    local(release, "start", node);
  }

  /** Starts a node on a release that is too old, and gives the reason with which it stops. */
  String refusalOf(Path release, String node) {
    Result result = run(release, List.of("local", "start", "--dir=" + directory, node));
    if (result.status() == 0 || !result.output().contains("is in the format of")) {
      throw new ChaosFailure(node + " did not stop for its format: " + result.output().strip());
    }
    return result.output().strip();
  }

  Result confirmUpgrade(Path release) {
    return run(release, List.of("upgrade", "--confirm", "--dir=" + directory));
  }

  @Override
  public void pause(String node) {
    local("pause", node);
  }

  @Override
  public void resume(String node) {
    local("resume", node);
  }

  @Override
  public List<String> stoppedNodes() {
    return local("status")
        .lines()
        .map(line -> line.split(" +"))
        .filter(columns -> columns.length > 1 && columns[1].equals("stopped"))
        .map(columns -> columns[0])
        .toList();
  }

  List<String> storeNodes() {
    return zones().keySet().stream().filter(node -> node.startsWith("store-")).toList();
  }

  List<String> serverNodes() {
    return zones().keySet().stream().filter(node -> node.startsWith("server-")).toList();
  }

  /** The zone of each node, which is empty if there are none. */
  Map<String, String> zones() {
    Map<String, String> zones = new LinkedHashMap<>();
    local("status")
        .lines()
        .map(line -> List.of(line.split(" +")))
        .filter(columns -> columns.getFirst().matches("(store|server)-\\d+"))
        .forEach(columns -> zones.put(columns.getFirst(), columns.getLast().replace("-", "")));
    return zones;
  }

  /** Whether the store says in time that it is whole, and so can lose a node or a disk. */
  boolean awaitWholeStore() {
    long endNanos = System.nanoTime() + MAX_CATCH_UP.toNanos();
    while (!isStoreWhole()) {
      if (System.nanoTime() > endNanos) {
        return false;
      }
    }
    return true;
  }

  boolean isStoreWhole() {
    return List.of(0, 5).contains(storeStatus());
  }

  boolean isStoreServing() {
    return List.of(0, 3, 5).contains(storeStatus());
  }

  /** Tells what the command said last. A backup may fail, if it says so and leaves no file. */
  String backUp(Path file) {
    Result result = run(launcher, List.of("backup", "--dir=" + directory, file.toString()));
    if (Files.exists(file) != (result.status() == 0)) {
      throw new ChaosFailure("a backup's file belies its exit status: " + result.output());
    }
    return result.output().strip().lines().reduce("", (_, later) -> later);
  }

  /** Tells whether the command succeeded, which during a fault it need not. */
  boolean limit(String... arguments) {
    List<String> command = new ArrayList<>(List.of("limit"));
    command.addAll(List.of(arguments));
    command.add("--dir=" + directory);
    return run(launcher, command).status() == 0;
  }

  @Override
  public Path log(String node) {
    return directory.resolve(node + ".log");
  }

  /** Keeps a copy of a stopped or paused node's disk. */
  void saveDisk(String node) {
    transfer(directory.resolve(node), savedDisk(node), (from, to) -> Files.copy(from, to));
  }

  /** Gives a stopped node the copy in place of its disk. */
  void restoreDisk(String node) {
    local("wipe", node);
    transfer(savedDisk(node), directory.resolve(node), (from, to) -> Files.move(from, to));
  }

  String local(String verb, String... arguments) {
    return local(launcher, verb, arguments);
  }

  private String local(Path release, String verb, String... arguments) {
    List<String> command = new ArrayList<>(List.of("local", verb, "--dir=" + directory));
    command.addAll(List.of(arguments));
    Result result = run(release, command);
    if (result.status() != 0) {
      throw new ChaosFailure(String.join(" ", command) + " failed: " + result.output().strip());
    }
    return result.output();
  }

  @Override
  public void close() {
    local("down");
    Runtime.getRuntime().removeShutdownHook(stopOnExit);
  }

  private int storeStatus() {
    return run(launcher, List.of("status", "--dir=" + directory)).status();
  }

  private Path savedDisk(String node) {
    return directory.resolve(node + ".old");
  }

  private static void transfer(Path from, Path to, FileTransfer transfer) {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path target = to.resolve(from.relativize(file));
        Files.createDirectories(target.getParent());
        transfer.apply(file, target);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Result run(Path launcher, List<String> arguments) {
    List<String> command = new ArrayList<>(List.of(launcher.toString()));
    command.addAll(arguments);
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = process.inputReader().readAllAsString();
      return new Result(process.onExit().join().exitValue(), output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  record Result(int status, String output) {}

  private interface FileTransfer {
    void apply(Path from, Path to) throws IOException;
  }
}
