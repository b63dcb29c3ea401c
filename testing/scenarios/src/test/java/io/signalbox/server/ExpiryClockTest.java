package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.fakes.KnownBug;
import io.signalbox.fakes.ModelStore;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.report.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.params.IntRangeSource;

/** Sessions age while the store is slow, and do not while any part that they need is out. */
class ExpiryClockTest {
  private static final Predicate<Key> NONE = _ -> false;

  enum Outage {
    SESSION_STATE(key -> key.toString().startsWith("s"), NONE),
    SOME_SESSION_STATE(key -> key.toString().matches("s[23].*"), NONE),
    FEEDS(key -> key.toString().matches("~?z.*"), NONE),
    ONE_SLICE_OF_HEARTBEATS(key -> key.toString().startsWith("x7\\x00"), NONE),
    ONE_REPLICA_SET_OF_EIGHT(NONE, key -> Math.floorMod(key.group().hashCode(), 8) == 3);

    private final Predicate<Key> unreadable;
    private final Predicate<Key> unwritable;

    Outage(Predicate<Key> unreadable, Predicate<Key> unwritable) {
      this.unreadable = unreadable;
      this.unwritable = unwritable;
    }
  }

  /** A commit takes up to two syncs. */
  @ParameterizedTest
  @CsvSource({"1, 350, 10", "1, 350, 40", "3, 350, 40", "1, 500, 40", "3, 500, 40"})
  void thePromiseHoldsWhileCommitsTakeUpToASecond(int servers, int syncMillis, int timeoutSeconds) {
    assertThat(worstLateness(servers, ofMillis(syncMillis), ofSeconds(timeoutSeconds)))
        .isBetween(Duration.ZERO, ofSeconds(5));
  }

  @ParameterizedTest
  @CsvSource({"1, 15", "1, 40", "3, 40"})
  void pastThatAnExpiryIsLateByAFewCommitsWhateverTheTimeout(int servers, int timeoutSeconds) {
    assertThat(worstLateness(servers, ofMillis(900), ofSeconds(timeoutSeconds)))
        .isBetween(Duration.ZERO, ofMillis(1500 + 4 * 1800));
  }

  /** Scans of the heartbeats come less often then, and each must look as far as the next. */
  @Test
  void onASlowStoreNoExpiryWaitsForTheNextScan() {
    assertThat(worstLateness(1, ofMillis(900), ofSeconds(15), 40))
        .isBetween(Duration.ZERO, ofMillis(1500 + 3 * 1800));
  }

  @ParameterizedTest
  @CsvSource({"REFUSED_COMMIT, 1", "REFUSED_COMMIT, 3", "UNKNOWN_AND_LOST, 3"})
  void aStoreThatFailsAThirdOfItsCommitsIsNotOut(ModelStore.Fault fault, int servers) {
    Rig rig = new Rig(servers);
    List<Client> living = IntStream.range(0, 10).mapToObj(i -> rig.connect(i % servers)).toList();
    Client owner = new Client(rig, 40_000);
    owner.connect(0);
    owner.must(create("/lock", EPHEMERAL));
    owner.cut();

    rig.store.setProbability(fault, 1 / 3.0);
    rig.runFor(ofSeconds(45));

    assertThat(rig.keys(key -> key.startsWith("n/lock"))).isEmpty();
    rig.store.setProbability(fault, 0);
    assertThat(living).allMatch(client -> client.connect(0));
  }

  @Test
  void norIsOneThatFailsAThirdOfItsReads() {
    for (int seed = 0; seed < 30; seed++) {
      Rig rig = new Rig(seed, 1);
      Client owner = new Client(rig, 40_000);
      owner.connect(0);
      owner.must(create("/lock", EPHEMERAL));
      owner.cut();

      rig.store.setProbability(ModelStore.Fault.FAILED_READ, 1 / 3.0);
      rig.runFor(ofSeconds(45));

      assertThat(rig.keys(key -> key.startsWith("n/lock"))).isEmpty();
    }
  }

  @Test
  void manyShortOutagesTakeNothingFromATimeout() {
    Rig rig = new Rig(3);
    rig.connect(0).cut();
    for (int second = 0; second < 9; second++) {
      rig.store.setOutage(true);
      rig.runFor(ofMillis(600));
      rig.store.setOutage(false);
      rig.runFor(ofSeconds(1));
    }

    assertThat(rig.count("sessions.expired")).as("expiries").isZero();
  }

  @ParameterizedTest
  @CsvSource({"100, 100", "400, 50", "450, 200"})
  void theLivingOutlastAStoreThatFlaps(int outMillis, int inMillis) {
    Rig rig = new Rig(3);
    List<Client> living = IntStream.range(0, 30).mapToObj(_ -> new Client(rig, 4000)).toList();
    living.forEach(client -> client.connect(0));
    rig.server(0).kill();

    for (int flap = 0; flap < 100; flap++) {
      rig.store.setOutage(true);
      living.stream().filter(it -> !it.isConnected()).forEach(it -> it.beginToConnect(1));
      rig.runFor(ofMillis(outMillis));
      rig.store.setOutage(false);
      rig.runFor(ofMillis(inMillis));
    }

    assertThat(rig.count("sessions.expired")).isZero();
  }

  @Test
  @ExpectedToFail(value = "They look like a slow disk's syncs", withExceptions = KnownBug.class)
  void veryShortOutagesTakeNothingFromATimeoutEither() {
    Rig rig = new Rig(3);
    rig.connect(0).cut();

    for (int flap = 0; flap < 40; flap++) {
      rig.store.setOutage(true);
      rig.runFor(ofMillis(200));
      rig.store.setOutage(false);
      rig.runFor(ofMillis(200));
    }

    KnownBug.showsIn(() -> assertThat(rig.count("sessions.expired")).isZero());
  }

  /** Among them are those of claims on slices. */
  @Test
  void aLockGoesInTimeThoughHalfOfAllOutcomesAreLost() {
    for (int seed = 0; seed < 60; seed++) {
      assertThatALockGoesInTimeBeside(
          new Rig(seed, 3), ModelStore.Fault.UNKNOWN_BUT_COMMITTED, 0.5);
    }
  }

  /** Such a store still answers clients that try again. */
  @Test
  void aLockGoesInTimeThoughMostCommitsFail() {
    assertThatALockGoesInTimeBeside(new Rig(3), ModelStore.Fault.REFUSED_COMMIT, 0.6);
  }

  @Test
  void aLockGoesInTimeThoughHalfOfAllReadsFail() {
    assertThatALockGoesInTimeBeside(new Rig(3), ModelStore.Fault.FAILED_READ, 0.5);
  }

  @ParameterizedTest
  @CsvSource({
    "REFUSED_COMMIT, 0.6, 1",
    "UNKNOWN_AND_LOST, 0.7, 3",
    "FAILED_READ, 0.75, 1",
    "FAILED_READ, 0.75, 3"
  })
  void alsoAtOtherMomentsAndRates(ModelStore.Fault fault, double rate, int servers) {
    for (int seed = 0; seed < 5; seed++) {
      assertThatALockGoesInTimeBeside(new Rig(seed, servers), fault, rate);
    }
  }

  @Test
  @ExpectedToFail(value = "Such a store is taken to be out", withExceptions = KnownBug.class)
  void andThoughNineteenInTwentyFail() {
    assertThatALockGoesInTimeBeside(new Rig(3), ModelStore.Fault.REFUSED_COMMIT, 0.95);
  }

  private static void assertThatALockGoesInTimeBeside(
      Rig rig, ModelStore.Fault fault, double rate) {
    Client owner = new Client(rig, 40_000);
    owner.connect(0);
    owner.must(create("/lock", EPHEMERAL));
    owner.cut();

    rig.store.setProbability(fault, rate);
    rig.runFor(ofSeconds(45));

    KnownBug.showsIn(() -> assertThat(rig.keys(key -> key.startsWith("n/lock"))).isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"REFUSED_COMMIT, 0.95", "FAILED_READ, 0.95"})
  void aLockIsGoneATimeoutAfterSuchAStoreIsWellAgain(ModelStore.Fault fault, double rate) {
    Rig rig = new Rig(3);
    Client owner = new Client(rig, 40_000);
    owner.connect(0);
    owner.must(create("/lock", EPHEMERAL));
    owner.cut();

    rig.store.setProbability(fault, rate);
    rig.runFor(ofSeconds(45));
    rig.store.setProbability(fault, 0);
    rig.runFor(ofSeconds(45));

    assertThat(rig.keys(key -> key.startsWith("n/lock"))).isEmpty();
  }

  @ParameterizedTest
  @IntRangeSource(from = 0, to = 150)
  void theLivingOutlastAStoreThatFailsAlmostHalfOfItsCommits(int seed) {
    Rig rig = new Rig(seed, 1);
    List<Client> living = IntStream.range(0, 60).mapToObj(_ -> new Client(rig, 4000)).toList();
    for (Client client : living) {
      client.connect(0);
      rig.runFor(ofMillis(22));
    }

    rig.store.setProbability(ModelStore.Fault.UNKNOWN_AND_LOST, 0.48);
    for (int tenth = 0; tenth < 2000; tenth++) {
      rig.runFor(ofMillis(100));
      living.stream().filter(it -> !it.isConnected()).forEach(it -> it.beginToConnect(0));
      assertThat(rig.count("sessions.expired")).isZero();
    }
  }

  /** They move after 2T/3 of silence, and give each handshake as long. */
  @ParameterizedTest
  @CsvSource({
    "UNKNOWN_AND_LOST, 0.33, 300",
    "FAILED_READ, 0.7, 0",
    "UNKNOWN_AND_LOST, 0.6, 300",
    "UNKNOWN_AND_LOST, 0.7, 0",
    "UNKNOWN_AND_LATE, 0.7, 0",
    "REFUSED_COMMIT, 0.8, 0",
    "REFUSED_COMMIT, 0.86, 0",
    "REFUSED_COMMIT, 0.95, 0",
    "FAILED_READ, 0.5, 300",
    "FAILED_READ, 0.8, 0",
    "FAILED_READ, 0.86, 0",
    "FAILED_READ, 0.95, 0"
  })
  void soDoStockClientsHoweverManyCallsFail(ModelStore.Fault fault, double rate, int syncMillis) {
    Rig rig = new Rig(3);
    rig.store.conflictByGroup();
    List<Client> living = IntStream.range(0, 60).mapToObj(_ -> new Client(rig, 4000)).toList();
    for (int i = 0; i < living.size(); i++) {
      living.get(i).connect(i % 3);
      rig.runFor(ofMillis(22));
    }

    rig.store.setSyncTime(ofMillis(syncMillis));
    rig.store.setProbability(fault, rate);
    for (int tenth = 0; tenth < 2000; tenth++) {
      rig.runFor(ofMillis(100));
      assertThat(rig.count("sessions.expired")).isZero();
      for (Client client : living) {
        Duration since = client.wasAnswered() ? client.lastHeard : client.lastSent;
        if (!client.isConnected() || rig.now().minus(since).toMillis() > 2666) {
          client.cut();
          client.beginToConnect(tenth % 3);
        }
      }
    }
  }

  @Test
  void oneStallThatFailsNoCallDoesNotCount() {
    Rig rig = new Rig(2);
    Client owner = rig.connect(0);
    owner.must(create("/lock", EPHEMERAL));
    owner.cut();
    rig.runFor(ofSeconds(9));
    rig.server(0).pause();
    rig.server(1).pause();
    rig.runFor(ofSeconds(4));
    rig.server(0).resume();
    rig.server(1).resume();
    rig.runFor(ofMillis(1200));

    assertThat(owner.connect(1)).isTrue();
  }

  /** A lock of four seconds was seen to pass on after 9 to 18.5 s, in runs with such outages. */
  @ParameterizedTest
  @CsvSource({"3500, 1", "13000, 1", "15000, 1", "3000, 3"})
  void outagesPutOffALocksReleaseByNoMoreThanTheirLength(int outageMillis, int outages) {
    Duration timeout = ofSeconds(4);
    Duration out = ofMillis((long) outageMillis * outages);
    for (int seed = 0; seed < 8; seed++) {
      Rig rig = new Rig(seed, 2);
      Client holder = new Client(rig, (int) timeout.toMillis());
      assertThat(holder.connect(0)).isTrue();
      holder.must(create("/lock", EPHEMERAL));
      holder.cut();
      for (int i = 0; i < outages; i++) {
        rig.runFor(ofMillis((100 + 450L * seed) / outages));
        List.of(0, 1).forEach(server -> rig.server(server).setCut(true));
        rig.runFor(ofMillis(outageMillis));
        List.of(0, 1).forEach(server -> rig.server(server).setCut(false));
      }
      rig.await(() -> rig.keys(key -> key.startsWith("n/lock")).isEmpty());

      Duration late = rig.now().minus(holder.lastSent).minus(timeout).minus(out);
      assertThat(late).isLessThan(ofSeconds(2));
    }
  }

  @ParameterizedTest
  @EnumSource
  void nobodyExpiresWhilePartOfTheStoreIsOut(Outage outage) {
    Rig rig = new Rig(2);
    List<Client> clients = IntStream.range(0, 40).mapToObj(i -> rig.connect(i % 2)).toList();
    rig.store.setPartialOutage(outage.unreadable, outage.unwritable);
    clients.forEach(Client::cut);
    rig.runFor(ofSeconds(30));
    assertThat(rig.<ServerStatus>ask(rig.server(0).admin()::status).isReady()).isFalse();
    rig.store.setPartialOutage(NONE, NONE);
    rig.runFor(ofSeconds(5));

    assertThat(clients).allMatch(client -> client.connect(0));
    assertThat(rig.<ServerStatus>ask(rig.server(0).admin()::status).isReady()).isTrue();
  }

  /** Each space of keys, and the pieces into which a store that splits by range may cut a group. */
  static Stream<String> places() {
    return Stream.concat(
        "#BCDGHJKLNPRTUWbcglnoqrsuvxyz~".chars().mapToObj(space -> (char) space + ".*"),
        Stream.of("x.*:a.+", "y:0", "z.*:l.*", "~z.*:l.*", "~w:l.*"));
  }

  /** Either the clock stops, or a client that has lost its connection can still get another. */
  @ParameterizedTest
  @MethodSource("places")
  void aClientThatKeepsReconnectingOutlastsAnOutageOfAnyPlace(String place) {
    Rig rig = new Rig(2);
    List<Client> clients = IntStream.range(0, 10).mapToObj(i -> rig.connect(i % 2)).toList();
    clients.forEach(client -> client.must(exists("/", true)));
    Pattern out = Pattern.compile(place.replace(':', '\0'), Pattern.DOTALL);
    rig.store.setPartialOutage(
        key -> out.matcher(new String(key.bytes(), ISO_8859_1)).matches(), NONE);
    for (int attempt = 0; attempt < 10; attempt++) {
      for (Client client : clients) {
        client.cut();
        client.beginToConnect(attempt % 2);
      }
      rig.runFor(ofSeconds(3));
    }
    clients.forEach(Client::cut);
    rig.store.setPartialOutage(NONE, NONE);
    rig.runFor(ofSeconds(3));

    assertThat(clients).allMatch(client -> client.connect(0));
  }

  /** No tick looks at nodes, so the clock runs on, and heartbeats must not wait behind them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void liveSessionsOutlastAnOutageOfSomeNodes(boolean writing) {
    Rig rig = new Rig(1);
    List<Client> clients = IntStream.range(0, 1100).mapToObj(_ -> rig.connect(0)).toList();
    Client idle = rig.connect(0);
    rig.store.setPartialOutage(key -> key.toString().startsWith("n/out"), NONE);
    for (int i = 0; i < clients.size(); i++) {
      clients.get(i).send(writing ? create("/out" + i, EPHEMERAL) : get("/out", false));
    }
    rig.runFor(ofSeconds(5));
    idle.cut();
    idle.beginToConnect(0);
    rig.runFor(ofSeconds(25));

    assertThat(clients).allMatch(client -> client.isConnected() && client.frames.isEmpty());
    assertThat(idle.wasAnswered()).isTrue();
    assertThat(rig.count("sessions.expired")).isZero();
  }

  /** Its ticks succeed, so it seems as fit for its slices as any other. */
  @ParameterizedTest
  @CsvSource({"2, 20", "2, 5000", "3, 20", "3, 5000"})
  void aServerThatAloneCannotReadNodesLeavesItsSlicesToOthers(int servers, int failureMillis) {
    for (int seed = 0; seed < 20; seed++) {
      Rig rig = new Rig(seed, servers);
      List<Client> owners = IntStream.range(0, 12).mapToObj(_ -> rig.connect(1)).toList();
      for (int i = 0; i < owners.size(); i++) {
        owners.get(i).must(create("/lock" + i, EPHEMERAL));
      }
      for (ModelStore.Handle handle : rig.server(0).handles()) {
        handle.setOutOfReach(key -> key.toString().startsWith("n/"), ofMillis(failureMillis));
      }
      owners.forEach(Client::cut);
      rig.runFor(ofSeconds(15));

      assertThat(rig.keys(key -> key.startsWith("n/lock"))).as("seed %d", seed).isEmpty();
    }
  }

  /** It is quick enough to win its claims, but not for the many trips of a large cleanup. */
  @ParameterizedTest
  @CsvSource({"100", "140", "200"})
  void soDoesOneThatAloneHasASlowLink(int lagMillis) {
    for (int seed = 0; seed < 4; seed++) {
      Rig rig = new Rig(seed, 3);
      rig.runFor(ofMillis(2000 + 70L * seed));
      List<Client> owners = IntStream.range(0, 16).mapToObj(_ -> rig.connect(1)).toList();
      for (Client owner : owners) {
        owner.must(Client.times(600, i -> create("/lock" + owner.session + "-" + i, EPHEMERAL)));
      }
      rig.server(0).handles().forEach(handle -> handle.setExtraDelay(ofMillis(lagMillis)));
      owners.forEach(Client::cut);
      rig.runFor(ofSeconds(15));

      assertThat(rig.keys(key -> key.startsWith("n/lock")).size()).as("seed %d", seed).isZero();
    }
  }

  @Test
  void evenIfItTurnsSlowJustAsTheyFallDue() {
    for (int millis = 10_500; millis <= 11_900; millis += 200) {
      assertThat(locksLeft(new Rig(millis, 3), millis, 15_000)).isZero();
    }
  }

  /** With these seeds the slow server is busy with a slice, and used to keep it. */
  @ParameterizedTest
  @ValueSource(ints = {20, 100, 188})
  void andWithTimeToSpare(int seed) {
    assertThat(locksLeft(new Rig(seed, 3), 11_300, 13_500)).isZero();
  }

  /** Both times are since the owners died. */
  private static int locksLeft(Rig rig, int slowFromMillis, int endMillis) {
    List<Client> owners = IntStream.range(0, 16).mapToObj(_ -> rig.connect(1)).toList();
    owners.forEach(
        it -> it.must(Client.times(600, i -> create("/lock" + it.session + "-" + i, EPHEMERAL))));
    owners.forEach(Client::cut);
    rig.runFor(ofMillis(slowFromMillis));

    rig.server(0).handles().forEach(handle -> handle.setExtraDelay(ofMillis(400)));
    rig.runFor(ofMillis(endMillis - slowFromMillis));
    return rig.keys(key -> key.startsWith("n/lock")).size();
  }

  @Test
  void aShortSessionEndsOnTimeHoweverLongOthersMayLast() {
    Rig rig = new Rig(1, 3, allowingTimeoutsOf(Duration.ofDays(1)));
    for (int death = 1; death <= 4; death++) {
      rig.runFor(ofMillis(1370L * death));
      assertThat(latenessWhile(rig, ofSeconds(10), () -> rig.runFor(ofMillis(100))))
          .isBetween(Duration.ZERO, ofSeconds(5));
    }
  }

  @Test
  void aLongSessionEndsOnTimeThoughEveryServerHasBeenReplaced() {
    Rig rig = new Rig(1, 2, allowingTimeoutsOf(Duration.ofDays(1)));
    rig.runFor(ofSeconds(10));

    assertThat(latenessWhile(rig, ofSeconds(600), replacingTheOldest(rig, ofSeconds(100))))
        .isBetween(Duration.ZERO, ofSeconds(5));
  }

  @Test
  void soDoesOneWhoseLastHeartbeatWasHeldUp() {
    Rig rig = new Rig(1, 1, allowingTimeoutsOf(Duration.ofDays(1)));
    Duration timeout = ofSeconds(300);
    Client owner = new Client(rig, (int) timeout.toMillis());
    owner.connect(0);
    owner.must(create("/lock", EPHEMERAL));
    rig.runFor(ofSeconds(10));
    ModelStore.Hold heartbeat = rig.store.holdNext(Rig.heartbeatOf(owner));
    owner.send(get("/lock", false));
    rig.await(heartbeat::hasCaught);
    owner.cut();
    rig.runFor(ofMillis(4500));
    heartbeat.release();
    rig.runFor(timeout.minusSeconds(30));
    rig.server(0).kill();
    rig.startServer();
    rig.await(() -> rig.count("sessions.expired") > 0);

    assertThat(rig.now().minus(owner.lastSent)).isBetween(timeout, timeout.plusSeconds(5));
  }

  @ParameterizedTest
  @CsvSource({"3, 1500", "2, 2000"})
  void serversThatCrashInTurnLoseNoExpiryItsDeadline(int servers, int lifeMillis) {
    Rig rig = new Rig(servers);
    Runnable crashing = replacingTheOldest(rig, ofMillis(lifeMillis / servers));

    assertThat(latenessWhile(rig, ofSeconds(40), crashing)).isBetween(Duration.ZERO, ofSeconds(5));
  }

  private static ServerSettings allowingTimeoutsOf(Duration longest) {
    ServerSettings usual = ServerSettings.DEFAULTS;
    return new ServerSettings(
        usual.minSessionTimeout(),
        longest,
        usual.containerGrace(),
        usual.secrets(),
        usual.limits(),
        usual.tuning());
  }

  /** Each run lets a tenth of a second pass. */
  private static Runnable replacingTheOldest(Rig rig, Duration interval) {
    AtomicInteger runs = new AtomicInteger();
    AtomicInteger oldest = new AtomicInteger();
    return () -> {
      rig.runFor(ofMillis(100));
      if (runs.incrementAndGet() % interval.dividedBy(ofMillis(100)) == 0) {
        rig.server(oldest.getAndIncrement()).kill();
        rig.startServer();
      }
    };
  }

  /**
   * How long a dead client's lock outlives its timeout, while something is done again and again.
   */
  private static Duration latenessWhile(Rig rig, Duration timeout, Runnable step) {
    Client owner = new Client(rig, (int) timeout.toMillis());
    owner.connect(0);
    owner.must(create("/lock", EPHEMERAL));
    owner.cut();
    Duration due = rig.now().plus(timeout);
    while (!rig.keys(key -> key.startsWith("n/lock")).isEmpty()
        && rig.now().compareTo(due.plusSeconds(10)) < 0) {
      step.run();
    }
    return rig.now().minus(due);
  }

  /** How long after its timeout a lock is seen to go, over several moments of death. */
  private static Duration worstLateness(int servers, Duration sync, Duration timeout) {
    return worstLateness(servers, sync, timeout, 8);
  }

  private static Duration worstLateness(int servers, Duration sync, Duration timeout, int seeds) {
    Duration worst = Duration.ofDays(-1);
    for (int seed = 0; seed < seeds; seed++) {
      Rig rig = new Rig(seed, servers);
      Client observer = new Client(rig, 40_000);
      Client owner = new Client(rig, (int) timeout.toMillis());
      observer.connect(0);
      owner.connect(servers - 1);
      owner.pinging = false;
      owner.must(create("/lock", EPHEMERAL));
      observer.must(exists("/lock", true));
      rig.store.setSyncTime(sync);
      rig.runFor(ofMillis(2000 + 130 * seed));
      owner.must(get("/lock", false));
      rig.await(() -> !observer.events().isEmpty());
      Duration late = rig.now().minus(owner.lastSent).minus(timeout);
      worst = late.compareTo(worst) > 0 ? late : worst;
    }
    return worst;
  }
}
