package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.addWatch;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An event waits for its client's next ping only if that client owns an ephemeral. */
class QuietListenerTest {
  private static final Duration TIMEOUT = ofSeconds(12);

  private final Rig rig = new Rig(2);
  private final Client writer = rig.connect(1);
  private final Client listener = new Client(rig, (int) TIMEOUT.toMillis());

  QuietListenerTest() {
    listener.host = "listener";
    listener.pinging = false;
    listener.connect(0);
    writer.must(create("/route", PERSISTENT));
  }

  /** Rust's clients ping after 2T/3. */
  @ParameterizedTest
  @CsvSource({"4600, false", "6000, false", "7900, false", "4600, true", "7900, true"})
  void oneThatPingsSeldomGetsItAtOnce(int afterMillis, boolean isPersistent) {
    listener.must(isPersistent ? addWatch("/route", false) : exists("/route", true));
    rig.runFor(ofMillis(afterMillis));
    writer.must(set("/route", "x"));
    rig.runFor(ofMillis(100));

    assertThat(listener.events()).hasSize(1);
  }

  /** kazoo and Node.js never ping meanwhile. */
  @ParameterizedTest
  @ValueSource(ints = {100, 1000, 3800})
  void oneThatPingsOnlyWhenQuietGetsAWholeStreamAtOnceAndLives(int apartMillis) {
    int count = 60_000 / apartMillis;
    listener.outcomes(Client.times(count, i -> exists("/" + i, true)));
    for (int i = 0; i < count; i++) {
      writer.must(create("/" + i, PERSISTENT));
      rig.runFor(ofMillis(100));
      assertThat(listener.events()).hasSize(i + 1);
      rig.runFor(ofMillis(apartMillis - 100));
      listener.pingIfQuiet();
    }

    listener.must(create("/lock", EPHEMERAL));
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true", "true, true"})
  void itAlsoLivesIfItsEventsMustPause(boolean isOwner, boolean isPersistent) {
    listener.must(create("/own", isOwner ? EPHEMERAL : PERSISTENT));
    listener.outcomes(
        isPersistent
            ? Client.times(1, _ -> addWatch("/", true))
            : Client.times(500, i -> exists("/" + i, true)));
    for (int i = 0; i < 500; i++) {
      writer.must(create("/" + i, PERSISTENT));
      rig.runFor(ofMillis(100));
      listener.pingIfQuiet();
    }

    listener.must(exists("/own", false));
    assertThat(listener.events()).hasSize(500);
  }

  /** What it sends does not arrive, and it would stay until 2T/3 after the last event. */
  @Test
  void anOwnerWhoseFramesAreStuckIsSentOnInTimeButNoSoonerThanItWouldLeave() {
    listener.must(create("/lock", EPHEMERAL), addWatch("/route", false));

    setFor(TIMEOUT.multipliedBy(2).dividedBy(3));
    assertThat(listener.isConnected()).isTrue();
    setFor(ofMillis(1500));
    assertThat(listener.isConnected()).isFalse();

    setFor(ofSeconds(3));
    assertThat(listener.connect(1)).isTrue();
    writer.must(exists("/lock", false));
  }

  /** It pings T/3 after it has read its last event. Node.js may do that however late. */
  @ParameterizedTest
  @CsvSource({"false, 10300, true", "false, 10700, false", "true, 12500, true"})
  void anOwnerThatPingsOnlyWhenQuietHasAllTheTimeThatAMoveLeaves(
      boolean isNode, int silentMillis, boolean stays) {
    Client quiet = listener.sameSession(listener.lastZxid);
    quiet.likeGo = isNode;
    quiet.connect(0);
    quiet.ping();
    quiet.must(create("/lock", EPHEMERAL), exists("/route", true));

    rig.runFor(ofSeconds(4));
    writer.must(set("/route", "x"));
    rig.runFor(ofMillis(silentMillis - 4000));

    assertThat(quiet.isConnected()).isEqualTo(stays);
  }

  /** As Rust's clients, whose pings may be a little late too. */
  @Test
  void anOwnerThatPingsSeldomIsNotSentOn() {
    listener.must(create("/lock", EPHEMERAL), addWatch("/route", false));

    for (int round = 0; round < 5; round++) {
      setFor(ofMillis(8600));
      listener.ping();
    }

    listener.must(exists("/lock", false));
  }

  @Test
  void anOwnersEventWaitsForItsPing() {
    listener.must(create("/lock", EPHEMERAL), exists("/route", true));
    rig.runFor(ofSeconds(6));
    writer.must(set("/route", "x"));
    rig.runFor(ofSeconds(2));
    assertThat(listener.events()).isEmpty();

    listener.ping();
    rig.runFor(ofMillis(100));
    assertThat(listener.events()).hasSize(1);
  }

  @Test
  void aLockThatItTakesAfterwardsGoesInTime() {
    listener.must(addWatch("/route", false));
    setFor(ofSeconds(7));
    listener.must(create("/lock", EPHEMERAL));
    writer.must(exists("/lock", true));
    setFor(TIMEOUT.plusSeconds(3));

    assertThat(writer.events()).containsExactly("DELETED /lock");
  }

  /** Its machine takes every frame, as a paused process's or a proxy does. */
  @Test
  void endlessEventsKeepNoSessionWhoseClientHasStoppedPinging() {
    listener.must(addWatch("/route", false));
    setFor(TIMEOUT.multipliedBy(5).dividedBy(3).plusSeconds(5));

    assertThat(listener.connect(1)).isFalse();
  }

  @Test
  void norDoAnyKeepOneWhoseMachineHasDied() {
    listener.outcomes(Client.times(100, i -> exists("/" + i, true)));
    rig.network.isolate("listener");
    for (int i = 0; i < 17; i++) {
      writer.must(create("/" + i, PERSISTENT));
      rig.runFor(ofSeconds(1));
    }
    rig.network.healAll();

    assertThat(listener.connect(1)).isFalse();
  }

  private void setFor(Duration time) {
    Duration end = rig.now().plus(time);
    while (rig.now().compareTo(end) < 0) {
      writer.must(set("/route", "x"));
      rig.runFor(ofMillis(100));
    }
  }
}
