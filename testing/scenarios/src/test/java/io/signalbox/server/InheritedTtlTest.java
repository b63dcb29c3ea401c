package io.signalbox.server;

import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.withTtl;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.schema.Tables;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
  void aLoadedNodeHasItsWholeTimeFromTheLoad(int secondsUntilJump, int secondsAhead) {
    ahead = ofMinutes(12);
    startServer();
    load();
    rig.runFor(ofSeconds(secondsUntilJump));
    ahead = ahead.plusSeconds(secondsAhead);

    checkGoesAt(TTL);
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

    checkGoesAt(TTL);
  }

  @Test
  void anOutageBeforeTheLoadDoesNotMakeItLate() {
    startServer();
    rig.runFor(ofMinutes(2));
    rig.server(server).kill();
    rig.runFor(ofMinutes(10));
    startServer();
    load(Duration.ZERO, rig.now());

    checkGoesAt(rig.now().plus(TTL));
  }

  /** Nobody could set it meanwhile, and no clock that can be trusted says how long that was. */
  @Test
  void theTimeFromItsSourcesLastWriteToTheLoadDoesNotCount() {
    ahead = ofMinutes(18);
    startServer();
    load();

    checkGoesAt(TTL);
  }

  /** Unlike the others' sources, this one has really run for that long. */
  @Test
  @ExpectedToFail(value = "A backup carries no ages", withExceptions = KnownBug.class)
  void aRestoredNodeHasJustTheTimeThatWasLeftAtItsBackup() {
    Rig old = new Rig(1);
    old.connect(0).must(withTtl("/t", TTL));
    old.runFor(ofMinutes(12));
    ahead = ofMinutes(12);
    startServer();
    assertThat(new Copy(old).finish().load(rig)).isCompleted();

    checkGoesAt(ofMinutes(8));
  }

  @Test
  void aClockThatWasBehindAtTheSetDoesNotMakeItEarly() {
    ahead = ofDays(1);
    startServer();
    load(Duration.ZERO, ofDays(1));

    checkGoesAt(TTL);
  }

  @Test
  void aWrongTimeInAnOlderNodeOfTheSourceDoesNotCount() {
    Rig old = new Rig(1);
    old.connect(0).must(withTtl("/t", TTL));
    int fast = old.startServer(ServerSettings.DEFAULTS, ofDays(1));
    old.connect(fast).must(create("/wrong", Client.PERSISTENT));
    old.connect(0).must(create("/last", Client.PERSISTENT));
    ahead = ofDays(1);
    startServer();
    assertThat(new Copy(old).finish().load(rig)).isCompleted();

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
    load(Duration.ZERO, ofMinutes(17));
    ahead = ofDays(1);

    checkGoesAt(TTL.plusMinutes(2).plusSeconds(2));
  }

  @Test
  void clocksThatWereYearsBehindAtTheLoadCostItsWholeTimeAtMost() {
    startServer();
    load(ofDays(1000), Duration.ZERO);
    rig.runFor(ofMinutes(3));
    ahead = ofDays(1000).plusMinutes(5);

    rig.runFor(TTL.minusMinutes(1));

    assertThat(rig.connect(server).call(exists("/t", false)).error()).isEqualTo(ErrorCode.NO_NODE);
  }

  /** Version 0.2 keeps the ages of versionstamps for only some minutes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 86_400})
  void oneThatOnlyItsMtimeDatesGetsItsWholeTimeOnceMore(int secondsAhead) {
    setAndForgetItsAge();
    startServer();
    ahead = ofSeconds(secondsAhead);

    checkGoesAt(rig.now().plus(TTL));
  }

  @Test
  @ExpectedToFail(value = "That note is not read", withExceptions = KnownBug.class)
  void unlessThePreviousVersionNotedTheWallClocksForIt() {
    upgradeWithANoteOfTheWallClocks();

    checkGoesAt(TTL);
  }

  @Test
  void suchANoteCostsItsWholeTimeAtMost() {
    upgradeWithANoteOfTheWallClocks();

    checkGoesBetween(TTL, rig.now().plus(TTL));
  }

  private void upgradeWithANoteOfTheWallClocks() {
    setAndForgetItsAge();
    long wallMillis = rig.now().toMillis();
    byte[] origin = ByteBuffer.allocate(12).putLong(wallMillis).putInt(3).array();
    Key key = new Key("ytime\0c".getBytes(UTF_8));
    Tables tables = Tables.of(rig.store.versionstamps());
    rig.commit(into -> tables.storeTime().write(0, Map.of(), into));
    Transaction noting =
        Transaction.blind(List.of(new Mutation.SetVersionstampedValue(key, 0, origin)));
    rig.<Outcome>ask(done -> rig.store.connect(rig.clientLoop).commit(noting, done));
    startServer();
    ahead = ofDays(1);
  }

  private void setAndForgetItsAge() {
    startServer();
    rig.connect(server).must(withTtl("/t", TTL));
    rig.runFor(ofSeconds(30));
    rig.server(server).kill();
    rig.runFor(ofMinutes(12));
    Tables tables = Tables.of(rig.store.versionstamps());
    rig.commit(into -> tables.expiry().publish(List.of(), into));
  }

  /** Such a load has left no note of its end. */
  @ParameterizedTest
  @ValueSource(ints = {0, 86_400})
  void soDoesOneWhoseLoadLeftNoNoteOfItsEnd(int secondsAhead) {
    ahead = ofMinutes(12);
    startServer();
    load();
    clearTheNoteOfTheLoadsEnd();
    ahead = ahead.plusSeconds(secondsAhead);

    checkGoesAt(rig.now().plus(TTL));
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

    checkGoesAt(TTL);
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

    checkGoesAt(TTL);
  }

  @Test
  void norDoesAFastClockOnTheFirstServerToStartAfterTheLoad() {
    startThreeAfterALoad(ofDays(1));

    checkGoesAt(TTL);
  }

  @Test
  void norDoesASlowOne() {
    startThreeAfterALoad(ofMinutes(-10));

    checkGoesAt(TTL);
  }

  @Test
  void aSlowAndUnevenStoreDoesNotMakeItLate() {
    ahead = ofMinutes(12);
    startServer();
    load();
    rig.store.setSyncTime(Duration.ofMillis(500));
    rig.store.setMaxDelay(Duration.ofMillis(300));

    rig.runFor(TTL.plusSeconds(15));

    assertThat(rig.keys(key -> key.startsWith("n/t\\x00"))).isEmpty();
  }

  @Test
  void clocksThatAreAheadAtTheLoadDoNotMakeItEarly() {
    checkAfterAnErrorAtTheLoad(ofDays(1));
  }

  @Test
  void clocksThatAreBehindAtTheLoadDoNotMakeItLate() {
    checkAfterAnErrorAtTheLoad(ofMinutes(-10));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 200})
  void anOutageOfTheStoreDoesNotMakeALongTimeLate(int secondsUntilThen) {
    startServer();
    rig.runFor(ofMinutes(2));
    rig.connect(server).must(withTtl("/t", TTL));
    Duration end = rig.now().plus(TTL);
    rig.runFor(ofSeconds(secondsUntilThen));
    rig.store.setOutage(true);
    rig.runFor(ofMinutes(4));
    rig.store.setOutage(false);

    checkGoesAt(end);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 130})
  void aLoadedNodeWhoseTimeIsUpGoesSoonAfterItsLastChild(int ttlSeconds) {
    checkGoesWithItsChild(ofSeconds(ttlSeconds), Duration.ZERO);
  }

  @Test
  void soDoesOneThatWasLoadedInTheOldFormat() {
    rig = Rig.ofOldFormat(0);
    loadWithAChild(ofSeconds(130));
    clearTheNoteOfTheLoadsEnd();
    checkGoesAfterItsChild(Duration.ZERO);
  }

  private void clearTheNoteOfTheLoadsEnd() {
    var noNote = Transaction.blind(List.of(new Mutation.Clear(new Key("g\0b".getBytes(UTF_8)))));
    rig.<Outcome>ask(done -> rig.store.connect(rig.clientLoop).commit(noNote, done));
  }

  private void checkGoesWithItsChild(Duration ttl, Duration later) {
    loadWithAChild(ttl);
    checkGoesAfterItsChild(later);
  }

  private void loadWithAChild(Duration ttl) {
    Rig old = new Rig(1);
    old.connect(0).must(withTtl("/t", ttl), create("/t/child", Client.PERSISTENT));
    assertThat(new Copy(old).finish().load(rig)).isCompleted();
  }

  private void checkGoesAfterItsChild(Duration later) {
    startServer();
    rig.runFor(ofMinutes(3));
    rig.connect(server).must(delete("/t/child"));

    checkGoesAt(rig.now().plusSeconds(2).plus(later));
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

    checkGoesAt(TTL);
  }

  private void startServer() {
    server = rig.startServer(ServerSettings.DEFAULTS, () -> ahead);
    rig.runFor(ofSeconds(1));
  }

  /** Its source was last written twelve minutes after the set. */
  private void load() {
    load(Duration.ZERO, ofMinutes(12));
  }

  private void load(Duration aheadAtTheSet, Duration ageAtTheLastWrite) {
    Rig old = new Rig(1, 0);
    var oldAhead = new AtomicReference<>(aheadAtTheSet);
    old.startServer(ServerSettings.DEFAULTS, oldAhead::get);
    old.runFor(ofSeconds(1));
    Client owner = old.connect(0);
    owner.must(withTtl("/t", TTL));
    oldAhead.set(aheadAtTheSet.plus(ageAtTheLastWrite));
    owner.must(create("/last", Client.PERSISTENT));
    assertThat(new Copy(old).finish().load(rig)).isCompleted();
  }

  private void checkGoesAt(Duration end) {
    checkGoesBetween(end, end);
  }

  private void checkGoesBetween(Duration earliest, Duration latest) {
    rig.runFor(earliest.minusSeconds(1).minus(rig.now()));
    Client client = rig.connect(server);
    client.must(exists("/t", false));
    rig.runFor(latest.minus(earliest).plusSeconds(8));
    ErrorCode error = client.call(exists("/t", false)).error();
    KnownBug.showsIn(() -> assertThat(error).isEqualTo(ErrorCode.NO_NODE));
  }
}
