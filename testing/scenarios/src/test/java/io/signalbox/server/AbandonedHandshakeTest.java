package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.addWatch;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.AbsenceTest.Absence;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A handshake that arrives after its client has given up on it, and one that only looks so. */
class AbandonedHandshakeTest {
  private static final Duration TIMEOUT = ofSeconds(30);

  private final Rig rig = new Rig(3);
  private final Client owner = new Client(rig, (int) TIMEOUT.toMillis());
  private final Client observer = rig.connect(1);

  @BeforeEach
  void takeALock() {
    owner.connect(0);
    owner.must(create("/lock", EPHEMERAL), create("/route", PERSISTENT));
    observer.must(exists("/lock", true));
    rig.runFor(ofSeconds(2));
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

  /** No later session of that client can fence it, so it must not have begun to write. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteBehindAnAbandonedHandshakeForANewSessionNeverLands(boolean readsFirst) {
    rig.network.cut("clients", "server-2");
    abandonANewSession(readsFirst).hangUp();

    assertThatItsWriteNeverLands();
  }

  /** As through a proxy that dials late, and keeps the client's close back. */
  @Test
  @ExpectedToFail(
      value = "It looks just like a live client that writes before it is connected",
      withExceptions = KnownBug.class)
  void evenIfItsCloseIsHeldUpForLonger() {
    rig.network.cut("clients", "server-2");
    abandonANewSession(false);

    assertThatItsWriteNeverLands();
  }

  @Test
  @ExpectedToFail(
      value = "It looks just like a live client of a server that is slow to take it in",
      withExceptions = KnownBug.class)
  void norIfItsServerWasSlowToTakeItIn() {
    rig.network.delayNewLinks("server-2", ofSeconds(5));
    abandonANewSession(false);

    assertThatItsWriteNeverLands();
  }

  @Test
  @ExpectedToFail(
      value = "A server does not wait to learn that its answer was taken",
      withExceptions = KnownBug.class)
  void norDoesOneThatComesAfterAnAnswerWhichItsClientHasNotTaken() {
    Client abandoned = new Client(rig, (int) TIMEOUT.toMillis());
    abandoned.beginToConnect(2);
    abandoned.stopReading();
    rig.runFor(ofSeconds(2));
    rig.connect(1).must(set("/route", "new"));

    abandoned.send(set("/route", "old"));
    rig.runFor(TIMEOUT);

    String route = observer.call(get("/route", false)).text();
    KnownBug.showsIn(() -> assertThat(route).isEqualTo("new"));
  }

  private Client abandonANewSession(boolean readsFirst) {
    Client abandoned = new Client(rig, (int) TIMEOUT.toMillis());
    abandoned.pinging = false;
    abandoned.beginToConnect(2);
    if (readsFirst) {
      abandoned.send(get("/route", false));
    }
    abandoned.send(set("/route", "old"));
    rig.runFor(ofSeconds(2));
    return abandoned;
  }

  private void assertThatItsWriteNeverLands() {
    rig.connect(1).must(set("/route", "new"));

    rig.network.healAll();
    rig.runFor(TIMEOUT);

    String route = observer.call(get("/route", false)).text();
    KnownBug.showsIn(() -> assertThat(route).isEqualTo("new"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aNewClientThatWritesBehindItsHandshakeNeedsNoPing(int lateSeconds) {
    rig.network.delayNewLinks("server-2", ofSeconds(lateSeconds));
    Client eager = new Client(rig, (int) TIMEOUT.toMillis());
    eager.pinging = false;
    eager.beginToConnect(2);

    Duration sent = rig.now();
    eager.must(set("/route", "eager"));

    assertThat(rig.now().minus(sent)).isLessThan(ofSeconds(lateSeconds).plusMillis(200));
  }

  /** A proxy passes the handshake on and takes the answer, but holds the write and the close. */
  @Test
  @ExpectedToFail(
      value = "It looks just like any client's first write",
      withExceptions = KnownBug.class)
  void aWriteThatAProxyHasPartedFromItsHandshakeNeverLands() {
    Client abandoned = new Client(rig, (int) TIMEOUT.toMillis());
    abandoned.pinging = false;
    abandoned.connect(2);
    rig.runFor(ofSeconds(5));
    rig.connect(1).must(set("/route", "new"));

    abandoned.send(set("/route", "old"));
    rig.runFor(TIMEOUT);

    String route = observer.call(get("/route", false)).text();
    KnownBug.showsIn(() -> assertThat(route).isEqualTo("new"));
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
    Client heir = owner.sameSession(0);
    heir.connect(2);

    heir.must(set("/route", "new"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anApplicationThatSavedTheFirstPasswordResumesAndWrites(boolean isCLibrary) {
    Client heir = owner.sameSession(0);
    heir.pinging = !isCLibrary;
    heir.xids = isCLibrary ? 1_800_000_000 : 0;
    Client earlierHeir = owner.sameSession(0);
    earlierHeir.xids = heir.xids + 100;
    earlierHeir.connect(1);
    earlierHeir.must(get("/lock", false));
    owner.connect(1);
    owner.connect(2);

    assertThat(heir.connect(0)).isTrue();
    if (isCLibrary) {
      // It cannot ping while it waits, so it is refused once.
      assertThat(heir.call(set("/route", "held")).error()).isEqualTo(ErrorCode.CONNECTION_LOSS);
      assertThat(heir.connect(1)).isTrue();
    }
    assertThat(heir.call(set("/route", "new")).stat().getVersion()).isEqualTo(1);
    heir.must(get("/lock", false));
  }

  @Test
  void itsOwnAbandonedHandshakeIsSuspectThoughTheWriteComesAfterTheAnswer() {
    Client heir = owner.sameSession(0);
    owner.connect(1);
    Client abandoned = owner.sameSession(0);
    abandoned.password = heir.password;
    // Its first xid went to the write that it gave up on.
    heir.xids = 1;
    heir.connect(2);
    heir.ping();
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
  void withAFixedPasswordALateWriteIsDroppedToo() {
    int server = startExportableServer();
    owner.connect(server);
    Client abandoned = abandonAHandshake(0, owner.lastZxid);
    owner.connect(server);
    rig.network.healAll();
    rig.runFor(ofSeconds(1));
    abandoned.send(set("/route", "old"));
    rig.runFor(TIMEOUT.minusSeconds(5));

    assertThat(observer.call(exists("/route", false)).stat().getVersion()).isZero();
  }

  /** Frame for frame, it is that late write. */
  @Test
  void soAClientThatWasIdleThroughTwoReconnectsWritesOnlyAfterItsPing() {
    int server = startExportableServer();
    owner.connect(server);
    Client idle = owner.sameSession(owner.lastZxid);
    idle.connect(server);
    int write = idle.send(set("/route", "new"));
    rig.runFor(TIMEOUT.dividedBy(3));
    assertThat(observer.call(get("/route", false)).text()).isEmpty();

    idle.ping();

    assertThat(idle.reply(write).error()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void aPasswordWithAnyByteChangedIsWrong() {
    for (int at = 0; at < owner.password.length; at++) {
      Client thief = owner.sameSession(0);
      thief.password[at]++;
      assertThat(thief.connect(0)).isFalse();
    }
  }

  /** The log no longer reaches back to that list, but its client has moved on since. */
  @ParameterizedTest
  @ValueSource(ints = {2, 28})
  void anOldListOfWatchesCostsALiveClientNoSession(int secondsToComeBack) {
    Client abandoned = fallBehind();
    abandoned.connect(0);
    abandoned.send(abandoned.setPersistentWatches(List.of("/route"), List.of()));
    for (int second = 0; second < secondsToComeBack; second++) {
      abandoned.send(exists("/", false));
      rig.runFor(ofSeconds(1));
    }

    assertThat(owner.connect(1)).isTrue();
    rig.runFor(TIMEOUT.plusSeconds(10));
    assertThat(observer.events()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butASuspectThatReallyIsSoFarBehindIsGivenUp(boolean isTooBusyToPing) {
    Client behind = fallBehind();
    behind.pinging = !isTooBusyToPing;
    behind.connect(0);
    behind.send(behind.setPersistentWatches(List.of("/route"), List.of()));
    for (int second = 0; second < TIMEOUT.toSeconds() + 5 && behind.isConnected(); second++) {
      if (rig.now().minus(behind.lastHeard).compareTo(ofSeconds(20)) >= 0) {
        assertThat(isTooBusyToPing).as("it has heard nothing, and tries another server").isTrue();
        behind.connect(2);
        behind.send(behind.setPersistentWatches(List.of("/route"), List.of()));
      }
      behind.send(exists("/", false));
      rig.runFor(ofSeconds(1));
    }

    assertThat(behind.isConnected()).isFalse();
    behind.beginToConnect(1);
    rig.await(() -> observer.events().contains("DELETED /lock"));
  }

  /** It never shows which connection is its newest. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsASilentCClientWithNoLock(boolean reads) {
    owner.must(Client.delete("/lock"));
    Client behind = fallBehind();
    behind.pinging = false;
    behind.xids = 1_800_000_000;
    behind.connect(0);
    behind.send(behind.setPersistentWatches(List.of("/route"), List.of()));
    behind.send(exists("/", false));
    if (!reads) {
      behind.stopReading();
    }
    rig.runFor(TIMEOUT.dividedBy(2));
    behind.resumeReading();
    rig.runFor(ofSeconds(1));

    assertThat(behind.isConnected()).isFalse();
  }

  /** Each call of Node.js puts its ping off, and nothing else wakes its connection. */
  @Test
  void aSuspectThatNeverPingsWaitsForHalfItsTimeoutAtMost() {
    Client node = owner.sameSession(owner.lastZxid);
    node.likeGo = true;
    owner.connect(1);
    node.connect(2);
    int held = node.send(set("/route", "new"));
    for (int call = 0; call < 2; call++) {
      rig.runFor(TIMEOUT.dividedBy(4).minusMillis(100));
      node.send(exists("/", false));
    }
    rig.runFor(ofMillis(400));

    assertThat(node.hasReply(held)).isTrue();
  }

  /** It has no name for the error of a refusal, and pings however busy it is. */
  @Test
  void aBusyGoClientThatMissedAnAnswerGetsItsWriteThrough() {
    Client go = owner.sameSession(owner.lastZxid);
    go.likeGo = true;
    go.pinging = true;
    owner.connect(1);
    go.connect(2);
    int held = go.send(set("/route", "new"));
    for (int second = 0; second < 5; second++) {
      rig.runFor(ofSeconds(1));
      go.send(exists("/", false));
    }

    assertThat(go.reply(held).error()).isEqualTo(ErrorCode.OK);
  }

  /** Returns what the owner knew before events that are no longer kept. */
  private Client fallBehind() {
    owner.must(addWatch("/route", false));
    Client behind = owner.sameSession(owner.lastZxid);
    owner.connect(2);
    owner.must(owner.setPersistentWatches(List.of("/route"), List.of()), set("/route", "v"));
    rig.runFor(ofSeconds(500));
    return behind;
  }

  private int startExportableServer() {
    int server = rig.startServer(MigrationTest.EXPORTABLE);
    rig.runFor(ofSeconds(1));
    return server;
  }

  private Client abandonAHandshake(int server, long lastZxid) {
    rig.network.cut("clients", "server-" + server);
    Client abandoned = owner.sameSession(lastZxid);
    abandoned.beginToConnect(server);
    rig.runFor(ofSeconds(2));
    return abandoned;
  }

  /** As through a proxy that holds it while the servers behind that are changed. */
  @Test
  @ExpectedToFail(
      value = "ZooKeeper's files do not say which connection had a session last",
      withExceptions = KnownBug.class)
  void aWriteBehindAHandshakeFromBeforeAnImportNeverLands() {
    Rig imported = new Rig(2, 1);
    Client abandoned = new Client(imported, (int) TIMEOUT.toMillis());
    abandoned.session = owner.session;
    abandoned.password = owner.password.clone();
    abandoned.lastZxid = owner.lastZxid;
    owner.connect(2);
    owner.must(set("/route", "new"));
    new Copy(rig).finish().load(imported).join();
    imported.runFor(ofSeconds(3));

    abandoned.beginToConnect(0);
    abandoned.send(set("/route", "old"));
    imported.runFor(ofSeconds(3));

    String route = imported.connect(0).call(get("/route", false)).text();
    KnownBug.showsIn(() -> assertThat(route).isEqualTo("new"));
  }

  /** As the Java client does on its Netty socket. The close of the first link is lost. */
  private void abandonAHandshakeAndWriteElsewhere(Duration patience) {
    owner.beginToConnect(0);
    owner.send(set("/route", "old"));
    rig.runFor(patience);
    owner.connect(2);
    owner.must(set("/route", "new"));
  }
}
