package io.signalbox.server;

import static io.signalbox.server.AclTest.ANN_ALL;
import static io.signalbox.server.AclTest.AS_ANN;
import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.addWatch;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.removeWatches;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.setAcl;
import static io.signalbox.server.Client.times;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.runtime.Release;
import io.signalbox.server.schema.ChangeFeeds;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.wireclient.Op;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * What is kept for a client that may not have had its events, and that it is bounded. Tests with a
 * count of others run with and without a high fan-out.
 */
class EventRetentionTest {
  private static final List<String> NONE = List.of();

  private final Rig rig = new Rig(3);
  private final Client writer = rig.connect(0);
  private final Client watcher = rig.connect(1);

  @BeforeEach
  void createNodes() {
    writer.must(AS_ANN, create("/a", PERSISTENT), create("/b", PERSISTENT));
  }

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
    watcher.must(watcher.setWatches(List.of("/b"), NONE, NONE));
    watcher.must(watcher.setWatches(List.of("/a"), List.of("/x"), NONE));

    assertThat(watcher.events()).containsExactly("DELETED /a", "CREATED /x", "DATA_CHANGED /b");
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
  void aStoreThatHasBeenFullLosesNoEventInSilence(boolean missesAReply) {
    watcher.must(create("/lock", EPHEMERAL), addWatch("/a", false));
    fillTheStoreForAMoment();
    watcher.stopReading();
    writer.must(set("/a", "v"));
    if (missesAReply) {
      watcher.send(get("/b", false));
    }
    rig.runFor(ofSeconds(60));

    Op list = watcher.setPersistentWatches(List.of("/a"), NONE);
    if (missesAReply) {
      assertExpiresAt(list);
    } else {
      moveWith(list);
      assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
    }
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
  @ExpectedToFail("Nothing tells this from an idle client, which must not get old events again")
  void soTheyDoWithNothingAheadOfThem() {
    watcher.must(addWatch("/a", false));
    assertNothingIsLostOnSlowLinks(1, ofSeconds(400));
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
  @Test
  void persistentEventsOutlastTheOneShotEventsAheadOfThem() {
    String prefix = "/b/" + "x".repeat(2000);
    watcher.must(addWatch("/a", false));
    watcher.outcomes(times(100, i -> exists(prefix + i, true)));
    watcher.stopReading();
    writer.must(times(100, i -> create(prefix + i, PERSISTENT)));
    writer.must(set("/a", "v"));
    rig.runFor(ofSeconds(330));

    moveWith(watcher.setPersistentWatches(List.of("/a"), NONE));

    assertThat(watcher.events()).contains("DATA_CHANGED /a");
  }

  /** The server cannot tell that this has not taken five minutes. */
  private void readMuch() {
    writer.must(set("/b", "v".repeat(300_000)));
    watcher.must(get("/b", false));
    watcher.frames.clear();
  }

  @Test
  void aBusyPathDoesNotCrowdOutTheLastEventsOfOthers() {
    watcher.must(addWatch("/", true));
    readMuch();
    watcher.stopReading();
    writer.must(delete("/b"), create("/b", PERSISTENT));
    writer.must(times(1000, _ -> set("/a", "v")));
    writer.must(delete("/a"));
    rig.runFor(ofSeconds(300));

    moveWith(watcher.setPersistentWatches(NONE, List.of("/")));

    assertThat(watcher.events())
        .startsWith("DELETED /b", "CREATED /b")
        .endsWith("DATA_CHANGED /a", "DELETED /a");
  }

  @Test
  void manyPersistentEventsOutlastMinutesOnASlowLink() {
    assertManyEventsOutlast(ofSeconds(230));
  }

  @Test
  @ExpectedToFail("No client confirms an event, and only so many are kept for ever")
  void manyPersistentEventsOutlastAnyTimeOnASlowLink() {
    assertManyEventsOutlast(ofSeconds(300));
  }

  private void assertManyEventsOutlast(Duration lag) {
    watcher.must(addWatch("/", true));
    watcher.stopReading();
    writer.must(times(500, i -> create("/a/" + i, PERSISTENT)));
    rig.runFor(lag);

    moveWith(watcher.setPersistentWatches(NONE, List.of("/")));

    assertThat(watcher.events()).hasSize(500);
  }

  /** Four minutes of these events are a little more than their server keeps. */
  @Test
  void busyListenersAreKeptAsMuchAsThereIsRoomFor() {
    assertBusyListenersLoseNothingAfter(ofSeconds(140));
  }

  @Test
  @ExpectedToFail("A server's sessions together keep only so many events in the store")
  void busyListenersAreKeptMinutesOfEventsHoweverMany() {
    assertBusyListenersLoseNothingAfter(ofSeconds(230));
  }

  private void assertBusyListenersLoseNothingAfter(Duration lag) {
    String path = "/a/" + "x".repeat(700);
    writer.must(create(path, PERSISTENT));
    List<Client> listeners = IntStream.range(0, 32).mapToObj(_ -> rig.connect(1)).toList();
    listeners.forEach(listener -> listener.must(addWatch("/a", true)));
    for (long left = 300; left > 0; left--) {
      if (left == lag.toSeconds()) {
        listeners.forEach(Client::stopReading);
      }
      writer.must(set(path, "v"));
      rig.runFor(ofSeconds(1));
    }

    listeners.forEach(Client::cut);
    listeners.forEach(listener -> listener.connect(2));
    for (Client listener : listeners) {
      listener.must(listener.setPersistentWatches(NONE, List.of("/a")), exists("/", false));
      var events = listener.frames.stream().filter(Client.Frame::isEvent);
      assertThat(events.map(Client.Frame::zxid).distinct().count()).isEqualTo(300);
    }
  }

  /** A round takes up to 20 s, and what was sent in the last two stays in any case. */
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
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void aSessionThatKeepsReconnectingKeepsTheFirstChangeOfEachWatchAndNoOther(int others) {
    crowd(others, exists("/x", true));
    watcher.outcomes(exists("/x", true), get("/a", true));
    watcher.cut();
    writer.must(create("/x", PERSISTENT), delete("/x"), delete("/a"), create("/a", PERSISTENT));
    flap(ofSeconds(600), () -> writer.must(set("/a", "v")));
    assertThat(logOf(watcher)).as("of 120 changes").hasSizeLessThan(85);

    moveWith(watcher.setWatches(List.of("/a"), List.of("/x"), NONE));

    assertThat(watcher.events()).containsExactly("CREATED /x", "DELETED /a");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void aSessionThatKeepsReconnectingIsToldIfItsPersistentWatchHasLostAnEvent(int others) {
    crowd(others, addWatch("/a", false));
    watcher.must(create("/lock", EPHEMERAL), addWatch("/a", false));
    watcher.cut();
    writer.must(set("/a", "v"));
    flap(ofSeconds(400), () -> {});

    assertExpiresAt(watcher.setPersistentWatches(List.of("/a"), NONE));
  }

  @Test
  void anIdleSessionWithShortConnectionsIsNotTakenToHaveLostWhatItWasSent() {
    watcher.must(addWatch("/a", false));
    for (int i = 0; i < 90; i++) {
      writer.must(set("/a", "v"));
      watcher.cut();
      assertThat(watcher.connect(i % 3)).isTrue();
      watcher.must(watcher.setPersistentWatches(List.of("/a"), NONE));
      rig.runFor(ofSeconds(5));
    }

    assertThat(
            watcher.frames.stream()
                .filter(Client.Frame::isEvent)
                .map(Client.Frame::zxid)
                .distinct())
        .hasSize(90);
  }

  @Test
  void anIdleSessionIsNotTakenToHaveLostTheEventsOfAWatchThatItRemoved() {
    watcher.must(addWatch("/a", false), addWatch("/b", false), removeWatches("/b"));

    listenWhileChanging("/b", ofSeconds(10));
  }

  @Test
  void aRemovedWatchCostsNoSessionEvenIfNoConnectionLastsUntilAPing() {
    watcher.must(addWatch("/a", false), addWatch("/b", false), removeWatches("/b"));

    listenWhileChanging("/b", ofSeconds(3));
  }

  @Test
  @ExpectedToFail("Without a tally, only a request or a ping shows that its list is over")
  void aRemovedWatchCostsNoSessionEvenIfNoConnectionLastsUntilAPingAfterACrash() {
    watcher.must(addWatch("/a", false), addWatch("/b", false), removeWatches("/b"));
    rig.server(1).kill();

    listenWhileChanging("/b", ofSeconds(3));
  }

  @Test
  void anIdleSessionIsNotTakenToHaveLostWhatItWasSentBeforeItsListEnded() {
    watcher.must(addWatch("/a", false), get("/", true), set("/", "v"), exists("/", false));

    listenWhileChanging("/a", ofSeconds(3));
  }

  /** Such a server compacts no log before it trims the shared feed. */
  @Test
  void nobodyIsGivenUpForWhatAServerOfTheLastReleaseHasTrimmed() {
    Rig mixed = new Rig(0);
    var mark = new Key("~w\0v".getBytes(ISO_8859_1));
    byte[] format = ByteBuffer.allocate(Integer.BYTES).putInt(Release.FORMAT_0_3 - 1).array();
    commit(mixed, Transaction.blind(List.of(new Mutation.Set(mark, format))));
    Client listener = mixed.connect(mixed.startServer());
    listener.must(addWatch("/a", false));
    var trimming = new TransactionBuilder();
    Tables.of(mixed.store.connect(mixed.clientLoop).versionstamps())
        .feeds()
        .markTrimmed(ChangeFeeds.SHARED, listener.lastZxid + 1, trimming);
    commit(mixed, trimming.toTransaction(listener.lastZxid, 1));

    listener.cut();
    listener.connect(0);
    listener.must(listener.setPersistentWatches(List.of("/a"), NONE));
  }

  private static void commit(Rig rig, Transaction transaction) {
    Outcome outcome = rig.ask(done -> rig.store.connect(rig.clientLoop).commit(transaction, done));
    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
  }

  /** For longer than a log is kept, it gets its events and no reply that moves its zxid. */
  private void listenWhileChanging(String path, Duration connectionTime) {
    for (Duration end = rig.now().plusSeconds(420); rig.now().compareTo(end) < 0; ) {
      writer.must(set(path, "v"));
      watcher.cut();
      assertThat(watcher.connect(2)).isTrue();
      watcher.must(watcher.setPersistentWatches(List.of("/a"), NONE));
      rig.runFor(connectionTime);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 5", "true, 5", "false, 25"})
  void spentWatchesGoHoweverShortTheConnections(boolean likeGo, int connectionSeconds) {
    watcher.likeGo = likeGo;
    for (int second = 1; second <= 200; second++) {
      watcher.outcomes(exists("/lock-" + second, true), create("/lock-" + second, EPHEMERAL));
      rig.runFor(ofSeconds(1));
      if (second % connectionSeconds == 0) {
        watcher.cut();
        watcher.connect(second % 3);
      }
    }

    assertThat(rig.keys(key -> key.startsWith("D/lock-"))).hasSizeLessThan(65);
    assertThat(logOf(watcher)).hasSizeLessThan(65);
  }

  @Test
  void spentWatchesGoEvenIfGoNeverStaysUntilItsFirstPing() {
    spentWatchesGoHoweverShortTheConnections(true, 2);
  }

  @Test
  @ExpectedToFail("Without a tally, only its list or its first ping shows which watches it holds")
  void spentWatchesGoEvenIfGoNeverStaysUntilItsFirstPingAfterACrash() {
    watcher.likeGo = true;
    watcher.outcomes(exists("/x", true), create("/x", PERSISTENT));
    rig.server(1).kill();
    watcher.cut();
    watcher.connect(2);
    for (int second = 1; second <= 100; second++) {
      watcher.outcomes(exists("/lock-" + second, true), create("/lock-" + second, EPHEMERAL));
      rig.runFor(ofSeconds(1));
      watcher.cut();
      watcher.connect(2);
    }

    assertThat(rig.keys(key -> key.startsWith("D/lock-"))).hasSizeLessThan(65);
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

  /** It is served no more, and is told only when it is true, a timeout after its last answer. */
  private void assertExpiresAt(Op list) {
    watcher.cut();
    assertThat(watcher.connect(2)).isTrue();
    watcher.send(list);
    rig.await(() -> !watcher.isConnected());
    watcher.beginToConnect(1);
    rig.runFor(ofSeconds(9));
    assertThat(watcher.wasAnswered()).isFalse();
    writer.must(exists("/lock", true));
    watcher.cut();
    watcher.beginToConnect(0);
    rig.runFor(ofSeconds(6));
    assertThat(writer.events()).containsExactly("DELETED /lock");
    assertThat(watcher.wasAnswered()).isTrue();
    assertThat(watcher.isConnected()).isFalse();
    assertThat(watcher.connect(0)).isFalse();
  }

  private void moveWith(Op list) {
    watcher.cut();
    assertThat(watcher.connect(2)).isTrue();
    watcher.must(list, exists("/", false));
  }

  /** Each of the watcher's handshakes is a heartbeat, and it gets nothing else through. */
  private void flap(Duration time, Runnable meanwhile) {
    for (Duration end = rig.now().plus(time); rig.now().compareTo(end) < 0; ) {
      rig.runFor(ofSeconds(5));
      assertThat(watcher.connect(1)).isTrue();
      watcher.cut();
      meanwhile.run();
    }
  }

  private void crowd(int size, Op... requests) {
    IntStream.range(0, size).forEach(i -> rig.connect(i % 3).outcomes(requests));
  }

  private List<String> logOf(Client client) {
    return rig.keys(key -> key.startsWith("l%016x".formatted(client.session)));
  }
}
