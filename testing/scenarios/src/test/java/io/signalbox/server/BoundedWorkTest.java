package io.signalbox.server;

import static io.signalbox.protocol.ErrorCode.BAD_ARGUMENTS;
import static io.signalbox.protocol.ErrorCode.OK;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.check;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.multiRead;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.setAcl;
import static io.signalbox.server.Client.times;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.signalbox.fakes.ModelStore;
import io.signalbox.protocol.Call;
import io.signalbox.protocol.OpCode;
import io.signalbox.server.config.ClientLimits;
import io.signalbox.server.config.MemoryShares;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.wireclient.Op;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.proto.GetAllChildrenNumberRequest;
import org.apache.zookeeper.proto.GetAllChildrenNumberResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No request, and no flood of requests, may take all of a loop or of its links. */
class BoundedWorkTest {
  private static final ServerSettings SMALL =
      ServerSettings.DEFAULTS.withLimits(
          ClientLimits.DEFAULTS.withMemory(new MemoryShares(64 << 20, 64 << 20, 64 << 20)));

  private final Rig rig = new Rig(1, 1, SMALL);
  private final Client owner = rig.connect(0);

  /** The costliest store that the contract allows: with it, a write does fetch its nodes' data. */
  @BeforeEach
  void neverAbridge() {
    rig.store.neverAbridge();
  }

  /**
   * Virtual time charges nothing for work, so the bytes that the simulation's one thread allocates
   * stand for it. To decode one of these lists takes some 12 MB.
   */
  @Test
  void aSmallRequestWaitsForTheDecodingOfOnlyAFewHugeOnes() {
    List<Client> greedy = clients(30);
    Op list = owner.setWatches(Collections.nCopies(200_000, "/"), List.of(), List.of());
    rig.server(0).process().pause();
    greedy.forEach(client -> client.send(list));
    int xid = owner.send(exists("/", false));
    rig.runFor(ofMillis(100));
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();

    rig.server(0).process().resume();
    owner.reply(xid);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100 << 20);
  }

  @Test
  void hugeRequestsThatWaitDoNotCutAModestPipelineShort() {
    owner.must(create("/own", PERSISTENT));
    Op huge = multi(times(40_000, i -> check("/" + i, -1)));
    List<Client> greedy = clients(6);
    rig.store.setMaxDelay(ofMillis(20));
    greedy.forEach(client -> client.send(huge));
    rig.runFor(ofMillis(300));

    rig.server(0).process().pause();
    List<Integer> xids =
        IntStream.range(0, 90).mapToObj(_ -> owner.send(set("/own", "v".repeat(1000)))).toList();
    rig.runFor(ofMillis(100));
    rig.server(0).process().resume();

    // The writes of one commit have consecutive zxids.
    long commits =
        IntStream.range(0, 90)
            .mapToLong(i -> owner.reply(xids.get(i)).zxid() - i)
            .distinct()
            .count();
    assertThat(commits).isLessThan(8);
  }

  @Test
  void aDozenHugeMultiReadsNeverReachTheStoreAtOnce() {
    Op huge = multiRead(times(40_000, i -> get("/" + i, false)));

    assertThat(mostQueriesAtOnceFor(huge)).isLessThan(20_000);
  }

  @Test
  void aDozenHugeMultisNeverReachTheStoreAtOnce() {
    Op huge = multi(times(20_000, i -> check("/" + i, -1)));

    assertThat(mostQueriesAtOnceFor(huge)).isLessThan(20_000);
  }

  @Test
  void aClientThatHangsUpDoesNotMakeRoomForAnotherHugeMultiWhileItsOwnRuns() {
    Op huge = multi(times(10_000, i -> check("/" + i, -1)));
    List<Client> greedy = clients(10);
    rig.store.setMaxDelay(ofMillis(100));

    for (Client client : greedy) {
      client.send(huge);
      rig.runFor(ofMillis(20));
      client.cut();
    }

    assertThat(rig.count("writes.large")).isOne();
  }

  @Test
  void aMultiOfVeryManyStepsIsDecidedApartAndHappensOnce() {
    owner.must(create("/d", PERSISTENT), list("/d", true));
    rig.store.setProbability(ModelStore.Fault.UNKNOWN_BUT_COMMITTED, 0.5);

    owner.must(multi(times(2500, _ -> create("/d/n", Client.SEQUENTIAL))));

    assertThat(owner.call(list("/d", false)).children()).hasSize(2500);
    assertThat(owner.events()).containsExactly("CHILDREN_CHANGED /d");
    assertThat(rig.count("writes.large")).isOne();
  }

  @Test
  void aWriteThatTurnsOutToReadMuchIsDecidedApart() {
    owner.must(times(1000, i -> create("/" + i, new byte[16_000], PERSISTENT)));

    owner.must(multi(times(1000, i -> delete("/" + i))));

    assertThat(owner.call(list("/", false)).children()).containsExactly("zookeeper");
    assertThat(rig.count("writes.large")).isOne();
  }

  @Test
  void aMultiOfManyNodesIsDecidedApartBeforeItsWeightIsKnown() {
    owner.must(multi(times(200, i -> create("/" + i, PERSISTENT))));
    owner.must(multi(times(150, i -> check("/" + i, -1))));
    assertThat(rig.count("writes.large")).isZero();

    owner.must(multi(times(200, i -> check("/" + i, -1))));

    assertThat(rig.count("writes.large")).isOne();
  }

  @Test
  void aMultiOfCreatesThatTurnsOutToReadMuchIsDecidedApart() {
    owner.must(times(1000, i -> create("/" + i, new byte[16_000], PERSISTENT)));
    assertThat(rig.count("writes.large")).isZero();

    owner.call(multi(times(1000, i -> create("/" + i, PERSISTENT))));

    assertThat(rig.count("writes.large")).isOne();
  }

  @Test
  void aMultiWhoseReadsCouldFillTheHeapIsRefused() {
    owner.must(times(3000, i -> create("/" + i, new byte[16_000], PERSISTENT)));

    assertThat(owner.outcomes(multi(times(3000, i -> delete("/" + i))), delete("/0")))
        .containsExactly(BAD_ARGUMENTS, OK);
  }

  @Test
  void multisThatEachReadMuchDoNotShareATransaction() {
    List<Client> greedy = clients(20);
    owner.must(times(20 * 170, i -> create("/" + i, new byte[16_000], PERSISTENT)));
    for (int number = 0; number < greedy.size(); number++) {
      int first = 170 * number;
      greedy.get(number).send(multi(times(170, i -> check("/" + (first + i), -1))));
    }

    // The share for reads counts each row three times.
    assertThat(rig.mostBytesUnderWay(0, () -> greedy.stream().allMatch(it -> it.hasReply(1))))
        .isLessThan(SMALL.limits().memory().readBytes() / 3);
    assertThat(greedy).allMatch(client -> client.reply(1).error() == OK);
  }

  @Test
  void hardLimitsOnHeavySubtreesTakeTurns() {
    List<Op> limits = List.of(hardLimitsOnHeavySubtrees());
    List<Client> greedy = clients(limits.size());
    IntStream.range(0, limits.size()).forEach(i -> greedy.get(i).send(limits.get(i)));

    assertThat(rig.mostBytesUnderWay(0, () -> greedy.stream().allMatch(it -> it.hasReply(1))))
        .isLessThan(8 << 20);
    assertThat(greedy).allMatch(client -> client.reply(1).error() == OK);
  }

  @Test
  void aMultiOfThemHoldsNoMoreAndWalksEachSubtreeTwice() {
    Op limits = multi(hardLimitsOnHeavySubtrees());
    long before = rig.store.scannedBytes();
    int xid = owner.send(limits);

    assertThat(rig.mostBytesUnderWay(0, () -> owner.hasReply(xid))).isLessThan(8 << 20);
    // Each subtree is surveyed and counted, and the recount in the background reaches some.
    assertThat(rig.store.scannedBytes() - before).isLessThan(3L * 20 * 120 * 16_000);
  }

  /** Tiny requests. Who may make each depends on the 2 MB of nodes that it covers. */
  private Op[] hardLimitsOnHeavySubtrees() {
    byte[] hard = "countHardLimit=999".getBytes(UTF_8);
    return times(
        20,
        number -> {
          String top = "/" + number;
          owner.must(create(top, PERSISTENT), create("/zookeeper/quota" + top, PERSISTENT));
          owner.must(times(120, i -> create(top + "/" + i, new byte[16_000], PERSISTENT)));
          return create("/zookeeper/quota" + top + "/zookeeper_limits", hard, PERSISTENT);
        });
  }

  @Test
  void multisThatEachReadMuchTakeTurnsThoughTheyHaveDifferentOwners() {
    List<Client> greedy = clients(8);
    owner.must(times(8 * 500, i -> create("/" + i, new byte[16_000], PERSISTENT)));
    for (int number = 0; number < greedy.size(); number++) {
      owner.must(create("/p" + number, PERSISTENT));
      markAsContended("/p" + number);
    }
    for (int number = 0; number < greedy.size(); number++) {
      int first = 500 * number;
      Op numbered = create("/p" + number + "/", Client.SEQUENTIAL);
      greedy
          .get(number)
          .send(multi(times(500, i -> i == 0 ? numbered : check("/" + (first + i), -1))));
    }

    assertThat(rig.mostBytesUnderWay(0, () -> greedy.stream().allMatch(it -> it.hasReply(1))))
        .isLessThan(SMALL.limits().memory().readBytes() / 3);
    assertThat(greedy).allMatch(client -> client.reply(1).error() == OK);
  }

  @Test
  void aHerdThatListsAHugeDirectorySharesItsReads() {
    fillDirectory(20_000, "");
    List<Client> herd = clients(100);
    double before = rig.count("store.queries");
    assertThat(owner.call(list("/d", false)).children()).hasSize(20_000);
    double forOne = rig.count("store.queries") - before;

    for (Client client : herd) {
      client.send(list("/d", false));
      rig.runFor(ofMillis(1));
    }

    assertThat(herd).allMatch(client -> client.reply(1).children().size() == 20_000);
    assertThat(rig.count("store.queries") - before).isLessThan(20 * forOne);
  }

  /** The network takes no time, and the server is paused as soon as the first has heard. */
  @Test
  void aHerdIsToldInTurnsBetweenWhichItsLoopCanDoOtherWork() {
    owner.must(create("/n", PERSISTENT));
    List<Client> herd = clients(500);
    herd.forEach(client -> client.send(get("/n", true)));
    herd.forEach(client -> client.reply(1));
    rig.network.setDelay(Duration.ZERO, Duration.ofNanos(1));

    owner.send(delete("/n"));
    rig.await(() -> herd.stream().anyMatch(client -> !client.events().isEmpty()));
    rig.server(0).pause();
    rig.runFor(ofMillis(10));
    assertThat(herd).filteredOn(client -> !client.events().isEmpty()).hasSizeLessThan(250);

    rig.server(0).resume();
    rig.runFor(ofMillis(10));
    assertThat(herd).allMatch(client -> client.events().size() == 1);
  }

  /** A link packs what it is given only after the task. */
  @Test
  void aHerdIsToldOnlySoManyEventsInOneTurn() {
    List<Client> herd = clients(100);
    herd.forEach(client -> client.must(Client.addWatch("/", true)));
    rig.network.setDelay(Duration.ZERO, Duration.ofNanos(1));

    owner.send(Client.multi(Client.times(3000, i -> create("/" + i, PERSISTENT))));
    rig.await(() -> herd.stream().anyMatch(client -> !client.events().isEmpty()));
    rig.server(0).pause();
    rig.runFor(ofMillis(10));
    assertThat(herd.stream().mapToInt(client -> client.events().size()).sum()).isLessThan(30_000);

    rig.server(0).resume();
    rig.runFor(ofMillis(1000));
    assertThat(herd).allMatch(client -> client.events().size() == 3000);
  }

  @Test
  void aHerdIsToldAsQuicklyAsEverBesideEventsThatAreOthers() {
    owner.must(create("/big", PERSISTENT));
    List<Client> herd = clients(200);
    herd.forEach(client -> client.must(Client.addWatch("/n", false)));
    clients(10).forEach(client -> client.must(Client.addWatch("/big", true)));
    rig.network.setDelay(Duration.ZERO, Duration.ofNanos(1));

    owner.send(
        Client.multi(Client.times(5000, i -> create(i == 0 ? "/n" : "/big/" + i, PERSISTENT))));
    rig.await(() -> herd.stream().anyMatch(client -> !client.events().isEmpty()));
    rig.server(0).pause();
    rig.runFor(ofMillis(10));

    assertThat(herd).filteredOn(client -> !client.events().isEmpty()).hasSizeGreaterThan(50);
  }

  @Test
  void aListingBetweenTwoWritesIsWholeAndInItsPlace() {
    fillDirectory(5000, "");

    owner.send(delete("/d/0"));
    int listing = owner.send(list("/d", true));
    owner.must(delete("/d/1"));

    assertThat(owner.reply(listing).children()).hasSize(4999).contains("1");
    assertThat(owner.events()).containsExactly("CHILDREN_CHANGED /d");
  }

  /** Among the writes it would be read with no limit, and be copied into their receipt. */
  @ParameterizedTest
  @ValueSource(strings = {"/big", ""})
  void largeDataBetweenTwoWritesTakeTheirTurnAsALargeRead(String path) {
    String data = "v".repeat(1_000_000);
    owner.must(create("/a", PERSISTENT), create("/big", PERSISTENT), set("/big", data));
    owner.must(set("/", data));
    List<Client> greedy = clients(20);
    rig.network.setDelay(Duration.ZERO, Duration.ofNanos(1));
    rig.server(0).pause();
    for (Client client : greedy) {
      List.of(set("/a", ""), get(path, false), set("/a", "")).forEach(client::send);
    }
    rig.runFor(ofMillis(10));
    rig.server(0).resume();

    assertThat(greedy).allMatch(client -> client.reply(2).text().equals(data));
    assertThat(greedy).allMatch(client -> client.reply(3).error() == OK);
    assertThat(rig.count("reads.large")).isEqualTo(greedy.size());
    assertThat(rig.meters.summary("signalbox.commit.bytes").totalAmount()).isLessThan(3_000_000);
  }

  @Test
  void descendantsAreCountedWithoutTheirData() {
    owner.must(create("/d", PERSISTENT));
    owner.must(times(3000, i -> create("/d/" + i, new byte[10_000], PERSISTENT)));
    long before = rig.store.scannedBytes();

    Client.Frame reply =
        owner.call(new Op(OpCode.GET_ALL_CHILDREN_NUMBER, new GetAllChildrenNumberRequest("/d")));

    assertThat(reply.error()).isEqualTo(OK);
    assertThat(reply.read(new GetAllChildrenNumberResponse()).getTotalNumber()).isEqualTo(3000);
    assertThat(rig.store.scannedBytes() - before).isLessThan(1 << 20);
  }

  @Test
  void aCountHoldsFewOfItsNamesAtOnce() {
    fillDirectory(3000, "x".repeat(8000));

    assertThat(countBelow("/d")).isEqualTo(3000);
  }

  @Test
  void aCountTakesInListsOfEveryLengthAndTheBuiltInNodes() {
    int builtIn = countBelow("/");
    owner.must(create("/zookeeper/quota/q", PERSISTENT));
    owner.must(times(300, i -> create("/é" + i, PERSISTENT)));
    for (int parent = 0; parent < 300; parent += 13) {
      String prefix = "/é" + parent + "/";
      owner.must(times(parent + 1, i -> create(prefix + i, PERSISTENT)));
      owner.must(create(prefix + parent + "/deep", PERSISTENT));
    }
    int below = IntStream.iterate(0, i -> i < 300, i -> i + 13).map(i -> i + 2).sum();

    assertThat(builtIn).isEqualTo(3);
    assertThat(countBelow("/")).isEqualTo(builtIn + 1 + 300 + below);
    assertThat(countBelow("/zookeeper")).isEqualTo(3);
    assertThat(countBelow("/é299")).isEqualTo(301);
    assertThat(countBelow("/é1")).isZero();
  }

  @Test
  void aCountGoesDownOnlySoManyLevels() {
    owner.must(times(130, i -> create("/a".repeat(i + 1), PERSISTENT)));

    assertThat(countBelow("/a/a")).isEqualTo(128);
    assertThat(owner.outcomes(count("/a"))).containsExactly(BAD_ARGUMENTS);
  }

  private int countBelow(String path) {
    Client.Frame reply = owner.call(count(path));
    assertThat(reply.error()).isEqualTo(OK);
    return reply.read(new GetAllChildrenNumberResponse()).getTotalNumber();
  }

  private static Op count(String path) {
    return new Op(OpCode.GET_ALL_CHILDREN_NUMBER, new GetAllChildrenNumberRequest(path));
  }

  @Test
  void aListingThatCouldFillTheHeapIsRefused() {
    fillDirectory(3000, "x".repeat(8000));

    assertThat(owner.outcomes(exists("/d", false), list("/d", false), exists("/d", false)))
        .containsExactly(OK, BAD_ARGUMENTS, OK);
  }

  @Test
  void oneRequestIsCheckedAgainstOnlySoManyDifferentLongAcls() {
    owner.must(times(100, i -> create("/" + i, PERSISTENT)));
    Op reads = multiRead(times(100, i -> get("/" + i, false)));
    Op deletes = multi(times(200, i -> i < 100 ? check("/" + i, -1) : delete("/" + (i - 100))));
    owner.must(times(100, i -> setAcl("/" + i, longAcl(0))));
    owner.must(reads);

    owner.must(times(100, i -> setAcl("/" + i, longAcl(i))));

    assertThat(owner.call(reads).error()).isEqualTo(BAD_ARGUMENTS);
    owner.call(deletes);
    owner.must(times(100, i -> get("/" + i, false)));
  }

  @Test
  void aMultiReadTellsNothingOfTheSizeOfANodeThatMayNotBeRead() {
    ACL unreadable = new ACL(16, new Id("world", "anyone"));
    owner.must(create("/secret", new byte[1_000_000], PERSISTENT), setAcl("/secret", unreadable));

    owner.must(multiRead(times(20, _ -> get("/secret", false))));
  }

  @Test
  void aRequestThatIsTooLargeIsReported() {
    owner.send(create("/a", new byte[Call.MAX_FRAME_BYTES], PERSISTENT));
    rig.await(() -> !owner.isConnected());

    assertThat(rig.count("requests.oversized")).isOne();
  }

  @Test
  void aServerWhoseServingLoopGetsNoAnswersFailsItsProbeThoughItTicks() {
    ServerAdmin server = rig.server(0).admin();
    assertThat(rig.<Boolean>ask(server::probe)).isTrue();

    rig.server(0).store().setCut(true);
    assertThat(rig.<Boolean>ask(server::probe)).isFalse();
    assertThat(rig.ask(server::status).hasStore()).isTrue();

    rig.server(0).store().setCut(false);
    assertThat(rig.<Boolean>ask(server::probe)).isTrue();
  }

  private static ACL[] longAcl(int variant) {
    ACL[] acl = LargeAclTest.LARGE.clone();
    acl[0] = new ACL(1, new Id("ip", "11.0.0." + variant));
    return acl;
  }

  /** Has a sequential create lose to a plain one. */
  private void markAsContended(String parent) {
    Client loser = rig.connect(0);
    ModelStore.Hold held = rig.store.holdNext(Rig.touching(parent));
    int xid = loser.send(create(parent + "/", Client.SEQUENTIAL));
    rig.await(held::hasCaught);
    owner.must(create(parent + "/plain", PERSISTENT));
    held.release();
    assertThat(loser.reply(xid).error()).isEqualTo(OK);
  }

  private void fillDirectory(int children, String prefix) {
    owner.must(create("/d", PERSISTENT));
    owner.must(times(children, i -> create("/d/" + prefix + i, PERSISTENT)));
  }

  private List<Client> clients(int count) {
    return IntStream.range(0, count).mapToObj(_ -> rig.connect(0)).toList();
  }

  /** Has twelve sessions send the request. A trip to the store is far longer than each look. */
  private double mostQueriesAtOnceFor(Op request) {
    List<Client> greedy = clients(12);
    rig.store.setMaxDelay(ofMillis(10));
    greedy.forEach(client -> client.send(request));
    double most = 0;
    while (!greedy.stream().allMatch(client -> client.hasReply(1))) {
      double before = rig.count("store.queries");
      rig.runFor(ofMillis(1));
      most = Math.max(most, rig.count("store.queries") - before);
      assertThat(rig.now()).isLessThan(ofSeconds(60));
    }
    assertThat(greedy).allMatch(client -> client.reply(1).error() == OK);
    return most;
  }
}
