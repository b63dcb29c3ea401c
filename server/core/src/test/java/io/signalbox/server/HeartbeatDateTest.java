package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.ModelStore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A heartbeat counts from when it was sent, but its date never undoes a newer sign of life. */
class HeartbeatDateTest {
  private final Rig rig = new Rig(3);
  private final Client observer = rig.connect(1);

  /** Two handshakes that are decided at one version get the same epoch. Only one can commit. */
  @Test
  void aHandshakeOfUnknownOutcomeDoesNotCutShortTheConnectionThatWonInstead() {
    Duration timeout = ofSeconds(30);
    Client owner = lockHolder(timeout);
    owner.cut();
    List<Client> rivals = List.of(owner, sameSession(owner, timeout));
    ModelStore.Hold lost = rig.store.holdNext(Rig.writesFor(owner));
    rivals.get(0).beginToConnect(0);
    rivals.get(1).beginToConnect(2);
    rig.await(() -> rivals.stream().anyMatch(Client::wasAnswered));
    Client winner = rivals.stream().filter(Client::wasAnswered).findAny().orElseThrow();
    rivals.stream().filter(it -> it != winner).forEach(Client::cut);
    rig.runFor(ofMillis(10));
    lost.answerUnknown();
    rig.runFor(ofSeconds(12));
    winner.pinging = false;
    winner.must(get("/lock", false));

    assertLockLastsItsTimeout(winner, timeout);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1000})
  void aHeartbeatOfUnknownOutcomeDoesNotReplaceTheNextOneWithItsOlderDate(int laterMillis) {
    Duration timeout = ofSeconds(30);
    Client owner = lockHolder(timeout);
    ModelStore.Hold heartbeat = holdLastHeartbeat(owner);
    rig.runFor(ofMillis(3500));
    heartbeat.answerUnknown();
    owner.must(get("/lock", false));
    rig.runFor(ofMillis(laterMillis));
    heartbeat.release();

    assertLockLastsItsTimeout(owner, timeout);
  }

  @Test
  void norDoesThatOfAnEarlierConnection() {
    Duration timeout = ofSeconds(30);
    Client owner = lockHolder(timeout);
    ModelStore.Hold heartbeat = holdLastHeartbeat(owner);
    rig.runFor(ofMillis(3500));
    owner.connect(2);
    rig.runFor(ofMillis(100));
    heartbeat.release();

    assertLockLastsItsTimeout(owner, timeout);
  }

  @Test
  void aLateHeartbeatOfUnknownOutcomeCountsFromWhenItWasSent() {
    Duration timeout = ofSeconds(30);
    Client owner = lockHolder(timeout);
    ModelStore.Hold heartbeat = holdLastHeartbeat(owner);
    owner.cut();
    rig.runFor(ofMillis(100));
    heartbeat.answerUnknown();
    rig.runFor(ofMillis(4400));
    heartbeat.release();

    assertLockLastsItsTimeout(owner, timeout);
  }

  @Test
  void soDoesOneThatLandsAfterItsClientHasMovedAndDied() {
    Duration timeout = ofSeconds(30);
    Client owner = lockHolder(timeout);
    ModelStore.Hold heartbeat = holdLastHeartbeat(owner);
    owner.connect(2);
    rig.runFor(ofMillis(4500));
    heartbeat.release();

    assertLockLastsItsTimeout(owner, timeout);
  }

  /** As a client with twenty addresses does on a slow store. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateHeartbeatDoesNotUndoTheHandshakesThatItsClientGaveUpOnSince(boolean isUnknown) {
    Client owner = lockHolder(ofSeconds(4));
    ModelStore.Hold heartbeat = holdLastHeartbeat(owner);
    rig.runFor(ofMillis(1000));
    owner.cut();
    if (isUnknown) {
      heartbeat.answerUnknown();
    }
    heartbeat.release();
    rig.store.setMaxDelay(ofMillis(100));
    for (int tries = 0; tries < 5; tries++) {
      owner.beginToConnect(1);
      rig.runFor(ofMillis(10));
      owner.cut();
      rig.runFor(ofSeconds(3));
    }

    assertThat(observer.events()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {4000, 6000, 30_000})
  void aClientThatDiesAfterItsHandshakeOnSlowDisksLosesItsLockInTime(int timeoutMillis) {
    Duration timeout = ofMillis(timeoutMillis);
    Client owner = lockHolder(timeout);
    rig.store.setSyncTime(ofMillis(600));
    rig.runFor(ofSeconds(5));
    owner.pinging = false;
    owner.cut();
    assertThat(owner.connect(2)).isTrue();

    assertLockLastsItsTimeout(owner, timeout);
    assertThat(rig.now().minus(owner.lastHeard))
        .isGreaterThan(timeout.multipliedBy(2).dividedBy(3));
  }

  @Test
  void evenIfACommitTakesOverASecondAndAHalf() {
    Duration timeout = ofSeconds(4);
    Client owner = lockHolder(timeout);
    rig.store.setSyncTime(ofMillis(900));
    rig.runFor(ofSeconds(5));
    owner.pinging = false;
    owner.cut();
    owner.connect(2);

    assertLockLastsItsTimeout(owner, timeout);
  }

  private void assertLockLastsItsTimeout(Client owner, Duration timeout) {
    rig.await(() -> !observer.events().isEmpty());
    assertThat(rig.now().minus(owner.lastSent)).isBetween(timeout, timeout.plusSeconds(5));
  }

  private Client lockHolder(Duration timeout) {
    Client owner = new Client(rig, (int) timeout.toMillis());
    owner.connect(0);
    owner.must(create("/lock", EPHEMERAL));
    observer.must(exists("/lock", true));
    rig.runFor(ofMillis(1200));
    return owner;
  }

  private ModelStore.Hold holdLastHeartbeat(Client owner) {
    ModelStore.Hold heartbeat = rig.store.holdNext(Rig.heartbeatOf(owner));
    owner.pinging = false;
    owner.send(get("/", false));
    rig.await(heartbeat::hasCaught);
    return heartbeat;
  }

  private Client sameSession(Client owner, Duration timeout) {
    Client copy = new Client(rig, (int) timeout.toMillis());
    copy.session = owner.session;
    copy.password = owner.password;
    copy.lastZxid = owner.lastZxid;
    return copy;
  }
}
