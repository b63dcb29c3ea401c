package io.signalbox.server;

import static io.signalbox.server.AclTest.ANN_ALL;
import static io.signalbox.server.AclTest.AS_ANN;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.setAcl;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.fakes.ModelStore;
import io.signalbox.wireclient.Op;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Whatever a server guesses of a list of watches that has yet to come, no reply passes an event.
 */
class UnprovenListEndTest extends MovingWatcher {
  /** With many requests, the list waits in the connection's backlog. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3000})
  void aDrainWaitsForTheLoginAndTheListBehindARequest(int requests) {
    beginLike(Library.NODE);
    writer.must(setAcl("/a", ANN_ALL));
    watcher.must(exists("/", false), AS_ANN);
    Op list = missAChange();
    int read = watcher.send(exists("/", false));
    Stream.of(times(requests - 1, _ -> exists("/", false))).forEach(watcher::send);
    rig.runFor(ofMillis(100));

    CompletableFuture<Boolean> clean = new CompletableFuture<>();
    rig.server(2).admin().drain(ofSeconds(8), clean::complete);
    rig.runFor(ofMillis(1500));
    watcher.must(AS_ANN, list);
    rig.await(clean::isDone);

    assertEventPrecedes(read);
    assertThat(clean).isCompletedWithValue(true);
  }

  /** As after an import, the server has no subscription that would make it wait for the list. */
  @Test
  void aConnectionThatHasDroppedAListAnswersNothingMore() {
    beginLike(Library.NODE);
    watcher.must(get("/a", false));
    watcher.cut();
    writer.must(set("/a", "v"));
    watcher.connect(2);
    Op list = watcher.setWatches(List.of("/a"), NONE, NONE);
    ModelStore.Hold slow = rig.store.holdNext(Rig.touching("/b"));
    watcher.send(set("/b", "v"));
    rig.await(slow::hasCaught);

    rig.server(2).admin().drain(ofSeconds(3), _ -> {});
    rig.runFor(ofMillis(100));
    watcher.send(list);
    rig.runFor(ofMillis(100));
    slow.release();
    rig.await(() -> !watcher.isConnected());
    watcher.connect(0);
    watcher.must(watcher.setWatches(List.of("/a"), NONE, NONE));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 25})
  void pingsThatOvertakeGosWritesDoNotShowThatNoListIsBehindThem(int seconds) {
    beginLike(Library.GO);
    watcher.pinging = false;
    Op list = missAChange();
    int read = watcher.send(get("/a", false));
    for (int second = 0; second < seconds; second += 4) {
      upload(4);
      watcher.send(set("/b", "v".repeat(20_000)));
      watcher.ping();
    }
    upload(1);
    watcher.must(list);

    assertEventPrecedes(read);
  }

  @Test
  void norDoesAWholeTimeoutOfRequests() {
    beginLike(Library.NODE);
    watcher.pinging = false;
    Op list = missAChange();
    int read = watcher.send(get("/a", false));
    upload(13);
    watcher.must(list);

    assertEventPrecedes(read);
  }

  @Test
  void norDoThePingsThatNodeHadQueuedForItsLastConnection() {
    beginLike(Library.NODE);
    watcher.pinging = false;
    Op list = missAChange();
    int read = watcher.send(get("/a", false));
    for (int ping = 0; ping < 3; ping++) {
      watcher.ping();
      rig.runFor(ofMillis(300));
    }
    watcher.must(list);

    assertEventPrecedes(read);
  }

  @Test
  void norDoesAStallBehindAnXidLikeThoseOfC() {
    beginLike(Library.GO);
    watcher.xids = 1_800_000_000;
    watcher.pinging = false;
    Op list = missAChange();
    int read = watcher.send(get("/a", false));
    rig.runFor(ofSeconds(5));
    watcher.must(list);

    assertEventPrecedes(read);
  }

  /** The server cannot read which library it is. Go sends no more of its list meanwhile. */
  @Test
  void norDoPingsWhileTheLastPieceIsUnanswered() {
    beginLike(Library.GO);
    watcher.must(get("/b", true));
    rig.store.setPartialOutage(key -> key.toString().endsWith("\\xffg"), _ -> false);
    Op secondPiece = missAChange();
    int read = watcher.send(get("/a", false));
    int firstPiece = watcher.send(watcher.fullPiece(List.of("/b"), NONE));
    rig.runFor(ofMillis(10_500));
    rig.store.setPartialOutage(_ -> false, _ -> false);
    watcher.reply(firstPiece);
    watcher.must(secondPiece);

    assertEventPrecedes(read);
  }

  /** Each of its pings comes on time, with nothing ahead of it. */
  @Test
  void busyGoWithoutAWatchGetsNoEventAgainIfItsLinkKeepsUp() {
    beginLike(Library.GO);
    comeBackWithASpentWatch();
    upload(12);

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  @Test
  void norDoesGoWhoseLastPieceIsFullIfItsThirdPingIsALittleLate() {
    beginLike(Library.GO);
    watcher.must(get("/b", true));
    comeBackWithASpentWatch();
    watcher.must(watcher.fullPiece(List.of("/b"), NONE));
    int read = watcher.send(get("/a", false));
    rig.runFor(ofSeconds(9));
    watcher.pinging = false;
    rig.runFor(ofMillis(1300));
    watcher.send(get("/a", false));
    rig.runFor(ofMillis(100));
    watcher.ping();
    watcher.reply(read);

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  /** Its pings wait in the same queue as its next piece, so their absence shows no end. */
  @Test
  void norDoesGoWhoseNextPieceIsBehindOverATimeoutOfRequests() {
    beginLike(Library.GO);
    watcher.pinging = false;
    watcher.must(get("/b", true), get("/", true));
    comeBackWithASpentWatch();
    Op secondPiece = watcher.setWatches(List.of("/"), NONE, NONE);
    watcher.must(watcher.fullPiece(List.of("/b"), NONE));
    int read = watcher.send(get("/a", false));
    for (int second = 0; second < 14; second++) {
      watcher.send(get("/a", false));
      rig.runFor(ofSeconds(1));
    }
    watcher.must(secondPiece);

    assertThat(watcher.hasReply(read)).isTrue();
    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  /** It sends what one does whose list is over, and that may be owed the event. */
  @Test
  @ExpectedToFail(value = "Four pings end the wait for a piece", withExceptions = KnownBug.class)
  void norIfFourPingsOvertakeThatPiece() {
    beginLike(Library.GO);
    watcher.pinging = false;
    watcher.must(get("/b", true), get("/", true));
    comeBackWithASpentWatch();
    Op secondPiece = watcher.setWatches(List.of("/"), NONE, NONE);
    watcher.must(watcher.fullPiece(List.of("/b"), NONE));
    watcher.frames.clear();
    for (int ping = 0; ping < 4; ping++) {
      upload(4);
      watcher.send(set("/b", "v".repeat(20_000)));
      watcher.ping();
    }
    upload(1);
    watcher.must(secondPiece);

    KnownBug.showsIn(() -> assertThat(watcher.events()).doesNotContain("DATA_CHANGED /a"));
  }

  @Test
  void aClientThatNeverPingsOrGoesOnWithItsListIsAnsweredInTheEnd() {
    beginLike(Library.GO);
    watcher.pinging = false;
    watcher.must(get("/b", true));
    missAChange();
    watcher.must(watcher.fullPiece(List.of("/b"), NONE));
    int read = watcher.send(get("/a", false));
    for (int second = 0; second < 42; second++) {
      rig.runFor(ofSeconds(1));
      watcher.send(get("/a", false));
    }

    assertEventPrecedes(read);
  }

  @Test
  void aWatchIsNoLongerPresumedOnceItsClientHasBeenIdle() {
    beginLike(Library.NODE);
    watcher.pinging = false;
    watcher.must(get("/a", true), set("/a", "v"));
    rig.server(1).kill();
    watcher.cut();
    watcher.connect(2);
    upload(13);
    watcher.pinging = true;
    rig.runFor(ofSeconds(11));

    watcher.must(set("/a", "w"));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  /** Its library drops the event if it has had it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeIsAnsweredAtOnceBehindAnEventThatIsInDoubt(boolean hasHadIt) {
    beginLike(Library.NODE);
    if (hasHadIt) {
      comeBackWithASpentWatch();
    }
    Op later = hasHadIt ? exists("/", false) : missAChange();
    watcher.frames.clear();

    int read = watcher.send(get("/a", false));
    rig.runFor(ofMillis(200));

    assertThat(watcher.hasReply(read)).isTrue();
    watcher.must(later, set("/a", "w"));
    assertEventPrecedes(read);
  }

  /** It pings after a third of its timeout without any frame, so a late pong puts that off. */
  @Test
  void andWellWithinItsTimeoutIfThatEventNeedsALogin() {
    beginLike(Library.NODE);
    watcher.pinging = false;
    writer.must(setAcl("/a", ANN_ALL));
    watcher.must(AS_ANN);
    comeBackWithASpentWatch();
    int read = watcher.send(get("/a", false));
    for (int step = 0; step < 850; step++) {
      rig.runFor(ofMillis(10));
      var busy = Collections.max(List.of(watcher.lastSent, watcher.lastHeard));
      if (rig.now().minus(busy).toMillis() >= 3333) {
        watcher.ping();
      }
    }

    assertThat(watcher.hasReply(read)).isTrue();
  }

  /** Its first call did not show that it is Go, as when its first connection ended too soon. */
  @Test
  void aPersistentWatchShowsThatAPieceMayBeAnsweredOutOfTurn() {
    beginLike(Library.NODE);
    watcher.must(get("/b", true));
    comeBackWithASpentWatch();
    watcher.frames.clear();

    int added = watcher.send(Client.addWatch("/c", false));
    watcher.must(watcher.fullPiece(List.of("/b"), NONE));
    watcher.must(watcher.setWatches(NONE, NONE, NONE));
    watcher.reply(added);

    assertThat(watcher.events()).isEmpty();
  }

  @Test
  void nodeIsNotAnsweredOutOfTurnThoughItsListEndsJustWhereGoWouldCutIt() {
    beginLike(Library.NODE);
    watcher.must(get("/b", true));
    comeBackWithASpentWatch();
    assertAFullListIsAnsweredInTurn();
  }

  @Test
  void norIfItsFirstConnectionEndedBeforeItsFirstCall() {
    beginOnASecondConnection(Library.NODE, 0);
    watcher.must(get("/b", true));
    comeBackWithASpentWatch();
    assertAFullListIsAnsweredInTurn();
  }

  /** It sends what Go does. A hang-up fails its calls, where a reply out of turn would lose one. */
  @Test
  void norIfItsFirstCallWasLost() {
    beginOnASecondConnection(Library.NODE, 1);
    watcher.must(get("/b", true));
    comeBackWithASpentWatch();
    assertAHangUpAt(watcher.fullPiece(List.of("/b"), NONE));

    watcher.connect(0);
    assertAFullListIsAnsweredInTurn();
  }

  /** An event on a connection in between has changed its list, which is no sign of Go. */
  @Test
  void norIfItsListHasChangedSinceThatHangUp() {
    beginOnASecondConnection(Library.NODE, 1);
    watcher.must(get("/b", true), get("/", true));
    comeBackWithASpentWatch();
    assertAHangUpAt(watcher.fullPiece(List.of("/b", "/"), NONE));
    watcher.connect(1);
    watcher.cut();

    watcher.connect(2);
    assertAHangUpAt(watcher.fullPiece(List.of("/b"), NONE));
    watcher.connect(0);
    assertAFullListIsAnsweredInTurn();
  }

  /** It had queued the first for a connection that was never granted. */
  @Test
  void norIfItSendsTwoLists() {
    beginOnASecondConnection(Library.NODE, 1);
    watcher.must(get("/b", true));
    comeBackWithASpentWatch();
    watcher.frames.clear();

    int read = watcher.send(get("/a", false));
    watcher.send(watcher.fullPiece(List.of("/b"), NONE));
    watcher.must(watcher.fullPiece(List.of("/b"), NONE));

    assertThat(watcher.transcript())
        .containsExactly(
            "DATA_CHANGED /a", "reply " + read, "reply " + (read + 1), "reply " + (read + 2));
  }

  private void assertAFullListIsAnsweredInTurn() {
    watcher.frames.clear();

    int read = watcher.send(get("/a", false));
    watcher.must(watcher.fullPiece(List.of("/b"), NONE));

    assertThat(watcher.transcript())
        .containsExactly("DATA_CHANGED /a", "reply " + read, "reply " + (read + 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 400, 3000})
  void aClientThatListsFirstMayCutItsListShort(int pauseMillis) {
    watcher.must(get("/b", true));
    Op secondPiece = missAChange();
    writer.must(set("/b", "v"));

    watcher.must(watcher.setWatches(List.of("/b"), NONE, NONE));
    rig.runFor(ofMillis(pauseMillis));
    watcher.must(secondPiece);

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a", "DATA_CHANGED /b");
  }

  private void comeBackWithASpentWatch() {
    watcher.must(get("/a", true));
    writer.must(set("/a", "v"));
    loseTheConnection(false);
    watcher.connect(2);
  }

  private Op missAChange() {
    watcher.must(get("/a", true));
    watcher.cut();
    writer.must(set("/a", "v"));
    watcher.connect(2);
    return watcher.setWatches(List.of("/a"), NONE, NONE);
  }

  private void upload(int seconds) {
    for (int second = 0; second < seconds; second++) {
      watcher.send(set("/b", "v".repeat(20_000)));
      rig.runFor(ofSeconds(1));
    }
  }

  private void assertEventPrecedes(int read) {
    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
    assertThat(watcher.transcript()).containsSequence("DATA_CHANGED /a", "reply " + read);
  }
}
