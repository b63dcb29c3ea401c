package io.signalbox.system;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Three servers of Apache ZooKeeper, whose config node names their client addresses. */
public final class RealEnsemble implements AutoCloseable {
  public static final List<Integer> MEMBERS = List.of(1, 2, 3);

  private static final int PROBE_MILLIS = 2000;

  private final PortBlock ports = PortBlock.reserve();
  private final TreeMap<Integer, Process> running = new TreeMap<>();
  private final Path directory;
  private final List<String> javaOptions;
  private int listed = MEMBERS.size();

  /** One that has its addresses, but has not started. */
  public RealEnsemble(Path directory, String... javaOptions) {
    this.directory = directory;
    this.javaOptions = List.of(javaOptions);
  }

  public Path dataDirectory(int member) {
    return directory.resolve("zookeeper-" + member);
  }

  public String connectString() {
    return MEMBERS.stream().map(this::address).collect(Collectors.joining(","));
  }

  public String address(int member) {
    return "127.0.0.1:" + clientPort(member);
  }

  /**
   * Starts the members that are down, and returns once all serve. A quorum elects before the rest
   * start. Of three that elect at once, one may be left leading nobody for all of initLimit.
   */
  public void start() throws Exception {
    for (int member : MEMBERS) {
      if (!running.containsKey(member)) {
        running.put(member, launch(member));
      }
      if (running.size() > listed / 2) {
        awaitLeader();
      }
    }
  }

  /** Restarts all with a list of so many members, of which only the usual ones ever run. */
  public void restartListing(int members) throws Exception {
    List.copyOf(running.keySet()).forEach(this::kill);
    listed = members;
    start();
  }

  /** Waits until every running member serves, and tells which leads. */
  public int awaitLeader() throws Exception {
    Eventually.holds(
        () -> assertThat(running.keySet()).allMatch(member -> ask(member).contains("Mode: ")));
    for (int member : running.keySet()) {
      if (ask(member).contains("Mode: leader")) {
        return member;
      }
    }
    return awaitLeader();
  }

  public void kill(int member) {
    running.remove(member).destroyForcibly().onExit().join();
  }

  /** Stops every member that still runs. */
  public void stopLeaderLast(int leader) {
    List<Process> followers =
        running.keySet().stream().filter(member -> member != leader).map(running::get).toList();
    followers.forEach(Process::destroyForcibly);
    followers.forEach(follower -> follower.onExit().join());
    running.get(leader).destroy();
    running.get(leader).onExit().join();
    running.clear();
  }

  @Override
  public void close() {
    List.copyOf(running.keySet()).forEach(this::kill);
    ports.close();
  }

  private Process launch(int member) throws IOException {
    Path data = Files.createDirectories(dataDirectory(member));
    Files.writeString(data.resolve("myid"), Integer.toString(member));
    StringBuilder settings =
        new StringBuilder(
            """
            tickTime=2000
            initLimit=60
            syncLimit=10
            dataDir=%s
            maxClientCnxns=0
            admin.enableServer=false
            extendedTypesEnabled=true
            forceSync=no
            preAllocSize=1024
            """
                .formatted(data));
    for (int each : IntStream.rangeClosed(1, listed).toArray()) {
      int port = clientPort(each);
      settings.append(
          "server.%d=127.0.0.1:%d:%d;%s\n".formatted(each, port + 1, port + 2, address(each)));
    }
    Path configuration = Files.writeString(data.resolve("zoo.cfg"), settings);
    ProcessBuilder java =
        Java.running("org.apache.zookeeper.server.quorum.QuorumPeerMain", configuration.toString());
    java.command().addAll(java.command().indexOf("-cp"), javaOptions);
    return java.redirectErrorStream(true).redirectOutput(data.resolve("output").toFile()).start();
  }

  private String ask(int member) {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), clientPort(member))) {
      socket.setSoTimeout(PROBE_MILLIS);
      socket.getOutputStream().write("srvr".getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    } catch (IOException notYet) {
      return "";
    }
  }

  private int clientPort(int member) {
    return ports.first() + 3 * member;
  }
}
