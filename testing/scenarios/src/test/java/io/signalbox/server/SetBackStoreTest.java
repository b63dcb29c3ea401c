package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Range;
import io.signalbox.contract.Restart;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.data.cutover.SetBackRecovery;
import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.runtime.Release;
import io.signalbox.server.schema.cluster.StoredFormat;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every key is put back as it was while the version goes on rising, as by {@code fdbrestore}. */
class SetBackStoreTest {
  /** FoundationDB's version jumps by so much when it recovers. */
  private static final Duration RECOVERY = ofSeconds(100);

  private final Rig rig = new Rig(1, 0);

  @BeforeEach
  void startServers() {
    rig.store.goByTime(Duration.ZERO);
    rig.startServer();
    rig.startServer();
    rig.runFor(ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 60, 600})
  void aClientIsNotLeftBelievingInALockThatWent(int lostSeconds) {
    Client holder = rig.connect(0);
    Client quiet = rig.connect(0);
    quiet.must(create("/kept", EPHEMERAL));
    List<Mutation> backup = backUp();
    rig.runFor(ofSeconds(lostSeconds));
    holder.must(create("/lock", EPHEMERAL));

    int server = restore(backup);

    holder.beginToConnect(server);
    holder.hangUp();
    rig.runFor(ofSeconds(1));
    assertThat(holder.connect(server)).isFalse();
    assertThat(quiet.connect(server)).isTrue();
    quiet.must(get("/kept", false));
  }

  @Test
  @ExpectedToFail(
      value = "A loss of less than a lease looks like a store in which nothing has happened",
      withExceptions = KnownBug.class)
  void aClientIsNotLeftBelievingInALockThatWentWhenTheKeysWereSetBack() {
    Client holder = rig.connect(0);
    List<Mutation> backup = backUp();
    holder.must(create("/lock", EPHEMERAL));

    if (holder.connect(restore(backup))) {
      KnownBug.showsIn(() -> holder.must(get("/lock", false)));
    }
  }

  @Test
  void whereTheStoreKeepsARecordOfThatItIsSettledOnce() {
    Client holder = rig.connect(0);
    List<Mutation> backup = backUp();
    long restoredTo = rig.store.newestVersion();
    String lock = holder.call(create("/n-", EPHEMERAL | Client.SEQUENTIAL)).path();
    rig.runFor(ofMillis(200));
    assertThat(settle(restoredTo)).isFalse();

    putBack(backup);
    assertThat(settle(restoredTo)).isTrue();
    assertThat(settle(restoredTo)).isFalse();

    int server = rig.startServer();
    assertThat(holder.connect(server)).isFalse();
    assertThat(rig.connect(server).call(create("/n-", Client.SEQUENTIAL)).path())
        .isGreaterThan(lock);
  }

  @Test
  void aTreeOfAnOlderReleaseIsMigratedOnlyIfItHasToBeSettled() {
    Client holder = rig.connect(0);
    rig.server(0).kill();
    rig.server(1).kill();
    rig.commit(into -> StoredFormat.mark(4, into));
    var store = ChangeStreamTest.blockingStore(rig, rig.clientLoop);

    assertThat(settle(1)).isFalse();
    assertThat(store.look(StoredFormat::stored)).hasValue(4);

    assertThat(settle(rig.store.newestVersion())).isTrue();
    assertThat(store.look(StoredFormat::stored)).hasValue(Release.CURRENT.oldestFormat());
    assertThat(holder.connect(rig.startServer())).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "A snapshot of a whole disk looks like that disk after a loss of power",
      withExceptions = KnownBug.class)
  void noNameComesAgainAfterASnapshotIsPutBack() {
    List<Mutation> disk = backUp();
    disk.add(new Restart(rig.store.newestVersion()).sign(1));
    String given = rig.connect(0).call(create("/n-", Client.SEQUENTIAL)).path();

    String next = rig.connect(restore(disk)).call(create("/n-", Client.SEQUENTIAL)).path();
    KnownBug.showsIn(() -> assertThat(next).isGreaterThan(given));
  }

  @Test
  void onALoneNodesOldDiskEvenTheShortestLossEndsTheSessionsThatSawIt() {
    Client holder = rig.connect(0);
    Client quiet = rig.connect(0);
    quiet.must(create("/kept", EPHEMERAL));
    List<Mutation> disk = backUp();
    disk.add(new Restart(rig.store.newestVersion()).sign(1));
    holder.must(create("/lock", EPHEMERAL), get("/lock", false));

    int server = restore(disk);

    assertThat(holder.connect(server)).isFalse();
    assertThat(quiet.connect(server)).isTrue();
  }

  @Test
  void noRestartOnTheNewestDiskCostsASession() {
    Client holder = rig.connect(0);
    holder.pinging = false;
    holder.must(create("/lock", EPHEMERAL));
    for (int round = 0; round < 50; round++) {
      rig.runFor(ofMillis(rig.simulation.random().nextInt(1500)));
      rig.store.signRestart(round);
      holder.must(get("/lock", false));
      holder.cut();
      assertThat(holder.connect(round % 2)).isTrue();
    }
  }

  @Test
  void noJumpOfTheVersionCostsASessionOrHoldsUpAReply() {
    RandomGenerator random = rig.simulation.random();
    Client holder = rig.connect(0);
    holder.pinging = false;
    holder.must(create("/lock", EPHEMERAL));
    for (int round = 0; round < 200; round++) {
      rig.runFor(ofMillis(random.nextInt(1500)));
      rig.store.goByTime(random.nextBoolean() ? RECOVERY : ofMillis(random.nextInt(6000)));
      rig.runFor(ofMillis(random.nextInt(200)));
      int call = holder.send(random.nextBoolean() ? get("/lock", false) : set("/lock", "x"));
      assertThat(rig.simulation.runUntil(() -> holder.hasReply(call), ofMillis(200))).isTrue();
      if (random.nextBoolean()) {
        holder.cut();
        assertThat(holder.connect(random.nextInt(2))).isTrue();
      }
    }
  }

  @Test
  void afterAJumpAnEventNeedsNoPingAndADeadClientGainsNoTime() {
    Client watcher = rig.connect(0);
    Client writer = rig.connect(1);
    watcher.pinging = false;
    watcher.outcomes(create("/lock", EPHEMERAL), exists("/a", true));
    rig.runFor(ofSeconds(3));
    rig.store.goByTime(RECOVERY);
    writer.must(create("/a", EPHEMERAL));
    rig.runFor(ofMillis(100));
    assertThat(watcher.events()).containsExactly("CREATED /a");

    rig.runFor(ofSeconds(10));
    assertThat(writer.call(get("/lock", false)).error()).isEqualTo(ErrorCode.NO_NODE);
  }

  private List<Mutation> backUp() {
    List<Mutation> setBack = new ArrayList<>();
    Range all = new Range(new Key(new byte[0]), new Key(new byte[] {(byte) 0xfe}));
    setBack.add(new Mutation.ClearRange(all));
    rig.store.contents().forEach((key, value) -> setBack.add(new Mutation.Set(key, value)));
    return setBack;
  }

  /** Returns the server that it starts afterwards. */
  private int restore(List<Mutation> backup) {
    putBack(backup);
    int server = rig.startServer();
    rig.runFor(ofSeconds(1));
    return server;
  }

  private boolean settle(long restoredTo) {
    return SetBackRecovery.run(
        ChangeStreamTest.blockingStore(rig, rig.clientLoop),
        restoredTo,
        false,
        40_000,
        Instant.EPOCH.plus(rig.now()),
        (_, alone) -> alone);
  }

  private void putBack(List<Mutation> backup) {
    rig.server(0).kill();
    rig.server(1).kill();
    Store store = rig.store.connect(rig.clientLoop);
    rig.<Outcome>ask(done -> store.commit(Transaction.blind(backup), done));
  }
}
