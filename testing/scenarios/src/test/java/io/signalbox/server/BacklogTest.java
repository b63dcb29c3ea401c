package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.report.ClientStats;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** However much a client has waiting, its session lives while it does, and no longer. */
class BacklogTest {
  private static final Duration TIMEOUT = ofSeconds(10);
  static final int FIRST_XID_OF_C = 1_800_000_000;

  private final Rig rig = new Rig(2);
  private final Client owner = rig.connect(0);
  private final Client observer = rig.connect(1);

  /** Each of them is within its own bound, and together they would fill any heap. */
  @Test
  void aLoopStopsReadingWhenAllItsClientsTogetherHaveTooMuchWaiting() {
    List<Client> greedy = IntStream.range(0, 40).mapToObj(_ -> rig.connect(0)).toList();
    rig.store.setOutage(true);
    Op write = set("/", "v".repeat(10_000));
    List<Integer> last = new ArrayList<>();
    for (Client client : greedy) {
      last.add(IntStream.range(0, 100).map(_ -> client.send(write)).max().orElseThrow());
    }
    rig.runFor(ofSeconds(1));

    List<ClientStats> clientStats = new ArrayList<>();
    rig.server(0).admin().clientStats(clientStats::add);
    rig.await(() -> !clientStats.isEmpty());
    assertThat(
            clientStats.getFirst().clients().stream().mapToLong(ClientStats.Client::decoded).sum())
        .isBetween(500L, 1000L);
    rig.store.setOutage(false);
    IntStream.range(0, 40).forEach(i -> greedy.get(i).reply(last.get(i)));
  }

  /** Every connection may have one call decoded, so a few large ones overfill the pool. */
  @Test
  void aModestPipelineIsStillServedInBatchesWhenOthersHaveFilledThePoolOfInboxes() {
    owner.must(create("/own", Client.PERSISTENT));
    List<Client> greedy = IntStream.range(0, 120).mapToObj(_ -> rig.connect(0)).toList();
    rig.store.setMaxDelay(ofMillis(20));
    Op large = set("/absent", "v".repeat(100_000));
    for (Client client : greedy) {
      rig.store.holdNext(Rig.writesFor(client));
      client.send(large);
      rig.runFor(ofMillis(1));
    }
    Duration start = rig.now();

    owner.must(Client.times(200, _ -> set("/own", "x")));

    assertThat(rig.now().minus(start)).isLessThan(ofSeconds(1));
  }

  /** The largest backlog is more than a connection is read at one go. */
  @ParameterizedTest
  @ValueSource(ints = {1, 10_000, 300_000})
  void aDeadClientsBacklogAtASwampedLoopDoesNotKeepItsLock(int valueBytes) {
    holdLockAndFallSilent();
    swampAndLeaveABacklog(valueBytes);

    assertThat(timeUntilLockIsGone()).isBetween(TIMEOUT, TIMEOUT.plusSeconds(5));
  }

  @Test
  void aDeadClientsDeepPipelineDoesNotKeepItsLock() {
    holdLockAndFallSilent();
    rig.store.setMaxDelay(ofMillis(20));
    IntStream.range(0, 30_000).forEach(_ -> owner.send(set("/", "x")));

    assertThat(timeUntilLockIsGone()).isBetween(TIMEOUT, TIMEOUT.plusSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10_000, 300_000})
  void aLiveClientOutlastsItsBacklogAtASwampedLoop(int valueBytes) {
    Duration start = rig.now();
    int last = swampAndLeaveABacklog(valueBytes);

    assertThat(owner.reply(last).error()).isEqualTo(ErrorCode.OK);
    assertThat(rig.now().minus(start)).isGreaterThan(TIMEOUT.plusSeconds(5));
  }

  /** The reply waits for a heartbeat, and the ping that would earn one is behind the backlog. */
  @Test
  void aLatePingAtASwampedLoopIsNoticed() {
    pingOnceWhileWaiting(owner);
    int last = swampAndLeaveABacklog(1);
    rig.runFor(ofSeconds(5));
    // The lease is over. A client that stays silent for T/3 after its last frame is hung up on.
    rig.await(() -> rig.now().minus(owner.lastHeard).compareTo(ofSeconds(3)) > 0);
    assertThat(owner.hasReply(last)).isFalse();
    owner.ping();
    owner.pinging = true;

    assertThat(owner.reply(last).error()).isEqualTo(ErrorCode.OK);
  }

  @Test
  @ExpectedToFail(
      value = "It owns a lock, and cannot be told from a paused client",
      withExceptions = KnownBug.class)
  void aCClientWhichNeverPingsDuringABatchGetsAllOfIt() {
    assertThatACClientGetsItsBatch(10_000);
  }

  @Test
  @ExpectedToFail(value = "Likewise", withExceptions = KnownBug.class)
  void evenWithTheShortestTimeout() {
    assertThatACClientGetsItsBatch(4000);
  }

  private void assertThatACClientGetsItsBatch(int timeoutMillis) {
    Client client = silentClient(timeoutMillis, FIRST_XID_OF_C);
    Duration start = rig.now();

    int last = sendLongBatch(client);
    KnownBug.showsIn(() -> assertThat(client.reply(last).error()).isEqualTo(ErrorCode.OK));
    assertThat(rig.now().minus(start)).isGreaterThan(TIMEOUT.plusSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3000, 3300, 5000, 9000})
  void aCClientThatIsPausedDuringABatchLosesItsLockInTime(int afterMillis) {
    Client client = silentClient(10_000, FIRST_XID_OF_C);
    observer.must(exists("/lock", true));
    sendLongBatch(client);
    rig.runFor(ofMillis(afterMillis));
    client.stopReading();
    Duration paused = rig.now();

    rig.await(() -> observer.events().contains("DELETED /lock"));
    assertThat(rig.now().minus(paused)).isLessThan(TIMEOUT.plusSeconds(5));
  }

  @Test
  void soDoesOneBehindBuffersThatHoldAWholeProbe() {
    Client client = silentClient(30_000, FIRST_XID_OF_C);
    observer.must(exists("/lock", true));
    sendLongBatch(client);
    Duration paused = rig.now();
    // It is the buffers that take what is sent meanwhile.
    rig.runFor(ofSeconds(11));
    client.stopReading();

    rig.await(() -> observer.events().contains("DELETED /lock"));
    assertThat(rig.now().minus(paused)).isLessThan(ofSeconds(35));
  }

  @Test
  void aCClientThatChangesNothingGetsItsBatchToo() {
    Client reader = new Client(rig, 4000);
    reader.xids = FIRST_XID_OF_C;
    reader.pinging = false;
    reader.connect(0);
    rig.store.setSyncTime(ofMillis(70));
    Duration start = rig.now();

    reader.outcomes(
        Client.times(300, i -> i % 2 == 0 ? set("/absent", "v") : Client.list("/", false)));
    assertThat(rig.now().minus(start)).isGreaterThan(ofSeconds(8));
  }

  @Test
  void soDoSeveralThatSendOnlyMultis() {
    assertSeveralCClientsGetTheirBatches(Client.multi(set("/", "v")));
  }

  @Test
  void andSeveralThatChangeNothing() {
    assertSeveralCClientsGetTheirBatches(set("/absent", "v"));
  }

  /** Such a client would leave 2T/3 after the last reply, when its session is due. */
  @ParameterizedTest
  @ValueSource(ints = {4000, 10_000})
  void aClientThatGivesNoSignOfLifeDuringABatchIsHungUpOnInTimeToMove(int timeoutMillis) {
    Client client = silentClient(timeoutMillis, 0);
    pingOnceWhileWaiting(client);
    sendLongBatch(client);
    rig.await(() -> !client.isConnected());
    rig.runFor(ofMillis(700));

    assertThat(client.connect(1)).isTrue();
  }

  /** As kazoo and the Node.js client do. */
  @Test
  void aClientThatPingsOnlyWhenItHearsNothingGetsItsWholeBatch() {
    Client client = silentClient(10_000, 0);
    pingOnceWhileWaiting(client);
    int last = sendLongBatch(client);
    while (client.isConnected() && !client.hasReply(last)) {
      Duration idleSince = Collections.max(List.of(client.lastHeard, client.lastSent));
      if (rig.now().minus(idleSince).compareTo(TIMEOUT.dividedBy(3)) >= 0) {
        client.ping();
      }
      rig.runFor(ofMillis(10));
    }

    assertThat(client.hasReply(last)).isTrue();
  }

  @Test
  void aFullLoopHangsUpOnTheLargestBacklogInTimeForItsSessionToResume() {
    Client modest = rig.connect(0);
    owner.must(create("/lock", EPHEMERAL));
    rig.store.setMaxDelay(ofMillis(200));
    Op write = set("/", "v".repeat(100_000));
    int last = IntStream.range(0, 60).map(_ -> modest.send(write)).max().orElseThrow();
    IntStream.range(0, 1000).forEach(_ -> owner.send(write));
    rig.await(() -> !owner.isConnected());

    assertThat(rig.count("connections.overrun")).isEqualTo(1);
    assertThat(modest.reply(last).error()).isEqualTo(ErrorCode.OK);
    assertThat(owner.connect(1)).isTrue();
    owner.must(get("/lock", false));
  }

  /** It is not read faster than it is served, once that is two bursts a second. */
  @Test
  void aPipelineLargerThanALoopHoldsIsServedWhole() {
    Op write = set("/", "v".repeat(100_000));

    owner.must(IntStream.range(0, 1000).mapToObj(_ -> write).toArray(Op[]::new));
  }

  /** Writes and reads alternate, so that each is a step of its own. Returns the owner's last. */
  private int swampAndLeaveABacklog(int valueBytes) {
    List<Client> greedy = IntStream.range(0, 10).mapToObj(_ -> rig.connect(0)).toList();
    rig.store.setMaxDelay(ofMillis(100));
    Op write = set("/", "v".repeat(10_000));
    for (Client client : greedy) {
      IntStream.range(0, 800).forEach(i -> client.send(i % 2 == 0 ? write : exists("/", false)));
    }
    rig.runFor(ofMillis(100));
    Op own = set("/", "x".repeat(valueBytes));
    return IntStream.range(0, 80)
        .map(i -> owner.send(i % 2 == 0 ? own : exists("/", false)))
        .max()
        .orElseThrow();
  }

  private void assertSeveralCClientsGetTheirBatches(Op write) {
    List<Client> clients = Stream.generate(() -> new Client(rig, 4000)).limit(4).toList();
    for (Client client : clients) {
      client.xids = FIRST_XID_OF_C;
      client.pinging = false;
      client.connect(0);
    }
    rig.store.setSyncTime(ofMillis(70));
    for (Client client : clients) {
      IntStream.range(0, 200)
          .forEach(i -> client.send(i % 2 == 0 ? write : Client.list("/", false)));
    }

    clients.forEach(client -> client.reply(client.xids));
  }

  private Client silentClient(int timeoutMillis, int firstXid) {
    Client client = new Client(rig, timeoutMillis);
    client.xids = firstXid;
    client.pinging = false;
    client.connect(0);
    client.must(create("/lock", EPHEMERAL), create("/own", Client.PERSISTENT));
    return client;
  }

  /** Returns the last xid. */
  private int sendLongBatch(Client client) {
    rig.store.setSyncTime(ofMillis(70));
    return IntStream.range(0, 600)
        .map(i -> client.send(i % 2 == 0 ? set("/own", "v") : Client.list("/", false)))
        .max()
        .orElseThrow();
  }

  private void holdLockAndFallSilent() {
    owner.must(create("/lock", EPHEMERAL));
    observer.must(exists("/lock", true));
    pingOnceWhileWaiting(owner);
  }

  /** Otherwise it would count as alive while it takes replies: see {@link SilentCrowdTest}. */
  private static void pingOnceWhileWaiting(Client client) {
    client.pinging = false;
    int xid = client.send(set("/", "v"));
    client.ping();
    client.reply(xid);
  }

  private Duration timeUntilLockIsGone() {
    rig.await(() -> observer.events().contains("DELETED /lock"));
    return rig.now().minus(owner.lastSent);
  }
}
