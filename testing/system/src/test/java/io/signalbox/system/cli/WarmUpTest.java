package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.OperatingSystemMXBean;
import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.PortBlock;
import io.signalbox.wireclient.RawClient;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node warms up before it takes work, unless the cluster needs it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("deadlines")
class WarmUpTest {
  private static final String JAVA_OPTIONS =
      "-XX:TieredStopAtLevel=4 -Xmx4g -Dsignalbox.warm-up.end-ms=20000";

  private final PortBlock ports = PortBlock.reserve();
  private final List<Process> nodes = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void stop() {
    killNodes();
    ports.close();
  }

  @Test
  void aSpareServerWarmsUpWithoutATraceAndANeededOneDoesNot() throws Exception {
    Path audit = directory.resolve("audit");
    try (var cluster = LocalCluster.up(directory.resolve("c"), 1, 1, "audit.dir=" + audit)) {
      String log = readUntil("is listening", startServer(cluster));

      assertThat(log.lines().filter(it -> it.matches("\\d.*")))
          .satisfiesExactly(
              first -> assertThat(first).contains("Warming up"),
              second -> assertThat(second).containsPattern("Warmed up on \\d+ "));
      Eventually.holds(
          () ->
              assertThat(
                      metrics()
                          .lines()
                          .filter(it -> it.matches("signalbox_(read|write)_seconds_count.*")))
                  .isNotEmpty()
                  .allMatch(it -> it.matches(".* 0(\\.0)?")));
      assertThat(audit.resolve("audit-" + ports.first() + ".log"))
          .content()
          .hasLineCount(1)
          .contains("serverStart");
      Clients.create(cluster.connectString(), "/warm-up");

      nodes.getLast().toHandle().destroy();
      nodes.getLast().onExit().join();
      var other = ProcessHandle.of(Long.parseLong(cluster.pid("server-1"))).orElseThrow();
      Process second = startServer(cluster);
      readUntil("Warming up", second);
      other.destroyForcibly();
      long killedNanos = System.nanoTime();
      assertThat(readUntil("WarmUp: ", second)).contains("this node has work to do");
      assertThat(Duration.ofNanos(System.nanoTime() - killedNanos))
          .isLessThan(Duration.ofSeconds(5));
      readUntil("is listening", second);
    }
  }

  @Test
  void aStoreNodeWarmsUpOnlyWhileTheStoreServesWithoutIt() throws IOException {
    try (var cluster = LocalCluster.up(directory, 3, 0)) {
      cluster.stop("store-3");
      Process spare = startThirdStoreNode(cluster);
      readUntil("Warming up", spare);
      // It has caught up long before its time is up.
      assertThat(readUntil("WarmUp: ", spare)).contains("this node has work to do");

      killNodes();
      cluster.kill("store-2");
      assertThat(readUntil("HealthMonitor", startThirdStoreNode(cluster)))
          .doesNotContain("Warming up");
    }
  }

  @Test
  void theOnlyServerStartsAtOnceAlsoAfterACrash() throws IOException {
    try (var cluster = LocalCluster.up(directory, 1, 0)) {
      for (int start = 0; start < 2; start++) {
        assertThat(readUntil("is serving", startServer(cluster))).doesNotContain("Warming up");
        killNodes();
      }
    }
  }

  @Test
  void aNodeWithFewFileDescriptorsKeepsThemForItself() throws IOException {
    try (var cluster = LocalCluster.up(directory, 1, 1)) {
      nodes.add(Launcher.startWithJavaOption(1024, JAVA_OPTIONS, serverCommand(cluster)));
      assertThat(readUntil("is listening", nodes.getLast())).doesNotContain("Warming up");
    }
  }

  @Test
  void soDoesOneWhoseHeapCouldTakeAllTheMemory() throws IOException {
    try (var cluster = LocalCluster.up(directory, 1, 1)) {
      var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
      String options = JAVA_OPTIONS + " -Xmx" + (system.getTotalMemorySize() >> 20) + "m";
      nodes.add(Launcher.startWithJavaOption(options, serverCommand(cluster)));
      assertThat(readUntil("is listening", nodes.getLast())).doesNotContain("Warming up");
    }
  }

  @Test
  void aServerStartsAtOnceWhereTheOthersHaveLittleRoomAndStatusSaysSo() throws Exception {
    List<RawClient> clients = new ArrayList<>();
    try (var cluster =
        LocalCluster.up(directory, 1, 0, "server.loops=1", "session.max-timeout=300s")) {
      for (int port : List.of(ports.first(), ports.first() + 3)) {
        nodes.add(Launcher.startWithJavaOption(512, "-Xmx512m", serverCommand(cluster, port)));
        readUntil("is serving", nodes.getLast());
      }
      for (int i = 0; i < 500; i++) {
        clients.add(
            RawClient.connect(new InetSocketAddress("127.0.0.1", ports.first() + i % 2 * 3)));
        clients.getLast().openSession(Duration.ofMinutes(5));
      }

      Eventually.holds(
          () -> assertThat(metrics()).containsPattern("\nsignalbox_sessions_without_room [1-9]"));
      assertThat(Launcher.run("status", "--config=" + cluster.configuration()).output())
          .contains("SHORT OF ROOM");
      assertThat(readUntil("is listening", start(serverCommand(cluster, ports.first() + 6))))
          .doesNotContain("Warming up");
    } finally {
      for (RawClient client : clients) {
        client.close();
      }
    }
  }

  private Process startServer(LocalCluster cluster) {
    return start(serverCommand(cluster));
  }

  private Object[] serverCommand(LocalCluster cluster) {
    return serverCommand(cluster, ports.first());
  }

  private static Object[] serverCommand(LocalCluster cluster, int port) {
    return new Object[] {
      "server",
      "--config=" + cluster.configuration(),
      "--port=" + port,
      "--set=server.peer-port=" + (port + 1),
      "--set=server.http-port=" + (port + 2)
    };
  }

  private Process startThirdStoreNode(LocalCluster cluster) {
    return start(
        "store",
        "--config=" + cluster.configuration(),
        "--id=3",
        "--dir=" + cluster.disk("store-3"),
        "--set=store.http-port=" + ports.first());
  }

  private Process start(Object... arguments) {
    nodes.add(Launcher.startWithJavaOption(JAVA_OPTIONS, arguments));
    return nodes.getLast();
  }

  private void killNodes() {
    nodes.forEach(node -> node.destroyForcibly().onExit().join());
  }

  private static String readUntil(String words, Process node) throws IOException {
    StringBuilder log = new StringBuilder();
    while (log.indexOf(words) < 0) {
      String line = node.inputReader().readLine();
      assertThat(line).as("the line after %s", log).isNotNull();
      log.append(line).append('\n');
    }
    return log.toString();
  }

  private String metrics() throws IOException {
    URI page = URI.create("http://127.0.0.1:" + (ports.first() + 2) + "/metrics");
    try (InputStream in = page.toURL().openStream()) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
