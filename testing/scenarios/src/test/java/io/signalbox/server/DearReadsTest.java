package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Query;
import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.OpCode;
import io.signalbox.server.Client.Frame;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.zookeeper.proto.GetAllChildrenNumberRequest;
import org.apache.zookeeper.proto.GetAllChildrenNumberResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Over a store that answers few queries a second and turns none away, as FoundationDB does. */
class DearReadsTest {
  private static final int SERVERS = 2;
  private static final Duration SHORT_WAIT = ofMillis(600);

  private final Rig rig = new Rig(0);
  private DearReads line;
  private Client holder;

  @Test
  void anOverloadWaitsInTheServersAndIsServedAtTheStoresRate() {
    start(3000, Duration.ZERO);
    holder.makeDirectory("/d", 400);
    List<Hammer> hammers =
        hammers(
            400,
            i ->
                _ -> multi(times(8, step -> set("/d/%05d".formatted((i + 50 * step) % 400), "x"))));
    line.longestWait = Duration.ZERO;

    Hammer.run(rig, hammers, ofSeconds(20));

    assertThat(line.longestWait).isLessThan(SHORT_WAIT);
    assertThat(hammers).allMatch(it -> it.client.isConnected() && it.replies.size() >= 2);
    assertThat(errorsOf(hammers)).containsOnly(ErrorCode.OK);
    assertNobodyElseHasExpired(0);
  }

  @Test
  void aWideReadHoldsUpNoHandshake() {
    start(3000, Duration.ZERO);
    holder.makeDirectory("/d", 4000);
    int xid = holder.send(multi(times(4000, i -> set("/d/%05d".formatted(i), "x"))));
    line.longestWait = Duration.ZERO;

    while (!holder.hasReply(xid)) {
      Duration began = rig.now();
      rig.connect(0).hangUp();
      assertThat(rig.now().minus(began)).isLessThan(ofSeconds(1));
      rig.runFor(ofMillis(200));
    }

    assertThat(holder.reply(xid).error()).isEqualTo(ErrorCode.OK);
    assertThat(line.longestWait).isLessThan(SHORT_WAIT);
  }

  @Test
  void aLargeAndDistantStoreIsNotHeldBack() {
    assertThat(readsOverADistantStore(true)).isGreaterThan(readsOverADistantStore(false) * 9 / 10);
  }

  @ParameterizedTest
  @CsvSource({"40, 1", "80, 1", "250, 1", "80, 2", "80, 20"})
  void aWideMultiPassesWhenAllReadsOrSomeBecomeSlow(int millis, int oneIn) {
    start(1_000_000, Duration.ZERO);
    holder.makeDirectory("/d", 2000);
    var random = new Random(0);
    line.delay = _ -> ofMillis(random.nextInt(oneIn) == 0 ? millis : 0);
    Duration began = rig.now();

    holder.must(multi(times(2000, i -> set("/d/%05d".formatted(i), "x"))));

    assertThat(rig.now().minus(began)).isLessThan(ofSeconds(10));
  }

  @ParameterizedTest
  @CsvSource({"0, 80", "80, 0", "130, 0"})
  void aDeadOwnersLocksGoInTimeWhenTheStoreBecomesSlow(int tripMillis, int storageMillis) {
    start(1_000_000, Duration.ZERO);
    rack(200).forEach(Client::cut);
    line.trip = ofMillis(tripMillis);
    line.delay = _ -> ofMillis(storageMillis);

    rig.runFor(ofSeconds(10 + 5));

    assertThat(rig.keys(key -> key.startsWith("n/r/"))).isEmpty();
    assertNobodyElseHasExpired(200);
  }

  @Test
  void storageThatBecomesSlowUnderLoadIsNotHeldBack() {
    assertThat(readsOnceStorageIsSlow(true)).isGreaterThan(readsOnceStorageIsSlow(false) * 9 / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 80})
  void theQueueOfManyServersNeverPassesForDistance(int millis) {
    line = new DearReads(rig.simulation, 8000, Duration.ZERO);
    rig.withServersOn(line, 8);
    rig.connect(0).makeDirectory("/d", 400);
    line.delay = _ -> ofMillis(millis);
    List<Hammer> hammers = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      int first = i;
      Op sets = multi(times(8, step -> set("/d/%05d".formatted((first + 50 * step) % 400), "x")));
      hammers.add(new Hammer(rig, i / 50, _ -> sets));
      if (i % 50 == 49) {
        // Each server begins behind the queue of those before it.
        Hammer.run(rig, hammers, ofSeconds(2));
      }
    }
    Hammer.run(rig, hammers, ofSeconds(10));
    line.longestWait = Duration.ZERO;
    line.waitsMillis = new LongSummaryStatistics();

    Hammer.run(rig, hammers, ofSeconds(10));

    assertThat(line.waitsMillis.getAverage()).isLessThan(200);
    assertThat(line.longestWait).isLessThan(SHORT_WAIT);
  }

  @Test
  void aRackIsClearedAwayAtTheStoresRateWhileOthersAreServed() {
    start(3000, Duration.ZERO);
    List<Client> rack = rack(600);
    rack.forEach(Client::cut);
    line.longestWait = Duration.ZERO;
    List<Hammer> bystanders = hammers(4, _ -> _ -> get("/lock", false));

    Hammer.run(rig, bystanders, ofSeconds(25));

    assertThat(rig.keys(key -> key.startsWith("n/r/"))).isEmpty();
    assertThat(line.longestWait).isLessThan(SHORT_WAIT);
    assertThat(bystanders).allMatch(it -> it.longestWait.compareTo(ofSeconds(2)) < 0);
    assertNobodyElseHasExpired(rack.size());
  }

  @Test
  void aRacksSessionsShareTheirLooksAtParents() {
    start(30_000, Duration.ZERO);
    holder.makeDirectory("/r", 300);
    List<Client> rack = IntStream.range(0, 1000).mapToObj(i -> rig.connect(i % SERVERS)).toList();
    var random = new Random(0);
    for (Client owner : rack) {
      String path = "/r/%05d/" + owner.session + "-%d";
      owner.must(multi(times(20, i -> create(path.formatted(random.nextInt(300), i), EPHEMERAL))));
    }
    rack.forEach(Client::ping);
    rig.runFor(ofMillis(100));
    rack.forEach(Client::cut);
    AtomicInteger looks = countScansFrom("n/r/\\d+\0a");

    rig.runFor(ofSeconds(10 + 5));

    assertNobodyElseHasExpired(rack.size());
    assertThat(looks.get()).isBetween(300, 8000);
  }

  @Test
  void aScrapeOfTheMetricsStartsOnlyASlowWalk() {
    start(30_000, Duration.ZERO);
    holder.makeDirectory("/d", 10_000);
    AtomicInteger looks = countScansFrom("n/d/\\d+\0a");

    rig.ask(rig.server(0).admin()::treeSize);
    rig.runFor(ofSeconds(10));

    assertThat(looks.get()).isBetween(1, 2500);
  }

  /** Each ephemeral costs a query, and none is read until its session is nearly due. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aRackGoesInTimeOverASmallStore() {
    start(3000, Duration.ZERO);
    rack(900).forEach(Client::cut);

    rig.runFor(ofSeconds(10 + 5));

    KnownBug.showsIn(() -> assertThat(rig.keys(key -> key.startsWith("n/r/"))).isEmpty());
  }

  @Test
  void aCountOfDescendantsTakesAFewScans() {
    start(3000, Duration.ZERO);
    holder.make("/a", "/a b", "/a b/x", "/a0", "/a0/x", "/zookeeper/quota/q");
    holder.makeDirectory("/a/wide", 5000);
    holder.make("/a/wide/00007/x", "/a/wide/00007/x/y");
    Duration began = rig.now();

    assertThat(countBelow("/a")).isEqualTo(5003);
    assertThat(rig.now().minus(began)).isLessThan(ofMillis(200));
    assertThat(countBelow("/a/wide/00007")).isEqualTo(2);
    assertThat(countBelow("/a/wide/00070")).isZero();
    assertThat(countBelow("/zookeeper")).isEqualTo(3);
    assertThat(countBelow("/")).isEqualTo(5003 + 6 + 4);
  }

  private void start(int queriesASecond, Duration trip) {
    line = new DearReads(rig.simulation, queriesASecond, trip);
    rig.withServersOn(line, SERVERS);
    holder = rig.connect(0);
    holder.must(create("/lock", EPHEMERAL));
  }

  private AtomicInteger countScansFrom(String keys) {
    AtomicInteger count = new AtomicInteger();
    line.delay =
        query -> {
          if (query instanceof Query.Scan scan
              && new String(scan.range().begin().bytes(), ISO_8859_1).matches(keys)) {
            count.incrementAndGet();
          }
          return Duration.ZERO;
        };
    return count;
  }

  private static int readsOverADistantStore(boolean isKnown) {
    Rig own = new Rig(0);
    var distant = new DearReads(own.simulation, 1_000_000, ofMillis(100));
    distant.isKnown = isKnown;
    own.withServersOn(distant, 1);
    List<Hammer> hammers =
        IntStream.range(0, 500)
            .mapToObj(i -> new Hammer(own, 0, _ -> exists("/" + i, false)))
            .toList();
    Hammer.run(own, hammers, ofSeconds(3));
    int before = errorsOf(hammers).size();
    Hammer.run(own, hammers, ofSeconds(3));
    return errorsOf(hammers).size() - before;
  }

  private static int readsOnceStorageIsSlow(boolean isKnown) {
    Rig own = new Rig(0);
    var slow = new DearReads(own.simulation, 1_000_000, ofMillis(5));
    slow.isKnown = isKnown;
    own.withServersOn(slow, 1);
    List<Hammer> hammers =
        IntStream.range(0, 500)
            .mapToObj(i -> new Hammer(own, 0, _ -> exists("/" + i, false)))
            .toList();
    Hammer.run(own, hammers, ofSeconds(1));
    slow.delay = _ -> ofMillis(90);
    Hammer.run(own, hammers, ofSeconds(3));
    int before = errorsOf(hammers).size();
    Hammer.run(own, hammers, ofSeconds(8));
    return errorsOf(hammers).size() - before;
  }

  private List<Client> rack(int sessions) {
    holder.must(create("/r", PERSISTENT));
    List<Client> rack = new ArrayList<>();
    for (int i = 0; i < sessions; i++) {
      String prefix = "/r/" + i + "-";
      rack.add(rig.connect(i % SERVERS));
      rack.getLast().must(multi(times(20, node -> create(prefix + node, EPHEMERAL))));
    }
    return rack;
  }

  private List<Hammer> hammers(int count, IntFunction<IntFunction<Op>> ops) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Hammer(rig, i % SERVERS, ops.apply(i)))
        .toList();
  }

  private static List<ErrorCode> errorsOf(List<Hammer> hammers) {
    return hammers.stream().flatMap(it -> it.replies.stream()).map(Frame::error).toList();
  }

  private void assertNobodyElseHasExpired(int sessions) {
    assertThat(holder.isConnected()).isTrue();
    holder.must(exists("/lock", false));
    assertThat(rig.count("sessions.expired")).isEqualTo(sessions);
  }

  private int countBelow(String path) {
    Op count = new Op(OpCode.GET_ALL_CHILDREN_NUMBER, new GetAllChildrenNumberRequest(path));
    return holder.call(count).read(new GetAllChildrenNumberResponse()).getTotalNumber();
  }
}
