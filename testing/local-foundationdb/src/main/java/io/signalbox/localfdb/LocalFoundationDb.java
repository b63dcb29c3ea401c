package io.signalbox.localfdb;

import static java.util.Objects.requireNonNull;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.signalbox.foundationdb.FoundationDbException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A real FoundationDB on loopback, for tests and {@code signalbox chaos} to harm. It needs {@code
 * fdbserver} and {@code fdbcli} on the PATH. From three processes up it keeps two copies of
 * everything, and survives the loss of any one. Any thread may call it.
 */
public final class LocalFoundationDb implements AutoCloseable {
  private static final int COORDINATORS = 3;
  private static final int MAX_COMMAND_SECONDS = 60;

  /** It looks for a better place within a second of a recovery. */
  private static final int SETTLED_SECONDS = 3;

  private final Path directory;
  private final int firstPort;
  private final List<String> names = new CopyOnWriteArrayList<>();
  private final List<String> options;
  private final Map<String, Process> processes = new ConcurrentHashMap<>();
  private final Thread stopOnExit = new Thread(this::killAll);

  private LocalFoundationDb(Path directory, int firstPort, int count, List<String> options) {
    this.directory = directory.toAbsolutePath();
    this.firstPort = firstPort;
    this.options = options;
    IntStream.range(0, count).forEach(_ -> addName());
  }

  public static boolean isInstalled() {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, "fdbserver")));
  }

  /** Makes a new database with a port for each process, and gives each process the options. */
  public static LocalFoundationDb up(Path directory, int firstPort, int count, String... options) {
    return up(directory, firstPort, count, "ssd", List.of(options));
  }

  /** One process whose storage has so many MiB, whatever the disk has. */
  public static LocalFoundationDb upInMemory(Path directory, int port, int mebibytes) {
    return up(directory, port, 1, "memory", List.of("--storage-memory", mebibytes + "MiB"));
  }

  private static LocalFoundationDb up(
      Path directory, int firstPort, int count, String engine, List<String> options) {
    if (!isInstalled()) {
      throw new FoundationDbException("FoundationDB's fdbserver is not on the PATH");
    }
    LocalFoundationDb cluster = new LocalFoundationDb(directory, firstPort, count, options);
    Runtime.getRuntime().addShutdownHook(cluster.stopOnExit);
    try {
      boolean redundant = count >= COORDINATORS;
      cluster.writeClusterFile(redundant ? COORDINATORS : 1);
      cluster.names.forEach(cluster::start);
      cluster.command("configure new " + (redundant ? "double " : "single ") + engine);
      return cluster;
    } catch (RuntimeException failure) {
      cluster.close();
      throw failure;
    }
  }

  public Path clusterFile() {
    return directory.resolve("fdb.cluster");
  }

  public List<String> names() {
    return List.copyOf(names);
  }

  public Path log(String name) {
    return directory.resolve(name + ".log");
  }

  private Process process(String name) {
    return requireNonNull(processes.get(name), name);
  }

  public boolean isRunning(String name) {
    return process(name).isAlive();
  }

  /** Starts one more process, on the next port, and returns its name. */
  public String add(String... moreOptions) {
    String name = addName();
    start(name, moreOptions);
    return name;
  }

  /** Starts a stopped process, on the disk that it had. */
  public void start(String name, String... moreOptions) {
    try {
      Path own = Files.createDirectories(directory.resolve(name));
      List<String> command = new ArrayList<>(List.of("fdbserver"));
      command.addAll(List.of("--cluster-file", clusterFile().toString()));
      command.addAll(List.of("--public-address", address(names.indexOf(name))));
      command.addAll(List.of("--datadir", own.resolve("data").toString()));
      command.addAll(List.of("--logdir", own.toString(), "--locality-zoneid", name));
      command.addAll(List.of("--locality-machineid", name, "--cache-memory", "512MiB"));
      command.addAll(options);
      command.addAll(List.of(moreOptions));
      processes.put(
          name,
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(log(name).toFile()))
              .start());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** As {@code kill -9}. */
  public void kill(String name) {
    process(name).destroyForcibly().onExit().join();
  }

  public void pause(String name) {
    run("sh", "-c", "kill -s STOP " + process(name).pid());
  }

  public void resume(String name) {
    run("sh", "-c", "kill -s CONT " + process(name).pid());
  }

  /**
   * Waits until it has no recovery of its own left to make. A cluster that has just begun to serve
   * often finds a better place for its roles, and the move leaves commits unknown.
   */
  public void awaitSettled() {
    long endNanos = System.nanoTime() + Duration.ofSeconds(MAX_COMMAND_SECONDS).toNanos();
    while (!isSettled()) {
      if (System.nanoTime() > endNanos) {
        throw new FoundationDbException("FoundationDB has not settled: " + command("status"));
      }
    }
  }

  /** What {@code fdbcli} prints for a command that must succeed. */
  public String command(String command) {
    String timeout = Integer.toString(MAX_COMMAND_SECONDS);
    return run("fdbcli", "-C", clusterFile().toString(), "--timeout", timeout, "--exec", command);
  }

  @Override
  public void close() {
    killAll();
    Runtime.getRuntime().removeShutdownHook(stopOnExit);
  }

  private synchronized String addName() {
    names.add("fdbserver-" + (names.size() + 1));
    return names.getLast();
  }

  private boolean isSettled() {
    String status = command("sleep 0.5; status json");
    JsonObject cluster =
        JsonParser.parseString(status.substring(status.indexOf('{')))
            .getAsJsonObject()
            .getAsJsonObject("cluster");
    JsonObject recovery = cluster == null ? null : cluster.getAsJsonObject("recovery_state");
    return recovery != null
        && recovery.get("name").getAsString().equals("fully_recovered")
        && recovery.has("seconds_since_last_recovered")
        && recovery.get("seconds_since_last_recovered").getAsDouble() >= SETTLED_SECONDS;
  }

  private void killAll() {
    processes.keySet().forEach(this::kill);
  }

  private void writeClusterFile(int coordinators) {
    String addresses =
        IntStream.range(0, coordinators).mapToObj(this::address).collect(Collectors.joining(","));
    try {
      Files.createDirectories(directory);
      Files.writeString(clusterFile(), "local:signalbox@" + addresses + "\n");
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private String address(int index) {
    return "127.0.0.1:" + (firstPort + index);
  }

  private static String run(String... command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = process.inputReader().readAllAsString().strip();
      if (process.onExit().join().exitValue() != 0) {
        throw new FoundationDbException(String.join(" ", command) + " failed: " + output);
      }
      return output;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
