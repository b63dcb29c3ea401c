package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Transaction;
import io.signalbox.fakes.KnownBug;
import io.signalbox.fakes.ModelStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A heartbeat counts from when it was sent, but its date never undoes a newer sign of life. */
class HeartbeatDateTest {
  private Rig rig = new Rig(3);
  private Client observer = rig.connect(1);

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

  /** Its later attempts find it live. Dated like a resumption, its lease would be over by then. */
  @Test
  void aNewSessionIsAnsweredLongAfterAnAttemptOfUnknownOutcomeHasOpenedIt() {
    Rig alone = new Rig(1);
    Predicate<Transaction> opens =
        txn ->
            txn.mutations().stream()
                .anyMatch(it -> it.leastKey().toString().matches("s\\w{16}.x00o"));
    ModelStore.Hold first = alone.store.holdNext(opens);
    Client client = new Client(alone, 10_000);
    client.beginToConnect(0);
    alone.await(first::hasCaught);
    var later = Stream.generate(() -> alone.store.holdNext(opens)).limit(4).toList();

    first.answerUnknown();
    first.release();
    alone.await(() -> client.wasAnswered() || !client.isConnected());

    assertThat(later).allMatch(ModelStore.Hold::hasCaught);
    assertThat(client.wasAnswered()).as("the handshake was answered").isTrue();
    client.must(create("/new", EPHEMERAL));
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
  void norDoesOneThatTheNextHasOvertaken() {
    Duration timeout = ofSeconds(30);
    Client owner = lockHolder(timeout);
    ModelStore.Hold heartbeat = holdLastHeartbeat(owner);
    rig.runFor(ofMillis(1900));
    owner.must(get("/lock", false));
    assertThat(rig.now().minus(owner.lastSent)).isLessThan(ofMillis(90));
    long aborts = rig.store.counts().aborts();
    heartbeat.release();
    rig.runFor(ofMillis(5));

    assertThat(rig.store.counts().aborts()).isGreaterThan(aborts);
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

  /** Its handshake meets the heartbeat of its last ping, or does not. */
  @ParameterizedTest
  @ValueSource(ints = {0, 310, 620, 930, 1240, 1550, 1860, 2170})
  void wheneverInASyncItDies(int phaseMillis) {
    Duration timeout = ofSeconds(4);
    Client owner = lockHolder(timeout);
    rig.store.setSyncTime(ofMillis(650));
    rig.runFor(ofMillis(5000 + phaseMillis));
    owner.pinging = false;
    owner.cut();
    owner.connect(2);

    assertLockLastsItsTimeout(owner, timeout);
  }

  /** Those are the heartbeat's and the cleanup's, of up to a second each. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400})
  void aLockOutlastsItsTimeoutOnlyByTheSlackAndTwoCommits(int phaseMillis) {
    Duration timeout = ofMillis(12_200);
    Client owner = lockHolder(timeout);
    rig.store.setSyncTime(ofMillis(500));
    rig.runFor(ofMillis(5000 + phaseMillis));
    owner.pinging = false;
    owner.ping();

    rig.await(() -> !observer.events().isEmpty());
    assertThat(rig.now().minus(owner.lastSent)).isBetween(timeout, timeout.plusMillis(3600));
  }

  /** Both die after a ping at the same moment, but one has the heartbeat of another under way. */
  @ParameterizedTest
  @ValueSource(ints = {0, 150, 300, 450, 600})
  void aLastHeartbeatDoesNotWaitForTheOneBeforeIt(int phaseMillis) {
    Client talker = lockHolder(ofSeconds(12));
    Client quiet = new Client(rig, 12_000);
    quiet.connect(0);
    quiet.must(create("/other", EPHEMERAL));
    List.of(talker, quiet).forEach(client -> client.pinging = false);
    rig.store.setSyncTime(ofMillis(750));
    rig.runFor(ofMillis(5000 + phaseMillis));
    talker.ping();
    rig.runFor(ofMillis(1050));
    // A ping that came second would wait for the next batch, and might miss a sync by that.
    rig.network.setDelay(ofMillis(1), ofMillis(1));
    List.of(talker, quiet).forEach(Client::ping);

    rig.await(() -> rig.keys(key -> key.startsWith("n/other")).isEmpty());
    rig.runFor(ofMillis(100));
    assertThat(rig.keys(key -> key.startsWith("n/lock"))).isEmpty();
  }

  @Test
  void ifACommitTakesTwoSecondsALockOutlastsItsTimeoutByTheSlackAndThreeCommits() {
    Duration timeout = ofSeconds(4);
    Client owner = lockHolder(timeout);
    rig.store.setSyncTime(ofMillis(1100));
    rig.runFor(ofSeconds(5));
    owner.pinging = false;
    owner.cut();
    owner.connect(2);

    rig.await(() -> !observer.events().isEmpty());
    assertThat(rig.now().minus(owner.lastSent))
        .isBetween(timeout, timeout.plusMillis(1500 + 3 * 2200));
  }

  @Test
  @ExpectedToFail(
      value = "The heartbeat's commit, the slack and the cleanup's commit take over 5 s",
      withExceptions = KnownBug.class)
  void andItIsInTimeEvenIfACommitTakesTwoSeconds() {
    Duration timeout = ofSeconds(4);
    Client owner = lockHolder(timeout);
    rig.store.setSyncTime(ofMillis(1100));
    rig.runFor(ofSeconds(5));
    owner.pinging = false;
    owner.cut();
    owner.connect(2);

    assertLockLastsItsTimeout(owner, timeout);
  }

  /** The other servers are well, so sessions age. Much depends on the moment, so many are tried. */
  @ParameterizedTest
  @ValueSource(ints = {700, 1100, 1400, 1800})
  void aClientThatDiesAfterItsHandshakeWithALaggingServerLosesItsLockInTime(int lagMillis) {
    Duration timeout = ofSeconds(6);
    for (int phaseMillis = 0; phaseMillis < 1000; phaseMillis += 50) {
      rig = new Rig(3);
      observer = rig.connect(1);
      Client owner = lockHolder(timeout);
      rig.server(2).handles().forEach(handle -> handle.setExtraDelay(ofMillis(lagMillis)));
      rig.runFor(ofMillis(4000 + phaseMillis));
      owner.pinging = false;
      owner.must(get("/lock", false));
      owner.cut();
      Duration sent = rig.now();
      owner.beginToConnect(2);

      rig.await(() -> !observer.events().isEmpty());
      assertThat(rig.now().minus(sent)).isBetween(timeout, timeout.plusSeconds(5));
    }
  }

  @Test
  void theRowsOfEarlierConnectionsDoNotPileUpOrStayBehind() {
    Client owner = lockHolder(ofSeconds(4));
    for (int i = 0; i < 10; i++) {
      owner.connect(i % 3);
    }
    assertThat(rowsBesideTheObservers()).isLessThanOrEqualTo(3);
    rig.runFor(ofSeconds(2));
    assertThat(rowsBesideTheObservers()).isOne();

    owner.must(Client.close());
    assertThat(rowsBesideTheObservers()).isZero();
  }

  @Test
  void norDoesOneThatLandsAfterItsSessionHasClosed() {
    Client owner = lockHolder(ofSeconds(4));
    owner.connect(2);
    rig.runFor(ofMillis(1200));
    ModelStore.Hold heartbeat = holdLastHeartbeat(owner);
    owner.connect(0);
    owner.must(Client.close());
    heartbeat.release();
    rig.runFor(ofSeconds(9));

    assertThat(rowsBesideTheObservers()).isZero();
  }

  @Test
  void theHeartbeatOfAResumedConnectionAbortsAnExpiryThatWasDecidedBeforeIt() {
    Client owner = lockHolder(ofSeconds(4));
    owner.pinging = false;
    owner.connect(2);
    rig.runFor(ofSeconds(3));
    ModelStore.Hold expiry = rig.store.holdNext(Rig.touching("/lock"));
    ModelStore.Hold heartbeat = holdLastHeartbeat(owner);
    rig.await(expiry::hasCaught);
    heartbeat.release();
    rig.runFor(ofMillis(50));
    expiry.release();
    rig.runFor(ofMillis(500));

    assertThat(observer.events()).isEmpty();
  }

  private void assertLockLastsItsTimeout(Client owner, Duration timeout) {
    rig.await(() -> !observer.events().isEmpty());
    Duration lasted = rig.now().minus(owner.lastSent);
    assertThat(lasted).isGreaterThanOrEqualTo(timeout);
    KnownBug.showsIn(() -> assertThat(lasted).isLessThanOrEqualTo(timeout.plusSeconds(5)));
  }

  private int rowsBesideTheObservers() {
    return rig.keys(key -> key.startsWith("x")).size() - 1;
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

  @Test
  void renewingAShortLeaseEarlyKeepsNoLockLongerOnSlowDisks() {
    assertThat(latestCleanupOfShortSessions(_ -> {})).isLessThan(ofSeconds(4));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void locksGoInTimeOnSlowDisksThoughTheirExpirerDiesAsTheyFallDue(boolean onlyFreezes) {
    for (int millis = 1750; millis <= 3250; millis += 250) {
      Duration overdue = ofMillis(millis);
      Consumer<Rig.Node> stop = onlyFreezes ? Rig.Node::pause : Rig.Node::kill;
      Consumer<Rig> kill =
          cluster -> {
            cluster.runFor(overdue);
            stop.accept(cluster.server(2));
          };
      assertThat(latestCleanupOfShortSessions(kill)).isLessThanOrEqualTo(ofSeconds(5));
    }
  }

  /** How long after their timeout the locks of clients that died after two requests were gone. */
  private static Duration latestCleanupOfShortSessions(Consumer<Rig> atTimeout) {
    Duration timeout = ofSeconds(4);
    List<Duration> delays = new ArrayList<>();
    for (int phase = 0; phase < 500; phase += 100) {
      for (int gap : new int[] {350, 1020}) {
        Rig cluster = new Rig(1, 3);
        List<Client> holders = new ArrayList<>();
        for (int i = 0; i < 24; i++) {
          Client holder = new Client(cluster, (int) timeout.toMillis());
          holder.pinging = false;
          holder.connect(i % 2);
          holder.must(create("/lock" + i, EPHEMERAL));
          holders.add(holder);
        }
        cluster.store.setSyncTime(ofMillis(500));
        for (int pause : new int[] {1100 + phase, gap}) {
          cluster.runFor(ofMillis(pause));
          holders.forEach(holder -> holder.send(exists("/", false)));
        }
        Duration due = cluster.now().plus(timeout);
        cluster.runFor(timeout);
        atTimeout.accept(cluster);
        cluster.await(() -> cluster.keys(key -> key.startsWith("n/lock")).isEmpty());
        delays.add(cluster.now().minus(due));
      }
    }
    return Collections.max(delays);
  }
}
