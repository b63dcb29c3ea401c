package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Clients that never ping during a batch, as C's does not, live while they take its replies. Each
 * of these owns a lock.
 */
class SilentCrowdTest {
  private static final Duration TIMEOUT = ofSeconds(10);
  private static final Duration DEADLINE = TIMEOUT.plusSeconds(5);

  private final Rig rig = new Rig(2);
  private final Client observer = rig.connect(1);

  @ParameterizedTest
  @ValueSource(ints = {4000, 10_000})
  void anyNumberGetTheirBatches(int timeoutMillis) {
    List<Client> crowd = holders(40, timeoutMillis);
    rig.network.setDelay(ofMillis(20), ofMillis(20));
    Duration start = rig.now();
    crowd.forEach(client -> sendBatch(client, 200));

    crowd.forEach(this::assertGetsItsBatch);
    assertThat(rig.now().minus(start)).isGreaterThan(ofSeconds(6));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, (1 << 30) - 100, Integer.MAX_VALUE - 100, -1000})
  void whateverTheirXids(int lastXid) {
    Client holder = holder();
    holder.xids = lastXid;
    sendBatch(holder, 600);

    assertGetsItsBatch(holder);
  }

  /** A commit takes two syncs. */
  @ParameterizedTest
  @CsvSource({"4000, 500", "10000, 1000", "30000, 1500"})
  void onSlowDisks(int timeoutMillis, int syncMillis) {
    Client holder = holders(1, timeoutMillis).getFirst();
    sendBatch(holder, 40);
    rig.store.setSyncTime(ofMillis(syncMillis));

    assertGetsItsBatch(holder);
  }

  @Test
  void overANarrowLink() {
    Client holder = holder();
    holder.must(create("/large", new byte[900_000], PERSISTENT));
    holder.throttleReplies(150_000);
    IntStream.range(0, 9)
        .forEach(i -> holder.send(i % 2 == 0 ? set("/", "v") : get("/large", false)));

    assertGetsItsBatch(holder);
  }

  @ParameterizedTest
  @CsvSource({"4, 10000", "30, 10000", "150, 30000"})
  void throughAStallOfTheStore(int calls, int timeoutMillis) {
    List<Client> crowd = holders(100, timeoutMillis);
    rig.network.setDelay(ofMillis(5), ofMillis(5));
    crowd.forEach(client -> client.must(exists("/", false)));
    rig.server(0).handles().forEach(handle -> handle.setExtraDelay(ofMillis(1500)));
    for (Client client : crowd) {
      IntStream.range(0, calls)
          .forEach(i -> client.send(i % 2 == 0 ? set(lockOf(client), "v") : list("/", false)));
    }
    rig.runFor(ofMillis(1400));
    rig.server(0).handles().forEach(handle -> handle.setExtraDelay(Duration.ZERO));

    crowd.forEach(this::assertGetsItsBatch);
  }

  /** The C library does not count those among its calls. */
  @Test
  void afterAPingBehindAListOfWatches() {
    Client holder = holder();
    holder.beginToConnect(0);
    holder.send(holder.setWatches(List.of(), List.of("/absent"), List.of()));
    holder.ping();
    rig.runFor(ofSeconds(1));
    sendBatch(holder, 600);

    assertGetsItsBatch(holder);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 3000, 3300, 5000, 9000})
  void oneWhoseMachineDiesLosesItsLockInTime(int afterMillis) {
    Client holder = new Client(rig, (int) TIMEOUT.toMillis());
    holder.host = "doomed";
    takeLock(holder);
    sendBatch(holder, 600);
    rig.runFor(ofMillis(afterMillis));
    rig.network.isolate("doomed");

    assertThat(timeUntilLockIsGone(holder)).isLessThan(DEADLINE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3000, 9000})
  void soDoesOneThatIsPausedOnceItsSocketIsFull(int afterMillis) {
    Client holder = holder();
    holder.must(create("/large", new byte[100_000], PERSISTENT));
    rig.store.setSyncTime(ofMillis(70));
    IntStream.range(0, 600)
        .forEach(i -> holder.send(i % 2 == 0 ? set("/", "v") : get("/large", false)));
    rig.runFor(ofMillis(afterMillis));
    holder.stopReading();

    assertThat(timeUntilLockIsGone(holder)).isLessThan(DEADLINE);
  }

  @Test
  @ExpectedToFail(
      value = "Replies that its socket takes count as signs of life",
      withExceptions = AssertionError.class)
  void andOneThatIsPausedWhileItsSocketHasRoom() {
    Client holder = holder();
    sendBatch(holder, 600);
    holder.stopReading();

    assertThat(timeUntilLockIsGone(holder)).isBetween(TIMEOUT, DEADLINE);
  }

  @Test
  void andOneThatHasEverPingedWhileItWaited() {
    Client holder = holder();
    holder.send(set("/", "v"));
    holder.ping();
    rig.runFor(ofSeconds(2));
    sendBatch(holder, 600);
    holder.stopReading();

    assertThat(timeUntilLockIsGone(holder)).isBetween(TIMEOUT, DEADLINE);
  }

  private void assertGetsItsBatch(Client client) {
    assertThat(client.reply(client.xids).error()).isEqualTo(ErrorCode.OK);
    assertThat(client.answered).isEqualTo(client.asked);
  }

  private Duration timeUntilLockIsGone(Client holder) {
    Duration start = rig.now();
    observer.must(exists(lockOf(holder), true));
    rig.await(() -> observer.events().contains("DELETED " + lockOf(holder)));
    return rig.now().minus(start);
  }

  /** Writes and reads alternate, so that each is a step of its own. */
  private void sendBatch(Client client, int calls) {
    rig.store.setSyncTime(ofMillis(70));
    IntStream.range(0, calls)
        .forEach(i -> client.send(i % 2 == 0 ? set("/", "v") : list("/", false)));
  }

  private Client holder() {
    return holders(1, (int) TIMEOUT.toMillis()).getFirst();
  }

  private List<Client> holders(int count, int timeoutMillis) {
    return IntStream.range(0, count)
        .mapToObj(_ -> takeLock(new Client(rig, timeoutMillis)))
        .toList();
  }

  private static Client takeLock(Client client) {
    client.xids = BacklogTest.FIRST_XID_OF_C;
    client.pinging = false;
    client.connect(0);
    client.must(create(lockOf(client), EPHEMERAL));
    return client;
  }

  private static String lockOf(Client client) {
    return "/lock-" + client.session;
  }
}
