package io.signalbox.server;

import static io.signalbox.protocol.ErrorCode.NO_AUTH;
import static io.signalbox.protocol.ErrorCode.NO_NODE;
import static io.signalbox.protocol.ErrorCode.OK;
import static io.signalbox.protocol.ErrorCode.QUOTA_EXCEEDED;
import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.close;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.setAcl;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Transaction;
import io.signalbox.fakes.ModelStore;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Quotas are exact, and cause hardly a conflict while they have room. */
class QuotaTest {
  private static final String LIMITS = "/zookeeper/quota/q/zookeeper_limits";
  private static final String STATS = "/zookeeper/quota/q/zookeeper_stats";
  private static final String ROOMY = "countHardLimit=1000000;byteHardLimit=1000000000";

  /** By when a small subtree has had a recount that began after now. */
  private static final Duration ROUND = Duration.ofSeconds(12);

  private final Rig rig = new Rig(3);
  private final Client client = rig.connect(0);
  private final Client other = rig.connect(1);

  @BeforeEach
  void makeTheSubtree() {
    client.must(create("/q", PERSISTENT), create("/zookeeper/quota/q", PERSISTENT));
  }

  @Test
  void aHardLimitHoldsAtOnceWhicheverServerTheWritesGoThrough() {
    client.must(create("/q/old", new byte[3], PERSISTENT));
    setQuota("count=-1,bytes=-1=;countHardLimit=4");
    assertThat(usage()).isEqualTo("count=2,bytes=3");

    for (int round = 0; round < 50; round++) {
      other.must(create("/q/a", PERSISTENT));
      client.must(create("/q/a/b", PERSISTENT));
      assertThat(other.call(create("/q/c", PERSISTENT)).error()).isEqualTo(QUOTA_EXCEEDED);
      client.must(delete("/q/a/b"), delete("/q/a"));
    }
    other.must(create("/qq", PERSISTENT));
    assertThat(usage()).isEqualTo("count=2,bytes=3");
  }

  @Test
  void aNewQuotaCountsWhatWasSentAheadOfIt() {
    client.must(Client.times(50, i -> create("/q/" + i, PERSISTENT)));
    for (int i = 0; i < 50; i++) {
      client.send(delete("/q/" + i));
    }
    client.send(create("/q/new", new byte[3], PERSISTENT));
    setQuota("countHardLimit=3");

    assertThat(usage()).isEqualTo("count=2,bytes=3");
    assertThat(client.outcomes(create("/q/a", PERSISTENT), create("/q/b", PERSISTENT)))
        .containsExactly(OK, QUOTA_EXCEEDED);
  }

  @Test
  void aQuotaThatAMultiMakesAnewCountsItsOtherStepsOnce() {
    setQuota(ROOMY);
    client.must(
        multi(
            create("/q/a", PERSISTENT),
            delete(LIMITS),
            create(LIMITS, ROOMY.getBytes(UTF_8), PERSISTENT),
            create("/q/b", PERSISTENT)));

    assertThat(usage()).isEqualTo("count=3,bytes=0");
  }

  @Test
  void theStepsOfAMultiCountTogetherAndOneThatFailsCountsForNothing() {
    setQuota("byteHardLimit=10");
    client.call(multi(create("/q/a", new byte[6], PERSISTENT), set("/q", "12345")));

    assertThat(client.call(exists("/q/a", false)).error()).isEqualTo(NO_NODE);
    assertThat(usage()).isEqualTo("count=1,bytes=0");
    client.must(multi(set("/q", "12345"), set("/q", ""), create("/q/a", new byte[10], PERSISTENT)));
    assertThat(usage()).isEqualTo("count=2,bytes=10");
  }

  @Test
  void aSubtreeOverItsLimitMayShrinkAndALimitMayBeRaisedOrRemoved() {
    client.must(set("/q", "123456"));
    setQuota("byteHardLimit=2");

    assertThat(other.call(set("/q", "1234567")).error()).isEqualTo(QUOTA_EXCEEDED);
    other.must(set("/q", "12345"), create("/q/empty", PERSISTENT));
    client.must(set(LIMITS, "byteHardLimit=7"));
    client.must(set("/q", "1234567"));
    assertThat(client.call(set("/q", "12345678")).error()).isEqualTo(QUOTA_EXCEEDED);
    client.must(delete(LIMITS));
    client.must(set("/q", "12345678"));
    assertThat(rig.keys(key -> key.matches("[quU].*"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"countHardLimit=4", "byteHardLimit=5"})
  void aPipelinedWriteHasTheRoomThatTheOneAheadHasFreed(String limit) {
    client.make("/q/0", "/q/1");
    client.must(create("/q/0/job", new byte[5], PERSISTENT));
    setQuota(limit);
    rig.runFor(Duration.ofSeconds(3));

    for (int round = 0; round < 50; round++) {
      int freeing = client.send(delete("/q/%d/job".formatted(round % 2)));
      rig.runFor(Duration.ofNanos(20_000L * round));
      client.must(create("/q/%d/job".formatted(1 - round % 2), new byte[5], PERSISTENT));
      assertThat(client.reply(freeing).error()).isEqualTo(OK);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefusalIsTakenBackIfAnotherMakesRoomBeforeItsZxid(boolean isSet) {
    client.must(create("/q/a", new byte[5], PERSISTENT), create("/q/b", PERSISTENT));
    setQuota("byteHardLimit=5");
    rig.runFor(Duration.ofSeconds(3));
    ModelStore.Hold hold = rig.store.holdNext(Rig.writesFor(client));
    int xid = client.send(isSet ? set("/q/b", "12345") : create("/q/c", new byte[5], PERSISTENT));
    rig.await(hold::hasCaught);
    // After this move the usage is the same, but the set grows nothing.
    other.must(isSet ? multi(set("/q/a", ""), set("/q/b", "54321")) : delete("/q/a"));
    hold.release();

    assertThat(client.reply(xid).error()).isEqualTo(OK);
  }

  @Test
  void aRefusalDoesNotStarveWhileOthersDrainTheSubtree() {
    plant(12, 2000);
    setQuota("countHardLimit=10");
    rig.runFor(Duration.ofSeconds(3));
    List<Hammer> hammers = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      String own = "/q/" + i + "/";
      hammers.add(new Hammer(rig, i % 3, n -> delete(own + n)));
    }
    Hammer refused = new Hammer(rig, 0, _ -> create("/q/new", PERSISTENT));
    hammers.add(refused);

    Hammer.run(rig, hammers, Duration.ofSeconds(1));
    Hammer.settle(rig, hammers);

    assertThat(refused.replies).hasSizeGreaterThan(50).allMatch(it -> it.error() == QUOTA_EXCEEDED);
    assertThat(hammers).allMatch(it -> it.longestWait.toMillis() < 200);
    assertThat(hammers.getFirst().replies).hasSizeGreaterThan(50).allMatch(it -> it.error() == OK);
  }

  @Test
  void clickHouseGetsAnErrorThatItKnows() {
    setQuota("count=-1,bytes=-1=;countHardLimit=1");
    Client clickHouse = new Client(rig, 10_000);
    clickHouse.allowsReadOnly = true;
    clickHouse.connect(0);
    clickHouse.must(Client.get("/keeper/feature_flags", false));

    assertThat(clickHouse.call(create("/q/a", PERSISTENT)).error().code()).isEqualTo(-1);
    assertThat(clickHouse.call(multi(set("/q", ""), create("/q/a", PERSISTENT))).stepErrors())
        .containsExactly(0, -1);
  }

  @Test
  void eachRefusalIsCountedAndNodeJsGetsAnErrorThatItKnows() {
    setQuota("count=-1,bytes=-1=;countHardLimit=1");
    Client node = new Client(rig, 10_000);
    node.likeGo = true;
    node.connect(0);

    assertThat(client.outcomes(create("/q/a", PERSISTENT), create("/q", PERSISTENT)))
        .containsExactly(QUOTA_EXCEEDED, ErrorCode.NODE_EXISTS);
    assertThat(client.call(multi(set("/q", ""), create("/q/a", PERSISTENT))).stepErrors())
        .containsExactly(0, -125);
    client.call(multi(set("/q", ""), delete("/none")));
    assertThat(node.call(create("/q/a", PERSISTENT)).error().code()).isEqualTo(-1);
    assertThat(node.call(multi(set("/q", ""), create("/q/a", PERSISTENT))).stepErrors())
        .containsExactly(0, -1);
    assertThat(rig.count("quotas.exceeded")).isEqualTo(4);
  }

  @Test
  void aSoftLimitRefusesNothingAndIsNoticed() {
    setQuota("count=1,bytes=-1");
    rig.runFor(ROUND);
    assertThat(rig.count("quotas.exceeded")).isZero();

    client.must(create("/q/a", PERSISTENT));
    rig.runFor(ROUND);
    assertThat(rig.count("quotas.exceeded")).isPositive();
  }

  @Test
  void anEndedSessionsNodesAreGivenBack() {
    setQuota("countHardLimit=3");
    other.must(create("/q/a", new byte[5], EPHEMERAL), create("/q/b", EPHEMERAL));
    other.must(close());

    assertThat(usage()).isEqualTo("count=1,bytes=0");
  }

  @Test
  void writersUnderOneQuotaNeverAbortEachOtherAndAreCountedExactly() {
    setQuota(ROOMY);
    rig.runFor(Duration.ofSeconds(3));
    rig.store.conflictByGroup();
    List<Hammer> hammers = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      String own = "/q/" + i;
      client.must(create(own, PERSISTENT));
      hammers.add(new Hammer(rig, i % 3, n -> create(own + "/" + n, new byte[2], PERSISTENT)));
    }
    rig.runFor(Duration.ofMillis(100));
    double conflicts = rig.count("commit.conflicts");

    Hammer.run(rig, hammers, Duration.ofMillis(500));
    Hammer.settle(rig, hammers);

    int made = hammers.stream().mapToInt(hammer -> hammer.replies.size()).sum();
    assertThat(made).isGreaterThan(500);
    assertThat(usage()).isEqualTo("count=%d,bytes=%d".formatted(31 + made, 2 * made));
    assertThat(rig.count("commit.conflicts") - conflicts).isLessThan(made / 100.0);
  }

  @Test
  void racingWritersFillAHardLimitExactly() {
    setQuota("countHardLimit=100");
    List<Hammer> hammers =
        IntStream.range(0, 12)
            .mapToObj(i -> new Hammer(rig, i % 3, _ -> create("/q/n-", SEQUENTIAL)))
            .toList();

    Hammer.run(rig, hammers, Duration.ofSeconds(1));
    Hammer.settle(rig, hammers);

    int children = client.call(exists("/q", false)).stat().getNumChildren();
    assertThat(children + 1).isEqualTo(100);
    assertThat(usage()).isEqualTo("count=%d,bytes=0".formatted(children + 1));
  }

  @ParameterizedTest
  @CsvSource({"countHardLimit=3031,3000", "byteHardLimit=300000,3000", "countHardLimit=131,100"})
  void soDoWritersWithNoNodeInCommonAndNoneOfThemStarves(String limit, int room) {
    client.must(Client.times(30, i -> create("/q/" + i, PERSISTENT)));
    setQuota(limit);
    rig.store.conflictByGroup();
    List<Hammer> hammers =
        IntStream.range(0, 30)
            .mapToObj(
                i ->
                    new Hammer(
                        rig, i % 3, n -> create("/q/" + i + "/" + n, new byte[100], PERSISTENT)))
            .toList();
    Hammer.run(rig, hammers, Duration.ofSeconds(3));
    Hammer.settle(rig, hammers);

    assertThat(hammers.stream().flatMap(it -> it.replies.stream()))
        .filteredOn(it -> it.error() == OK)
        .hasSize(room);
    assertThat(hammers).allMatch(it -> it.replies.size() > 100);
    assertThat(usage()).isEqualTo("count=%d,bytes=%d".formatted(31 + room, 100 * room));
  }

  @Test
  void setsOfOneNodeFromEveryServerAreCountedExactlyAndNoneStarves() {
    setQuota("count=9");
    List<Hammer> hammers =
        IntStream.range(0, 30)
            .mapToObj(i -> new Hammer(rig, i % 3, _ -> set("/q", "v".repeat(i + 1))))
            .toList();
    Hammer.run(rig, hammers, Duration.ofSeconds(2));
    Hammer.settle(rig, hammers);

    assertThat(usage()).isEqualTo("count=1,bytes=" + client.call(get("/q", false)).text().length());
    assertThat(hammers).allMatch(it -> it.replies.size() > 50);
  }

  @Test
  void aNewQuotaOnThousandsOfBusyNodesIsExactFromItsReplyOn() {
    plant(20, 200);
    List<Hammer> hammers = List.of(new Hammer(rig, 1, n -> create("/q/0/new-" + n, PERSISTENT)));
    client.must(create(STATS, PERSISTENT));
    int xid = client.send(create(LIMITS, ROOMY.getBytes(UTF_8), PERSISTENT));
    while (!client.hasReply(xid)) {
      Hammer.run(rig, hammers, Duration.ofMillis(1));
    }
    Hammer.settle(rig, hammers);

    assertThat(usage())
        .isEqualTo("count=%d,bytes=4000".formatted(4021 + hammers.getFirst().replies.size()));
  }

  @Test
  void aWriteThatIsSentBehindAChangeOfALimitIsJudgedByTheNewOne() {
    setQuota("countHardLimit=1");
    Op oneMore = create("/q/n-", SEQUENTIAL);

    assertThat(client.outcomes(set(LIMITS, "countHardLimit=2"), oneMore)).containsOnly(OK);
    assertThat(client.outcomes(oneMore, delete(LIMITS), oneMore))
        .containsExactly(QUOTA_EXCEEDED, OK, OK);
  }

  @Test
  void soIsALaterStepOfTheSameMulti() {
    setQuota("countHardLimit=1");
    Op oneMore = create("/q/n-", SEQUENTIAL);
    client.call(multi(set(LIMITS, "countHardLimit=2"), oneMore));
    client.call(multi(set(LIMITS, "countHardLimit=3"), oneMore, oneMore));
    client.call(multi(delete(LIMITS), oneMore));

    assertThat(client.call(exists("/q", false)).stat().getNumChildren()).isEqualTo(2);
  }

  @Test
  void aNewQuotaOnABusySubtreeThatOutlastsItsVersionIsExact() {
    plant(40, 200);
    client.must(create("/q/z", PERSISTENT), create(STATS, PERSISTENT));
    List<Hammer> hammers = List.of(new Hammer(rig, 1, n -> create("/q/z/" + n, PERSISTENT)));
    rig.store.setMaxDelay(Duration.ofMillis(120));
    int xid = client.send(create(LIMITS, ROOMY.getBytes(UTF_8), PERSISTENT));
    while (!client.hasReply(xid) && client.isConnected()) {
      Hammer.run(rig, hammers, Duration.ofMillis(100));
    }
    Hammer.settle(rig, hammers);

    assertThat(usage())
        .isEqualTo("count=%d,bytes=8000".formatted(8042 + hammers.getFirst().replies.size()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneWhoseNodesMoveAllOverItEvenIfItsServerDies(boolean dies) {
    plant(40, 200);
    client.must(create(STATS, PERSISTENT));
    // Each move leaves the counters as they were.
    Hammer mover =
        new Hammer(
            rig,
            1,
            n ->
                multi(
                    delete("/q/%d/%d".formatted(n / 200, n % 200)),
                    create("/q/9/new-" + n, new byte[1], PERSISTENT)));
    Client setter = rig.connect(2);
    rig.store.setMaxDelay(Duration.ofMillis(120));
    setter.send(create(LIMITS, ROOMY.getBytes(UTF_8), PERSISTENT));
    for (int second = 0; second < 60 && !hasUsageLog(); second++) {
      Hammer.run(rig, List.of(mover), Duration.ofSeconds(1));
    }
    if (dies) {
      rig.server(2).kill();
    }
    for (int second = 0; second < 120 && hasUsageLog(); second++) {
      Hammer.run(rig, List.of(mover), Duration.ofSeconds(1));
    }
    Hammer.settle(rig, List.of(mover));

    assertThat(client.call(exists("/q/9", false)).stat().getNumChildren()).isGreaterThan(220);
    assertThat(usage()).isEqualTo("count=8041,bytes=8000");
    assertThat(hasUsageLog()).isFalse();
  }

  @Test
  void aSetThatRacesACleanupLeavesNoErrorInALargeSubtreeThatIsNeverQuiet() {
    plant(40, 200);
    Client owner = rig.connect(2);
    owner.must(create("/q/z", PERSISTENT), create("/q/mine", EPHEMERAL));
    setQuota(ROOMY);
    // The cleanup loses twice, and then deletes a node that is longer than the one that it read.
    ModelStore.Hold hold = rig.store.holdNext(QuotaTest::deletesMine);
    int closing = owner.send(close());
    for (int sets = 1; !owner.hasReply(closing); sets++) {
      rig.await(hold::hasCaught);
      other.must(set("/q/mine", "x".repeat(sets)));
      ModelStore.Hold next = rig.store.holdNext(QuotaTest::deletesMine);
      hold.release();
      rig.await(() -> next.hasCaught() || owner.hasReply(closing));
      hold = next;
    }
    List<Hammer> hammers = List.of(new Hammer(rig, 1, n -> create("/q/z/" + n, PERSISTENT)));
    rig.store.setMaxDelay(Duration.ofMillis(120));
    Hammer.run(rig, hammers, Duration.ofSeconds(90));
    Hammer.settle(rig, hammers);

    assertThat(usage())
        .isEqualTo("count=%d,bytes=8000".formatted(8042 + hammers.getFirst().replies.size()));
  }

  private static boolean deletesMine(Transaction transaction) {
    return transaction.mutations().stream()
        .anyMatch(it -> it.leastKey().equals(Keyspace.child("/q/mine")));
  }

  private boolean hasUsageLog() {
    return rig.keys(it -> it.startsWith("U")).size() > 1;
  }

  @Test
  void noSubtreeIsReadForARequestThatFailsAnyway() {
    plant(6, 500);
    long scanned = rig.store.scannedBytes();
    other.call(multi(create(LIMITS, ROOMY.getBytes(UTF_8), PERSISTENT), delete("/none")));

    assertThat(rig.store.scannedBytes() - scanned).isLessThan(10_000);
  }

  @Test
  void aWriteOutsideTheSubtreeIsTheSameTransactionWithOrWithoutTheQuota() {
    client.must(create("/free", PERSISTENT), set("/free", "1"));
    Transaction without = transactionOf(set("/free", "22"));
    setQuota(ROOMY);
    client.must(set("/free", "1"));
    rig.store.setPartialOutage(key -> key.toString().matches("[quU].*"), _ -> false);

    Transaction with = transactionOf(set("/free", "22"));

    assertThat(with.mutations()).hasSameSizeAs(without.mutations());
    assertThat(with.readKeys()).isEqualTo(without.readKeys());
    assertThat(with.readRanges()).hasSameSizeAs(without.readRanges());
  }

  @Test
  void racingSetsLeaveNoError() {
    setQuota(ROOMY);
    rig.runFor(Duration.ofSeconds(3));
    ModelStore.Hold hold = rig.store.holdNext(Rig.touching("/q"));
    int last = client.send(set("/q", "123"));
    rig.await(hold::hasCaught);
    other.must(set("/q", "12345"));
    hold.release();
    assertThat(client.reply(last).error()).isEqualTo(OK);

    assertThat(usage()).isEqualTo("count=1,bytes=3");
  }

  @Test
  void aLargeSubtreeIsCountedExactlyWhileItIsWrittenToAndTheStoreMisbehaves() {
    plant(20, 200);
    List<Hammer> hammers =
        IntStream.range(0, 6)
            .mapToObj(i -> new Hammer(rig, i % 3, n -> create("/q/" + i + "/new-" + n, PERSISTENT)))
            .toList();
    Hammer.run(rig, hammers, Duration.ofMillis(100));
    rig.store.setProbabilityOfEveryFault(0.02);
    setQuota(ROOMY);
    Hammer.run(rig, hammers, Duration.ofSeconds(3));
    Hammer.settle(rig, hammers);
    rig.store.setProbabilityOfEveryFault(0);
    rig.runFor(ROUND.multipliedBy(2));

    int made = hammers.stream().mapToInt(hammer -> hammer.replies.size()).sum();
    assertThat(usage()).isEqualTo("count=%d,bytes=4000".formatted(4021 + made));
  }

  @Test
  void aSubtreeThatOutlastsItsVersionIsStillCounted() {
    plant(40, 200);
    rig.store.setMaxDelay(Duration.ofMillis(120));
    Duration start = rig.now();
    setQuota(ROOMY);

    assertThat(usage()).isEqualTo("count=8041,bytes=8000");
    // It is walked twice, and each walk must outlast a version.
    assertThat(rig.now().minus(start)).isBetween(Duration.ofSeconds(2 * 7), Duration.ofMinutes(1));
  }

  @Test
  void aHardLimitIsSetThoughReadsAreTooSlowToLookThroughThousandsOfNodes() {
    plant(40, 200);
    rig.store.setMaxDelay(Duration.ofMillis(170));

    setQuota("countHardLimit=1");

    assertThat(other.call(create("/q/last", PERSISTENT)).error()).isEqualTo(QUOTA_EXCEEDED);
  }

  @Test
  void aServerThatStartsLaterKnowsTheQuotaAndNonsenseSetsNoLimit() {
    setQuota("countHardLimit=1");
    Client late = rig.connect(rig.startServer());
    assertThat(late.call(create("/q/a", PERSISTENT)).error()).isEqualTo(QUOTA_EXCEEDED);

    late.must(set(LIMITS, "=;countHardLimit=x,,byteHardLimit"));
    late.must(create("/q/a", PERSISTENT));
  }

  @Test
  void aNewLimitHoldsForAWriteAtABusyServerThatHasNotHeardOfIt() {
    client.must(create("/busy", PERSISTENT));
    List<Hammer> load =
        Stream.generate(() -> new Hammer(rig, 1, _ -> set("/busy", "v"))).limit(10).toList();
    rig.server(1).handles().forEach(handle -> handle.setExtraDelay(Duration.ofMillis(5)));

    for (int round = 0; round < 5; round++) {
      Hammer.run(rig, load, Duration.ofMillis(500));
      int xid = client.send(create(LIMITS, "countHardLimit=1".getBytes(UTF_8), PERSISTENT));
      while (!client.hasReply(xid)) {
        Hammer.run(rig, load, Duration.ofMillis(1));
      }
      assertThat(other.call(create("/q/a", PERSISTENT)).error()).isEqualTo(QUOTA_EXCEEDED);
      client.must(delete(LIMITS));
    }
  }

  @Test
  void usageThatIsReadBetweenTwoWritesShowsWhatOthersHaveBeenTold() {
    client.must(create("/x", PERSISTENT));
    setQuota("count=100,bytes=-1");
    rig.runFor(ROUND);

    for (int nodes = 2; nodes < 30; nodes++) {
      other.must(set("/x", "v"));
      client.must(create("/q/" + nodes, PERSISTENT));
      other.send(set("/x", "v"));
      int xid = other.send(get(STATS, false));
      other.send(set("/x", "v"));
      assertThat(other.reply(xid).text()).isEqualTo("count=%d,bytes=0".formatted(nodes));
    }
  }

  @Test
  void aQuotaThatKeepsChangingMakesNoWriteOrCleanupReadAllTheOthers() {
    String padding = "x".repeat(200);
    client.must(Client.times(1000, i -> create("/zookeeper/quota/" + i + padding, PERSISTENT)));
    client.must(
        Client.times(
            1000,
            i -> create("/zookeeper/quota/" + i + padding + "/zookeeper_limits", PERSISTENT)));
    setQuota("countHardLimit=2");
    List<Client> holders = Stream.generate(() -> rig.connect(2)).limit(50).toList();
    holders.forEach(it -> it.must(create("/lock-", EPHEMERAL | SEQUENTIAL)));
    other.must(create("/q/a", PERSISTENT));
    long scanned = rig.store.scannedBytes();

    for (int i = 0; i < holders.size(); i++) {
      client.must(set(LIMITS, "countHardLimit=2;count=" + i));
      holders.get(i).must(close());
      assertThat(other.call(create("/q/b", PERSISTENT)).error()).isEqualTo(QUOTA_EXCEEDED);
    }

    long listBytes = 1000L * padding.length();
    assertThat(rig.store.scannedBytes() - scanned).isLessThan(25 * listBytes);
  }

  @Test
  void onlyAnAdministratorOfASubtreeCanPutAHardLimitOnIt() {
    byte[] nothing = "countHardLimit=0".getBytes(UTF_8);
    client.must(AclTest.AS_ANN, setAcl("/q", AclTest.ANN_ALL));
    other.must(create("/zookeeper/quota/q/later", PERSISTENT));

    assertThat(
            other.outcomes(
                create(LIMITS, nothing, PERSISTENT),
                create("/zookeeper/quota/q/later/zookeeper_limits", nothing, PERSISTENT),
                create(LIMITS, "count=5".getBytes(UTF_8), PERSISTENT),
                set(LIMITS, "countHardLimit=0")))
        .containsExactly(NO_AUTH, NO_AUTH, OK, NO_AUTH);
    client.must(create("/q/a", PERSISTENT), set(LIMITS, "countHardLimit=2"));
    assertThat(client.call(create("/q/b", PERSISTENT)).error()).isEqualTo(QUOTA_EXCEEDED);
  }

  @Test
  void aHardLimitOnAnOpenNodeDoesNotStopAProtectedSubtreeBelowIt() {
    client.must(
        AclTest.AS_ANN, create("/q/locks", PERSISTENT), setAcl("/q/locks", AclTest.ANN_ALL));

    other.call(create(LIMITS, "countHardLimit=0".getBytes(UTF_8), PERSISTENT));

    client.must(create("/q/locks/a", PERSISTENT));
  }

  @Test
  void norDoesOneThatWasLooseUntilThatSubtreeWasClosedThoughItMayBeRaised() {
    other.must(create(LIMITS, "countHardLimit=9".getBytes(UTF_8), PERSISTENT));
    client.must(AclTest.AS_ANN, create("/q/a", PERSISTENT), create("/q/a/locks", PERSISTENT));
    client.must(setAcl("/q/a/locks", AclTest.ANN_ALL));

    assertThat(
            other.outcomes(
                set(LIMITS, "countHardLimit=8"),
                set(LIMITS, "countHardLimit=99;byteHardLimit=0"),
                set(LIMITS, "countHardLimit=10")))
        .containsExactly(NO_AUTH, NO_AUTH, OK);
    client.must(set(LIMITS, "countHardLimit=4"));
  }

  @Test
  void toTakeAnOpenRootGivesNoRightToLimitALargeSubtree() {
    plant(6, 500);
    closeToAllButAnn("/q/5/499");
    other.must(Client.auth("digest", "eve:secret"), setAcl("/", new ACL(31, new Id("auth", ""))));
    Op limit = create(LIMITS, "countHardLimit=0".getBytes(UTF_8), PERSISTENT);

    assertThat(other.call(limit).error()).isEqualTo(NO_AUTH);
    client.must(limit);
  }

  @Test
  void aSubtreeThatIsTooHeavyToLookThroughCanStillBeLimited() {
    client.must(Client.times(2000, i -> create("/q/" + i, new byte[16_000], PERSISTENT)));

    setQuota("countHardLimit=1");

    rig.runFor(ROUND);
    assertThat(other.call(create("/q/last", PERSISTENT)).error()).isEqualTo(QUOTA_EXCEEDED);
  }

  @Test
  void aHardLimitDoesNotStopAProtectedSubtreeBehindThousandsOfOpenNodes() {
    plant(6, 500);
    client.must(
        AclTest.AS_ANN, create("/q/5/locks", PERSISTENT), setAcl("/q/5/locks", AclTest.ANN_ALL));

    other.call(create(LIMITS, "countHardLimit=0".getBytes(UTF_8), PERSISTENT));

    client.must(create("/q/5/locks/a", PERSISTENT));
    rig.runFor(ROUND);
    client.must(create("/q/5/locks/b", PERSISTENT));
  }

  @Test
  void aLimitThatWasAcceptedHoldsInAPrivateNodeBehindThousandsAndWhenItsOwnerRaisesIt() {
    plant(6, 500);
    closeToAllButAnn("/q/5/499");
    client.must(create(LIMITS, "countHardLimit=3007".getBytes(UTF_8), PERSISTENT));
    rig.runFor(ROUND);
    Op oneMore = create("/q/5/499/n-", SEQUENTIAL);
    assertThat(client.call(oneMore).error()).isEqualTo(QUOTA_EXCEEDED);

    client.must(set(LIMITS, "countHardLimit=3008"));

    assertThat(client.outcomes(oneMore, oneMore)).containsExactly(OK, QUOTA_EXCEEDED);
  }

  @Test
  void andInOneThatIsClosedJustAfterItsReply() {
    plant(6, 500);
    other.must(create(LIMITS, "countHardLimit=3007".getBytes(UTF_8), PERSISTENT));
    closeToAllButAnn("/q/5/499");
    rig.runFor(ROUND);

    assertThat(client.call(create("/q/5/499/a", PERSISTENT)).error()).isEqualTo(QUOTA_EXCEEDED);
  }

  @Test
  void toCloseANodeLaterIsNoWayPastALimitOnThousandsNorIsItsBeingLowered() {
    plant(6, 500);
    other.must(create(LIMITS, "countHardLimit=3008".getBytes(UTF_8), PERSISTENT));
    rig.runFor(ROUND);
    closeToAllButAnn("/q/5/499");
    Op oneMore = create("/q/5/499/n-", SEQUENTIAL);
    assertThat(client.outcomes(oneMore, oneMore)).containsExactly(OK, QUOTA_EXCEEDED);

    assertThat(other.outcomes(set(LIMITS, "countHardLimit=5"))).containsExactly(NO_AUTH);
    client.must(set(LIMITS, "countHardLimit=5"));

    assertThat(client.call(oneMore).error()).isEqualTo(QUOTA_EXCEEDED);
  }

  @Test
  void aLimitOnThousandsHoldsAtOnceInItsAuthorsOwnProtectedNodes() {
    plant(6, 500);
    closeToAllButAnn("/q/5/499");

    setQuota("countHardLimit=0");

    assertThat(client.call(create("/q/5/499/a", PERSISTENT)).error()).isEqualTo(QUOTA_EXCEEDED);
  }

  @Test
  void aHardLimitHoldsFromTheFirstMomentOfARestoredStore() {
    setQuota("countHardLimit=3008");
    plant(6, 500);
    Rig restored = new Rig(2);
    restored.store.setProbabilityOfEveryFault(0.03);
    assertThat(new Copy(rig).finish().load(restored)).isCompleted();
    restored.store.setProbabilityOfEveryFault(0);

    Client first = restored.connect(0);
    assertThat(usageOf("/q", first)).isEqualTo("count=3007,bytes=3000");
    Op oneMore = create("/q/n-", SEQUENTIAL);
    assertThat(first.outcomes(oneMore, oneMore)).containsExactly(OK, QUOTA_EXCEEDED);
  }

  private void closeToAllButAnn(String path) {
    client.must(AclTest.AS_ANN, setAcl(path, AclTest.ANN_ALL));
  }

  private void plant(int directories, int nodesInEach) {
    for (int i = 0; i < directories; i++) {
      String directory = "/q/" + i;
      client.must(create(directory, PERSISTENT));
      client.must(
          multi(
              IntStream.range(0, nodesInEach)
                  .mapToObj(n -> create(directory + "/" + n, new byte[1], PERSISTENT))
                  .toArray(Op[]::new)));
    }
  }

  private Transaction transactionOf(Op write) {
    List<Transaction> seen = new ArrayList<>();
    rig.store.holdNext(it -> Rig.touching("/free").test(it) && !seen.add(it));
    client.must(write);
    return seen.getFirst();
  }

  private void setQuota(String limits) {
    client.must(create(LIMITS, limits.getBytes(UTF_8), PERSISTENT));
    client.must(create(STATS, "count=0,bytes=0".getBytes(UTF_8), PERSISTENT));
  }

  static Op[] quotaOn(String path, String limits) {
    String node = "/zookeeper/quota" + path;
    return new Op[] {
      create(node, PERSISTENT),
      create(node + "/zookeeper_limits", limits.getBytes(UTF_8), PERSISTENT),
      create(node + "/zookeeper_stats", PERSISTENT)
    };
  }

  static String usageOf(String path, Client reader) {
    return reader.call(get("/zookeeper/quota" + path + "/zookeeper_stats", false)).text();
  }

  private String usage() {
    return usageOf("/q", client);
  }
}
