package io.signalbox.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.apache.curator.framework.recipes.leader.Participant;
import org.apache.curator.framework.recipes.locks.InterProcessMutex;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.Watcher;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Locks and elections from Curator and kazoo as they ship, between clients of two servers. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RecipesTest {
  /** The one that sees the distribution's packages. */
  private static final String PYTHON = "/usr/bin/python3";

  private LocalCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) {
    cluster = LocalCluster.up(directory, 1, 2);
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void curatorsLockLosesNoUpdate() throws Exception {
    try (CuratorFramework observer = curator(1);
        var threads = Executors.newCachedThreadPool()) {
      observer.create().forPath("/sum", "0".getBytes(UTF_8));
      List<Callable<Void>> adders = List.of(() -> add(1), () -> add(2), () -> add(1), () -> add(2));
      for (Future<Void> adder : threads.invokeAll(adders)) {
        adder.get();
      }
      assertThat(observer.getData().forPath("/sum")).asString(UTF_8).isEqualTo("100");
      assertThat(observer.getChildren().forPath("/locks/sum")).isEmpty();
    }
  }

  @Test
  void curatorsLatchPassesToTheOtherServerWhenItsLeadersSessionEnds() throws Exception {
    try (CuratorFramework two = curator(2);
        var second = new LeaderLatch(two, "/latches/dispatcher", "second")) {
      try (CuratorFramework one = curator(1)) {
        var first = new LeaderLatch(one, "/latches/dispatcher", "first");
        first.start();
        first.await();

        var bothStand = new CountDownLatch(1);
        Watcher watcher = _ -> bothStand.countDown();
        one.getChildren().usingWatcher(watcher).forPath("/latches/dispatcher");
        second.start();
        bothStand.await();
        assertThat(second.getParticipants())
            .containsExactly(new Participant("first", true), new Participant("second", false));
        assertThat(second.hasLeadership()).isFalse();
      }
      // The close has been answered, so nothing is left to wait for an expiry.
      assertThat(two.getChildren().forPath("/latches/dispatcher")).hasSize(1);
      second.await();
      assertThat(second.getParticipants()).containsExactly(new Participant("second", true));
    }
  }

  @Test
  void kazoosLockLosesNoUpdate() throws Exception {
    assertThat(kazoo("lock")).containsExactly("count 100", "left []");
  }

  @Test
  void kazoosElectionPassesToTheOtherServerWhenItsLeadersSessionEnds() throws Exception {
    assertThat(kazoo("election"))
        .containsExactly(
            "leader first", "contenders ['first', 'second'] other leaders 0", "leader second");
  }

  private Void add(int server) throws Exception {
    try (CuratorFramework client = curator(server)) {
      var lock = new InterProcessMutex(client, "/locks/sum");
      for (int i = 0; i < 25; i++) {
        lock.acquire();
        // No version is checked: only the lock keeps an update from being lost.
        int sum = Integer.parseInt(new String(client.getData().forPath("/sum"), UTF_8));
        client.setData().forPath("/sum", Integer.toString(sum + 1).getBytes(UTF_8));
        lock.release();
      }
    }
    return null;
  }

  private CuratorFramework curator(int server) throws InterruptedException {
    CuratorFramework client =
        CuratorFrameworkFactory.builder()
            .connectString(cluster.server(server))
            .retryPolicy(new RetryNTimes(0, 0))
            .build();
    client.start();
    client.blockUntilConnected();
    return client;
  }

  private List<String> kazoo(String recipe) throws IOException, InterruptedException {
    assumeTrue(
        Files.isExecutable(Path.of(PYTHON))
            && new ProcessBuilder(PYTHON, "-c", "import kazoo").start().waitFor() == 0,
        "needs the package python3-kazoo");
    Process python =
        new ProcessBuilder(
                PYTHON,
                "src/test/python/kazoo_recipes.py",
                recipe,
                cluster.server(1),
                cluster.server(2))
            .redirectErrorStream(true)
            .start();
    return Transcript.of(python).lines().toList();
  }
}
