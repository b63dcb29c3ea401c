package io.signalbox.server;

import static io.signalbox.protocol.ErrorCode.NO_NODE;
import static io.signalbox.protocol.ErrorCode.SYSTEM_ERROR;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.addWatch;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.multiRead;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.config.ClientLimits;
import io.signalbox.server.config.MemoryShares;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server with 32 MB for buffers and 30 MB for watches, and clients that want more. */
class MemoryBudgetTest {
  private static final ServerSettings SMALL =
      ServerSettings.DEFAULTS.withLimits(
          ClientLimits.DEFAULTS.withMemory(new MemoryShares(32 << 20, 30 << 20, 64 << 20)));

  private final Rig rig = new Rig(1, 2, SMALL);
  private final Client honest = rig.connect(0);

  @Test
  void clientsThatNeverReadALargeReplyAreHungUpOn() {
    honest.must(create("/big", new byte[1_000_000], PERSISTENT));
    List<Client> deaf = deaf(30);
    deaf.forEach(client -> client.send(multiRead(times(4, _ -> get("/big", false)))));
    rig.runFor(ofMillis(300));

    assertThat(timeFor(get("/big", false))).isLessThan(ofSeconds(1));
    rig.runFor(ofSeconds(8));
    assertThat(deaf).filteredOn(Client::isConnected).hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void aHerdThatAsksForMoreThanFitsIsServedInTurn() {
    honest.must(create("/big", new byte[1_000_000], PERSISTENT));
    List<Client> herd = deaf(100);
    long sentBefore = rig.ask(rig.server(0).admin()::clientStats).sent();

    herd.forEach(client -> client.send(get("/big", false)));
    rig.runFor(ofMillis(200));

    assertThat(rig.ask(rig.server(0).admin()::clientStats).sent() - sentBefore).isLessThan(16);
    herd.forEach(Client::resumeReading);
    assertThat(herd).allMatch(client -> client.reply(1).text().length() == 1_000_000);
  }

  @Test
  void eventsThatAClientNeverReadsAreBounded() {
    String path = "/" + "p".repeat(8000);
    honest.must(create(path, PERSISTENT));
    Client deaf = rig.connect(0);
    deaf.must(addWatch("/", true));
    deaf.stopReading();

    for (int round = 0; round < 50; round++) {
      honest.must(times(100, _ -> set(path, "v")));
    }
    rig.runFor(ofMillis(100));

    assertThat(rig.count("connections.overrun")).isOne();
    assertThat(deaf.isConnected()).isFalse();
  }

  /** They are kept once for all, and even so take over twice the room for buffers. */
  @Test
  void soAreEventsThatWaitForTheLeasesOfQuietListeners() {
    String path = "/" + "p".repeat(8000);
    honest.must(create(path, PERSISTENT));
    List<Client> quiet = IntStream.range(0, 100).mapToObj(_ -> rig.connect(0)).toList();
    quiet.forEach(client -> client.must(Client.addWatch("/", true)));
    quiet.forEach(client -> client.pinging = false);
    rig.runFor(ofSeconds(6));

    for (int round = 0; round < 85; round++) {
      honest.must(times(100, _ -> set(path, "v")));
    }
    rig.runFor(ofSeconds(1));

    assertThat(quiet).filteredOn(Client::isConnected).hasSizeLessThan(50);
  }

  @Test
  void clientsThatNeverReadDoNotSlowANeighboursPipeline() {
    honest.must(create("/big", new byte[1_000_000], PERSISTENT), create("/own", PERSISTENT));
    Op[] pipeline = times(2000, _ -> set("/own", "v"));
    Duration alone = timeFor(pipeline);
    for (Client client : deaf(6)) {
      client.send(get("/big", false));
      Stream.of(times(25, _ -> set("/", "v".repeat(100_000)))).forEach(client::send);
    }
    rig.runFor(ofSeconds(1));

    assertThat(timeFor(pipeline)).isLessThan(alone.multipliedBy(2));
  }

  @Test
  void greedyWatchersLeaveRoomForAModestOne() {
    for (int greedy = 0; greedy < 20; greedy++) {
      assertThat(rig.connect(0).outcomes(longWatches(300))).endsWith(SYSTEM_ERROR);
    }

    assertThat(honest.outcomes(times(20, i -> exists("/" + i, true)))).containsOnly(NO_NODE);
    assertThat(rig.keys(key -> key.startsWith("D/xxx"))).hasSizeBetween(128, 256);
  }

  @Test
  void aWatchThatIsRefusedForWantOfRoomHasAZxidAsFreshAsAnyReply() {
    Client greedy = rig.connect(0);
    assertThat(greedy.outcomes(longWatches(300))).endsWith(SYSTEM_ERROR);
    rig.runFor(ofSeconds(1));
    honest.must(set("/", "v"));

    Client.Frame refusal = greedy.call(longWatches(301)[300]);

    assertThat(refusal.error()).isEqualTo(SYSTEM_ERROR);
    assertThat(refusal.zxid()).isGreaterThanOrEqualTo(honest.lastZxid);
  }

  @Test
  void aSessionsWatchesMakeRoomWhenItEnds() {
    Client first = rig.connect(0);
    assertThat(first.outcomes(longWatches(120))).containsOnly(NO_NODE);
    first.must(Client.close());

    assertThat(honest.outcomes(longWatches(120))).containsOnly(NO_NODE);
  }

  @Test
  void aCacheWithAThirdOfTheRoomGetsItsWatchesAgainAfterACrash() {
    assertCacheOutlivesCrashes(1);
  }

  @Test
  @ExpectedToFail(
      value = "It looks like a stranger who fills the store with abandoned watches",
      withExceptions = KnownBug.class)
  void andAfterEveryFurtherCrash() {
    assertCacheOutlivesCrashes(3);
  }

  @Test
  @ExpectedToFail(value = "No server knows the store's size", withExceptions = KnownBug.class)
  void watchesLeaveRoomInAStoreThatIsSmallerThanTheirBudget() {
    for (int greedy = 0; greedy < 40; greedy++) {
      rig.connect(greedy % 2).outcomes(longWatches(5));
      rig.store.setFull(rig.keys(_ -> true).stream().mapToInt(String::length).sum() > 500_000);
      rig.runFor(ofSeconds(1));
    }

    KnownBug.showsIn(() -> honest.must(create("/honest", new byte[10_000], PERSISTENT)));
  }

  @Test
  void afterFurtherCrashesItGetsThemOnceItsOldSessionsHaveExpired() {
    List<ErrorCode> outcomes = List.of();
    for (int life = 0; life <= 3; life++) {
      Client cache = rig.connect(0);
      outcomes = cache.outcomes(longWatches(85));
      cache.cut();
      rig.runFor(ofMillis(100));
    }
    assertThat(outcomes).isSubsetOf(NO_NODE, SYSTEM_ERROR);

    rig.runFor(ofSeconds(25));

    assertCacheOutlivesCrashes(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"hangs up", "moves and hangs up"})
  void watchesCountForAsLongAsTheStoreHasThem(String how) {
    for (int greedy = 0; greedy < 10; greedy++) {
      Client client = rig.connect(0);
      client.outcomes(longWatches(300));
      client.cut();
      if (how.startsWith("moves")) {
        client.connect(1);
        client.cut();
      }
      rig.runFor(ofMillis(700));
    }
    assertThat(rig.keys(key -> key.startsWith("D/xxx"))).hasSizeLessThan(256);

    rig.runFor(ofSeconds(20));
    assertThat(honest.outcomes(longWatches(120))).containsOnly(NO_NODE);
  }

  /** The sessions would leave 24 MB of watches, and each has no more than anybody may. */
  @Test
  void aFloodOfAbandonedSessionsCannotFillTheStoreWithAFewWatchesEach() {
    String padding = "/" + "x".repeat(440);
    for (int round = 0; round < 40; round++) {
      List<Client> flood = Stream.generate(() -> new Client(rig, 40_000)).limit(100).toList();
      flood.forEach(client -> client.beginToConnect(0));
      rig.await(() -> flood.stream().allMatch(Client::wasAnswered));
      flood.forEach(client -> client.send(exists(padding + client.session, true)));
      rig.runFor(ofMillis(100));
      flood.forEach(Client::cut);
    }

    assertThat(rig.keys(key -> key.startsWith("D/xxx"))).hasSizeBetween(2000, 3000);
    assertThat(honest.outcomes(longWatches(10))).containsOnly(NO_NODE);
    honest.cut();
    assertThat(honest.connect(0)).isTrue();
    assertThat(honest.outcomes(longWatches(10))).containsOnly(NO_NODE);
    rig.runFor(ofSeconds(65));
    assertThat(rig.connect(0).outcomes(exists("/absent", true))).containsExactly(NO_NODE);
  }

  @Test
  void aSessionThatComesBackPaysOnceAndOneThatHasMovedCeasesToPay() {
    Client mover = rig.connect(0);
    assertThat(mover.outcomes(longWatches(120))).containsOnly(NO_NODE);
    for (int round = 0; round < 3; round++) {
      mover.cut();
      assertThat(mover.connect(0)).isTrue();
      mover.must(exists("/", false));
    }

    assertThat(mover.connect(1)).isTrue();
    rig.runFor(ofSeconds(30));

    assertThat(honest.outcomes(longWatches(120))).containsOnly(NO_NODE);
  }

  @Test
  void watchesThatWereGatheredElsewhereCannotBeBroughtToAFullServer() {
    Client mover = rig.connect(1);
    assertThat(mover.outcomes(longWatches(120))).containsOnly(NO_NODE);
    assertThat(honest.outcomes(longWatches(120))).containsOnly(NO_NODE);

    mover.cut();
    mover.connect(0);
    rig.runFor(ofSeconds(1));

    assertThat(mover.isConnected()).isFalse();
    assertThat(mover.connect(1)).isTrue();
    mover.must(exists("/", false));
  }

  private void assertCacheOutlivesCrashes(int crashes) {
    for (int life = 0; life <= crashes; life++) {
      Client cache = rig.connect(0);
      List<ErrorCode> outcomes = cache.outcomes(longWatches(85));
      KnownBug.showsIn(() -> assertThat(outcomes).containsOnly(NO_NODE));
      cache.cut();
      rig.runFor(ofMillis(100));
    }
  }

  private static Op[] longWatches(int count) {
    return times(count, i -> exists("/" + "x".repeat(8000) + i, true));
  }

  private List<Client> deaf(int count) {
    List<Client> clients = IntStream.range(0, count).mapToObj(_ -> rig.connect(0)).toList();
    clients.forEach(Client::stopReading);
    return clients;
  }

  private Duration timeFor(Op... ops) {
    Duration start = rig.now();
    honest.must(ops);
    return rig.now().minus(start);
  }

  /** Each of these is about 1 MB on the wire, and over 5 MB in the heap. */
  @ParameterizedTest
  @ValueSource(strings = {"watches", "steps", "reads", "entries"})
  void aRequestCountsForWhatItBecomes(String elements) {
    List<Client> greedy = Stream.generate(() -> rig.connect(0)).limit(8).toList();
    List<String> paths = IntStream.range(0, 55_000).mapToObj(i -> "no path " + i).toList();
    ACL entry = new ACL(0, new Id("", ""));
    Op request =
        switch (elements) {
          case "watches" -> honest.setWatches(paths, List.of(), List.of());
          case "steps" -> Client.multi(times(55_000, _ -> Client.delete("")));
          case "reads" -> multiRead(times(55_000, _ -> get("/", false)));
          default -> Client.setAcl("/", Collections.nCopies(55_000, entry).toArray(ACL[]::new));
        };
    rig.store.setOutage(true);

    greedy.forEach(client -> client.send(request));
    rig.runFor(ofMillis(200));

    assertThat(greedy).filteredOn(Client::isConnected).hasSizeLessThanOrEqualTo(6);
    assertThat(honest.isConnected()).isTrue();
  }

  @Test
  void aWatchThatIsListedOverAndOverCountsOnce() {
    honest.must(honest.setWatches(Collections.nCopies(200_000, "/"), List.of(), List.of()));
  }
}
