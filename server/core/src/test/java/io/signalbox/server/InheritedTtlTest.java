package io.signalbox.server;

import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.withTtl;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.runtime.Release;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.schema.StoredFormat;
import io.signalbox.server.schema.Tables;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A long time to live that began before a load or an upgrade, and that only its mtime dates. */
class InheritedTtlTest {
  /** Wall clocks show the time since their rig began, and so the node is set at about zero. */
  private static final Duration TTL = ofMinutes(20);

  private Rig rig = new Rig(1, 0);
  private Duration ahead = Duration.ZERO;
  private int server;

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 86400", "30, 5"})
  void aLoadedNodeHasJustTheTimeThatWasLeft(int secondsUntilJump, int secondsAhead) {
    ahead = ofMinutes(12);
    startServer();
    load();
    rig.runFor(ofSeconds(secondsUntilJump));
    ahead = ahead.plusSeconds(secondsAhead);

    checkGoesAt(ofMinutes(8));
  }

  @Test
  void soItHasIfNoServerRanDuringTheLoadAndTheFirstIsReplaced() {
    load();
    ahead = ofMinutes(12);
    startServer();
    rig.runFor(ofSeconds(10));
    ahead = ofDays(1);
    rig.runFor(ofMinutes(3));
    rig.server(server).kill();
    startServer();

    checkGoesAt(ofMinutes(8));
  }

  @Test
  void anOutageBeforeTheLoadDoesNotMakeItLate() {
    startServer();
    rig.runFor(ofMinutes(2));
    rig.server(server).kill();
    rig.runFor(ofMinutes(10));
    startServer();
    load();

    checkGoesAt(TTL);
  }

  @ParameterizedTest
  @ValueSource(ints = {-600, 600})
  void oneWrongClockOfThreeAtTheLoadChangesNothing(int secondsAhead) {
    ahead = ofMinutes(15);
    rig.startServer(ServerSettings.DEFAULTS, ahead.plusSeconds(secondsAhead));
    startServer();
    startServer();
    rig.runFor(ofMinutes(2));
    load();
    ahead = ofDays(1);

    checkGoesAt(ofMinutes(5));
  }

  @Test
  void clocksThatWereYearsBehindAtTheLoadCostItsWholeTimeAtMost() {
    startServer();
    load(ofDays(1000));
    rig.runFor(ofMinutes(3));
    ahead = ofDays(1000).plusMinutes(5);

    rig.runFor(TTL.minusMinutes(1));

    assertThat(rig.connect(server).call(exists("/t", false)).error()).isEqualTo(ErrorCode.NO_NODE);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 86400"})
  void oneFromBeforeAnUpgradeHasWhatWasLeftAtItsConfirmation(int secondsUntilJump, int seconds) {
    rig = Rig.ofOldFormat(0);
    startServer();
    rig.connect(server).must(withTtl("/t", TTL));
    rig.runFor(ofMinutes(12));
    rig.server(server).kill();
    // Version 0.2 keeps the ages of versionstamps for only some minutes.
    Tables tables = Tables.of(rig.store.connect(rig.clientLoop).versionstamps());
    rig.commit(into -> tables.expiry().publish(List.of(), into));
    startServer();
    rig.runFor(ofSeconds(3));
    confirm();
    rig.runFor(ofSeconds(secondsUntilJump));
    ahead = ofSeconds(seconds);

    checkGoesAt(TTL.plusSeconds(3));
  }

  /** Such a load has left no note of its end. */
  @ParameterizedTest
  @ValueSource(ints = {0, 86_400})
  void soHasOneThatWasLoadedInTheOldFormat(int secondsAhead) {
    rig = Rig.ofOldFormat(0);
    ahead = ofMinutes(12);
    startServer();
    load();
    confirm();
    ahead = ahead.plusSeconds(secondsAhead);

    checkGoesAt(ofMinutes(8));
  }

  @Test
  void aJumpAndARestartSoonAfterTheLoadChangeNothing() {
    load();
    ahead = ofMinutes(12);
    startServer();
    rig.runFor(ofSeconds(5));
    ahead = ofDays(1);
    rig.runFor(ofSeconds(20));
    rig.server(server).kill();
    startServer();

    checkGoesAt(ofMinutes(8));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 30})
  void clocksThatAreBrieflyBehindAfterTheLoadChangeNothing(int secondsUntilThen) {
    load();
    ahead = ofMinutes(12);
    startServer();
    rig.runFor(ofSeconds(secondsUntilThen));
    ahead = ahead.minusHours(1);
    rig.runFor(ofSeconds(3));
    ahead = ahead.plusHours(1);

    checkGoesAt(ofMinutes(8));
  }

  /** Any of the three may be the one on duty. */
  @ParameterizedTest
  @CsvSource({"0, -600", "1, -600", "2, -600", "0, 600", "1, 600", "2, 600"})
  void oneWrongClockOfThreeAtTheConfirmationChangesNothing(int wrong, int secondsAhead) {
    rig = Rig.ofOldFormat(0);
    ahead = ofMinutes(12);
    var error = new AtomicReference<>(ofSeconds(secondsAhead));
    for (int i = 0; i < 3; i++) {
      boolean isWrong = i == wrong;
      rig.startServer(ServerSettings.DEFAULTS, () -> isWrong ? ahead.plus(error.get()) : ahead);
    }
    load();
    rig.runFor(ofSeconds(70));
    confirm();
    rig.runFor(ofSeconds(10));
    error.set(Duration.ZERO);

    checkGoesAt(ofMinutes(8));
  }

  @Test
  void norDoesAFastClockOnTheFirstServerToStartAfterTheLoad() {
    startThreeAfterALoad(ofDays(1));

    checkGoesAt(ofMinutes(8));
  }

  @Test
  @ExpectedToFail("To let later servers move the origin ahead would let a jump end nodes early")
  void norDoesASlowOne() {
    startThreeAfterALoad(ofMinutes(-10));

    checkGoesAt(ofMinutes(8));
  }

  @Test
  @ExpectedToFail("The store clock leaves out what may have been an outage, and that adds up")
  void aSlowAndUnevenStoreDoesNotMakeItLate() {
    ahead = ofMinutes(12);
    startServer();
    load();
    rig.store.setSyncTime(Duration.ofMillis(500));
    rig.store.setMaxDelay(Duration.ofMillis(300));

    rig.runFor(ofMinutes(8).plusSeconds(15));

    assertThat(rig.keys(key -> key.startsWith("n/t\\x00"))).isEmpty();
  }

  @Test
  @ExpectedToFail("It looks like an older backup under good clocks")
  void clocksThatAreAheadAtTheLoadDoNotMakeItEarly() {
    checkAfterAnErrorAtTheLoad(ofDays(1));
  }

  @Test
  @ExpectedToFail("It looks like a newer backup, and then a jump ahead")
  void clocksThatAreBehindAtTheLoadDoNotMakeItLate() {
    checkAfterAnErrorAtTheLoad(ofMinutes(-10));
  }

  @Test
  @ExpectedToFail("The old format has no store time, and an old versionstamp's age is rough")
  void oneThatWasSetLongBeforeTheConfirmationIsNotLate() {
    rig = Rig.ofOldFormat(0);
    startServer();
    rig.runFor(ofMinutes(1));
    // How rough an age is depends on the moment, so several are tried.
    Map<String, Duration> ends = new TreeMap<>();
    for (int i = 0; i < 5; i++) {
      rig.connect(server).must(withTtl("/t" + i, ofMinutes(40)));
      ends.put("/t" + i, rig.now().plusMinutes(40));
      rig.runFor(ofSeconds(11));
    }
    rig.runFor(ofMinutes(38));
    confirm();

    ends.forEach(this::checkGoesAt);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 130})
  void aLoadedNodeWhoseTimeIsUpGoesSoonAfterItsLastChild(int ttlSeconds) {
    checkGoesWithItsChild(ofSeconds(ttlSeconds));
  }

  @Test
  @ExpectedToFail("Such a load has left no note of its end, so the child's delete stands in for it")
  void soDoesOneThatWasLoadedInTheOldFormat() {
    rig = Rig.ofOldFormat(0);
    checkGoesWithItsChild(ofSeconds(130));
  }

  private void checkGoesWithItsChild(Duration ttl) {
    Rig old = new Rig(1);
    old.connect(0).must(withTtl("/t", ttl), create("/t/child", Client.PERSISTENT));
    assertThat(new Copy(old).finish().load(rig)).isCompleted();
    confirm();
    startServer();
    rig.runFor(ofMinutes(3));
    rig.connect(server).must(delete("/t/child"));

    checkGoesAt(rig.now().plusSeconds(2));
  }

  private void startThreeAfterALoad(Duration errorOfTheFirst) {
    load();
    ahead = ofMinutes(12);
    rig.startServer(ServerSettings.DEFAULTS, ahead.plus(errorOfTheFirst));
    rig.runFor(ofSeconds(20));
    startServer();
    startServer();
  }

  private void checkAfterAnErrorAtTheLoad(Duration error) {
    ahead = ofMinutes(12).plus(error);
    startServer();
    load();
    rig.runFor(ofMinutes(3));
    ahead = ofMinutes(12);

    checkGoesAt(ofMinutes(8));
  }

  private void startServer() {
    server = rig.startServer(ServerSettings.DEFAULTS, () -> ahead);
    rig.runFor(ofSeconds(1));
  }

  private void load() {
    load(Duration.ZERO);
  }

  private void load(Duration aheadAtTheSet) {
    Rig old = new Rig(1, 0);
    old.startServer(ServerSettings.DEFAULTS, aheadAtTheSet);
    old.runFor(ofSeconds(1));
    old.connect(0).must(withTtl("/t", TTL));
    assertThat(new Copy(old).finish().load(rig)).isCompleted();
  }

  private void confirm() {
    rig.commit(into -> StoredFormat.mark(Release.FORMAT_0_3, into));
  }

  private void checkGoesAt(Duration end) {
    checkGoesAt("/t", end);
  }

  private void checkGoesAt(String path, Duration end) {
    rig.runFor(end.minusSeconds(1).minus(rig.now()));
    Client client = rig.connect(server);
    client.must(exists(path, false));
    rig.runFor(ofSeconds(8));
    assertThat(client.call(exists(path, false)).error()).isEqualTo(ErrorCode.NO_NODE);
  }
}
