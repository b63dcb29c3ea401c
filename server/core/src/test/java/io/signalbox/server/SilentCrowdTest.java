package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.check;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.withTtl;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** C clients, which never ping during a batch, get all of it however many of them send one. */
class SilentCrowdTest {
  private final Rig rig = new Rig(2);
  private final Client observer = rig.connect(1);

  @ParameterizedTest
  @ValueSource(ints = {4000, 10_000})
  void thoseWithNoLockNeedNoPadding(int timeoutMillis) {
    List<Client> crowd = crowd(40, timeoutMillis);
    Op ofEveryKind =
        multi(
            create("/new", PERSISTENT),
            set("/new", "v"),
            withTtl("/new/child", ofSeconds(1)),
            check("/absent", 0),
            delete("/new"));
    crowd.forEach(client -> client.send(create("/node-", SEQUENTIAL)));

    assertAllGetTheirBatches(crowd, ofEveryKind);
    assertThat(crowd.getLast().paddingBytes).isLessThan(10 << 20);
  }

  @Test
  void norDoThoseThatReleaseTheirLocksOnTheWay() {
    List<Client> crowd = holders(6, 10_000);
    crowd.forEach(client -> client.send(delete(lockOf(client))));

    assertAllGetTheirBatches(crowd, set("/absent", "v"));
    assertThat(crowd).allMatch(client -> client.paddingBytes < 10 << 20);
  }

  @Test
  void holdersOfLocksTakeTurnsToBeProbed() {
    assertAllGetTheirBatches(holders(16, 10_000), set("/absent", "v"));
  }

  @Test
  @ExpectedToFail("Each needs more padding in every lease than its sockets can hold")
  void soDoMoreOfThemThanCanBeProbedInALease() {
    assertAllGetTheirBatches(holders(40, 4000), set("/absent", "v"));
  }

  /** Serving them takes less time than probing them would, and then they ping by themselves. */
  @ParameterizedTest
  @CsvSource({"4, 10000", "30, 10000", "150, 30000"})
  void holdersWhoseCallsMeetAStallNeedNoPadding(int calls, int timeoutMillis) {
    List<Client> crowd = holders(100, timeoutMillis);
    rig.network.setDelay(ofMillis(5), ofMillis(5));
    crowd.forEach(client -> client.send(exists("/", false)));
    crowd.forEach(client -> client.reply(client.xids));
    rig.server(0).handles().forEach(handle -> handle.setExtraDelay(ofMillis(1500)));
    for (Client client : crowd) {
      IntStream.range(0, calls)
          .forEach(i -> client.send(i % 2 == 0 ? set(lockOf(client), "v") : list("/", false)));
    }
    rig.runFor(ofMillis(1400));
    rig.server(0).handles().forEach(handle -> handle.setExtraDelay(Duration.ZERO));

    crowd.forEach(client -> client.reply(client.xids));
    assertThat(crowd).allMatch(client -> client.paddingBytes == 0);
  }

  /** As one does that has thousands of replies to read first. */
  @Test
  void aHolderThatIsLateForOneProbeGetsAnother() {
    Client holder = holders(1, 10_000).getFirst();
    sendBatch(holder, set("/", "v"), 300);
    rig.await(() -> holder.paddingBytes > 0);
    holder.stopReading();
    rig.runFor(ofMillis(1700));
    holder.resumeReading();

    assertThat(holder.reply(holder.xids).error()).isEqualTo(ErrorCode.OK);
  }

  /** The C library reads only so many in a second, and its next probe would be behind the rest. */
  @Test
  void aHoldersRepliesDoNotRunFarAheadOfItsProbes() {
    Client holder = holderWithQuickCallsBehindAProbe(30_000);
    Duration start = rig.now();
    while (!holder.hasReply(holder.xids)) {
      long padding = holder.paddingBytes;
      int replies = holder.frames.size();
      rig.await(() -> holder.paddingBytes > padding || holder.hasReply(holder.xids));
      assertThat(holder.frames.size() - replies).isLessThan(30_000);
    }
    assertThat(rig.now().minus(start)).isLessThan(ofSeconds(9));
  }

  @Test
  @ExpectedToFail("Each frame begins the count anew, and a client that sends is not probed")
  void norDoTheyWhileItIsStillSending() {
    Client holder = holderWithQuickCallsBehindAProbe(10_000);
    holder.reply(holder.xids);
    long padding = holder.paddingBytes;
    int replies = holder.frames.size();
    for (int part = 0; part < 10 && holder.paddingBytes == padding; part++) {
      IntStream.range(0, 5000).forEach(_ -> holder.send(exists("/", false)));
      rig.runFor(ofMillis(200));
    }

    assertThat(holder.frames.size() - replies).isLessThan(30_000);
  }

  @Test
  void noCallWaitsForAProbeThatItsLinkIsTooSlowFor() {
    Client holder = holders(1, 10_000).getFirst();
    holder.throttleReplies(12_000_000);
    IntStream.range(0, 26_000).forEach(_ -> holder.send(exists("/", false)));
    sendBatch(holder, set("/", "v"), 18);
    rig.await(() -> holder.paddingBytes > 0);
    rig.store.setSyncTime(ofMillis(1));

    rig.await(() -> holder.hasReply(holder.xids) || !holder.isConnected());

    assertThat(holder.isConnected()).isTrue();
  }

  @Test
  void oneThatIsPausedWhileItsCallsWaitForThatLosesItsLockInTime() {
    Client holder = holderWithQuickCallsBehindAProbe(10_000);
    rig.await(() -> holder.frames.size() > 24_000);

    assertLosesLockInTimeIfPaused(holder);
  }

  private Client holderWithQuickCallsBehindAProbe(int timeoutMillis) {
    Client holder = holders(1, timeoutMillis).getFirst();
    sendBatch(holder, set("/", "v"), 400);
    IntStream.range(0, 60_000).forEach(_ -> holder.send(exists("/", false)));
    rig.await(() -> holder.paddingBytes >= 40 << 20);
    rig.store.setSyncTime(ofMillis(10));
    return holder;
  }

  @Test
  void oneThatIsPausedInACrowdLosesItsLockInTime() {
    List<Client> crowd = holders(12, 10_000);
    crowd.forEach(client -> sendBatch(client, set("/absent", "v"), 600));
    rig.runFor(ofSeconds(4));

    assertLosesLockInTimeIfPaused(crowd.getFirst());
  }

  @Test
  void soDoesOneThatTookItOnAnEarlierConnection() {
    Client holder = holders(1, 10_000).getFirst();
    holder.connect(0);
    sendBatch(holder, set("/", "v"), 600);

    assertLosesLockInTimeIfPaused(holder);
  }

  /** Behind large values, that call has not even been decoded when the client is paused. */
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "false, 50000", "true, 50000"})
  void andOneWhoseBatchTakesItLater(boolean inMulti, int valueBytes) {
    Client client = crowd(1, 10_000).getFirst();
    Op lock = create(lockOf(client), EPHEMERAL);
    sendBatch(client, set("/", "v".repeat(valueBytes)), 200);
    client.send(inMulti ? multi(set("/", "v"), create("/new", PERSISTENT), lock) : lock);

    assertLosesLockInTimeIfPaused(client);
  }

  private void assertLosesLockInTimeIfPaused(Client client) {
    client.stopReading();
    rig.runFor(ofMillis(14_800));

    for (int second = 0; second < 10; second++) {
      assertThat(observer.call(exists(lockOf(client), false)).error()).isEqualTo(ErrorCode.NO_NODE);
      rig.runFor(ofSeconds(1));
    }
  }

  /** Each part of a probe takes a while, as on a busy loop. */
  private void assertAllGetTheirBatches(List<Client> crowd, Op write) {
    rig.network.setDelay(ofMillis(20), ofMillis(20));
    Duration start = rig.now();
    crowd.forEach(client -> sendBatch(client, write, 200));

    crowd.forEach(client -> client.reply(client.xids));
    assertThat(rig.now().minus(start)).isGreaterThan(ofSeconds(6));
  }

  /** Writes and reads alternate, so that each is a step of its own. */
  private void sendBatch(Client client, Op write, int calls) {
    rig.store.setSyncTime(ofMillis(70));
    IntStream.range(0, calls).forEach(i -> client.send(i % 2 == 0 ? write : list("/", false)));
  }

  private List<Client> holders(int count, int timeoutMillis) {
    List<Client> holders = crowd(count, timeoutMillis);
    holders.forEach(client -> client.must(create(lockOf(client), EPHEMERAL)));
    return holders;
  }

  private List<Client> crowd(int count, int timeoutMillis) {
    List<Client> crowd =
        IntStream.range(0, count).mapToObj(_ -> new Client(rig, timeoutMillis)).toList();
    for (Client client : crowd) {
      client.xids = 1_800_000_000;
      client.pinging = false;
      client.connect(0);
    }
    return crowd;
  }

  private static String lockOf(Client client) {
    return "/lock-" + client.session;
  }
}
