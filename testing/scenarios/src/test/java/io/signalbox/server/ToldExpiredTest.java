package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client that knows its session to be over never finds that session's ephemerals. */
class ToldExpiredTest extends WithOperator {
  private static final Duration TIMEOUT = ofSeconds(10);

  private Client owner;

  @BeforeEach
  void joinAQueue() {
    owner = rig.connect(0);
    owner.must(create("/queue", PERSISTENT), create("/queue/n-", EPHEMERAL | SEQUENTIAL));
  }

  @Test
  void thoughTheyGoInSeveralSteps() {
    owner.must(times(10_000, _ -> create("/queue/n-", EPHEMERAL | SEQUENTIAL)));
    Client observer = rig.connect(1);
    observer.must(exists("/queue/n-0000000000", true));
    owner.cut();
    rig.store.setSyncTime(ofMillis(50));
    rig.await(() -> !observer.events().isEmpty());

    assertIsToldOnlyOnceTheyAreGone(owner, rig);
  }

  /** It pauses between its handshakes as Java does at worst, and then opens a new session. */
  @Test
  @ExpectedToFail(
      value = "Its new session would find its old nodes",
      withExceptions = KnownBug.class)
  void anEvictedHolderIsToldBeforeItsLockPassesOn() {
    for (int phase = 0; phase < 4000; phase += 400) {
      String lock = "/lock" + phase;
      Client holder = rig.connect(0);
      holder.must(create(lock, EPHEMERAL));
      controls.expire(holder.session, false);
      rig.await(() -> !holder.isConnected());
      Duration patience = ofMillis(phase + 300);
      do {
        holder.beginToConnect(1);
        if (!rig.simulation.runUntil(holder::wasAnswered, patience)) {
          holder.hangUp();
          rig.runFor(ofMillis(2100));
        }
        patience = ofSeconds(2);
      } while (!holder.wasAnswered());
      KnownBug.showsIn(() -> owner.must(exists(lock, false)));

      Client anew = rig.connect(0);
      if (phase % 800 == 0) {
        assertThat(anew.connect(1)).isTrue();
      }
      assertThat(anew.call(exists(lock, false)).error()).isEqualTo(ErrorCode.NO_NODE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAnEviction(boolean now) {
    controls.expire(owner.session, now);

    assertIsToldOnlyOnceTheyAreGone(owner, rig);
  }

  /** Curator opens a new session unasked, a timeout after its connection has ended. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 3000})
  void evenIfAnEvictedClientGivesItsSessionUpByItself(int millisSinceHeartbeat) {
    owner.pinging = false;
    rig.runFor(ofSeconds(2));
    owner.must(exists("/", false));
    rig.runFor(ofMillis(millisSinceHeartbeat));
    controls.expire(owner.session, false);
    int late = owner.send(exists("/", false));
    rig.await(() -> !owner.isConnected());

    assertThat(owner.hasReply(late)).isFalse();
    assertThat(rig.now().minus(owner.lastSent)).isLessThan(TIMEOUT.dividedBy(2));
    rig.runFor(TIMEOUT);
    assertAreGone(rig);
  }

  @Test
  void orItsServerLearnsOfTheEvictionFromAWrite() {
    for (int i = 0; i < 2000; i++) {
      rig.clientLoop.schedule(ofMillis(i), () -> owner.send(set("/queue", "busy")));
    }
    rig.runFor(ofMillis(1500));
    controls.expire(owner.session, false);
    rig.await(() -> !owner.isConnected());

    rig.runFor(TIMEOUT);
    assertAreGone(rig);
  }

  /** The hang-up is all that tells an evicted holder in time, even if its heartbeats lag. */
  @ParameterizedTest
  @CsvSource({"0, false", "700, false", "1300, false", "0, true", "1000, true", "1900, true"})
  void yetItIsHungUpOnBeforeItsLockPassesOn(int afterMillis, boolean isBusy) {
    Client holder = new Client(rig, 4000);
    holder.connect(0);
    holder.must(create("/lock", EPHEMERAL));
    owner.must(exists("/lock", true));
    Duration evicted = rig.now().plusMillis(afterMillis + 100);
    String slice = "x" + Math.floorMod(holder.session, ExpiryIndex.SLICES) + "\\x00";
    for (int i = 0; isBusy && i < 200; i++) {
      rig.store.holdNext(
          txn ->
              rig.now().compareTo(evicted) <= 0
                  && txn.mutations().stream()
                      .anyMatch(it -> it.leastKey().toString().startsWith(slice)));
      rig.clientLoop.schedule(ofMillis(20L * i), () -> holder.send(exists("/", false)));
    }
    rig.runFor(ofMillis(afterMillis));
    controls.expire(holder.session, false);
    rig.await(() -> !holder.isConnected());
    rig.runFor(ofMillis(500));

    assertThat(owner.events()).isEmpty();
  }

  @Test
  void afterARestoreOfLessThanItsClientHasSeen() {
    Copy copy = new Copy(rig).finish();
    owner.must(set("/queue", "later"));
    Rig restored = new Rig(2, 1);
    assertThat(copy.load(restored)).isCompleted();
    Client back = new Client(restored, (int) TIMEOUT.toMillis());
    back.session = owner.session;
    back.password = owner.password;
    back.lastZxid = owner.lastZxid;
    restored.runFor(ofSeconds(2));

    assertIsToldOnlyOnceTheyAreGone(back, restored);
  }

  @Test
  void evenIfItsClientHasGivenTheSessionUpMeanwhile() {
    owner.must(create(AbandonedPlacesTest.PLACE, EPHEMERAL | SEQUENTIAL));
    assertThatANewSessionFindsNoneAfterALoad();
  }

  @Test
  @ExpectedToFail(
      value = "Only Curator's names hold a listing back",
      withExceptions = KnownBug.class)
  void whateverTheirNames() {
    assertThatANewSessionFindsNoneAfterALoad();
  }

  private void assertThatANewSessionFindsNoneAfterALoad() {
    Copy copy = new Copy(rig).finish();
    Rig restored = new Rig(2, 1);
    assertThat(copy.load(restored)).isCompleted();
    restored.runFor(TIMEOUT.dividedBy(2));
    Client anew = new Client(restored, (int) TIMEOUT.toMillis());
    anew.connect(0);

    var children = anew.call(Client.list("/queue", false)).children();
    KnownBug.showsIn(() -> assertThat(children).isEmpty());
  }

  @Test
  void oneThatOwnsNothingIsToldAtOnce() {
    Client idle = rig.connect(0);
    controls.expire(idle.session, false);
    rig.runFor(ofMillis(100));

    assertThat(idle.isConnected()).isFalse();
    // Every handshake waits until its server has heard of the last order, which takes two ticks.
    rig.runFor(ofMillis(150));
    assertIsToldAtOnce(idle);
  }

  @Test
  void soIsAStrangerWithAWrongPassword() {
    Client stranger = owner.sameSession(0);
    stranger.password = new byte[16];

    assertIsToldAtOnce(stranger);
    owner.must(exists("/queue/n-0000000000", false));
  }

  private void assertIsToldAtOnce(Client client) {
    assertThat(client.connect(1)).isFalse();
    assertThat(rig.now().minus(client.lastSent)).isLessThan(ofMillis(100));
  }

  private static void assertIsToldOnlyOnceTheyAreGone(Client client, Rig in) {
    assertThat(client.connect(0)).as("it is granted its session").isFalse();
    assertAreGone(in);
  }

  private static void assertAreGone(Rig in) {
    assertThat(in.keys(key -> key.startsWith("n/queue/n-")).size()).as("their keys").isZero();
  }
}
