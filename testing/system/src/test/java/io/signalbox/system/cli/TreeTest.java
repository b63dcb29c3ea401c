package io.signalbox.system.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.RealZooKeeper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.FourLetterWordMain;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestInstance.Lifecycle;
import org.junit.jupiter.api.io.TempDir;

/** {@code signalbox tree} on real processes, checked against a stock client. */
@SuppressWarnings("try") // ZooKeeper's close can be interrupted.
@TestInstance(Lifecycle.PER_CLASS)
class TreeTest {
  private static final int NODES = 4041;

  private Path directory;
  private LocalCluster cluster;
  private ZooKeeper client;

  LocalCluster up(Path place, String... settings) {
    return LocalCluster.up(place, 1, 1, settings);
  }

  @BeforeAll
  void start(@TempDir Path temporary) throws Exception {
    directory = temporary;
    cluster = up(directory.resolve("cluster"), "audit.dir=" + directory);
    client = Clients.connect(cluster.connectString());
    client.addAuthInfo("digest", Trees.SECRET);
  }

  @AfterAll
  void stop() throws InterruptedException {
    client.close();
    cluster.close();
  }

  @Test
  void commandsThatAreKilledAndRunAgainAgreeWithAClientAndItsWatch() throws Exception {
    client.multi(List.of(Trees.create("/from")));
    for (int i = 0; i < 40; i++) {
      String parent = "/from/" + i;
      client.multi(
          Stream.concat(
                  Stream.of(parent), IntStream.range(0, 100).mapToObj(it -> parent + "/" + it))
              .map(Trees::create)
              .toList());
    }
    Queue<WatchedEvent> events = new ConcurrentLinkedQueue<>();
    client.addWatch("/to", events::add, AddWatchMode.PERSISTENT_RECURSIVE);

    killOnce(() -> events.size() > 300, "cp", "/from", "/to");
    assertThat(walk("/to")).hasSizeLessThan(NODES);
    assertThat(tree("cp", "/from", "/to").orThrow()).contains("There already");
    assertThat(walk("/to")).hasSize(NODES).isEqualTo(walk("/from"));
    assertThat(tree("find", "/to").orThrow().lines().filter(it -> it.startsWith("/")))
        .containsExactlyInAnyOrderElementsOf(
            walk("/to").keySet().stream().map(it -> "/to" + it).toList());
    assertThat(tree("ls", "/to").orThrow().lines())
        .isEqualTo(client.getChildren("/to", false).stream().sorted().toList());

    client.create("/to/7/lock", null, Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL);
    Launcher.Result preview = tree("rm", "-r", "/to");
    assertThat(preview.output()).contains("Would be deleted: 4,039 nodes", "ephemeral /to/7/lock");
    assertThat(preview.status()).isOne();
    killOnce(() -> events.size() > NODES + 300, "rm", "-r", "--yes", "/to");
    assertThat(walk("/to")).hasSizeBetween(4, NODES - 1);
    assertThat(tree("rm", "-r", "--yes", "/to").status()).isEqualTo(3);
    assertThat(walk("/to")).containsOnlyKeys("", "/7", "/7/lock");
    tree("rm", "-r", "--yes", "--ephemerals", "/to").orThrow();

    assertThat(client.exists("/to", false)).isNull();
    Eventually.holds(() -> assertThat(events).hasSize(2 * (NODES + 1)));
    for (EventType type : List.of(EventType.NodeCreated, EventType.NodeDeleted)) {
      assertThat(
              events.stream()
                  .filter(it -> it.getType() == type)
                  .map(WatchedEvent::getPath)
                  .distinct())
          .hasSize(NODES + 1);
    }
    Path log = directory.resolve("audit-" + cluster.address(1).getPort() + ".log");
    Eventually.holds(
        () -> assertThat(log).content().contains("treeCp", "treeRm", "ended, 3 deleted"));
  }

  @Test
  void jobsWithHighNumbersAndNoCounterAreLoadedOnceTheLineThatIsAskedForIsAdded() throws Exception {
    client.create("/queue", "settings".getBytes(UTF_8), Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    String job = "{\"path\":\"/queue/job-0147400005\"}\n";
    Path dump = Files.writeString(directory.resolve("jobs.jsonl"), job);

    String refusal = tree("load", dump).output();
    assertThat(client.getChildren("/queue", false)).isEmpty();
    Files.writeString(dump, job + refusal.substring(refusal.indexOf('{')));
    tree("load", dump).orThrow();

    assertThat(
            client.create(
                "/queue/job-", null, Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT_SEQUENTIAL))
        .isBetween("/queue/job-0147400006", "/queue/job-0147400007");
  }

  @Test
  void aDumpOfANodeThatIsNamedByAnIdLoadsAsItIs() throws Exception {
    String order = "/orders/order-0004711000";
    client.multi(List.of(Trees.create("/orders"), Trees.create(order)));
    Path dump = directory.resolve("order.jsonl");
    tree("dump", order, "--output", dump).orThrow();
    client.delete(order, -1);

    tree("load", dump).orThrow();

    assertThat(client.exists(order, false)).isNotNull();
    assertThat(client.exists("/orders", false).getCversion()).isEqualTo(3);
  }

  @Test
  void oddBytesSurviveADumpAndALoadAndNeverReachATerminal() throws Exception {
    client.multi(List.of(Trees.create("/odd")));
    client.create(
        "/odd/\u202Eé \"\\",
        "\u001b[2J\u009b".getBytes(UTF_8),
        Ids.CREATOR_ALL_ACL,
        CreateMode.PERSISTENT);
    client.create("/odd/bytes", new byte[] {-1, 0, 27}, Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    client.create("/odd/null", null, Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    client.create("/odd/big", new byte[900_000], Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    tree("set", "--create", "/odd/at", "@pom.xml").orThrow();
    Path dump = directory.resolve("odd.jsonl");
    tree("dump", "/odd", "--output", dump).orThrow();
    List<String> lines = Files.readAllLines(dump);

    Files.writeString(dump, String.join("\n", lines) + "\n{\"path\":\"/odd/no/parent\"}");
    assertThat(tree("load", dump, "--to", "/again").output())
        .contains("line 7: /again/no is missing", "Nothing was changed");
    assertThat(client.exists("/again", false)).isNull();
    Files.writeString(dump, "\uFEFF" + String.join("\r\n\r\n", lines.reversed()));
    tree("load", dump, "--to", "/again").orThrow();

    assertThat(walk("/again")).isEqualTo(walk("/odd"));
    assertThat(tree("get", "/again/at").orThrow()).isEqualTo("@pom.xml");
    assertThat(tree("ls", "/keeper").orThrow()).contains("feature_flags");
    assertThat(tree("rm", "-r", "--yes", "/keeper").output()).contains("the cluster's own");
    assertThat(tree("get", "/again/bytes").output()).contains("not plain text");
    String odd = tree("find", "/odd", "--name", "*é*").orThrow().strip();
    assertThat(odd + tree("get", "--json", odd).orThrow() + tree("ls", "/odd").orThrow() + lines)
        .doesNotContain("\u202E", "\u001b", "\u009b");
  }

  @Test
  void aDiffTakesAClusterABackupADumpOrAZooKeeper() throws Exception {
    try (RealZooKeeper real = RealZooKeeper.start(directory.resolve("zookeeper"))) {
      String servers = "127.0.0.1:" + real.address().getPort();
      try (ZooKeeper other = Clients.connect(servers)) {
        other.addAuthInfo("digest", Trees.SECRET);
        for (ZooKeeper each : List.of(client, other)) {
          each.multi(
              Stream.of("/app", "/app/a", "/app/a/x", "/app/a-b").map(Trees::create).toList());
          each.create("/app/private", Trees.SECRET, Ids.CREATOR_ALL_ACL, CreateMode.CONTAINER);
        }
      }
      Path backup = directory.resolve("backup");
      Launcher.run("backup", backup, "--dir", cluster.directory()).orThrow();
      Path dump = directory.resolve("app.jsonl");
      tree("dump", "/app", "-o", dump).orThrow();
      Path login = Files.write(directory.resolve("login"), Trees.SECRET);
      String zooKeeper = "zk://" + servers;

      assertThat(tree("diff", zooKeeper, "/app").output())
          .contains("cannot read /app/private", "--digest-file");
      tree("diff", zooKeeper, "backup:" + backup + ":/app", "--digest-file", login).orThrow();
      tree("diff", "--stat", "backup:" + backup + ":/app", "cluster:" + cluster.directory())
          .orThrow();
      client.setData("/app/a", new byte[1], -1);
      client.delete("/app/a/x", -1);
      client.multi(List.of(Trees.create("/app/b")));
      for (String side : List.of(zooKeeper, "backup:" + backup, "dump:" + dump)) {
        Launcher.Result result = tree("diff", side, "/app", "--digest-file", login);
        assertThat(result.output()).contains("~ /app/a\tdata\n- /app/a/x\n+ /app/b\n", "Alike: 3.");
        assertThat(result.status()).isEqualTo(3);
      }
    }
  }

  @Test
  void anImportedTreeHasEveryStatOfItsZooKeeper() throws Exception {
    Path data = directory.resolve("original");
    String status;
    try (RealZooKeeper real = RealZooKeeper.start(data)) {
      Trees.plantOneOfEverything("127.0.0.1:" + real.address().getPort());
      status = FourLetterWordMain.send4LetterWord("127.0.0.1", real.address().getPort(), "srvr");
    }
    try (LocalCluster imported = up(directory.resolve("imported"), "cluster.await-import=true")) {
      assertThat(
              Launcher.run("tree", "set", "--create", "/a", "b", "--dir", imported.directory())
                  .output())
          .contains("awaits an import", "nothing was changed");
      String zxid = status.replaceAll("(?s).*Zxid: (\\w+).*", "$1");
      Launcher.run("import", "--last-zxid", zxid, "--dir", imported.directory(), data).orThrow();
      // Its containers and TTL nodes have children, so neither side reaps them.
      try (RealZooKeeper real = RealZooKeeper.start(data)) {
        Path login = Files.writeString(directory.resolve("super"), RealZooKeeper.SUPER + "\n");
        String zooKeeper = "zk://127.0.0.1:" + real.address().getPort();

        assertThat(
                tree(
                        "diff",
                        "--stat",
                        zooKeeper,
                        "cluster:" + imported.directory(),
                        "--digest-file",
                        login)
                    .orThrow())
            .contains("Alike: 12.");
      }
      Path backup = directory.resolve("last");
      Launcher.run("local", "stop", "server-1", "--dir", imported.directory()).orThrow();
      Launcher.run("backup", "--planned-move", backup, "--dir", imported.directory()).orThrow();
      assertThat(Launcher.run("tree", "ls", "--dir", imported.directory()).orThrow())
          .contains("warning: this cluster was stopped", "zookeeper");
    }
  }

  private void killOnce(BooleanSupplier isMidway, String... arguments) throws Exception {
    Process process =
        start(Stream.concat(Stream.of(arguments), Stream.of("--rate", "200")).toArray());
    try {
      Eventually.holds(() -> assertThat(isMidway.getAsBoolean()).isTrue());
    } finally {
      process.destroyForcibly().onExit().join();
    }
  }

  /** By their paths below the top, what a copy keeps of each node. */
  private Map<String, String> walk(String top) throws Exception {
    Map<String, String> nodes = new ConcurrentHashMap<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (List<String> level = List.of(""); !level.isEmpty(); ) {
        var visits =
            level.stream().map(below -> threads.submit(() -> visit(top, below, nodes))).toList();
        level = new ArrayList<>();
        for (Future<List<String>> visit : visits) {
          level.addAll(visit.get());
        }
      }
    }
    return nodes;
  }

  /** Returns its children. */
  private List<String> visit(String top, String below, Map<String, String> nodes) throws Exception {
    try {
      int data = Arrays.hashCode(client.getData(top + below, false, null));
      nodes.put(below, data + " " + client.getACL(top + below, null));
      return client.getChildren(top + below, false).stream().map(it -> below + "/" + it).toList();
    } catch (KeeperException.NoNodeException _) {
      // The last commit of a command that was killed may still have been on its way.
      return List.of();
    }
  }

  private Launcher.Result tree(Object... arguments) {
    return Launcher.finish(start(arguments));
  }

  private Process start(Object... arguments) {
    List<Object> all = new ArrayList<>(List.of(arguments));
    all.addFirst("tree");
    all.add("--dir=" + cluster.directory());
    return Launcher.start(all.toArray());
  }
}
