package io.signalbox.system;

import io.signalbox.localfdb.LocalFoundationDb;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A cluster of real processes on free ports, driven through {@code bin/signalbox local}. Nodes are
 * named {@code store-1}, {@code server-2} and so on. Each fault is in force when its call returns.
 */
public final class LocalCluster implements AutoCloseable {
  /** Where in the block they begin: past any that the nodes take. */
  private static final int FOUNDATIONDB_PORTS = 90;

  private final PortBlock ports = PortBlock.reserve();
  private final Thread stopOnExit = new Thread(() -> local("down"));
  private final List<Object> upOptions = new ArrayList<>();
  private final Path directory;
  private LocalFoundationDb foundationDb;

  private LocalCluster(Path directory) {
    this.directory = directory;
  }

  /** Returns once the cluster serves. Each setting is {@code key=value}, or an option. */
  public static LocalCluster up(Path directory, int stores, int servers, String... settings) {
    return up(new LocalCluster(directory), stores, servers, settings);
  }

  /** The same, in front of three processes of FoundationDB that last until it is closed. */
  public static LocalCluster onFoundationDb(Path directory, int servers, String... settings) {
    LocalCluster cluster = new LocalCluster(directory);
    cluster.foundationDb =
        LocalFoundationDb.up(
            directory.resolve("foundationdb"), cluster.ports.first() + FOUNDATIONDB_PORTS, 3);
    cluster.upOptions.add("--foundationdb=" + cluster.foundationDb.clusterFile());
    return up(cluster, 0, servers, settings);
  }

  private static LocalCluster up(
      LocalCluster cluster, int stores, int servers, String... settings) {
    cluster.upOptions.addAll(
        List.of("--stores", stores, "--servers", servers, "--port", cluster.ports.first()));
    cluster.upOptions.add("--set=server.loops=2");
    for (String setting : settings) {
      cluster.upOptions.add(setting.startsWith("--") ? setting : "--set=" + setting);
    }
    // The nodes are detached, and would outlive a test run that is interrupted.
    Runtime.getRuntime().addShutdownHook(cluster.stopOnExit);
    cluster.up();
    return cluster;
  }

  public Path directory() {
    return directory;
  }

  /** Null on the built-in store. */
  public LocalFoundationDb foundationDb() {
    return foundationDb;
  }

  /** Every server, as a ZooKeeper client takes them. */
  public String connectString() {
    return read(directory.resolve("connect")).strip();
  }

  /** The {@code host:port} of one server, counted from 1. */
  public String server(int number) {
    return connectString().split(",")[number - 1];
  }

  /** The same, for a bare socket. */
  public InetSocketAddress address(int number) {
    String[] hostAndPort = server(number).split(":");
    return new InetSocketAddress(hostAndPort[0], Integer.parseInt(hostAndPort[1]));
  }

  /** The ports of the store's nodes, with commas between. */
  public String storeNodes() {
    String key = "store.nodes=";
    String line =
        read(configuration()).lines().filter(it -> it.startsWith(key)).findFirst().orElseThrow();
    return line.substring(key.length());
  }

  /** The directory that is a store node's disk. */
  public Path disk(String node) {
    return directory.resolve(node);
  }

  /** The file that commands take as {@code --config}. */
  public Path configuration() {
    return directory.resolve("signalbox.properties");
  }

  public String log(String node) {
    return read(directory.resolve(node + ".log"));
  }

  public String status() {
    return local("status").orThrow();
  }

  public String pid(String node) {
    return status()
        .lines()
        .filter(it -> it.startsWith(node + " "))
        .findAny()
        .orElseThrow()
        .split(" +")[2];
  }

  /** Starts the whole cluster again, after {@link #down}. */
  public void up() {
    local("up", upOptions.toArray()).orThrow();
  }

  public void down() {
    local("down").orThrow();
  }

  public void stop(String node) {
    local("stop", node).orThrow();
  }

  public void kill(String node) {
    local("kill", node).orThrow();
  }

  public void start(String node) {
    local("start", node).orThrow();
  }

  public void pause(String node) {
    local("pause", node).orThrow();
  }

  public void resume(String node) {
    local("resume", node).orThrow();
  }

  public void wipe(String node) {
    local("wipe", node).orThrow();
  }

  public void cut(String node) {
    local("cut", node).orThrow();
  }

  /** The node hears no other node, though they hear it. */
  public void cutIncoming(String node) {
    local("cut", node, "--direction=incoming").orThrow();
  }

  /** No other node hears this one, though it hears them. */
  public void cutOutgoing(String node) {
    local("cut", node, "--direction=outgoing").orThrow();
  }

  public void heal(String node) {
    local("heal", node).orThrow();
  }

  /** Runs any verb on this cluster, and lets it fail. */
  public Launcher.Result local(String verb, Object... arguments) {
    List<Object> command = new ArrayList<>(List.of("local", verb, "--dir", directory));
    command.addAll(List.of(arguments));
    return Launcher.run(command.toArray());
  }

  @Override
  public void close() {
    down();
    Runtime.getRuntime().removeShutdownHook(stopOnExit);
    if (foundationDb != null) {
      foundationDb.close();
    }
    ports.close();
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
