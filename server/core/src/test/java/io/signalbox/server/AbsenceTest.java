package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.ModelStore;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.schema.ExpiryIndex;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a server finds waiting after it has been away is neither a sign of life nor a request to
 * carry out.
 */
class AbsenceTest {
  private static final Duration TIMEOUT = ofSeconds(30);

  private final Rig rig = new Rig(3);
  private final Client owner = new Client(rig, (int) TIMEOUT.toMillis());
  private final Client observer = rig.connect(1);

  enum Absence {
    PAUSE(rig -> rig.server(0).pause(), rig -> rig.server(0).resume()),
    HUNG_LOOP(rig -> rig.server(0).process().pause(), rig -> rig.server(0).process().resume()),
    CUT_FROM_THE_STORE(rig -> rig.server(0).setCut(true), rig -> rig.server(0).setCut(false)),
    CUT_FROM_ALL(
        rig -> {
          rig.server(0).setCut(true);
          rig.network.isolate("server-0");
        },
        rig -> {
          rig.server(0).setCut(false);
          rig.runFor(ofMillis(700));
          rig.network.healAll();
        });

    private final Consumer<Rig> begin;
    private final Consumer<Rig> end;

    Absence(Consumer<Rig> begin, Consumer<Rig> end) {
      this.begin = begin;
      this.end = end;
    }
  }

  @BeforeEach
  void takeALock() {
    owner.connect(0);
    owner.must(create("/lock", EPHEMERAL), create("/route", PERSISTENT));
    observer.must(exists("/lock", true));
    rig.runFor(ofSeconds(2));
  }

  /** A stock client moves after 2T/3 of silence, and sleeps up to a second before it does. */
  @Test
  void aServerThatStallsTwiceLeavesItsClientTimeToMove() {
    Client client = new Client(rig, 6000);
    client.connect(0);
    client.pinging = false;
    rig.runFor(ofSeconds(2));
    String slice = "x" + Math.floorMod(client.session, ExpiryIndex.SLICES) + "\\x00";
    ModelStore.Hold heartbeat =
        rig.store.holdNext(
            txn ->
                txn.mutations().stream()
                    .anyMatch(it -> it.leastKey().toString().startsWith(slice)));
    client.ping();
    rig.await(heartbeat::hasCaught);
    rig.server(0).process().pause();
    heartbeat.release();
    rig.runFor(ofMillis(3300));
    rig.server(0).process().resume();
    rig.runFor(ofMillis(20));
    rig.server(0).process().pause();

    rig.simulation.runUntil(
        () -> rig.now().minus(client.lastHeard).toSeconds() >= 4 + 1, ofSeconds(5));
    client.cut();

    assertThat(client.connect(1)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aDeadClientsLastRequestIsNotTakenForNew(Absence absence) {
    dieDuring(absence, ofSeconds(26));
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 1900, 2200, 2600, 3000, 3400, 4000, 4800})
  void norAfterAShortPause(int millis) {
    dieDuring(Absence.PAUSE, ofMillis(millis));
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 1900, 2200, 2600, 3000, 3400, 4000, 4800})
  void norAfterAShortCut(int millis) {
    dieDuring(Absence.CUT_FROM_THE_STORE, ofMillis(millis));
  }

  @Test
  void aHeartbeatThatWasOnItsWayWhenTheServerWasCutOffDoesNotLandAfterwards() {
    ModelStore.Hold heartbeat = rig.store.holdNext(Rig.heartbeatOf(owner));
    owner.pinging = false;
    owner.send(get("/", false));
    rig.await(heartbeat::hasCaught);
    rig.server(0).setCut(true);
    rig.runFor(ofMillis(4500));
    heartbeat.release();

    assertLockGoesInTime();
  }

  @Test
  void aHeartbeatThatIsHeldUpWhileItsServerGoesOnCountsFromWhenItWasSent() {
    ModelStore.Hold heartbeat = rig.store.holdNext(Rig.heartbeatOf(owner));
    owner.pinging = false;
    owner.send(get("/", false));
    rig.await(heartbeat::hasCaught);
    rig.runFor(ofMillis(4500));
    heartbeat.release();

    assertLockGoesInTime();
    assertThat(rig.now().minus(owner.lastSent)).isGreaterThan(TIMEOUT);
  }

  @Test
  void evenIfThatServerThenDies() {
    ModelStore.Hold heartbeat = rig.store.holdNext(Rig.heartbeatOf(owner));
    owner.pinging = false;
    owner.send(get("/", false));
    rig.await(heartbeat::hasCaught);
    rig.runFor(ofMillis(4500));
    heartbeat.release();
    rig.runFor(ofMillis(100));
    rig.server(0).kill();

    assertLockGoesInTime();
  }

  /** The outcome depends on where the server is between two ticks. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30, 40, 50, 60, 70, 80, 90})
  void aShortPauseAndAShortCutDoNotAddUp(int phaseMillis) {
    owner.pinging = false;
    rig.runFor(ofMillis(phaseMillis));
    rig.server(0).pause();
    owner.send(get("/", false));
    rig.runFor(ofMillis(1800));
    rig.server(0).resume();
    rig.runFor(ofMillis(1));
    rig.server(0).setCut(true);
    rig.runFor(ofMillis(1850));
    rig.server(0).setCut(false);

    assertLockGoesInTime();
  }

  @ParameterizedTest
  @ValueSource(ints = {4500, 9000, 15_000})
  void aDeadClientsHandshakeThatIsHeldUpCountsFromItsArrival(int heldMillis) {
    owner.pinging = false;
    owner.cut();
    holdUpHandshake(owner, ofMillis(heldMillis));
    rig.runFor(ofMillis(heldMillis + 3000));
    rig.server(2).kill();

    assertLockGoesInTime();
    assertThat(rig.now().minus(owner.lastHeard))
        .isGreaterThan(TIMEOUT.multipliedBy(2).dividedBy(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {4500, 9000})
  void aHandshakeThatIsHeldUpDoesNotShortenTheLeaseOfTheConnectionBeforeIt(int heldMillis) {
    owner.pinging = false;
    holdUpHandshake(sameSession(owner.lastZxid), ofMillis(heldMillis));
    Duration lastAnswered = rig.now();
    while (owner.isConnected()) {
      int xid = owner.send(get("/", false));
      rig.runFor(ofMillis(200));
      lastAnswered = owner.hasReply(xid) ? owner.lastSent : lastAnswered;
    }

    rig.await(() -> !observer.events().isEmpty());
    assertThat(rig.now().minus(lastAnswered)).isGreaterThan(TIMEOUT);
  }

  /** As one with twenty addresses does on a slow store. */
  @Test
  void aClientThatGivesUpOnEveryHandshakeKeepsItsSession() {
    owner.cut();
    rig.store.setMaxDelay(ofMillis(200));
    for (int tries = 0; tries < 20; tries++) {
      owner.beginToConnect(tries % 3);
      rig.runFor(ofMillis(10));
      owner.cut();
      rig.runFor(ofSeconds(2));
    }

    assertThat(owner.connect(0)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aDeadClientsHandshakeIsNotTakenForNew(Absence absence) {
    owner.pinging = false;
    absence.begin.accept(rig);
    owner.beginToConnect(0);
    rig.runFor(ofSeconds(15));
    absence.end.accept(rig);

    assertLockGoesInTime();
  }

  @ParameterizedTest
  @EnumSource
  void aLiveClientKeepsItsSessionByComingBack(Absence absence) {
    owner.pinging = false;
    absence.begin.accept(rig);
    owner.send(get("/", false));
    rig.runFor(ofSeconds(10));
    absence.end.accept(rig);
    rig.await(() -> !owner.isConnected());
    rig.runFor(ofSeconds(2));

    assertThat(owner.connect(0)).isTrue();
    owner.must(get("/lock", false));
  }

  @ParameterizedTest
  @EnumSource
  void orBySpeakingAgain(Absence absence) {
    absence.begin.accept(rig);
    int xid = owner.send(get("/lock", false));
    rig.runFor(ofSeconds(3));
    absence.end.accept(rig);
    rig.runFor(ofSeconds(4));
    owner.ping();

    assertThat(owner.reply(xid).error()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void anOutageOfTheWholeStoreLeavesEveryFrameFresh() {
    rig.store.setOutage(true);
    int xid = owner.send(get("/lock", false));
    rig.runFor(ofSeconds(8));
    rig.store.setOutage(false);
    rig.runFor(ofSeconds(1));

    assertThat(owner.hasReply(xid)).isTrue();
  }

  @Test
  void soDoesAPauseOfAllTheServers() {
    for (int i = 0; i < 3; i++) {
      rig.server(i).pause();
    }
    int xid = owner.send(get("/lock", false));
    rig.runFor(ofSeconds(4));
    for (int i = 0; i < 3; i++) {
      rig.server(i).resume();
    }
    rig.runFor(ofSeconds(1));

    assertThat(owner.hasReply(xid)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aHandshakeThatWaitedDoesNotTakeTheSessionBack(Absence absence) {
    absence.begin.accept(rig);
    abandonAHandshakeAndWriteElsewhere(ofSeconds(5));
    absence.end.accept(rig);
    rig.runFor(ofSeconds(3));

    assertThat(owner.call(get("/route", false)).text()).isEqualTo("new");
  }

  @Test
  void norOneThatWaitedOnlyBrieflyForTheStore() {
    rig.server(0).setCut(true);
    abandonAHandshakeAndWriteElsewhere(ofMillis(600));
    rig.server(0).setCut(false);
    rig.runFor(ofSeconds(3));

    assertThat(owner.call(get("/route", false)).text()).isEqualTo("new");
  }

  /** The server cannot tell it from that of a client which lost every reply, so it takes effect. */
  @Test
  void aHandshakeThatWasHeldUpInTheNetworkCostsAConnectionButItsWriteIsDropped() {
    rig.network.cut("clients", "server-0");
    abandonAHandshakeAndWriteElsewhere(ofSeconds(5));
    rig.network.healAll();
    rig.runFor(ofSeconds(3));

    assertThat(observer.call(get("/route", false)).text()).isEqualTo("new");
    assertThat(owner.connect(2)).isTrue();
  }

  @Test
  void evenIfTheClientHasMovedAgainSinceItsLastWrite() {
    rig.network.cut("clients", "server-0");
    abandonAHandshakeAndWriteElsewhere(ofSeconds(5));
    owner.connect(1);
    rig.network.healAll();
    rig.runFor(ofSeconds(3));

    assertThat(observer.call(get("/route", false)).text()).isEqualTo("new");
  }

  @Test
  void aClientThatLostEveryReplyGetsItsEarlyWriteThroughAtTheSecondTry() {
    owner.connect(1);
    owner.stopReading();
    owner.send(set("/route", "unanswered"));
    rig.runFor(ofMillis(100));
    for (int tries = 0; tries < 2; tries++) {
      owner.beginToConnect(2);
      owner.send(set("/route", "again"));
      rig.runFor(ofMillis(100));
    }

    assertThat(owner.call(get("/route", false)).text()).isEqualTo("again");
  }

  /** One that has had no reply at all cannot be told by its zxid from a new process. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aHeldWriteDoesNotHappenAfterTheNewConnectionHasOnlyRead(
      boolean hasNoZxid, boolean isExportable) {
    int server = isExportable ? startExportableServer() : 2;
    owner.connect(server);
    Client abandoned = abandonAHandshake(0, hasNoZxid ? 0 : owner.lastZxid);
    abandoned.send(set("/route", "old"));
    owner.connect(server);
    owner.must(get("/route", false));
    rig.network.healAll();
    rig.runFor(TIMEOUT.minusSeconds(5));

    assertThat(observer.call(exists("/route", false)).stat().getVersion()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 5000})
  void norOneThatArrivesAfterItsHandshakeWasAnswered(int laterMillis) {
    Client abandoned = abandonAHandshake(0, owner.lastZxid);
    owner.connect(2);
    owner.must(set("/route", "new"));
    rig.network.healAll();
    rig.runFor(ofMillis(laterMillis));
    abandoned.send(set("/route", "old"));
    rig.runFor(ofSeconds(3));

    assertThat(observer.call(get("/route", false)).text()).isEqualTo("new");
  }

  @Test
  void norOneBehindTheSecondOfTwoHeldHandshakes() {
    Client reader = rig.connect(2);
    abandonAHandshake(0, owner.lastZxid).send(set("/route", "old"));
    abandonAHandshake(1, owner.lastZxid).send(set("/route", "old"));
    owner.connect(2);
    owner.must(set("/route", "new"));
    rig.network.heal("clients", "server-0");
    rig.runFor(ofMillis(300));
    rig.network.healAll();
    rig.runFor(ofSeconds(3));

    assertThat(reader.call(get("/route", false)).text()).isEqualTo("new");
  }

  @Test
  void aClientWithTheNewestPasswordWritesAtOnceThoughItHasSeenNoZxid() {
    owner.connect(1);
    Client heir = sameSession(0);
    heir.connect(2);

    heir.must(set("/route", "new"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anApplicationThatSavedTheFirstPasswordResumesAndWrites(boolean isCLibrary) {
    Client heir = sameSession(0);
    heir.pinging = !isCLibrary;
    heir.xids = isCLibrary ? 1_800_000_000 : 0;
    Client earlierHeir = sameSession(0);
    earlierHeir.xids = heir.xids + 100;
    earlierHeir.connect(1);
    earlierHeir.must(get("/lock", false));
    owner.connect(1);
    owner.connect(2);

    assertThat(heir.connect(0)).isTrue();
    heir.must(set("/route", "new"), get("/lock", false));
  }

  /** An abandoned handshake has the zxid of the one that replaced it, and none had this one's. */
  @Test
  void theFirstProcessToTakeOverWithASavedPasswordNeedsNoPingToWrite() {
    Client heir = sameSession(0);
    owner.connect(1);
    owner.connect(2);

    assertThat(heir.connect(0)).isTrue();
    heir.must(set("/route", "new"));
  }

  @Test
  void butItsOwnAbandonedHandshakeIsSuspectThoughTheWriteComesAfterTheAnswer() {
    Client heir = sameSession(0);
    owner.connect(1);
    Client abandoned = sameSession(0);
    abandoned.password = heir.password;
    // Its first xid went to the write that it gave up on.
    heir.xids = 1;
    heir.connect(2);
    heir.must(set("/route", "new"));
    heir.connect(1);

    abandoned.connect(0);
    abandoned.send(set("/route", "old"));
    rig.runFor(ofSeconds(3));

    assertThat(observer.call(get("/route", false)).text()).isEqualTo("new");
  }

  /** Its password never changes, so only a zxid can show that its next handshake is new. */
  @Test
  void aSuspectThatIsTooBusyToPingGetsThroughAtItsNextTry() {
    int server = startExportableServer();
    owner.pinging = false;
    owner.connect(server);
    owner.connect(server);
    int held = owner.send(set("/route", "held"));
    rig.runFor(ofSeconds(2));
    owner.send(set("/route", "held"));
    assertThat(owner.reply(held).error()).isEqualTo(ErrorCode.CONNECTION_LOSS);
    rig.await(() -> !owner.isConnected());

    owner.connect(server);
    assertThat(owner.call(set("/route", "new")).stat().getVersion()).isEqualTo(1);
  }

  @Test
  void aPasswordWithAnyByteChangedIsWrong() {
    for (int at = 0; at < owner.password.length; at++) {
      Client thief = sameSession(0);
      thief.password[at]++;
      assertThat(thief.connect(0)).isFalse();
    }
  }

  /** Every attempt at it is lost for so long. */
  private void holdUpHandshake(Client client, Duration length) {
    Duration end = rig.now().plus(length);
    for (int attempt = 0; attempt < 20; attempt++) {
      rig.store.holdNext(Rig.writesFor(client).and(_ -> rig.now().compareTo(end) < 0));
    }
    client.beginToConnect(2);
  }

  private int startExportableServer() {
    int server = rig.startServer(MigrationTest.EXPORTABLE);
    rig.runFor(ofSeconds(1));
    return server;
  }

  private Client abandonAHandshake(int server, long lastZxid) {
    rig.network.cut("clients", "server-" + server);
    Client abandoned = sameSession(lastZxid);
    abandoned.beginToConnect(server);
    rig.runFor(ofSeconds(2));
    return abandoned;
  }

  private Client sameSession(long lastZxid) {
    Client copy = new Client(rig, (int) TIMEOUT.toMillis());
    copy.session = owner.session;
    copy.password = owner.password.clone();
    copy.lastZxid = lastZxid;
    copy.pinging = false;
    return copy;
  }

  /** As the Java client does on its Netty socket. The close of the first link is lost. */
  private void abandonAHandshakeAndWriteElsewhere(Duration patience) {
    owner.beginToConnect(0);
    owner.send(set("/route", "old"));
    rig.runFor(patience);
    owner.connect(2);
    owner.must(set("/route", "new"));
  }

  private void dieDuring(Absence absence, Duration length) {
    owner.pinging = false;
    absence.begin.accept(rig);
    owner.send(get("/", false));
    rig.runFor(length);
    absence.end.accept(rig);

    assertLockGoesInTime();
  }

  private void assertLockGoesInTime() {
    rig.await(() -> !observer.events().isEmpty());
    assertThat(rig.now().minus(owner.lastSent)).isLessThanOrEqualTo(TIMEOUT.plusSeconds(5));
  }
}
