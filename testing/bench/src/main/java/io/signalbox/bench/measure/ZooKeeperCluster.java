package io.signalbox.bench.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** An ensemble of {@code bin/zookeeper-reference}. A node is named after its mode. */
record ZooKeeperCluster(Path dir, Options options) implements Cluster {
  @Override
  public void up() throws IOException {
    reference("up", "--port", options.port, "--servers", options.servers(3))
        .with(options.heap == null ? List.of() : List.of("--heap", options.heap))
        .with(options.tls ? List.of("--set", "sslQuorum=true") : List.of())
        .javaOptions(
            "ZOOKEEPER_JAVA_OPTS", String.join(" ", new Security(dir, options).forZooKeeper()))
        .run();
  }

  @Override
  public void down() {
    reference("down").silent().run();
  }

  @Override
  public List<Node> nodes() throws IOException {
    List<Node> nodes = new ArrayList<>();
    for (List<String> row : reference("status").text().lines().map(Options::wordsOf).toList()) {
      String pid = Files.readString(dir.resolve(row.getFirst(), "pid")).strip();
      nodes.add(new Node(row.getFirst().replace("server", row.getLast()), Long.parseLong(pid)));
    }
    return nodes;
  }

  @Override
  public Program killForRestart() {
    reference("kill", 1).silent().run();
    return reference("start", 1);
  }

  @Override
  public List<String> workloadOptions() {
    return List.of();
  }

  private Program reference(Object... words) {
    return new Program(Program.ROOT.resolve("bin/zookeeper-reference"))
        .with(List.of(words))
        .with(List.of("--dir", dir))
        .javaOptions("ZOOKEEPER_JAVA_OPTS", WATCHED);
  }
}
