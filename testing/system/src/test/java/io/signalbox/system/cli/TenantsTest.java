package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.clients.Programs;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.recipes.locks.InterProcessMutex;
import org.apache.curator.framework.recipes.locks.StandardLockInternalsDriver;
import org.apache.curator.framework.state.ConnectionState;
import org.apache.curator.retry.RetryOneTime;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.StatsTrack;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.cli.SetQuotaCommand;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * An operator follows the runbooks against stock kazoo and Curator, while two well-behaved
 * dispatchers keep taking turns at a mutex.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TenantsTest {
  private final List<Process> programs = new ArrayList<>();
  private final List<CuratorFramework> curators = new ArrayList<>();
  private final List<Thread> dispatchers = new ArrayList<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final AtomicInteger turns = new AtomicInteger();
  private volatile boolean isOver;
  private LocalCluster cluster;

  LocalCluster up(Path directory, String setting) {
    return LocalCluster.up(directory, 3, 2, setting, "store.memory=384m");
  }

  @BeforeAll
  void start(@TempDir Path directory) throws Exception {
    cluster = up(directory, "audit.dir=" + directory);
    curator(1, 30_000).create().creatingParentsIfNeeded().forPath("/routes/7");
    for (int server = 1; server <= 2; server++) {
      CuratorFramework client = curator(server, 30_000);
      dispatchers.add(Thread.ofPlatform().start(() -> dispatch(client)));
    }
  }

  @AfterEach
  void theDispatchersHaveNotFailedAndGoOn() throws Exception {
    int before = turns.get();
    try {
      Eventually.holds(() -> assertThat(turns.get() > before + 10 || !failures.isEmpty()).isTrue());
    } finally {
      programs.forEach(Process::destroyForcibly);
    }
    assertThat(failures).isEmpty();
  }

  @AfterAll
  void stop() throws InterruptedException {
    isOver = true;
    for (Thread dispatcher : dispatchers) {
      dispatcher.join(10_000);
    }
    curators.forEach(CuratorFramework::close);
    cluster.close();
  }

  @Test
  @Order(1)
  void aFlooderIsFoundThrottledAndBanned() throws Exception {
    List<Process> flooders = List.of(kazoo("flood", 1), kazoo("flood", 2));
    // Each floods only once it has made its 64 nodes, and one may start long after the other.
    Eventually.holds(
        () ->
            assertThat(curators.getFirst().checkExists().forPath("/apps/flood"))
                .isNotNull()
                .returns(128, Stat::getNumChildren));
    Eventually.holds(
        () ->
            assertThat(first(json("top", "--by", "user", "--count", 1), "rows", "name"))
                .isEqualTo("digest:flood"));
    assertThat(run("limit", "set", "--user", "flod", "--writes", 300).output())
        .contains("no connected client has logged in as flod");
    assertThat(run("limit", "set", "--path", "/aps", "--writes", 300).output())
        .contains("there is no node /aps");

    json("limit", "set", "--user", "flood", "--writes", 300);
    Thread.sleep(2000);
    long startNanos = System.nanoTime();
    long before = setsOfFlooders();
    Thread.sleep(3000);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    assertThat((setsOfFlooders() - before) / seconds).isBetween(240.0, 360.0);
    assertThat(json("limit", "list"))
        .hasToString("{\"limits\":[{\"kind\":\"user\",\"name\":\"flood\",\"writes\":300}]}");
    assertThat(new Probes(cluster).metrics("server-1"))
        .hasEntrySatisfying(
            "signalbox_limit_delayed_total{of=\"writes\",subject=\"user flood\"}",
            it -> assertThat(Double.parseDouble(it)).isPositive());

    json("ban", "--user", "digest:flood", "--for", "1h");
    Eventually.holds(() -> assertThat(flooders).noneMatch(Process::isAlive));
    assertThat(first(json("ban", "list"), "bans", "name")).isEqualTo("digest:flood");
    json("ban", "remove", "--user", "digest:flood");
    assertThat(cluster.directory().resolve("audit-" + cluster.address(2).getPort() + ".log"))
        .content()
        .contains("operation=setLimit\ttarget=user flood\tdetail=writes=300", "operation=ban");
  }

  @Test
  @Order(2)
  void eachStuckHolderIsSuspendedBeforeTheNextHasTheLock() throws Exception {
    CuratorFramework stuck = curator(1, 4000);
    List<ConnectionState> states = new CopyOnWriteArrayList<>();
    stuck.getConnectionStateListenable().addListener((_, state) -> states.add(state));
    stuckLock(stuck).acquire();
    BufferedReader second = kazoo("hold", 2).inputReader();
    Eventually.holds(() -> assertThat(stuck.getChildren().forPath("/locks/stuck")).hasSize(2));

    String czxid = first(json("inspect", "lock", "/locks/stuck"), "contenders", "czxid");
    json("lock", "evict", "/locks/stuck", "--czxid", czxid);
    assertThat(second.readLine()).isEqualTo("holds");
    assertThat(states).contains(ConnectionState.SUSPENDED);
    Eventually.holds(() -> assertThat(states).contains(ConnectionState.LOST));
    assertThat(run("lock", "evict", "/locks/stuck", "--czxid", czxid).output())
        .contains("nobody was evicted");

    json(
        "session",
        "expire",
        first(json("inspect", "lock", "/locks/stuck"), "contenders", "session"));
    stuckLock(curators.getFirst()).acquire();
    assertThat(second.ready()).as("kazoo has been suspended by now").isTrue();
    assertThat(second.readLine()).isEqualTo("SUSPENDED");
    assertThat(second.readLine()).isEqualTo("LOST");
  }

  @Test
  @Order(3)
  void aNameSurvivesALocaleThatIsMissingAndIsRefusedInAnotherEncoding() throws Exception {
    curators.getFirst().create().forPath("/routes/malmö");
    String script =
        """
        unset LC_ALL LC_CTYPE
        name=$(printf 'malm\\303\\266')
        LANG=xx_XX.UTF-8 "$0" tree find /routes --name "$name" --dir "$1" | grep -cF "$name"
        LANG=C.UTF-8 LC_TIME=xx_XX "$0" tree find /routes --name "$name" --dir "$1" | grep -cF "$name"
        LANG=C.UTF-8 "$0" tree find /routes --name "$(printf 'malm\\366')" --dir "$1" 2>&1 | grep -c LC_ALL
        """;

    assertThat(
            Programs.run(
                Programs.command("sh", "-c", script, "../../bin/signalbox", cluster.directory())))
        .isEqualToIgnoringNewLines("111");
  }

  @Test
  @Order(3)
  void aNameThatIsNotAsciiSurvivesWithoutALocale() throws Exception {
    curators.getFirst().create().forPath("/routes/köln");
    // The shell makes the bytes, whatever locale this JVM has.
    String script =
        """
        path=$(printf '/routes/k\\303\\266ln')
        LC_ALL=C "$0" limit set --path "$path" --reads 5 --json --dir "$1" | grep -cF "$path"
        """;

    assertThat(
            Programs.run(
                Programs.command("sh", "-c", script, "../../bin/signalbox", cluster.directory())))
        .isEqualToIgnoringNewLines("1");
  }

  @Test
  @Order(4)
  void aFilledStoreNamesTheSubtreeAndTakesLocksAndRemedies() throws Exception {
    assumeTrue(cluster.foundationDb() == null, "FoundationDB holds too much to be filled here");
    assertThat(kazoo("fill", 1).inputReader().readLine()).isEqualTo("full");
    Eventually.holds(
        () ->
            assertThat(run("status").output())
                .contains("What grew, and is refused first: /apps/spool."));

    CuratorFramework client = curator(2, 30_000);
    new InterProcessMutex(client, "/locks/of/a/new/route").acquire();
    client.setData().forPath("/routes/7", new byte[100]);
    json("limit", "set", "--path", "/apps/spool/", "--bytes", "1MB");
    StatsTrack quota = new StatsTrack();
    quota.setByteHardLimit(1000);
    SetQuotaCommand.createQuota(client.getZookeeperClient().getZooKeeper(), "/apps/spool", quota);
    client.setACL().withACL(ZooDefs.Ids.READ_ACL_UNSAFE).forPath("/apps/spool");
    assertThat(new Probes(cluster).metrics("server-2"))
        .containsEntry("signalbox_store_full", "1.0");
  }

  private void dispatch(CuratorFramework client) {
    var mutex = new InterProcessMutex(client, "/locks/route-7");
    try {
      while (!isOver) {
        mutex.acquire();
        int turn = turns.get();
        client.getData().forPath("/routes/7");
        assertThat(turns.getAndIncrement()).as("no other turn has come between").isEqualTo(turn);
        mutex.release();
      }
    } catch (Exception | AssertionError failure) {
      failures.add(failure);
    }
  }

  /** One that knows kazoo's contenders too. */
  private static InterProcessMutex stuckLock(CuratorFramework client) {
    return new InterProcessMutex(
        client,
        "/locks/stuck",
        new StandardLockInternalsDriver() {
          @Override
          public String fixForSorting(String name, String lockName) {
            return name.substring(name.length() - 10);
          }
        });
  }

  /** As of one moment. */
  private long setsOfFlooders() throws Exception {
    ZooKeeper client = curators.getFirst().getZookeeperClient().getZooKeeper();
    List<Op> reads =
        client.getChildren("/apps/flood", false).stream()
            .map(it -> Op.getData("/apps/flood/" + it))
            .toList();
    return client.multi(reads).stream()
        .mapToLong(it -> ((OpResult.GetDataResult) it).getStat().getVersion())
        .sum();
  }

  private CuratorFramework curator(int server, int timeoutMillis) throws InterruptedException {
    CuratorFramework client =
        CuratorFrameworkFactory.newClient(
            cluster.server(server), timeoutMillis, timeoutMillis, new RetryOneTime(100));
    curators.add(client);
    client.start();
    client.blockUntilConnected();
    return client;
  }

  private Process kazoo(String role, int server) throws IOException {
    Programs.needKazoo();
    programs.add(
        Programs.command(
                Programs.PYTHON,
                Programs.SOURCES.resolve("kazoo_tenants.py"),
                role,
                cluster.server(server))
            .start());
    return programs.getLast();
  }

  private Launcher.Result run(Object... words) {
    return Launcher.run(
        Stream.concat(Stream.of(words), Stream.of("--dir", cluster.directory())).toArray());
  }

  private JsonObject json(Object... words) {
    return JsonParser.parseString(
            run(Stream.concat(Stream.of(words), Stream.of("--json")).toArray()).orThrow())
        .getAsJsonObject();
  }

  private static String first(JsonObject answer, String list, String field) {
    assertThat(answer.getAsJsonArray(list)).isNotEmpty();
    return answer.getAsJsonArray(list).get(0).getAsJsonObject().get(field).getAsString();
  }
}
