package io.signalbox.server;

import static io.signalbox.server.AclTest.ANN_ALL;
import static io.signalbox.server.AclTest.AS_ANN;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.setAcl;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.fakes.ModelStore;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Go and Node.js may send requests ahead of their list of watches, or no list at all. */
class LateWatchListTest extends MovingWatcher {
  /** Node.js sends the requests that have waited, then its login, and then its list. */
  @ParameterizedTest
  @CsvSource({"1, 0", "1, 1000", "3000, 0"})
  void aProtectedNodesEventPrecedesTheRequestsThatPrecedeTheLogin(int requests, int pauseMillis) {
    Op list = missAProtectedChange();
    int first = watcher.send(exists("/", false));
    Stream.of(times(requests - 1, _ -> exists("/", false))).forEach(watcher::send);
    rig.runFor(ofMillis(pauseMillis));
    watcher.must(AS_ANN, list);

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
    assertThat(watcher.transcript()).containsSequence("DATA_CHANGED /a", "reply " + first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEventThatIsWithheldBeforeALateLoginComesWithTheList(boolean pings) {
    Op list = missAProtectedChange();
    watcher.pinging = pings;
    for (int second = 0; second < 7; second++) {
      Stream.of(times(50, _ -> exists("/", false))).forEach(watcher::send);
      rig.runFor(ofSeconds(1));
    }
    watcher.must(AS_ANN, list);

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  /** As in ZooKeeper, a deletion needs no login, since any read would show it. */
  @ParameterizedTest
  @CsvSource({"true, DELETED /a", "false, DATA_CHANGED /a"})
  void aClientThatLogsInOnlyAfterItsListGetsWhatItHadMissed(boolean isDeleted, String event) {
    writer.must(setAcl("/a", ANN_ALL));
    watcher.must(AS_ANN, get("/a", true));
    watcher.cut();
    writer.must(isDeleted ? delete("/a") : set("/a", "v"));

    watcher.connect(2);
    watcher.must(watcher.setWatches(List.of("/a"), NONE, NONE));
    assertThat(watcher.events()).hasSize(isDeleted ? 1 : 0);
    watcher.must(AS_ANN, exists("/", false));

    assertThat(watcher.events()).containsExactly(event);
  }

  @Test
  @ExpectedToFail(value = "No reply waits for a login", withExceptions = KnownBug.class)
  void andAheadOfEveryLaterReply() {
    writer.must(setAcl("/a", ANN_ALL));
    watcher.must(AS_ANN, get("/a", true));
    watcher.cut();
    writer.must(set("/a", "v"));

    moveWith(watcher.setWatches(List.of("/a"), NONE, NONE));
    int read = watcher.xids;
    watcher.must(AS_ANN, exists("/", false));

    assertThat(watcher.events()).contains("DATA_CHANGED /a");
    KnownBug.showsIn(
        () ->
            assertThat(watcher.transcript())
                .containsSubsequence("DATA_CHANGED /a", "reply " + read));
  }

  @Test
  void aHiddenChangeThatItMissedDoesNotSpendAListedWatch() {
    watcher.must(get("/a", true));
    watcher.cut();
    writer.must(setAcl("/a", ANN_ALL), set("/a", "hidden"));
    moveWith(watcher.setWatches(List.of("/a"), NONE, NONE));
    assertThat(watcher.events()).isEmpty();

    writer.must(setAcl("/a"), set("/a", "open"));
    watcher.must(exists("/", false));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  /** The server drops their subscriptions meanwhile, in a step that must not wait for the list. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListThatTakesAWhileIsServedAfterManyWatchesWereSpent(boolean likeGo) {
    watcher.likeGo = likeGo;
    watcher.must(get("/a", true));
    watcher.outcomes(times(50, i -> exists("/spent" + i, true)));
    writer.must(times(50, i -> Client.create("/spent" + i, Client.PERSISTENT)));
    watcher.must(exists("/", false));
    rig.runFor(ofSeconds(1));
    watcher.cut();
    writer.must(set("/a", "v"));

    watcher.connect(2);
    rig.runFor(ofMillis(100));
    watcher.send(watcher.setWatches(List.of("/a"), NONE, NONE));
    int read = watcher.send(get("/a", false));
    rig.runFor(ofMillis(500));

    assertThat(watcher.transcript()).containsSubsequence("DATA_CHANGED /a", "reply " + read);
    assertThat(watcher.events()).hasSize(51);
  }

  @Test
  void aStallBeforeItsFirstRequestDoesNotShowThatItHasNoList() {
    watcher.pinging = false;
    Op list = missAProtectedChange();
    rig.runFor(ofSeconds(4));
    int first = watcher.send(exists("/", false));
    rig.runFor(ofSeconds(2));
    watcher.must(AS_ANN, list);

    assertThat(watcher.transcript()).containsSequence("DATA_CHANGED /a", "reply " + first);
  }

  /** Each number is a stall of so many milliseconds. A ping is due after a third of the timeout. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "login 4000 read 2250",
        "read 4000 read 2250",
        "login 4000 ping read 2250",
        "read 4000 ping 3000",
        "login 3000 read 3000 read 3000 read 3000"
      })
  void noStallsAmongItsFirstFramesShowThatItHasNoList(String frames) {
    watcher.pinging = false;
    Op list = missAProtectedChange();
    int firstRead = 0;
    for (String frame : frames.split(" ", -1)) {
      switch (frame) {
        case "login" -> watcher.must(AS_ANN);
        case "ping" -> watcher.ping();
        case "read" -> {
          int read = watcher.send(exists("/", false));
          firstRead = firstRead == 0 ? read : firstRead;
        }
        default -> rig.runFor(ofMillis(Integer.parseInt(frame)));
      }
    }
    watcher.must(AS_ANN, list);

    assertThat(watcher.transcript()).containsSequence("DATA_CHANGED /a", "reply " + firstRead);
  }

  @Test
  void aListShowsNoMoreOfAHiddenDeletionThanOfANodeThatNeverWas() {
    watcher.must(get("/a", true));
    watcher.cut();
    writer.must(Client.setAcl("/a", AclTest.ANN_ALL), Client.delete("/a"), Client.set("/b", "v"));

    moveWith(watcher.setWatches(List.of("/a", "/never"), NONE, NONE));

    assertThat(watcher.events()).containsExactlyInAnyOrder("DELETED /a", "DELETED /never");
    assertThat(distinctEvents(watcher)).as("their zxids").isOne();
  }

  @Test
  void goWithoutAWatchIsAnsweredAtItsSecondPing() {
    Duration start = comeBackWithASpentWatch();
    watcher.must(get("/a", false));

    assertThat(rig.now().minus(start)).isBetween(ofMillis(6600), ofMillis(6800));
    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  /** It has the short handshake too, but never pings while it waits. */
  @Test
  void theCLibraryOfZooKeeper34IsAnsweredWithoutAPing() {
    watcher.xids = 1_800_000_000;
    comeBackWithASpentWatch();
    watcher.pinging = false;
    watcher.must(get("/a", false));

    assertThat(watcher.events())
        .as("it could be a stalled Go")
        .containsExactly("DATA_CHANGED /a", "DATA_CHANGED /a");
  }

  @Test
  @ExpectedToFail(value = "It sends what a stalled Go does", withExceptions = KnownBug.class)
  void andGetsNoEventAgain() {
    watcher.xids = 1_800_000_000;
    comeBackWithASpentWatch();
    watcher.pinging = false;
    watcher.must(get("/a", false));

    KnownBug.showsIn(() -> assertThat(watcher.events()).containsExactly("DATA_CHANGED /a"));
  }

  @Test
  void itIsAnsweredTooIfItHasPingedOnceWhileIdle() {
    watcher.xids = 1_800_000_000;
    comeBackWithASpentWatch();
    rig.runFor(ofSeconds(4));
    watcher.pinging = false;
    Duration asked = rig.now();

    watcher.must(get("/a", false));

    assertThat(rig.now().minus(asked)).as("before it would hang up").isLessThan(ofSeconds(4));
  }

  /** Its server dies at once, and so leaves no tally. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void aReadThatFoundNoNodeLeavesNoWatchToBePresumed(boolean ofChildren, boolean hadOne) {
    beginLike(Library.GO);
    Op read = ofChildren ? Client.list("/a", true) : get("/a", true);
    watcher.must(hadOne ? read : exists("/", false));
    writer.must(Client.delete("/a"));
    assertThat(watcher.call(read).error()).isEqualTo(ErrorCode.NO_NODE);

    assertGetsNoEventAfterACrash();
  }

  private void assertGetsNoEventAfterACrash() {
    rig.server(1).kill();
    watcher.cut();
    watcher.frames.clear();
    writer.must(create("/a", PERSISTENT), create("/a/x", PERSISTENT));

    watcher.xids = 1_800_000_000;
    watcher.pinging = false;
    watcher.connect(2);
    watcher.must(get("/a", false));

    assertThat(watcher.events()).isEmpty();
  }

  @Test
  void norDoesOneAmongWrites() {
    beginLike(Library.GO);
    writer.must(Client.delete("/a"));
    watcher.outcomes(Client.times(21, i -> i == 10 ? get("/a", true) : set("/b", "v")));

    assertGetsNoEventAfterACrash();
  }

  @Test
  void norOneJustAfterItsManyWatchesHaveMoved() {
    beginLike(Library.GO);
    writer.must(Client.delete("/a"));
    watcher.outcomes(Client.times(5000, i -> exists("/n" + i, true)));
    watcher.cut();
    watcher.connect(1);
    watcher.call(get("/a", true));

    assertGetsNoEventAfterACrash();
  }

  /** Only its subscription can find that event in the shared feed. */
  @Test
  void butItStaysForAnEventThatIsNotSaved() {
    crowd(9, get("/a", true));
    beginLike(Library.GO);
    watcher.must(get("/a", true));
    watcher.stopReading();
    for (Op op : List.of(set("/a", "v"), get("/a", true), Client.delete("/a"), get("/a", true))) {
      watcher.send(op);
      rig.runFor(ofMillis(100));
    }

    moveWith(watcher.setWatches(List.of("/a"), NONE, NONE));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  @Test
  void butAClientThatMissedItsReplyStillGetsTheEventOfItsEarlierWatch() {
    beginLike(Library.GO);
    watcher.must(get("/a", true));
    watcher.stopReading();
    writer.must(Client.delete("/a"));
    watcher.send(get("/a", true));
    rig.runFor(ofSeconds(60));
    writer.must(create("/a", PERSISTENT));

    moveWith(watcher.setWatches(List.of("/a"), NONE, NONE));

    assertThat(watcher.events()).containsExactly("DELETED /a");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 300, 1000, 3000})
  void norDoesThatCostTheWatchOfACallBehindIt(int laterMicros) {
    beginLike(Library.GO);
    watcher.send(get("/x", true));
    rig.runFor(Duration.ofNanos(1000L * laterMicros));
    watcher.call(exists("/x", true));

    writer.must(create("/x", PERSISTENT));
    watcher.must(exists("/", false));

    assertThat(watcher.events()).containsExactly("CREATED /x");
  }

  @Test
  void goWithTheXidsOfCIsWaitedForOnceItHasPinged() {
    watcher.xids = 1_800_000_000;
    Op list = missAProtectedChange();
    int read = watcher.send(exists("/", false));
    rig.runFor(ofSeconds(6));
    watcher.must(AS_ANN, list);

    assertThat(watcher.transcript()).containsSequence("DATA_CHANGED /a", "reply " + read);
  }

  /** No reply has followed its event, so no server knows whether it has had that. */
  private Duration comeBackWithASpentWatch() {
    watcher.likeGo = true;
    watcher.must(get("/a", true));
    writer.must(set("/a", "v"));
    loseTheConnection(false);
    watcher.connect(2);
    return rig.now();
  }

  private Op missAProtectedChange() {
    watcher.likeGo = true;
    writer.must(setAcl("/a", ANN_ALL));
    watcher.must(AS_ANN, get("/a", true));
    watcher.cut();
    writer.must(set("/a", "v"));
    watcher.connect(2);
    return watcher.setWatches(List.of("/a"), NONE, NONE);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "false, 60", "true, 60"})
  void goIsNotSentAgainTheEventOfASpentWatch(boolean holdsAnother, int idleSeconds) {
    watcher.likeGo = true;
    watcher.must(get("/a", true), get("/b", holdsAnother));
    writer.must(set("/a", "v"));
    rig.runFor(ofSeconds(idleSeconds));
    watcher.cut();

    watcher.connect(2);
    int read = watcher.send(get("/a", false));
    if (holdsAnother) {
      watcher.send(watcher.setWatches(List.of("/b"), NONE, NONE));
      rig.runFor(ofMillis(100));
      assertThat(watcher.hasReply(read)).as("the read waits only for the list").isTrue();
    }
    watcher.reply(read);
    writer.must(set("/a", "w"));
    rig.runFor(ofSeconds(1));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  @Test
  void aClientThatAsksForAWholeTimeoutWithoutPingOrListIsAnsweredBehindTheEventsInDoubt() {
    watcher.likeGo = true;
    watcher.pinging = false;
    watcher.must(get("/a", true));
    writer.must(set("/a", "v"));
    rig.runFor(ofSeconds(1));
    watcher.cut();

    watcher.connect(2);
    int first = watcher.send(get("/b", false));
    for (int second = 0; second < 12; second++) {
      rig.runFor(ofSeconds(1));
      watcher.send(get("/b", false));
    }

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a", "DATA_CHANGED /a");
    assertThat(watcher.transcript())
        .containsSequence("DATA_CHANGED /a", "DATA_CHANGED /a", "reply " + first);
  }

  @Test
  void theWaitForAHandshakesAnswerDoesNotMakeAPingOverdue() {
    watcher.likeGo = true;
    watcher.pinging = false;
    watcher.must(get("/a", true));
    writer.must(set("/a", "v"));
    rig.runFor(ofSeconds(1));
    watcher.cut();
    rig.store.setOutage(true);
    watcher.beginToConnect(2);
    rig.runFor(ofMillis(3500));
    rig.store.setOutage(false);
    rig.await(watcher::wasAnswered);

    int write = watcher.send(set("/b", "v".repeat(5000)));
    watcher.ping();
    rig.runFor(ofMillis(3400));
    watcher.ping();
    watcher.reply(write);

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  /** With a longer timeout, the server would hang up first. */
  @Test
  void aStallAfterASlowHandshakeDoesNotShowThatNoListFollows() {
    Rig quick = new Rig(1, 3, Rig.withMinTimeout(ofSeconds(1)));
    Client other = quick.connect(0);
    other.must(create("/a", PERSISTENT));
    Client go = new Client(quick, 1500);
    go.likeGo = true;
    go.pinging = false;
    go.connect(1);
    go.must(get("/a", true));
    go.cut();
    other.must(set("/a", "v"));
    quick.store.setOutage(true);
    go.beginToConnect(2);
    quick.runFor(ofMillis(600));
    quick.store.setOutage(false);
    quick.await(go::wasAnswered);

    Op list = go.setWatches(List.of("/a"), NONE, NONE);
    int read = go.send(get("/a", false));
    quick.runFor(ofMillis(510));
    other.must(set("/a", "w"));
    quick.runFor(ofMillis(280));
    go.must(list);

    assertThat(go.transcript()).containsSequence("DATA_CHANGED /a", "reply " + read);
  }

  @Test
  void aPingRightAfterTheHandshakeDoesNotShowThatNoListFollows() {
    Op list = missAProtectedChange();
    int read = watcher.send(exists("/", false));
    watcher.ping();
    rig.runFor(ofMillis(100));
    watcher.must(AS_ANN, list);

    assertThat(watcher.transcript()).containsSequence("DATA_CHANGED /a", "reply " + read);
  }

  @Test
  void aListThatComesAfterTheFirstPingLeavesNoHoleInAPersistentWatch() {
    watcher.likeGo = true;
    watcher.must(Client.addWatch("/a", false));
    watcher.cut();
    watcher.connect(2);
    rig.runFor(ofSeconds(4));
    writer.must(delete("/a"));
    watcher.must(watcher.setPersistentWatches(List.of("/a"), NONE));
    writer.must(create("/a", PERSISTENT));
    watcher.must(exists("/", false));

    assertThat(watcher.events()).containsExactly("DELETED /a", "CREATED /a");
  }

  @Test
  void oneThatComesAfterItsSubscriptionHasGoneCostsTheSession() {
    watcher.likeGo = true;
    watcher.must(Client.addWatch("/a", false));
    watcher.cut();
    watcher.connect(2);
    rig.await(() -> rig.keys(it -> it.startsWith("P/a")).isEmpty());
    writer.must(delete("/a"));
    int list = watcher.send(watcher.setPersistentWatches(List.of("/a"), NONE));
    rig.await(() -> watcher.hasReply(list) || !watcher.isConnected());

    assertThat(watcher.hasReply(list)).isFalse();
    assertThat(watcher.connect(0)).as("it is told that it has expired").isFalse();
  }

  @Test
  void aListThatWaitsLongBehindOtherRequestsDoesNotFireItsWatchAgain() {
    watcher.likeGo = true;
    watcher.must(get("/a", true));
    watcher.cut();
    writer.must(set("/a", "v"));
    watcher.connect(2);
    Op list = watcher.setWatches(List.of("/a"), NONE, NONE);
    ModelStore.Hold slow = rig.store.holdNext(Rig.touching("/b"));
    for (int i = 0; i < 30; i++) {
      watcher.send(set("/b", "v"));
      watcher.send(AS_ANN);
    }
    int listed = watcher.send(list);
    for (int i = 0; i < 29; i++) {
      rig.await(slow::hasCaught);
      rig.runFor(ofMillis(1800));
      slow.release();
      slow = rig.store.holdNext(Rig.touching(i < 28 ? "/b" : "/none"));
    }
    watcher.reply(listed);

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  @Test
  void aReplyWaitsForTheListOnlyIfASpentWatchHasAChangeBeforeIt() {
    watcher.likeGo = true;
    watcher.must(get("/a", true), set("/a", "v"));
    watcher.cut();
    watcher.connect(2);
    Duration start = rig.now();
    watcher.must(get("/b", false));
    assertThat(rig.now().minus(start)).isLessThan(ofMillis(100));

    watcher.must(set("/a", "w"));
    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }
}
