package io.signalbox.cli.local;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.runtime.Address;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** One node of a local cluster, seen from outside. Each action is in force when it returns. */
final class LocalNode {
  /** Only a process stuck in the kernel, on a disk say, takes any time to obey a signal. */
  private static final Duration MAX_SIGNAL_DELAY = Duration.ofSeconds(60);

  private final Path directory;
  private final LocalPlan.Slot slot;
  private final String name;
  private final Address address;
  private final Address httpAddress;
  private final List<String> arguments;
  private final PidFile pidFile;

  LocalNode(
      Path directory,
      LocalPlan.Slot slot,
      Address address,
      Address httpAddress,
      List<String> arguments) {
    this.directory = directory;
    this.slot = slot;
    this.name = slot.name();
    this.address = address;
    this.httpAddress = httpAddress;
    this.arguments = arguments;
    this.pidFile = new PidFile(runFile(".pid"));
  }

  String name() {
    return name;
  }

  Address address() {
    return address;
  }

  Address httpAddress() {
    return httpAddress;
  }

  boolean isStore() {
    return slot.kind() == LocalPlan.Kind.STORE;
  }

  LocalPlan.Slot slot() {
    return slot;
  }

  boolean hasServer() {
    return slot.hasServer();
  }

  String zone() {
    return slot.zone();
  }

  Path log() {
    return directory.resolve(name + ".log");
  }

  OptionalLong pid() {
    return pidFile.pid();
  }

  boolean isRunning() {
    return pid().isPresent();
  }

  boolean isListening() {
    return pidFile.isListening();
  }

  boolean isPaused() {
    return pid().stream().anyMatch(Signals::isStopped);
  }

  /** Whether nothing that has been done to this node keeps it from taking part. */
  boolean isUnharmed() {
    return isRunning() && !isPaused() && faults().cut() == Cut.NONE;
  }

  FaultFile faults() {
    return new FaultFile(runFile(".faults"));
  }

  /** Starts the process, in a session of its own so that it outlives the caller's terminal. */
  Process launch(LocalPlan plan, String... options) {
    List<String> command = new ArrayList<>();
    command.add(isOnPath("setsid") ? "setsid" : "nohup");
    command.add(System.getProperty("signalbox.launcher"));
    command.addAll(arguments);
    command.addAll(List.of(options));
    command.addAll(List.of("--pid-file=" + runFile(".pid"), "--fault-file=" + runFile(".faults")));
    plan.coreShare(slot).ifPresent(share -> command.add("--core-share=" + share));
    ProcessBuilder process =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(log().toFile()))
            .redirectErrorStream(true);
    process.environment().put("SIGNALBOX_JAVA_OPTS", plan.javaOptions());
    process.environment().put("SIGNALBOX_NODES_HERE", Integer.toString(plan.slots().size()));
    try {
      return process.start();
    } catch (IOException failure) {
      throw new CommandFailure("cannot start " + name, failure);
    }
  }

  void askToStop() {
    pid().ifPresent(pid -> Signals.send("TERM", pid));
    pid().ifPresent(pid -> Signals.send("CONT", pid));
  }

  void stop() {
    askToStop();
    if (!Waiting.until(() -> !isRunning(), MAX_SIGNAL_DELAY)) {
      throw new CommandFailure(name + " is still running: see " + log());
    }
  }

  void kill() {
    pid().ifPresent(pid -> Signals.send("KILL", pid));
    if (!Waiting.until(() -> !isRunning(), MAX_SIGNAL_DELAY)) {
      throw new CommandFailure(name + " did not die");
    }
  }

  void pause() {
    Signals.send("STOP", runningPid());
    if (!Waiting.until(() -> Signals.isStopped(runningPid()), MAX_SIGNAL_DELAY)) {
      throw new CommandFailure(name + " did not pause");
    }
  }

  void resume() {
    Signals.send("CONT", runningPid());
  }

  void wipe() {
    if (isRunning()) {
      throw new CommandFailure(name + " is running: kill it first");
    }
    Path disk = directory.resolve(name);
    if (!Files.exists(disk)) {
      return;
    }
    // The directory itself stays: it may be a mount point, or a link to another disk.
    try (Stream<Path> files = Files.walk(disk.toRealPath())) {
      for (Path file : files.skip(1).toList().reversed()) {
        Files.delete(file);
      }
    } catch (IOException failure) {
      throw new CommandFailure("cannot empty " + disk, failure);
    }
  }

  void deleteDisk() {
    wipe();
    try {
      Files.deleteIfExists(directory.resolve(name));
    } catch (IOException _) {
      // It is a mount point, and is empty all the same.
    }
  }

  private long runningPid() {
    return pid().orElseThrow(() -> new CommandFailure(name + " is not running"));
  }

  private Path runFile(String suffix) {
    return directory.resolve("run").resolve(name + suffix);
  }

  private static boolean isOnPath(String program) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
  }
}
