package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.runtime.Link;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A handshake that waits to be read, on a server that is running, counts from its arrival. */
class SocketFloodTest {
  private static final Duration TIMEOUT = ofSeconds(10);
  private static final int FLOODED = 2;

  private final Rig rig = new Rig(1, 3);
  private final Client owner = new Client(rig, (int) TIMEOUT.toMillis());
  private final Client observer = rig.connect(1);

  @BeforeEach
  void takeALockAndLoseTheConnection() {
    owner.connect(0);
    owner.must(create("/lock", EPHEMERAL));
    observer.must(exists("/lock", true));
    rig.runFor(ofSeconds(2));
    owner.pinging = false;
    owner.must(get("/lock", false));
    owner.cut();
  }

  static Stream<Arguments> waits() {
    return IntStream.rangeClosed(1, 3)
        .boxed()
        .flatMap(step -> Stream.of(arguments(step * 1600, true), arguments(step * 1600, false)));
  }

  @ParameterizedTest
  @MethodSource("waits")
  void aClientThatDiesMeanwhileLosesItsLockInTime(int waitMillis, boolean hangsUp) {
    flood(ofMillis(waitMillis));
    owner.beginToConnect(FLOODED);
    rig.runFor(ofMillis(10));
    owner.send(get("/lock", false));
    rig.runFor(ofMillis(10));
    if (hangsUp) {
      owner.hangUp();
    }

    rig.await(() -> !observer.events().isEmpty());
    KnownBug.showsIn(
        () ->
            assertThat(rig.now().minus(owner.lastSent))
                .isLessThanOrEqualTo(TIMEOUT.plusSeconds(5)));
  }

  /** Else a live client's next handshake would not have been read when its session is due. */
  @Test
  void ifItsHandshakeWaitsForLongerTheDeadlineRunsFromWhenThatIsRead() {
    flood(ofMillis(9600));
    owner.beginToConnect(FLOODED);
    rig.runFor(ofMillis(20));
    owner.hangUp();

    rig.await(() -> !observer.events().isEmpty());
    assertThat(rig.now().minus(owner.lastSent)).isBetween(TIMEOUT, TIMEOUT.plusMillis(9600 + 1500));
  }

  @Test
  @ExpectedToFail(
      value = "The deadline runs from when the handshake is read",
      withExceptions = KnownBug.class)
  void evenIfItsHandshakeWaitsForMostOfItsTimeout() {
    aClientThatDiesMeanwhileLosesItsLockInTime(9600, true);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 2500, 4000, 7000, 9600})
  void aPatientClientIsAnsweredAndHasTwoThirdsOfItsTimeoutLeft(int waitMillis) {
    flood(ofMillis(waitMillis));
    Duration sent = rig.now();
    assertThat(owner.connect(FLOODED)).isTrue();
    Duration answered = rig.now();

    rig.await(() -> !observer.events().isEmpty());
    assertThat(rig.now().minus(sent)).isGreaterThan(TIMEOUT);
    assertThat(rig.now().minus(answered)).isGreaterThan(TIMEOUT.multipliedBy(2).dividedBy(3));
  }

  @Test
  void aClientThatGivesUpOnEveryHandshakeBeforeItIsReadKeepsItsSession() {
    flood(ofSeconds(3));
    for (int tries = 0; tries < 30; tries++) {
      owner.beginToConnect(FLOODED);
      rig.runFor(ofSeconds(1));
      owner.hangUp();
    }

    assertThat(owner.connect(0)).isTrue();
  }

  @Test
  void aClientForWhichNoServerHasRoomKeepsItsSessionByTakingTurns() {
    rig.network.setPlace("server-" + FLOODED, Link.Place.BORROWED);
    for (int turn = 0; turn < 10; turn++) {
      assertThat(owner.connect(FLOODED)).isTrue();
      owner.must(get("/lock", false));
      rig.runFor(ofMillis(400));
      assertThat(owner.isConnected()).isFalse();
      rig.runFor(ofSeconds(3));
    }

    assertThat(observer.events()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"SCARCE", "BORROWED"})
  void aScarcePlaceGoesToAResumptionAndToNoNewSession(Link.Place place) {
    rig.network.setPlace("server-" + FLOODED, place);
    Client newcomer = new Client(rig, (int) TIMEOUT.toMillis());

    newcomer.beginToConnect(FLOODED);
    rig.runFor(ofSeconds(1));

    assertThat(newcomer.wasAnswered() || newcomer.isConnected()).isFalse();
    assertThat(owner.connect(FLOODED)).isTrue();
  }

  /** The Java client pauses for up to 3 s before it tries an address again. */
  @ParameterizedTest
  @CsvSource({
    "4000, 2, 4500, 0",
    "4000, 3, 4500, 0",
    "6000, 2, 5000, 0",
    "10000, 2, 8000, 0",
    "4000, 2, 7000, 0",
    "4000, 2, 4500, 3",
    "4000, 3, 4500, 3",
    "6000, 2, 5000, 3",
    "10000, 2, 8000, 3",
    "4000, 2, 7000, 3",
    "10000, 2, 14000, 3"
  })
  void soDoesOneWhoseHandshakesWaitForAboutItsTimeout(
      int timeoutMillis, int addresses, int waitMillis, int pauseSeconds) {
    Client holder = new Client(rig, timeoutMillis);
    holder.connect(0);
    holder.must(create("/held", EPHEMERAL));
    holder.pinging = false;
    holder.cut();
    Duration lastTry = rig.now();
    for (int tries = 0; tries < 30; tries++) {
      flood(ofMillis(Math.min(waitMillis, 2000 + 500 * tries)));
      lastTry = rig.now();
      holder.beginToConnect(FLOODED);
      rig.runFor(ofMillis(timeoutMillis / addresses));
      holder.hangUp();
      rig.runFor(ofSeconds(pauseSeconds));
    }
    observer.must(exists("/held", true));

    rig.await(() -> observer.events().contains("DELETED /held"));
    assertThat(rig.now().minus(lastTry)).isLessThan(ofMillis(waitMillis + timeoutMillis + 2500));
  }

  @Test
  @ExpectedToFail(
      value = "No server has heard of it when its session is due",
      withExceptions = KnownBug.class)
  void andOneWhoseFirstHandshakeWaitsForLongerThanThat() {
    flood(TIMEOUT.plusSeconds(3));

    owner.beginToConnect(FLOODED);
    rig.runFor(TIMEOUT.plusSeconds(4));

    KnownBug.showsIn(() -> observer.must(exists("/lock", false)));
  }

  /** What the server's socket has no room for stays in the client's, until the first is read. */
  @Test
  void whatADeadClientSentBehindItsHandshakeCountsFromWhenItArrives() {
    flood(ofSeconds(4));
    owner.beginToConnect(FLOODED);
    rig.runFor(ofSeconds(4));
    owner.send(get("/lock", false));

    rig.await(() -> !observer.events().isEmpty());
    assertThat(rig.now().minus(owner.lastSent)).isBetween(TIMEOUT, TIMEOUT.plusSeconds(2));
  }

  @Test
  @ExpectedToFail(
      value = "That rest looks just like the next request of a live client",
      withExceptions = KnownBug.class)
  void aDeadClientThatSentMuchBehindItsHandshakeLosesItsLockInTime() {
    flood(ofSeconds(4));
    Duration died = rig.now();
    owner.beginToConnect(FLOODED);
    rig.runFor(ofSeconds(4));
    owner.send(get("/lock", false));

    rig.await(() -> !observer.events().isEmpty());
    KnownBug.showsIn(
        () -> assertThat(rig.now().minus(died)).isLessThanOrEqualTo(TIMEOUT.plusSeconds(5)));
  }

  @Test
  void aHandshakeThatIsReadLateShortensNoLaterLease() {
    Client holder = new Client(rig, (int) TIMEOUT.toMillis());
    holder.connect(0);
    holder.must(create("/held", EPHEMERAL));
    holder.pinging = false;
    flood(ofSeconds(6));
    Client copy = new Client(rig, (int) TIMEOUT.toMillis());
    copy.session = holder.session;
    copy.password = holder.password.clone();
    copy.beginToConnect(FLOODED);
    rig.runFor(ofSeconds(1));
    copy.hangUp();
    rig.runFor(ofSeconds(4));
    holder.must(get("/held", false));

    rig.runFor(TIMEOUT);
    observer.must(get("/held", false));
  }

  @Test
  void aClientWhosePingHasYetToBeReadIsNotHungUpOn() {
    Client waiter = new Client(rig, (int) TIMEOUT.toMillis());
    waiter.host = "waiter";
    waiter.connect(0);
    Link atServer =
        rig.network.linksOf("server-0").stream()
            .filter(link -> link.peer().host().equals(waiter.host))
            .findFirst()
            .orElseThrow();
    int xid = beginSlowCall(waiter);
    atServer.setReading(false);

    rig.runFor(ofSeconds(6));
    atServer.setReading(true);
    rig.store.setPartialOutage(_ -> false, _ -> false);

    assertThat(waiter.reply(xid).error()).isEqualTo(ErrorCode.OK);
  }

  /** It looks dead, and an answer would let it trust its locks for too long. */
  @Test
  void aClientThatDoesNotPingDuringOneSlowCallLosesItsConnectionButNotItsSession() {
    Client waiter = new Client(rig, (int) TIMEOUT.toMillis());
    waiter.pinging = false;
    waiter.connect(0);
    int xid = beginSlowCall(waiter);

    rig.await(() -> !waiter.isConnected());
    assertThat(rig.now().minus(waiter.lastSent))
        .isBetween(TIMEOUT.dividedBy(3), TIMEOUT.dividedBy(3).plusSeconds(2));
    assertThat(waiter.hasReply(xid)).isFalse();
    rig.store.setPartialOutage(_ -> false, _ -> false);

    assertThat(waiter.connect(0)).isTrue();
  }

  /** It has no lock that it could trust for too long. */
  @Test
  @ExpectedToFail(
      value = "Only replies keep a silent client's lease going",
      withExceptions = KnownBug.class)
  void ifItOwnsNothingItIsAnsweredWithinItsTimeout() {
    observer.pinging = false;
    int xid = beginSlowCall(observer);

    rig.runFor(TIMEOUT.minusSeconds(1));
    rig.store.setPartialOutage(_ -> false, _ -> false);

    KnownBug.showsIn(() -> assertThat(observer.reply(xid).error()).isEqualTo(ErrorCode.OK));
  }

  private int beginSlowCall(Client client) {
    client.must(create("/slow", PERSISTENT));
    rig.store.setPartialOutage(key -> key.toString().contains("slow"), _ -> false);
    int xid = client.send(get("/slow", false));
    rig.runFor(ofMillis(100));
    return xid;
  }

  private void flood(Duration wait) {
    rig.network.delayNewLinks("server-" + FLOODED, wait);
  }
}
