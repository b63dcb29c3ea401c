package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Curator opens a new session after a timeout's silence, and its waiters list their queues. */
class AbandonedPlacesTest {
  static final String PLACE = "/queue/_c_0b6e2f0c-8f0a-4c57-9d4e-2a1f6c3b7d11-lock-";

  private final Rig rig = new Rig(2);

  @ParameterizedTest
  @ValueSource(ints = {10, 20, 45})
  void afterAnOutageOfTheStoreNoWaiterFindsItsOldNode(int seconds) {
    Client old = waiter(10_000);
    old.cut();
    outage(seconds);

    assertThat(rig.connect(1).call(list("/queue", false)).children()).isEmpty();
  }

  @Test
  void norAfterOneOfAllServersThoughItsLastHandshakeGotThrough() {
    Client old = waiter(10_000);
    killServers();
    rig.runFor(ofSeconds(9));
    int server = rig.startServer();
    rig.runFor(ofSeconds(1));
    assertThat(old.connect(server)).isTrue();
    old.cut();
    rig.runFor(ofSeconds(3));

    assertThat(rig.connect(rig.startServer()).call(list("/queue", false)).children()).isEmpty();
  }

  @Test
  void norAfterAForce() {
    waiter(10_000);
    OldDisk disk = new OldDisk(rig);
    killServers();
    rig.runFor(ofSeconds(10));

    assertThat(rig.connect(disk.forceAndServe()).call(list("/queue", false)).children()).isEmpty();
  }

  @Test
  void norATimeoutAfterItsLastAnswerWithNoOutage() {
    Client old = waiter(10_000);
    old.must(exists("/", false));
    rig.server(0).kill();
    rig.runFor(ofSeconds(10));

    assertThat(rig.connect(1).call(list("/queue", false)).children()).isEmpty();
  }

  @Test
  void norOnItsNewSessionsNextConnectionOrBeyondTheFirstPage() {
    Client live = waiter(40_000);
    live.must(Client.times(600, _ -> create(PLACE, EPHEMERAL | SEQUENTIAL)));
    Client old = waiter(10_000);
    old.cut();
    outage(10);
    Client anew = rig.connect(0);
    anew.cut();
    anew.connect(1);

    assertThat(anew.call(list("/queue", false)).children()).hasSize(601);
  }

  @Test
  void theListingKeepsItsTurnAndGoesOnOnceTheOwnerHasSpoken() {
    Client patient = waiter(10_000);
    patient.cut();
    outage(20);
    Client other = rig.connect(1);
    other.outcomes(exists("/news", true));
    int first = other.send(exists("/queue", false));
    int listing = other.send(list("/queue", true));
    int write = other.send(create("/queue/later", PERSISTENT));
    rig.connect(0).must(create("/news", PERSISTENT));
    rig.runFor(ofSeconds(2));
    assertThat(other.hasReply(first)).isTrue();
    assertThat(other.hasReply(listing)).isFalse();
    assertThat(other.events()).containsExactly("CREATED /news");

    assertThat(patient.connect(0)).isTrue();

    assertThat(other.reply(listing).children()).singleElement().asString().startsWith("_c_");
    assertThat(other.reply(write).path()).isEqualTo("/queue/later");
    assertThat(other.events()).hasSize(2);
  }

  @Test
  void noWriteOverlapsIt() {
    waiter(10_000).cut();
    outage(20);
    Client other = rig.connect(1);
    other.must(set("/queue", ""));
    rig.store.setMaxDelay(ofMillis(20));
    int listing = other.send(list("/queue", false));
    rig.runFor(ofMillis(2));
    other.send(create("/queue/later", PERSISTENT));

    assertThat(other.reply(listing).children()).isEmpty();
  }

  @Test
  void aSessionFromBeforeTheSilenceDoesNotWait() {
    Client earlier = rig.connect(1);
    waiter(10_000).cut();
    earlier.cut();
    outage(20);
    earlier.connect(1);

    assertListsAtOnce(earlier, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {10_000, 40_000})
  void nobodyWaitsForAnIdleOwnerEvenOnAServerThatHasJustStarted(int timeoutMillis) {
    waiter(timeoutMillis);
    for (int i = 0; i < 8; i++) {
      rig.runFor(ofMillis(2300));
      int server = rig.startServer();
      assertListsAtOnce(rig.connect(server), 1);
      rig.server(server).kill();
    }
  }

  /** Java goes on sending for 2T/3 after its last answer, and gives up as long after that. */
  @ParameterizedTest
  @ValueSource(ints = {4000, 15_000, 40_000})
  void noWaiterFindsItsOldNodeAfterItsRepliesWereHeld(int timeoutMillis) {
    Client old = waiter(timeoutMillis);
    old.must(exists("/", false));
    old.cut();
    rig.runFor(ofMillis(timeoutMillis * 2 / 3));

    assertThat(connect(timeoutMillis).call(list("/queue", false)).children()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7, 14})
  void norLongAfterAResumptionWhoseAnswerWasLost(int secondsToRetry) {
    Client old = steadyWaiter(15_000);
    old.cut();
    rig.runFor(ofSeconds(11));
    assertThat(old.sameSession(old.lastZxid).connect(0)).isTrue();
    rig.runFor(ofSeconds(1));
    assertThat(old.sameSession(old.lastZxid).connect(1)).isTrue();
    rig.runFor(ofSeconds(1));
    Client anew = connect(15_000);
    rig.runFor(ofSeconds(secondsToRetry));

    assertThat(anew.call(list("/queue", false)).children()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A request does not show whether its client has read the answer to its handshake",
      withExceptions = KnownBug.class)
  void norIfItSentARequestWhileItWaitedForThatAnswer() {
    Client old = steadyWaiter(15_000);
    old.cut();
    rig.runFor(ofSeconds(11));
    Client onNetty = old.sameSession(old.lastZxid);
    onNetty.connect(0);
    rig.runFor(ofSeconds(2));
    onNetty.send(exists("/", false));
    rig.runFor(ofSeconds(2));

    List<String> places = connect(15_000).call(list("/queue", false)).children();
    KnownBug.showsIn(() -> assertThat(places).isEmpty());
  }

  @Test
  void norBecauseAnotherOfItsThreadsTakesAPlace() {
    steadyWaiter(10_000).cut();
    rig.runFor(ofSeconds(7));
    Client anew = connect(10_000);
    anew.send(create(PLACE, EPHEMERAL | SEQUENTIAL));

    assertThat(anew.call(list("/queue", false)).children()).hasSize(1);
  }

  @Test
  void norOnceThatThreadHasListedTheQueue() {
    steadyWaiter(10_000).cut();
    rig.runFor(ofSeconds(7));
    Client anew = connect(10_000);
    anew.must(create(PLACE, EPHEMERAL | SEQUENTIAL));
    assertListsAtOnce(anew, 2);

    assertThat(anew.call(list("/queue", false)).children()).hasSize(1);
  }

  @Test
  void norBeforeThatAfterAnOutage() {
    steadyWaiter(10_000).cut();
    outage(12);
    Client anew = connect(10_000);
    anew.must(create(PLACE, EPHEMERAL | SEQUENTIAL));

    assertThat(anew.call(list("/queue", false)).children()).hasSize(1);
  }

  @Test
  void theWaitOutlastsFurtherOutages() {
    waiter(40_000).cut();
    outage(45);
    Client anew = connect(40_000);
    int listing = anew.send(list("/queue", false));
    outage(8);
    outage(8);
    outage(8);
    rig.runFor(ofSeconds(20));

    assertThat(anew.reply(listing).children()).isEmpty();
  }

  /** A new server dates a heartbeat to within seconds only while that is under 16 s old. */
  @ParameterizedTest
  @CsvSource({"30, 1, false", "30, 12, false", "30, 24, false", "30, 29, false", "15, 12, true"})
  void aRestartedProcessDoesNotWaitForItsOldNode(int timeout, int seconds, boolean isServerNew) {
    Client killed = steadyWaiter(timeout * 1000);
    killed.must(exists("/", false));
    killed.cut();
    rig.runFor(ofSeconds(seconds - 1));
    int server = isServerNew ? rig.startServer() : 1;
    rig.runFor(ofSeconds(1));
    Client restarted = new Client(rig, timeout * 1000);
    restarted.connect(server);
    restarted.must(create(PLACE, EPHEMERAL | SEQUENTIAL));

    assertListsAtOnce(restarted, 2);
  }

  @Test
  void norDoesAClientWithAnotherTimeoutOrOneThatCameEarlyInTheSilence() {
    Client killed = steadyWaiter(30_000);
    killed.must(exists("/", false));
    killed.cut();
    rig.runFor(ofSeconds(10));
    Client early = connect(30_000);
    rig.runFor(ofSeconds(19));

    assertListsAtOnce(connect(20_000), 1);
    assertListsAtOnce(early, 1);
  }

  @ParameterizedTest
  @CsvSource({"10000, 1500", "30000, 6000"})
  void nobodyWaitsForAnOwnerWhoseConnectionsEndBeforeItsPings(int timeoutMillis, int apartMillis) {
    Client holder = waiter(timeoutMillis);
    for (int i = 0; i < 20; i++) {
      holder.cut();
      assertThat(holder.connect(i % 2)).isTrue();
      rig.runFor(ofMillis(apartMillis));

      assertListsAtOnce(connect(timeoutMillis), 1);
    }
  }

  @Test
  void theWaitForOneThatNeverReadsAnAnswerHasAnEnd() {
    Client deaf = waiter(10_000);
    deaf.cut();
    for (int i = 0; i < 100; i++) {
      rig.clientLoop.schedule(ofSeconds(2L * i), () -> deaf.sameSession(1).beginToConnect(0));
    }
    rig.runFor(ofSeconds(15));
    Client other = connect(10_000);
    int listing = other.send(list("/queue", false));
    rig.runFor(ofSeconds(15));
    assertThat(other.hasReply(listing)).isFalse();
    rig.runFor(ofSeconds(6));

    assertThat(other.hasReply(listing)).isTrue();
    assertListsAtOnce(other, 1);
  }

  private Client connect(int timeoutMillis) {
    Client client = new Client(rig, timeoutMillis);
    client.connect(1);
    return client;
  }

  /** The servers' start is long past. */
  private Client steadyWaiter(int timeoutMillis) {
    Client waiter = waiter(timeoutMillis);
    rig.runFor(ofMillis(timeoutMillis).plusSeconds(10));
    return waiter;
  }

  private void assertListsAtOnce(Client client, int places) {
    Duration asked = rig.now();
    assertThat(client.call(list("/queue", false)).children()).hasSize(places);
    assertThat(rig.now().minus(asked)).isLessThan(ofMillis(100));
  }

  private Client waiter(int timeoutMillis) {
    Client waiter = new Client(rig, timeoutMillis);
    waiter.connect(0);
    waiter.outcomes(create("/queue", PERSISTENT));
    waiter.must(create(PLACE, EPHEMERAL | SEQUENTIAL));
    rig.runFor(ofSeconds(5));
    return waiter;
  }

  private void outage(int seconds) {
    rig.server(0).setCut(true);
    rig.server(1).setCut(true);
    rig.runFor(ofSeconds(seconds));
    rig.server(0).setCut(false);
    rig.server(1).setCut(false);
    rig.runFor(ofSeconds(2));
  }

  private void killServers() {
    rig.server(0).kill();
    rig.server(1).kill();
  }
}
