package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.close;
import static io.signalbox.server.Client.container;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.ModelStore;
import io.signalbox.server.config.ServerTuning;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Locks go in time on slow disks, whatever else is to be cleared up. And the rest goes too. */
class CleanupDeadlineTest {
  private static final Duration TIMEOUT = ofSeconds(10);
  private static final Duration PROMISED = TIMEOUT.plusSeconds(5);

  private String host = "clients";
  private int servers = 1;
  private Rig rig = new Rig(servers);

  /** A commit takes up to two syncs. 1,500 sessions are more than one server's share of a rack. */
  @ParameterizedTest
  @CsvSource({"2000, 2, 120", "1500, 20, 500", "1, 20000, 500"})
  void aLostRackGoesInTime(int sessions, int each, int syncMillis) {
    List<Client> rack = owners("/rack", sessions, each);
    rig.store.setSyncTime(ofMillis(syncMillis));

    runUntilPromised(die(rack));

    assertThat(children("/rack")).isZero();
  }

  /** A step has room for only a dozen of these. */
  @Test
  void soDoLongPathsOnSlowDisks() {
    String parent = "/" + "p".repeat(8000);
    List<Client> owner = owners(parent, 1, 3000);
    rig.store.setSyncTime(ofMillis(250));

    runUntilPromised(die(owner));

    assertThat(rig.connect(0).call(Client.list(parent, false)).children()).isEmpty();
  }

  /** Its end has been decided with the rack's by then, and waits to be due. */
  @Test
  void aSessionThatSpeaksAtTheLastMomentOutlivesItsRack() {
    List<Client> rack = owners("/rack", 200, 1);
    Client late = rack.getLast();
    rig.store.setSyncTime(ofMillis(250));
    Duration died = die(rack);

    rig.runFor(died.plus(TIMEOUT).plusMillis(500).minus(rig.now()));
    assertThat(children("/rack")).isEqualTo(200);
    assertThat(late.connect(0)).isTrue();
    runUntilPromised(died);

    assertThat(children("/rack")).isOne();
  }

  /**
   * The outage begins when their ends have been decided, and outlasts the time that they had left.
   */
  @Test
  void anOutageExpiresNoneOfARackThatWasAlmostDue() {
    List<Client> rack = owners("/rack", 200, 1);
    rig.store.setSyncTime(ofMillis(250));
    die(rack);
    rig.runFor(TIMEOUT.plusMillis(500));

    rig.store.setOutage(true);
    rig.runFor(ofSeconds(2));
    rig.store.setOutage(false);
    rig.runFor(ofMillis(600));

    assertThat(children("/rack")).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({"1", "2", "3"})
  void onSlowDisksServersDoNotEndTheSameSessions(long seed) {
    servers = 3;
    rig = new Rig(seed, servers);
    List<Client> rack = owners("/rack", 600, 1);
    rig.store.setSyncTime(ofMillis(600));
    IntStream.range(0, servers)
        .forEach(i -> rig.server(i).handles().getLast().setExtraDelay(ofMillis(20L * i)));
    rig.runFor(ofSeconds(3));
    double before = rig.count("commit.attempts");

    for (Client client : rack) {
      client.ping();
      rig.runFor(ofMillis(15));
      client.cut();
    }
    rig.runFor(PROMISED.plusSeconds(1));

    assertThat(children("/rack")).isZero();
    assertThat(rig.count("commit.attempts") - before).isLessThan(630);
  }

  /** It is slow to answer other servers' greetings, but its own cleanups go on. */
  @ParameterizedTest
  @CsvSource({"1", "13", "15"})
  void norDoTheyIfOneIsBusyWithARacksEvents(long seed) {
    servers = 3;
    rig = new Rig(seed, servers);
    List<Client> rack = owners("/rack", 600, 1);
    rig.store.setSyncTime(ofMillis(500));
    Duration died = die(rack);
    rig.runFor(TIMEOUT.plusMillis(1000));
    double before = rig.count("commit.attempts");

    rig.server(2).process().pause();
    runUntilPromised(died);

    assertThat(children("/rack")).isZero();
    assertThat(rig.count("commit.attempts") - before).isLessThan(630);
  }

  @ParameterizedTest
  @CsvSource({"400, 1500", "500, 1250", "500, 1500"})
  void aServerThatDiesAsLocksFallDueKeepsNoneOfThem(int syncMillis, int millisAfterTimeout) {
    servers = 3;
    rig = new Rig(servers);
    List<Client> holders = owners("/locks", 48, 1);
    rig.store.setSyncTime(ofMillis(syncMillis));
    Duration died = die(holders);

    rig.runFor(TIMEOUT.plusMillis(millisAfterTimeout));
    rig.server(2).kill();
    runUntilPromised(died);

    assertThat(children("/locks")).isZero();
  }

  /** The promise holds for commits of up to a second, even if a cleanup needs two. */
  @Test
  void aCleanupThatMeetsAConflictGoesInTime() {
    assertThat(lifeAfterAConflict(ofMillis(500))).isBetween(TIMEOUT, PROMISED);
  }

  /** With syncs of 500 ms, a commit of the built-in store takes this long during a lost rack. */
  @Test
  void evenOnTheSlowestDisks() {
    for (int seed = 0; seed < 20; seed++) {
      rig = new Rig(seed, servers);
      assertThat(lifeAfterAConflict(ofMillis(850))).isLessThanOrEqualTo(PROMISED);
    }
  }

  /** There a new watch must not cost it an attempt. */
  @Test
  void onThoseACleanupMeetsNoConflictWithWatchers() {
    List<Client> watchers = connect(6);
    List<Client> holders = owners("/locks", 1, 1);
    rig.store.setSyncTime(ofMillis(950));
    rig.runFor(ofSeconds(5));
    Duration died = die(holders);
    rig.runFor(TIMEOUT);

    for (Client watcher : watchers) {
      watcher.send(Client.list("/locks", true));
      rig.runFor(ofMillis(400));
    }
    runUntilPromised(died);

    assertThat(children("/locks")).isZero();
  }

  /** That would take a row for each of its nodes' ancestors, and longer than a second attempt. */
  @ParameterizedTest
  @CsvSource({"5000, 2", "500, 10", "20, 25"})
  void butALargeOrDeepOneLogsNothingThatNobodyWatches(int nodes, int depth) {
    Client maker = rig.connect(0);
    IntStream.range(1, depth - 1).forEach(i -> maker.must(create("/d".repeat(i), PERSISTENT)));
    String parent = "/d".repeat(depth - 1);
    List<Client> owner = owners(parent, 1, nodes);
    rig.store.setSyncTime(ofMillis(950));
    rig.runFor(ofSeconds(5));

    runUntilPromised(die(owner));
    rig.runFor(ofSeconds(3));

    assertThat(children(parent)).isZero();
    assertThat(rig.keys(key -> key.matches("[HJKL]/.*")).size()).isZero();
  }

  private Duration lifeAfterAConflict(Duration sync) {
    List<Client> holders = owners("/locks", 1, 1);
    rig.store.setSyncTime(sync);
    Duration died = die(holders);
    ModelStore.Hold cleanup = rig.store.holdNext(Rig.touching("/locks"));
    rig.await(cleanup::hasCaught);
    // The two syncs that a held commit skips.
    rig.runFor(sync.multipliedBy(2));

    double conflicts = rig.count("commit.conflicts");
    rig.store.setProbability(ModelStore.Fault.FALSE_CONFLICT, 1);
    cleanup.release();
    rig.await(() -> rig.count("commit.conflicts") > conflicts);
    rig.store.setProbability(ModelStore.Fault.FALSE_CONFLICT, 0);
    rig.await(() -> children("/locks") == 0);
    return rig.now().minus(died);
  }

  @Test
  void aCleanupOfSeveralStepsGoesInTimeBesideNewAcls() {
    List<Client> owner = owners("/locks", 1, 5000);
    Client setter = rig.connect(0);
    setter.must(Client.addWatch("/locks", false));
    rig.store.setSyncTime(ofMillis(500));
    Duration promised = die(owner).plus(PROMISED);

    while (rig.now().compareTo(promised) < 0) {
      setter.send(Client.setAcl("/locks"));
      rig.runFor(ofMillis(20));
    }

    assertThat(children("/locks")).isZero();
  }

  /** Each lost race costs three syncs, and there is time for one. */
  @ParameterizedTest
  @CsvSource({"350", "400"})
  void soDoesOneLockWhileFreshVersionsAreSlowToo(int syncMillis) {
    assertThatOneLockGoesBesideNewAcls(syncMillis);
  }

  @Test
  void evenWithSyncsOfHalfASecond() {
    for (int seed = 0; seed < 20; seed++) {
      rig = new Rig(seed, servers);
      rig.runFor(ofMillis(25L * seed));
      assertThatOneLockGoesBesideNewAcls(500);
    }
  }

  private void assertThatOneLockGoesBesideNewAcls(int syncMillis) {
    List<Client> owner = owners("/locks", 1, 1);
    Client setter = rig.connect(0);
    setter.must(Client.addWatch("/locks", false));
    rig.store.setSyncTime(ofMillis(syncMillis));
    rig.store.letFreshVersionsAwaitSyncs();
    List<Client> setters = connect(4);
    die(owner);

    for (int round = 0; round < 300 && children("/locks") > 0; round++) {
      for (Client each : setters) {
        each.send(Client.setAcl("/locks"));
        rig.runFor(ofMillis(20));
      }
    }

    Duration lasted = rig.now().minus(owner.getFirst().lastSent);
    assertThat(lasted).isGreaterThanOrEqualTo(TIMEOUT);
    assertThat(lasted).isLessThanOrEqualTo(PROMISED);
  }

  @Test
  void andBesideNewAclsOfItsOwnNodesInEveryStep() {
    assertThatTheyGoBesideNewAcls(1, 350, PROMISED);
  }

  @Test
  void andInTimeEvenIfACommitThenTakesASecond() {
    // Some seeds are just in time.
    for (int seed = 1; seed <= 10; seed++) {
      assertThatTheyGoBesideNewAcls(seed, 500, PROMISED);
    }
  }

  /** Whether its first step loses too depends on the moment, so many are tried. */
  private void assertThatTheyGoBesideNewAcls(int seed, int syncMillis, Duration within) {
    for (int waitMillis = 0; waitMillis < 1000; waitMillis += 100) {
      rig = new Rig(seed, servers);
      List<Client> owner = owners("/locks", 1, 5000);
      Client setter = rig.connect(0);
      setter.must(Client.addWatch("/locks", true));
      rig.store.setSyncTime(ofMillis(syncMillis));
      rig.runFor(ofSeconds(5).plusMillis(waitMillis));
      Duration promised = die(owner).plus(within);

      while (rig.now().compareTo(promised) < 0) {
        for (int from = 0; from < 5000; from += 500) {
          setter.send(Client.setAcl("/locks/" + owner.getFirst().session + "-" + from + "-0"));
        }
        rig.runFor(ofMillis(100));
      }

      assertThat(children("/locks")).isZero();
    }
  }

  /** Each step takes two reads in a row, and only so many steps read at once. */
  @Test
  void aRackIsReadBeforeItIsDue() {
    List<Client> rack = owners("/rack", 800, 1);
    rig.store.setSyncTime(ofMillis(400));
    rig.server(0).handles().getLast().setExtraDelay(ofMillis(75));

    runUntilPromised(die(rack));

    assertThat(children("/rack")).isZero();
  }

  @Test
  void aLockDoesNotWaitForEmptyContainers() {
    Client worker = rig.connect(0);
    worker.must(create("/c", PERSISTENT));
    for (int from = 0; from < 8000; from += 500) {
      int first = from;
      worker.must(times(500, i -> container("/c/" + (first + i))));
      worker.must(times(500, i -> create("/c/" + (first + i) + "/lock", EPHEMERAL)));
    }
    Duration died = die(owners("/locks", 5, 1));
    rig.runFor(ofSeconds(5));
    worker.must(close());
    rig.store.setSyncTime(ofMillis(100));

    runUntilPromised(died);

    assertThat(children("/locks")).isZero();
    rig.runFor(ofSeconds(25));
    assertThat(children("/c")).isZero();
  }

  @Test
  void aLockDoesNotWaitForAbandonedSessions() {
    List<Client> holders = owners("/locks", 16, 1);
    List<Client> abandoned = connect(8000);
    rig.store.setSyncTime(ofMillis(400));
    die(abandoned);

    runUntilPromised(die(holders));

    assertThat(children("/locks")).isZero();
    rig.runFor(ofSeconds(10));
    assertThat(sessions()).isZero();
  }

  @Test
  void evenIfEachOfThemOwnsANode() {
    List<Client> holders = owners("/locks", 16, 1);
    List<Client> abandoned = connect(28_000);
    abandoned.forEach(client -> client.send(create("/" + client.session, EPHEMERAL)));
    abandoned.forEach(client -> client.reply(1));
    rig.store.setSyncTime(ofMillis(120));
    die(abandoned);

    runUntilPromised(die(holders));

    assertThat(children("/locks")).isZero();
  }

  /** With this budget only a few hundred go in each commit, so the rest wait for that too. */
  @Test
  void evenIfAStrangerPutsThoseBesideTheLocks() {
    assertThatLocksGoBesideAFlood("stranger", 3000, PROMISED);
  }

  @Test
  void evenIfThatStrangerIsOnTheHoldersHost() {
    assertThatLocksGoBesideAFlood(host, 3000, PROMISED);
  }

  @Test
  void andHoldsTheSameDataIfSomebodyWaitsForTheLock() {
    rig = new Rig(1, 1, Rig.tuned(4 << 20, ServerTuning.DEFAULTS.feedRetention()));
    Client waiter = rig.connect(0);
    waiter.must(create("/locks", PERSISTENT));
    List<Client> all = connect(2000);
    all.forEach(it -> it.send(create("/locks/" + it.session, new byte[10_000], EPHEMERAL)));
    all.forEach(it -> it.reply(1));
    waiter.must(exists("/locks/" + all.getFirst().session, true));
    rig.store.setSyncTime(ofMillis(500));
    die(all.subList(1, all.size()));

    runUntilPromised(die(all.subList(0, 1)));

    assertThat(waiter.events()).hasSize(1);
  }

  private void assertThatLocksGoBesideAFlood(String floodsHost, int sessions, Duration within) {
    rig = new Rig(1, 1, Rig.tuned(4 << 20, ServerTuning.DEFAULTS.feedRetention()));
    List<Client> holders = owners("/locks", 16, 1);
    host = floodsHost;
    List<Client> abandoned = connect(sessions);
    abandoned.forEach(
        client -> client.send(create("/locks/x" + client.session, new byte[10_000], EPHEMERAL)));
    abandoned.forEach(client -> client.reply(1));
    rig.store.setSyncTime(ofMillis(500));
    die(abandoned);

    Duration died = die(holders);
    rig.runFor(died.plus(within).minus(rig.now()));

    assertThat(rig.keys(key -> key.matches("n/locks/[0-9].*"))).isEmpty();
  }

  /** With this budget the large ones go one at a time. */
  @ParameterizedTest
  @CsvSource({"1", "100"})
  void aSmallCleanupDoesNotWaitForLargeOnes(int each) {
    rig = new Rig(1, 1, Rig.tuned(16 << 20, ServerTuning.DEFAULTS.feedRetention()));
    List<Client> holders = owners("/locks", 3, each);
    List<Client> large = owners("/large", 30, 600);
    rig.store.setSyncTime(ofMillis(150));
    die(large);

    runUntilPromised(die(holders));

    assertThat(children("/locks")).isZero();
    rig.runFor(ofSeconds(10));
    assertThat(children("/large")).isZero();
  }

  /** Each step might need more than this whole budget, but holds little of it while it commits. */
  @ParameterizedTest
  @CsvSource({"1, 20000, 32", "10, 100, 4"})
  void cleanupsThatOutgrowTheBudgetDoNotWaitForEachOthersCommits(int sessions, int each, int mb) {
    rig = new Rig(1, 1, Rig.tuned(mb << 20, ServerTuning.DEFAULTS.feedRetention()));
    List<Client> owners = owners("/locks", sessions, each);
    rig.store.setSyncTime(ofMillis(400));

    runUntilPromised(die(owners));

    assertThat(children("/locks")).isZero();
  }

  /** Some of the clients die in place of closing, so the server always has a lock to free. */
  @Test
  void closedSessionsGoAsFastAsTheyCome() {
    rig.store.setSyncTime(ofMillis(70));

    churn(10, 1);
    int early = sessions();
    churn(15, 1);

    assertThat(sessions()).isLessThan(early + 200);
  }

  @Test
  void evenIfOwnersNeverStopDying() {
    rig.store.setSyncTime(ofMillis(70));

    churn(14, 30);
    int early = sessions();
    churn(20, 30);

    assertThat(sessions()).isLessThan(early + 700);
  }

  private void churn(int seconds, int holdersEachTenth) {
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      for (int i = 0; i < 8; i++) {
        Client client = new Client(rig, 10_000);
        client.beginToConnect(0);
        IntStream.range(0, 40).forEach(watch -> client.send(exists("/config/" + watch, true)));
        client.send(close());
      }
      for (int i = 0; i < holdersEachTenth; i++) {
        Client holder = new Client(rig, 4000);
        holder.pinging = false;
        holder.beginToConnect(0);
        holder.send(create("/lock-" + rig.now().toMillis() + "-" + i, EPHEMERAL));
      }
      rig.runFor(ofMillis(100));
    }
  }

  private List<Client> connect(int count) {
    List<Client> clients =
        IntStream.range(0, count).mapToObj(_ -> new Client(rig, 10_000)).toList();
    clients.forEach(client -> client.host = host);
    IntStream.range(0, count).forEach(i -> clients.get(i).beginToConnect(i % servers));
    clients.forEach(client -> rig.await(client::wasAnswered));
    return clients;
  }

  private List<Client> owners(String parent, int count, int each) {
    List<Client> owners = connect(count);
    owners.getFirst().must(create(parent, PERSISTENT));
    for (Client owner : owners) {
      for (int from = 0; from < each; from += 500) {
        String prefix = parent + "/" + owner.session + "-" + from + "-";
        owner.must(times(Math.min(500, each - from), i -> create(prefix + i, EPHEMERAL)));
      }
    }
    return owners;
  }

  /** Gives a time by which the store had their last heartbeats. */
  private Duration die(List<Client> clients) {
    clients.forEach(client -> client.pinging = false);
    rig.runFor(ofMillis(1600));
    Duration sent = rig.now();
    clients.forEach(Client::ping);
    clients.forEach(client -> rig.await(() -> client.lastHeard.compareTo(sent) > 0));
    clients.forEach(Client::cut);
    return rig.now();
  }

  private void runUntilPromised(Duration died) {
    rig.runFor(died.plus(PROMISED).minus(rig.now()));
  }

  private int children(String parent) {
    return rig.keys(key -> key.startsWith("c" + parent + "\\x00")).size();
  }

  private int sessions() {
    return rig.keys(key -> key.startsWith("x")).size();
  }
}
