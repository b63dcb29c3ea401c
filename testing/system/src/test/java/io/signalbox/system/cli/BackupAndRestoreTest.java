package io.signalbox.system.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.apache.zookeeper.CreateMode.EPHEMERAL;
import static org.apache.zookeeper.CreateMode.PERSISTENT_SEQUENTIAL;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A backup of a cluster under load, and its way into another. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("try") // ZooKeeper's close can be interrupted.
class BackupAndRestoreTest {
  private static final int WRITERS = 8;

  /** Spread evenly through the tree, so that a backup comes to them at very different times. */
  private static final int ACCOUNTS = 1000;

  /** Longer than a version lives, and shorter than a backup may be silent. */
  private static final Duration FREEZE = Duration.ofSeconds(7);

  @TempDir Path directory;

  @Test
  void everyTransferIsInItWholeOrNotAtAllAndOnlyAWholeRestoreIsServed() throws Exception {
    Path file = directory.resolve("backup");
    List<Long> transfers;
    try (LocalCluster old = LocalCluster.up(directory.resolve("old"), 3, 2);
        ZooKeeper client = Clients.connect(old.connectString())) {
      Trees.plantBulk(client);
      transfers = transferDuring(old, () -> backUp(old, file));
    }

    try (LocalCluster cluster = LocalCluster.up(directory.resolve("new"), 1, 1)) {
      checkThatDamageIsRefused(cluster, file);
      Process killed = Launcher.start("restore", "--dir", cluster.directory(), file);
      Trees.awaitLine(killed, "Writing");
      assertThat(killed.destroyForcibly().onExit().join().exitValue()).isEqualTo(128 + 9);
      assertThat(Trees.answers(cluster)).isFalse();

      String output = Launcher.run("restore", "--dir", cluster.directory(), file).orThrow();
      long zxid = Long.decode(output.substring(output.lastIndexOf("0x")).strip());
      checkAccounts(cluster, zxid, transfers);
    }
  }

  @Test
  void noZxidAndNoNameComesAgainThoughOneFileIsRestoredTwice() throws Exception {
    Path file = directory.resolve("backup");
    Ticket last;
    try (LocalCluster lost = LocalCluster.up(directory.resolve("lost"), 1, 1)) {
      Clients.create(lost.connectString(), "/queue");
      Launcher.run("backup", "--dir", lost.directory(), file).orThrow();
      drawTickets(lost);
      last = drawTickets(lost).getLast();
    }

    for (String name : List.of("second", "third")) {
      try (LocalCluster cluster = LocalCluster.up(directory.resolve(name), 1, 1)) {
        Path store = cluster.directory();
        checkRefused(Launcher.run("restore", "--planned-move", "--dir", store, file), "server ran");
        assertThat(Launcher.run("restore", "--dir", store, file).orThrow())
            .containsPattern("raised by \\d{1,2},\\d{3},000")
            .contains("cannot prove");
        List<Ticket> tickets = drawTickets(cluster);
        assertThat(tickets.getFirst().name).isGreaterThan(last.name);
        assertThat(tickets.getFirst().czxid).isGreaterThan(last.czxid);
        last = tickets.getLast();
      }
    }
  }

  @Test
  void norThoughABackupOfTheRestoredClusterIsRestoredInBetween() throws Exception {
    Path first = directory.resolve("first");
    Path second = directory.resolve("second");
    try (LocalCluster lost = LocalCluster.up(directory.resolve("lost"), 1, 1)) {
      Clients.create(lost.connectString(), "/queue");
      Launcher.run("backup", "--dir", lost.directory(), first).orThrow();
    }

    List<Ticket> tickets = new ArrayList<>();
    for (Path file : List.of(first, second, first)) {
      try (LocalCluster cluster = LocalCluster.up(directory.resolve("at" + tickets.size()), 1, 1)) {
        Launcher.run("restore", "--dir", cluster.directory(), file).orThrow();
        if (tickets.isEmpty()) {
          Launcher.run("backup", "--dir", cluster.directory(), second).orThrow();
        }
        tickets.addAll(drawTickets(cluster));
      }
    }
    assertThat(tickets).map(Ticket::czxid).isSorted().doesNotHaveDuplicates();
    assertThat(tickets).map(Ticket::name).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void aPlannedMoveGoesOnWithTheNextName() throws Exception {
    Path file = directory.resolve("backup");
    Ticket last;
    try (LocalCluster old = LocalCluster.up(directory.resolve("old"), 1, 1)) {
      Clients.create(old.connectString(), "/queue");
      last = drawTickets(old).getLast();
      old.stop("server-1");
      assertThat(Launcher.run("backup", "--dir", old.directory(), file).orThrow())
          .contains("--planned-move");
    }

    try (LocalCluster cluster = LocalCluster.up(directory.resolve("new"), 1, 1)) {
      Launcher.run("restore", "--planned-move", "--dir", cluster.directory(), file).orThrow();

      Ticket next = drawTickets(cluster).getFirst();
      assertThat(next.name).isEqualTo("/queue/t-0000000100");
      assertThat(next.czxid).isGreaterThan(last.czxid);
    }
  }

  @Test
  void noOldSessionResumesAndNoLockIsGivenWhileALostOneMayBeTrusted() throws Exception {
    Path file = directory.resolve("backup");
    long session;
    byte[] password;
    Ticket last;
    try (var lost = LocalCluster.up(directory.resolve("lost"), 1, 1, "session.max-timeout=15s");
        ZooKeeper holder = Clients.connect(lost.connectString())) {
      session = holder.getSessionId();
      password = holder.getSessionPasswd();
      Launcher.run("backup", "--dir", lost.directory(), file).orThrow();
      Clients.create(lost.connectString(), "/queue");
      last = drawTickets(lost).getLast();
    }

    try (LocalCluster cluster = LocalCluster.up(directory.resolve("new"), 1, 1)) {
      long lostNanos = System.nanoTime();
      Launcher.run("restore", "--dir", cluster.directory(), file).orThrow();

      String servers = cluster.connectString();
      try (var holder = new ZooKeeper(servers, 15_000, _ -> {}, session, password);
          ZooKeeper next = Clients.connect(servers, 40_000)) {
        Eventually.holds(() -> assertThat(holder.getState().isAlive()).isFalse());
        assertThat(next.exists("/queue", false)).isNull();
        Clients.create(servers, "/queue");
        assertThat(drawTickets(cluster).getFirst().name).isGreaterThan(last.name);
        next.create("/lock", null, OPEN_ACL_UNSAFE, EPHEMERAL);
        assertThat(Duration.ofNanos(System.nanoTime() - lostNanos))
            .isGreaterThan(Duration.ofSeconds(15));
      }
    }
  }

  private record Ticket(String name, long czxid) {}

  private static List<Ticket> drawTickets(LocalCluster cluster) throws Exception {
    List<Ticket> tickets = new ArrayList<>();
    try (ZooKeeper client = Clients.connect(cluster.connectString())) {
      while (tickets.size() < 100) {
        Stat stat = new Stat();
        String name =
            client.create("/queue/t-", null, OPEN_ACL_UNSAFE, PERSISTENT_SEQUENTIAL, stat);
        tickets.add(new Ticket(name, stat.getCzxid()));
      }
    }
    return tickets;
  }

  @Test
  void aLostStoreDoesNotReplaceItsBackupAndIsBackedUpAgainAfterTheHighestRestore()
      throws Exception {
    Path file = directory.resolve("backup");
    try (LocalCluster lost = LocalCluster.up(directory.resolve("lost"), 1, 1)) {
      Clients.create(lost.connectString(), "/routes");
      Launcher.run("backup", "--dir", lost.directory(), file).orThrow();
    }
    byte[] good = Files.readAllBytes(file);

    try (LocalCluster cluster = LocalCluster.up(directory.resolve("new"), 1, 1)) {
      Path store = cluster.directory();
      checkRefused(Launcher.run("backup", "--dir", store, file), "empty or another");
      assertThat(file).hasBinaryContent(good);
      Path copy = Files.write(directory.resolve("copy"), good);
      Launcher.run("backup", "--force", "--dir", store, copy).orThrow();
      Files.writeString(cluster.configuration(), "cluster.await-import=true\n", APPEND);
      checkRefused(Launcher.run("backup", "--dir", store, directory.resolve("next")), "awaits");

      Launcher.Result refusal =
          Launcher.run("restore", "--dir", store, "--above", "0x7fffffffffffffff", file);
      String highest = refusal.output().replaceAll("(?s).*at most (0x\\w+).*", "$1");
      Launcher.run("restore", "--dir", store, "--above", highest, file).orThrow();
      assertThat(Launcher.run("backup", "--dir", store, file).orThrow()).doesNotContain("warning");
    }
  }

  @Test
  void aServerThatOutlivesItsStoreEndsOnceTheNewOneIsRestoredAndNoSooner() throws Exception {
    Path file = directory.resolve("backup");
    try (LocalCluster cluster = LocalCluster.up(directory.resolve("cluster"), 1, 1)) {
      Clients.create(cluster.connectString(), "/routes");
      Launcher.run("backup", "--dir", cluster.directory(), file).orThrow();
      cluster.kill("store-1");
      cluster.wipe("store-1");
      cluster.start("store-1");
      Eventually.holds(() -> assertThat(cluster.log("server-1")).contains("Ignoring the store"));
      Launcher.run("backup", "--dir", cluster.directory(), directory.resolve("empty")).orThrow();
      assertThat(cluster.log("server-1")).doesNotContain("Stopping");

      Launcher.run("restore", "--dir", cluster.directory(), file).orThrow();

      Eventually.holds(() -> assertThat(cluster.log("server-1")).contains("replaced and restored"));
      Eventually.holds(() -> cluster.start("server-1"));
      assertThat(Clients.exists(cluster.connectString(), "/routes")).isTrue();
    }
  }

  static void checkRefused(Launcher.Result result, String reason) {
    assertThat(result.status()).isEqualTo(1);
    assertThat(result.output()).contains(reason).doesNotContain("\tat ");
  }

  private static void checkAccounts(LocalCluster cluster, long zxid, List<Long> transfers)
      throws Exception {
    try (ZooKeeper client = Clients.connect(cluster.connectString())) {
      long total = 0;
      long sets = 0;
      for (int account = 0; account < ACCOUNTS; account++) {
        Stat stat = new Stat();
        total += balance(client, account, stat);
        sets += stat.getVersion();
      }
      assertThat(total).isZero();
      assertThat(sets)
          .isPositive()
          .isEqualTo(2 * transfers.stream().filter(each -> each <= zxid).count());
      assertThat(client.setData("/bulk", null, 0).getMzxid()).isGreaterThan(zxid);
    }
  }

  private void checkThatDamageIsRefused(LocalCluster cluster, Path file) throws Exception {
    byte[] flipped = Files.readAllBytes(file);
    byte[] cut = Arrays.copyOf(flipped, flipped.length - 8);
    flipped[flipped.length - 100] ^= 1;
    for (byte[] damaged : List.of(flipped, cut)) {
      Path copy = Files.write(directory.resolve("damaged"), damaged);
      Launcher.Result result = Launcher.run("restore", "--dir", cluster.directory(), copy);
      assertThat(result.status()).isEqualTo(1);
      assertThat(result.output()).contains("the backup is damaged").doesNotContain("\tat ");
      assertThat(Clients.exists(cluster.connectString(), "/bulk")).isFalse();
    }
  }

  private static String backUp(LocalCluster cluster, Path file) throws Exception {
    Process backup = Launcher.start("backup", "--dir", cluster.directory(), file);
    try {
      signalAfter(() -> Trees.awaitLine(backup, "Copying"), "-STOP", backup);
      signalAfter(() -> Thread.sleep(FREEZE), "-CONT", backup);
      String output = backup.inputReader().readAllAsString();
      assertThat(backup.waitFor()).as(output).isZero();
      return output;
    } finally {
      backup.destroyForcibly();
    }
  }

  /** The sender is started first, since the copy takes only a second and a start may too. */
  private static void signalAfter(Wait wait, String signal, Process process) throws Exception {
    Process sender =
        new ProcessBuilder("bash", "-c", "read -r; kill " + signal + " " + process.pid()).start();
    try {
      wait.run();
      sender.getOutputStream().close();
      assertThat(sender.waitFor())
          .as(() -> process.isAlive() ? signal : "it had ended: " + Launcher.finish(process))
          .isZero();
    } finally {
      sender.destroyForcibly();
    }
  }

  private interface Wait {
    void run() throws Exception;
  }

  /** Gives the zxid of every transfer that was made. */
  private static List<Long> transferDuring(LocalCluster cluster, Callable<?> action)
      throws Exception {
    AtomicBoolean over = new AtomicBoolean();
    List<Future<List<Long>>> writers = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int writer = 0; writer < WRITERS; writer++) {
        Random random = new Random(writer);
        writers.add(threads.submit(() -> transferUntil(over, cluster, random)));
      }
      try {
        action.call();
      } finally {
        over.set(true);
      }
    }
    List<Long> zxids = new ArrayList<>();
    for (Future<List<Long>> writer : writers) {
      zxids.addAll(writer.get());
    }
    return zxids;
  }

  private static List<Long> transferUntil(AtomicBoolean over, LocalCluster cluster, Random random)
      throws Exception {
    List<Long> zxids = new ArrayList<>();
    try (ZooKeeper client = Clients.connect(cluster.connectString())) {
      while (!over.get()) {
        int from = random.nextInt(ACCOUNTS);
        int to = (from + random.nextInt(1, ACCOUNTS)) % ACCOUNTS;
        int amount = random.nextInt(1_000_000);
        try {
          List<OpResult> results =
              client.multi(List.of(add(client, from, -amount), add(client, to, amount)));
          zxids.add(((OpResult.SetDataResult) results.getFirst()).getStat().getMzxid());
        } catch (KeeperException.BadVersionException _) {
          // Another writer was quicker.
        }
      }
    }
    return zxids;
  }

  private static Op add(ZooKeeper client, int account, long amount) throws Exception {
    Stat stat = new Stat();
    String balance = Long.toString(balance(client, account, stat) + amount);
    return Op.setData(path(account), balance.getBytes(UTF_8), stat.getVersion());
  }

  private static long balance(ZooKeeper client, int account, Stat stat) throws Exception {
    byte[] data = client.getData(path(account), false, stat);
    return data.length == 0 ? 0 : Long.parseLong(new String(data, UTF_8));
  }

  private static String path(int account) {
    return Trees.bulkPath(account * (Trees.BULK_NODES / ACCOUNTS));
  }
}
