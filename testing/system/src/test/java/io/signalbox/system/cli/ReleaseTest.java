package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Eventually;
import io.signalbox.system.PortBlock;
import io.signalbox.system.clients.Programs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The tarball of {@code bin/release}, unpacked far from the sources. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleaseTest {
  private Path directory;
  private Path home;

  @BeforeAll
  void unpack(@TempDir Path temporary) throws IOException {
    directory = temporary.toRealPath();
    String tarball =
        Programs.run(Programs.command("../../bin/release", directory)).lines().toList().getLast();
    Programs.run(
        Programs.command("sha256sum", "-c", tarball + ".sha256").directory(directory.toFile()));
    Programs.run(Programs.command("tar", "-C", directory, "-xf", tarball));
    home = Path.of(tarball.replaceFirst("\\.tar\\.gz$", ""));
  }

  @Test
  void itKnowsItsVersionAndTheChangelogDoesToo() throws IOException {
    String version = home.getFileName().toString().replaceFirst("signalbox-", "");

    assertThat(version).matches("\\d+\\.\\d+\\.\\d+");
    assertThat(Programs.run(signalbox("--version")))
        .startsWith("signalbox " + version + " (")
        .doesNotContain("unreleased");
    assertThat(home.resolve("lib/signalbox-cli-" + version + ".jar")).exists();
    assertThat(home.resolve("CHANGELOG.md")).content().contains("## " + version);
  }

  @Test
  void noPageOfItLinksToAFileThatItLacks() throws IOException {
    Pattern link = Pattern.compile("(?m)(?:]\\(|^\\[.*]: )([^)#:\\s]+)(?:[)#]|$)");
    List<Path> targets = new ArrayList<>();
    try (Stream<Path> files = Files.walk(home)) {
      for (Path page : files.filter(it -> it.toString().endsWith(".md")).toList()) {
        if (!page.startsWith(home.resolve("jre"))) {
          link.matcher(Files.readString(page))
              .results()
              .forEach(it -> targets.add(page.resolveSibling(it.group(1)).normalize()));
        }
      }
    }

    assertThat(targets).filteredOn(target -> !Files.exists(target)).isEmpty();
    assertThat(targets).contains(home.resolve("testing/bench/README.md"));
  }

  @Test
  void nodesServeFromTheExampleConfigurationOnTheBundledJavaWithNoTestCode() throws Exception {
    Programs.run(signalbox("certificates", "--dir", directory.resolve("certificates")));
    List<Process> nodes = new ArrayList<>();
    try (PortBlock ports = PortBlock.reserve()) {
      Path file = exampleOnLoopback(ports.first());
      for (String kind : List.of("store", "server")) {
        Path log = directory.resolve(kind + ".log");
        nodes.add(signalbox(kind, "--config", file).redirectOutput(log.toFile()).start());
      }
      Eventually.holds(
          () ->
              assertThat(directory.resolve("server.log"))
                  .content()
                  .contains("The server is serving"));
      Clients.create("127.0.0.1:" + ports.first(), "/installed");

      assertThat(Programs.run(signalbox("inspect", "cluster", "--config", file)))
          .contains("5 nodes");
      for (Process node : nodes) {
        assertThat(node.info().command()).contains(home.resolve("jre/bin/java").toString());
        assertThat(classpathOf(node))
            .isNotEmpty()
            .allMatch(jar -> jar.matches(Pattern.quote(home + "/lib/") + "[^/]+\\.jar"));
        assertThat(usesCache(node)).isTrue();
      }
    } finally {
      nodes.forEach(node -> node.destroyForcibly().onExit().join());
    }
  }

  @Test
  void aNodeDoesWithoutACacheThatIsDamaged() throws Exception {
    Path copy = directory.resolve("damaged");
    Programs.run(Programs.command("cp", "-a", home, copy));
    try (var caches = Files.newDirectoryStream(copy.resolve("lib"), "*.aot");
        var cache = FileChannel.open(caches.iterator().next(), StandardOpenOption.WRITE)) {
      cache.write(ByteBuffer.allocate(1 << 20), cache.size() / 4);
    }
    try (PortBlock ports = PortBlock.reserve()) {
      Path log = directory.resolve("damaged.log");
      ProcessBuilder dev =
          signalboxIn(copy, "dev", "--port", ports.first(), "--dir", copy.resolve("data"));
      Process node = dev.redirectOutput(log.toFile()).start();
      try {
        Eventually.holds(() -> assertThat(log).content().contains("Signalbox is serving"));
        Clients.create("127.0.0.1:" + ports.first(), "/served");
        assertThat(usesCache(node)).isFalse();
      } finally {
        node.destroyForcibly().onExit().join();
      }
    }
  }

  private static boolean usesCache(Process node) throws IOException {
    return Files.readString(Path.of("/proc/" + node.pid() + "/maps")).contains(".aot");
  }

  private List<String> classpathOf(Process node) throws IOException {
    String key = "java.class.path=";
    var jcmd = Programs.command(home.resolve("jre/bin/jcmd"), node.pid(), "VM.system_properties");
    return Programs.run(jcmd)
        .lines()
        .filter(line -> line.startsWith(key))
        .flatMap(line -> Pattern.compile("\\\\:").splitAsStream(line.substring(key.length())))
        .toList();
  }

  /** A test above shows that the jars directly in lib/ are a node's whole classpath. */
  @Test
  void aNodesClasspathHasNothingThatOnlyTestsOrMeasures() throws IOException {
    List<String> jars;
    try (Stream<Path> files = Files.list(home.resolve("lib"))) {
      jars = files.map(file -> file.getFileName().toString()).toList();
    }
    assertThat(jars)
        .noneMatch(name -> name.matches("(junit|assertj|jqwik|zookeeper-\\d|s3-|aws-|sdk-).*"))
        .filteredOn(name -> name.startsWith("signalbox-"))
        .map(name -> name.replaceAll("^signalbox-|-\\d.*", ""))
        .containsExactlyInAnyOrder(
            "cli",
            "server",
            "model",
            "admin",
            "data",
            "protocol",
            "store",
            "store-contract",
            "foundationdb",
            "runtime",
            "runtime-netty");
  }

  @Test
  void theToolsRunFromItToo() throws IOException {
    assertThat(Programs.run(signalbox("simulate", "--seed", 1))).contains("1 of 1 seeds passed");
    for (String tool : List.of("bench", "chaos", "import")) {
      assertThat(Programs.run(signalbox(tool, "--help"))).contains("Usage: signalbox " + tool);
    }
  }

  @Test
  void systemdFindsNoFaultWithTheUnit() throws IOException {
    Programs.need("systemd", "/usr/bin/systemd-analyze");
    String unit = Files.readString(home.resolve("systemd/signalbox@.service"));
    Path instance = directory.resolve("signalbox@server.service");
    Files.writeString(instance, unit.replace("/opt/signalbox", home.toString()));

    assertThat(Programs.run(Programs.command("systemd-analyze", "verify", instance)))
        .doesNotContain("signalbox");
  }

  /** Each change takes the place of the example's line with that key. */
  private Path exampleOnLoopback(int port) throws IOException {
    String changes =
        """
        cluster.tls-dir=%s/certificates/cluster
        store.dir=%1$s/store
        server.host=127.0.0.1
        http.host=127.0.0.1
        server.loops=2
        server.port=%d
        server.peer-port=%d
        server.http-port=%d
        store.http-port=%d
        store.nodes=127.0.0.1:%d
        """
            .formatted(directory, port, port + 1, port + 2, port + 3, port + 4);
    String example = Files.readString(home.resolve("conf/signalbox.properties"));
    for (String change : changes.lines().toList()) {
      example = example.replaceFirst("(?m)^" + Pattern.quote(change.split("=")[0]) + "=.*", "");
    }
    return Files.writeString(directory.resolve("signalbox.properties"), example + changes);
  }

  private ProcessBuilder signalbox(Object... arguments) {
    return signalboxIn(home, arguments);
  }

  private ProcessBuilder signalboxIn(Path release, Object... arguments) {
    ProcessBuilder process = Programs.command(arguments).directory(directory.toFile());
    process.command(
        Stream.concat(
                Stream.of(release.resolve("bin/signalbox").toString()), process.command().stream())
            .toList());
    process.environment().clear();
    process.environment().put("PATH", "/usr/bin:/bin");
    process.environment().put("SIGNALBOX_JAVA_OPTS", "-Xmx1g");
    return process;
  }
}
