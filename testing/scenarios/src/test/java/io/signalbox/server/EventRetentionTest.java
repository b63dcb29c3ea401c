package io.signalbox.server;

import static io.signalbox.server.AclTest.ANN_ALL;
import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.addWatch;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.setAcl;
import static io.signalbox.server.Client.times;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.KnownBug;
import io.signalbox.fakes.ModelStore;
import io.signalbox.protocol.OpCode;
import io.signalbox.wireclient.Op;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.zookeeper.proto.SetWatches2;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * What is kept for a client that may not have had its events, and that it is bounded. Tests with a
 * count of others run with and without a high fan-out.
 */
class EventRetentionTest extends MovingWatcher {
  /** A client on a slow link goes on pinging, since older replies keep arriving. */
  @ParameterizedTest
  @CsvSource({"0, 50", "9, 130", "9, 450"})
  void oneShotEventsOutlastAnyTimeOnASlowLink(int others, int seconds) {
    crowd(others, exists("/x", true), get("/a", true));
    watcher.outcomes(exists("/x", true), get("/a", true), get("/b", true));
    watcher.stopReading();
    writer.must(delete("/a"), create("/x", PERSISTENT), delete("/x"), create("/a", PERSISTENT));
    rig.runFor(ofSeconds(seconds));
    watcher.cut();
    writer.must(set("/b", "v"));

    watcher.connect(2);
    watcher.must(watcher.fullPiece(List.of("/b"), NONE));
    watcher.must(watcher.setWatches(List.of("/a"), List.of("/x"), NONE));

    assertThat(watcher.events()).containsExactly("DELETED /a", "CREATED /x", "DATA_CHANGED /b");
  }

  /** The one-shot watch's change is found twice: in the log, and by a look at its node. */
  @Test
  void aMissedChangeThatFiresBothKindsOfWatchIsOneEvent() {
    watcher.must(get("/a", true), addWatch("/", true));
    watcher.cut();
    writer.must(set("/a", "v"));
    var both = new SetWatches2(watcher.lastZxid, List.of("/a"), NONE, NONE, NONE, List.of("/"));
    moveWith(new Op(OpCode.SET_WATCHES2, both));
    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  @Test
  void aWatchThatWasSetAgainBeforeItsEventArrivedStillGetsIt() {
    watcher.call(exists("/x", true));
    watcher.stopReading();
    writer.must(create("/x", PERSISTENT), delete("/x"));
    watcher.send(exists("/x", true));
    rig.runFor(ofSeconds(100));

    moveWith(watcher.setWatches(NONE, List.of("/x"), NONE));

    assertThat(watcher.events()).containsExactly("CREATED /x");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void persistentEventsOutlastMinutesOnASlowLink(int others) {
    crowd(others, addWatch("/a", false));
    watcher.must(addWatch("/a", false));
    watcher.stopReading();
    writer.must(set("/a", "v"), delete("/a"));
    rig.runFor(ofSeconds(230));

    moveWith(watcher.setPersistentWatches(List.of("/a"), NONE));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a", "DELETED /a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClientThatHasMissedAReplyForTooLongIsToldThatItHasExpired(boolean isPersistent) {
    watcher.outcomes(
        create("/lock", EPHEMERAL), isPersistent ? addWatch("/x", false) : exists("/x", true));
    watcher.stopReading();
    writer.must(create("/x", PERSISTENT), delete("/x"));
    watcher.send(get("/b", false));
    rig.runFor(ofSeconds(300));

    assertExpiresAt(
        isPersistent
            ? watcher.setPersistentWatches(List.of("/x"), NONE)
            : watcher.setWatches(NONE, List.of("/x"), NONE));
  }

  @Test
  @ExpectedToFail(
      value = "Events go four minutes after a reply has followed them",
      withExceptions = KnownBug.class)
  void aClientThatHasMissedAReplyForMinutesKeepsItsSession() {
    watcher.must(addWatch("/a", false));
    watcher.stopReading();
    watcher.send(set("/a", "v"));
    rig.runFor(ofSeconds(400));

    KnownBug.showsIn(() -> moveWith(watcher.setPersistentWatches(List.of("/a"), NONE)));
  }

  /** Curator opens a new session unasked, a timeout after its connection has ended. */
  @Test
  void andItsNodesAreGoneWithinATimeoutOfTheHangUp() {
    watcher.must(create("/lock", EPHEMERAL), addWatch("/a", false));
    watcher.stopReading();
    watcher.send(set("/a", "v"));
    rig.runFor(ofSeconds(300));
    watcher.cut();
    watcher.connect(2);

    watcher.send(watcher.setPersistentWatches(List.of("/a"), NONE));
    rig.await(() -> !watcher.isConnected());

    writer.must(exists("/lock", true));
    rig.runFor(ofSeconds(10));
    assertThat(writer.events()).containsExactly("DELETED /lock");
  }

  @Test
  void aStoreThatHasBeenFullKeepsNoEventsThatAReplyHasFollowed() {
    watcher.must(addWatch("/a", false));
    fillTheStoreForAMoment();
    for (int second = 0; second < 100; second++) {
      writer.must(set("/a", "v"));
      watcher.must(get("/a", false));
      rig.runFor(ofSeconds(1));
    }
    assertThat(logOf(watcher)).hasSizeLessThan(45);

    moveWith(watcher.setPersistentWatches(List.of("/a"), NONE));
    assertThat(watcher.events()).hasSize(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreThatHasBeenFullKeepsTheEventsThatAClientHasNotTaken(boolean missesAReply) {
    watcher.must(create("/lock", EPHEMERAL), addWatch("/a", false));
    fillTheStoreForAMoment();
    watcher.stopReading();
    writer.must(set("/a", "v"));
    if (missesAReply) {
      watcher.send(get("/b", false));
    }
    rig.runFor(ofSeconds(60));

    moveWith(watcher.setPersistentWatches(List.of("/a"), NONE));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  private void fillTheStoreForAMoment() {
    rig.store.setFull(true);
    rig.runFor(ofSeconds(1));
    rig.store.setFull(false);
    rig.runFor(ofSeconds(1));
  }

  /** A client hangs up if it hears nothing, so an event can be that late only behind much else. */
  @ParameterizedTest
  @CsvSource({"0, 1", "9, 1", "0, 2"})
  void persistentEventsOutlastWhatIsAheadOfThemOnASlowLink(int others, int slowLinks) {
    crowd(others, addWatch("/a", false));
    watcher.must(addWatch("/a", false));
    readMuch();
    assertNothingIsLostOnSlowLinks(slowLinks, ofSeconds(230));
  }

  /** As on a link that loses all but the answers to pings. */
  @Test
  void soTheyDoWithNothingAheadOfThem() {
    watcher.must(addWatch("/a", false));
    assertNothingIsLostOnSlowLinks(1, ofSeconds(400));
  }

  @Test
  void withNothingAheadOfThemTheyAreKeptForMinutes() {
    watcher.must(addWatch("/a", false));
    watcher.stopReading();
    writer.must(set("/a", "v"), set("/a", "w"), delete("/a"));
    rig.runFor(ofSeconds(230));

    moveWith(watcher.setPersistentWatches(List.of("/a"), NONE));

    assertThat(watcher.events()).hasSize(3);
  }

  /** The first client stands for the proxy. */
  @ParameterizedTest
  @CsvSource({"0, 400", "9, 1000"})
  void soTheyDoIfAProxyHoldsThem(int others, int seconds) {
    crowd(others, addWatch("/a", false));
    watcher.must(addWatch("/a", false));
    Client behind = watcher.sameSession(watcher.lastZxid);
    writer.must(set("/a", "v"));
    rig.runFor(ofSeconds(seconds));

    behind.connect(2);
    behind.must(behind.setPersistentWatches(List.of("/a"), NONE));

    assertThat(behind.events()).containsExactly("DATA_CHANGED /a");
  }

  @Test
  void aBusyWatchThatWasSetAgainGetsItsFirstChange() {
    for (int i = 0; i < 100; i++) {
      watcher.must(get("/a", true), set("/a", "v"));
    }
    watcher.frames.clear();

    assertGetsItsFirstChange();
  }

  @Test
  @ExpectedToFail(
      value = "Of a watch that keeps firing, only the last event is saved",
      withExceptions = KnownBug.class)
  void evenIfItsClientGoesOnSettingItWithoutReading() {
    for (int i = 0; i < 100; i++) {
      watcher.must(get("/a", true), set("/a", "v"));
    }
    watcher.must(get("/a", true));
    watcher.frames.clear();
    watcher.stopReading();
    long first = writer.call(set("/a", "v")).zxid();
    watcher.send(get("/a", true));
    watcher.send(set("/a", "w"));
    rig.runFor(ofSeconds(100));

    moveWith(watcher.setWatches(List.of("/a"), NONE, NONE));

    KnownBug.showsIn(() -> assertThat(watcher.frames.getFirst().zxid()).isEqualTo(first));
  }

  @Test
  void soDoesAQuietOne() {
    assertGetsItsFirstChange();
  }

  private void assertGetsItsFirstChange() {
    watcher.must(get("/a", true));
    watcher.stopReading();
    writer.must(set("/a", "v"));
    watcher.send(get("/a", true));
    rig.runFor(ofSeconds(100));
    writer.must(delete("/a"));

    moveWith(watcher.setWatches(List.of("/a"), NONE, NONE));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  private void assertNothingIsLostOnSlowLinks(int slowLinks, Duration laterLag) {
    for (int link = 0; link < slowLinks; link++) {
      watcher.stopReading();
      if (link == 0) {
        writer.must(set("/a", "v"), set("/a", "w"), delete("/a"));
      } else {
        watcher.send(watcher.setPersistentWatches(List.of("/a"), NONE));
      }
      rig.runFor(link == 0 ? ofSeconds(400) : laterLag);
      watcher.cut();
      assertThat(watcher.connect(2)).isTrue();
    }

    watcher.must(watcher.setPersistentWatches(List.of("/a"), NONE), exists("/", false));

    assertThat(watcher.events())
        .containsExactly("DATA_CHANGED /a", "DATA_CHANGED /a", "DELETED /a");
  }

  /** Those are 200 kB, which take a link of 1 kB a second over three minutes. */
  @ParameterizedTest
  @CsvSource({"x, 2000, 330", "\u4e16, 667, 420"})
  void persistentEventsOutlastTheOneShotEventsAheadOfThem(String letter, int count, int seconds) {
    String prefix = "/b/" + letter.repeat(count);
    watcher.must(addWatch("/a", false));
    watcher.outcomes(times(100, i -> exists(prefix + i, true)));
    watcher.stopReading();
    writer.must(times(100, i -> create(prefix + i, PERSISTENT)));
    writer.must(set("/a", "v"));
    rig.runFor(ofSeconds(seconds));

    moveWith(watcher.setPersistentWatches(List.of("/a"), NONE));

    assertThat(watcher.events()).contains("DATA_CHANGED /a");
  }

  /** The server cannot tell that this has not taken five minutes. */
  private void readMuch() {
    writer.must(set("/b", "v".repeat(300_000)));
    watcher.must(get("/b", false));
    watcher.frames.clear();
  }

  /** The log of a session that has moved is compacted before its new connection would fold it. */
  @ParameterizedTest
  @CsvSource({"0, false", "9, false", "0, true", "9, true"})
  void allAreKeptForAClientThatReadsNothing(int others, boolean moves) {
    crowd(others, addWatch("/", true));
    watcher.must(addWatch("/", true));
    readMuch();
    watcher.stopReading();
    writer.must(times(1000, _ -> set("/a", "v")));
    writer.must(delete("/b"), create("/b", PERSISTENT));
    writer.must(times(100, _ -> set("/a", "v")));
    writer.must(delete("/a"));
    if (moves) {
      rig.runFor(ofSeconds(200));
      watcher.cut();
      watcher.connect(2);
      watcher.stopReading();
      watcher.send(watcher.setPersistentWatches(NONE, List.of("/")));
    }
    rig.runFor(ofSeconds(moves ? 230 : 300));
    moveWith(watcher.setPersistentWatches(NONE, List.of("/")));

    List<String> newest = new ArrayList<>(List.of("DELETED /b", "CREATED /b"));
    newest.addAll(Collections.nCopies(100, "DATA_CHANGED /a"));
    newest.add("DELETED /a");
    assertThat(watcher.events()).hasSize(1103).endsWith(newest.toArray(String[]::new));
  }

  @ParameterizedTest
  @CsvSource({"0, false", "9, false", "0, true", "9, true"})
  void soTheyAreIfOneRequestMadeFarMore(int others, boolean moves) {
    crowd(others, addWatch("/a", true));
    watcher.must(addWatch("/a", true));
    readMuch();
    watcher.stopReading();
    writer.must(Client.multi(times(5000, i -> create("/a/" + i, PERSISTENT))));
    if (moves) {
      rig.runFor(ofSeconds(200));
      watcher.cut();
      watcher.connect(2);
      watcher.stopReading();
      watcher.send(watcher.setPersistentWatches(NONE, List.of("/a")));
    }
    rig.runFor(ofSeconds(moves ? 230 : 300));

    moveWith(watcher.setPersistentWatches(NONE, List.of("/a")));

    assertThat(watcher.events())
        .isEqualTo(IntStream.range(0, 5000).mapToObj(i -> "CREATED /a/" + i).toList());
  }

  /** A server of 0.3 kept them behind the log, or ahead of it once it had sent them again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastEventsOfAnOlderServerAreSentUntilTheyAreOldAgain(boolean wereReplayed) {
    watcher.must(addWatch("/a", false));
    watcher.stopReading();
    long zxid = writer.call(delete("/a")).zxid();
    rig.runFor(ofSeconds(300));
    Store store = rig.store.connect(rig.clientLoop);
    Key log = new Key("l%016x\0a".formatted(watcher.session).getBytes(UTF_8));
    Key key = wereReplayed ? log.append(store.versionstamps().encode(0)) : log.append((byte) 0xfc);
    ByteBuffer last =
        ByteBuffer.allocate(19).putLong(zxid).putInt(0).putInt(3).put("\2/a".getBytes(UTF_8));
    long version = rig.<OptionalLong>ask(store::freshVersion).orElseThrow();
    List<Mutation> row = List.of(new Mutation.Set(key, last.array()));
    rig.<Outcome>ask(
        done ->
            store.commit(
                new Transaction(version, List.of(), List.of(), row, 1, true, false, false), done));

    moveWith(watcher.setPersistentWatches(List.of("/a"), NONE));
    assertThat(watcher.events()).containsExactly("DELETED /a");
    rig.runFor(ofSeconds(300));
    assertThat(rig.store.contents()).doesNotContainKey(key);
  }

  @Test
  void manyPersistentEventsOutlastMinutesOnASlowLink() {
    assertThat(manyEventsAfter(ofSeconds(230), false)).hasSize(500);
  }

  @Test
  void manyPersistentEventsOutlastAnyTimeOnASlowLink() {
    assertThat(manyEventsAfter(ofSeconds(300), false)).hasSize(500);
  }

  @Test
  void soTheyDoBehindALongReply() {
    assertThat(manyEventsAfter(ofSeconds(300), true))
        .isEqualTo(IntStream.range(0, 500).mapToObj(i -> "CREATED /a/" + i).toList());
  }

  private List<String> manyEventsAfter(Duration lag, boolean isBehindALongReply) {
    watcher.must(addWatch("/", true));
    if (isBehindALongReply) {
      readMuch();
    }
    watcher.stopReading();
    writer.must(times(500, i -> create("/a/" + i, PERSISTENT)));
    rig.runFor(lag);

    moveWith(watcher.setPersistentWatches(NONE, List.of("/")));
    return watcher.events().stream().filter(it -> it.startsWith("CREATED")).toList();
  }

  /** Eight have the events in their own logs, and more in the shared feed. */
  @ParameterizedTest
  @CsvSource({"32, 700, 140, false", "32, 700, 230, false", "8, 700, 230, true"})
  void busyListenersAreKeptMinutesOfEventsHoweverMany(
      int count, int pathChars, int lagSeconds, boolean wasFull) {
    String path = "/a/" + "x".repeat(pathChars);
    writer.must(create(path, PERSISTENT));
    List<Client> listeners = IntStream.range(0, count).mapToObj(_ -> rig.connect(1)).toList();
    listeners.forEach(listener -> listener.must(addWatch("/a", true)));
    if (wasFull) {
      fillTheStoreForAMoment();
    }
    for (long left = 300; left > 0; left--) {
      if (left == lagSeconds) {
        listeners.forEach(Client::stopReading);
      }
      writer.must(set(path, "v"));
      rig.runFor(ofSeconds(1));
    }

    listeners.forEach(Client::cut);
    listeners.forEach(listener -> listener.connect(2));
    for (Client listener : listeners) {
      listener.must(listener.setPersistentWatches(NONE, List.of("/a")), exists("/", false));
      assertThat(distinctEvents(listener)).isEqualTo(300);
    }
  }

  /** They are sent 19 MB. What came since the last round, in up to 20 s, is not packed yet. */
  @Test
  void busyListenersKeepOnlySoMuchInTheStoreTogether() {
    String path = "/a/" + "x".repeat(4000);
    writer.must(create(path, PERSISTENT));
    List<Client> listeners = IntStream.range(0, 8).mapToObj(_ -> rig.connect(1)).toList();
    listeners.forEach(listener -> listener.must(addWatch("/a", true)));
    for (int second = 0; second < 200; second++) {
      writer.must(times(3, _ -> set(path, "v")));
      rig.runFor(ofSeconds(1));
    }

    int kept = listeners.stream().mapToInt(listener -> logOf(listener).size()).sum();
    assertThat(kept).as("of 4,800").isLessThan(2400);
    assertThat(
            rig.store.contents().entrySet().stream()
                .filter(row -> row.getKey().toString().startsWith("l"))
                .mapToInt(row -> row.getValue().length)
                .sum())
        .isLessThan(3 << 20);

    Client listener = listeners.getFirst();
    listener.cut();
    listener.frames.clear();
    listener.connect(2);
    listener.must(listener.setPersistentWatches(NONE, List.of("/a")), exists("/", false));
    assertThat(listener.events().size()).as("it may have had none of them").isEqualTo(600);
  }

  /** Its 30 MB take little room. */
  @Test
  void aListenerOfAFastStreamIsNotSentOn() {
    listenToAFastStream();

    assertThat(watcher.isConnected()).isTrue();
    assertThat(watcher.events()).hasSize(7500);
  }

  @Test
  void norDoesItExpireAtAReconnect() {
    listenToAFastStream();
    watcher.frames.clear();

    moveWith(watcher.setPersistentWatches(NONE, List.of("/a")));

    assertThat(watcher.events()).hasSize(7500);
  }

  private void listenToAFastStream() {
    String path = "/a/" + "x".repeat(4000);
    writer.must(create(path, PERSISTENT));
    watcher.must(addWatch("/a", true));
    for (int second = 0; second < 150; second++) {
      writer.must(times(50, _ -> set(path, "v")));
      rig.runFor(ofSeconds(1));
    }
  }

  @Test
  void packingConflictsWithNoneOfTheListenersOwnWrites() {
    watcher.must(addWatch("/a", false));
    Predicate<Transaction> packs =
        transaction ->
            transaction.mutations().stream()
                    .anyMatch(
                        it ->
                            it instanceof Mutation.ClearRange
                                && it.leastKey().toString().startsWith("l"))
                && transaction.mutations().stream()
                    .anyMatch(
                        it -> it instanceof Mutation.Set set && set.value()[0] == (byte) 0xff);
    ModelStore.Hold pack = rig.store.holdNext(packs);
    writer.must(times(100, _ -> set("/a", "v")));
    rig.await(pack::hasCaught);
    int write = watcher.send(set("/b", "v"));
    rig.runFor(ofMillis(100));

    ModelStore.Hold retry = rig.store.holdNext(packs);
    pack.release();
    watcher.reply(write);
    rig.runFor(ofSeconds(1));

    assertThat(retry.hasCaught()).isFalse();
    assertThat(logOf(watcher)).hasSizeLessThan(10);
  }

  /** The second connection packs around the first one's packs, and the client's zxid is in one. */
  @ParameterizedTest
  @CsvSource({"1, 2000", "500, 100"})
  void aPackedLogIsReplayedFromTheClientsLastReply(int nameChars, int count) {
    String prefix = "/a/" + "\u00e9".repeat(nameChars) + "-";
    watcher.must(addWatch("/a", true));
    writer.must(times(100, i -> create(prefix + i, PERSISTENT)));
    watcher.must(exists("/", false));
    watcher.frames.clear();
    for (int link = 1; link <= 2; link++) {
      int first = link == 1 ? 100 : 100 + count;
      watcher.stopReading();
      writer.must(times(link == 1 ? count : 100, i -> create(prefix + (first + i), PERSISTENT)));
      rig.runFor(ofSeconds(40));
      assertThat(logOf(watcher)).hasSizeLessThan(20);
      watcher.cut();
      watcher.connect(2);
      watcher.send(watcher.setPersistentWatches(NONE, List.of("/a")));
    }
    watcher.must(exists("/", false));

    assertThat(watcher.events())
        .isEqualTo(
            IntStream.range(100, 200 + count).mapToObj(i -> "CREATED " + prefix + i).toList());
  }

  @Test
  void savedEventsGoOnceAReplyHasLongFollowedThem() {
    watcher.must(get("/a", true), set("/a", "v"));
    rig.runFor(ofSeconds(300));

    assertThat(logOf(watcher)).noneMatch(key -> key.contains("a\\xfe"));
  }

  @Test
  void aBusyWaiterHasOnlySoManyEventsSaved() {
    for (int second = 0; second < 100; second++) {
      String prefix = "/lock-" + second + "-";
      watcher.outcomes(times(40, i -> exists(prefix + i, true)));
      watcher.must(times(40, i -> create(prefix + i, EPHEMERAL)));
      rig.runFor(ofSeconds(1));
    }

    assertThat(logOf(watcher)).filteredOn(key -> key.contains("a\\xfe")).hasSizeLessThan(1700);
  }

  @Test
  void emptyListsDoNotKeepALogFromBeingTrimmed() {
    writer.must(setAcl("/a", ANN_ALL));
    watcher.must(addWatch("/", true));
    for (int second = 0; second < 100; second++) {
      writer.must(set("/a", "v"));
      watcher.must(watcher.setWatches(NONE, NONE, NONE));
      rig.runFor(ofSeconds(1));
    }

    assertThat(logOf(watcher)).hasSizeLessThan(45);
  }
}
