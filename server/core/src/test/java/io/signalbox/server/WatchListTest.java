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

import io.signalbox.fakes.ModelStore;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A reconnected client's list of watches may come late, in pieces, or not at all. */
class WatchListTest {
  private static final List<String> NONE = List.of();

  private final Rig rig = new Rig(3);
  private final Client writer = rig.connect(0);
  private final Client watcher = rig.connect(1);

  @BeforeEach
  void createNodes() {
    writer.must(AS_ANN, create("/a", PERSISTENT), create("/b", PERSISTENT));
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 3000})
  void noPauseBetweenShortPiecesEndsTheList(int pauseMillis) {
    watcher.must(get("/a", true), get("/b", true));
    watcher.cut();
    writer.must(set("/a", "v"), set("/b", "v"));

    watcher.connect(2);
    watcher.must(watcher.setWatches(List.of("/b"), NONE, NONE));
    rig.runFor(ofMillis(pauseMillis));
    watcher.must(watcher.setWatches(List.of("/a"), NONE, NONE));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a", "DATA_CHANGED /b");
  }

  /** Its first piece is the whole list of a client that has had the event, and is owed the next. */
  @Test
  @ExpectedToFail("Only a ping would tell, and all other listeners would have to wait for one")
  void noPauseBetweenTinyPiecesEndsTheListIfAnEventWasLostOnItsWay() {
    watcher.must(get("/a", true), get("/b", true));
    watcher.stopReading();
    writer.must(set("/a", "v"));
    loseTheConnection(false);
    writer.must(set("/b", "v"));

    watcher.connect(2);
    watcher.must(watcher.setWatches(List.of("/b"), NONE, NONE));
    rig.runFor(ofMillis(400));
    watcher.must(watcher.setWatches(List.of("/a"), NONE, NONE));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a", "DATA_CHANGED /b");
  }

  @Test
  void aPingDoesNotEndAListThatWaitsForItsTurnToBeDecoded() {
    watcher.reply(watcher.send(exists("/c", true)));
    watcher.must(get("/a", true));
    watcher.cut();
    writer.must(create("/c", PERSISTENT), delete("/c"), set("/a", "v"));
    List<Client> greedy = Stream.generate(() -> rig.connect(2)).limit(30).toList();
    Op ahead = writer.setWatches(Collections.nCopies(200_000, "/"), NONE, NONE);
    watcher.connect(2);
    watcher.must(watcher.setWatches(List.of("/a"), NONE, NONE));

    rig.server(2).process().pause();
    greedy.forEach(client -> client.send(ahead));
    rig.runFor(ofMillis(100));
    int list = watcher.send(watcher.setWatches(NONE, Collections.nCopies(50_000, "/c"), NONE));
    watcher.ping();
    rig.runFor(ofMillis(100));
    rig.server(2).process().resume();
    watcher.reply(list);

    assertThat(watcher.events()).containsExactly("CREATED /c", "DATA_CHANGED /a");
  }

  /** It reads again after each event, so no watch that it has spent has a change waiting. */
  @Test
  void aLockWaiterWaitsForNoPingAfterAReconnect() {
    watcher.must(get("/a", true));
    writer.must(delete("/a"));
    rig.await(() -> !watcher.events().isEmpty());
    watcher.must(list("/", false), get("/b", true));
    watcher.cut();
    writer.must(delete("/b"));

    watcher.connect(2);
    watcher.must(watcher.setWatches(List.of("/b"), NONE, NONE));

    assertThat(watcher.events()).containsExactly("DELETED /a", "DELETED /b");
  }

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
  void aClientThatTalksNowAndThenWithoutPingOrListHoldsNoWatch() {
    watcher.likeGo = true;
    watcher.pinging = false;
    watcher.must(get("/a", true));
    writer.must(set("/a", "v"));
    rig.runFor(ofSeconds(1));
    watcher.cut();

    watcher.connect(2);
    int first = watcher.send(get("/b", false));
    for (int second = 0; second < 7; second++) {
      rig.runFor(ofSeconds(1));
      watcher.send(get("/b", false));
    }

    assertThat(watcher.hasReply(first)).isTrue();
    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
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

  /** Only the tally tells this from {@link #goIsNotSentAgainTheEventOfASpentWatch}. */
  @Test
  void aRequestThatOvertakesShortPiecesStillFollowsTheirEvents() {
    watcher.likeGo = true;
    watcher.must(get("/a", true), get("/b", true));
    watcher.cut();
    writer.must(set("/a", "v"));

    watcher.connect(2);
    Op secondPiece = watcher.setWatches(List.of("/a"), NONE, NONE);
    int read = watcher.send(get("/a", false));
    watcher.must(watcher.setWatches(List.of("/b"), NONE, NONE));
    watcher.must(secondPiece);

    assertThat(watcher.transcript()).containsSequence("DATA_CHANGED /a", "reply " + read);
  }

  /** As the clients of the chaos command cut it. The event was sent, and lost with the link. */
  @Test
  void aRequestThatOvertakesShortPiecesFollowsAnEventThatWasLostOnItsWay() {
    String path = "/" + "x".repeat(100);
    watcher.likeGo = true;
    watcher.outcomes(exists(path, true), get("/b", true));
    watcher.stopReading();
    writer.must(create(path, PERSISTENT));
    rig.runFor(ofSeconds(2));
    watcher.cut();

    watcher.connect(2);
    Op secondPiece = watcher.setWatches(NONE, List.of(path), NONE);
    int read = watcher.send(exists(path, false));
    watcher.must(watcher.setWatches(List.of("/b"), NONE, NONE));
    watcher.must(secondPiece);

    assertThat(watcher.events()).hasSize(1);
    assertThat(watcher.transcript()).containsSequence("CREATED " + path, "reply " + read);
  }

  /** Stock Go sends the same if it has had the event, and its request cannot wait for ever. */
  @Test
  @ExpectedToFail("After half a timeout, a short piece is taken for the last")
  void aRequestBehindAShortPieceFollowsALostEventHoweverLongTheLinkStalls() {
    String path = "/" + "x".repeat(100);
    watcher.likeGo = true;
    watcher.outcomes(exists(path, true), get("/b", true));
    watcher.stopReading();
    writer.must(create(path, PERSISTENT));
    loseTheConnection(false);

    watcher.connect(2);
    Op secondPiece = watcher.setWatches(NONE, List.of(path), NONE);
    watcher.stopReading();
    int firstPiece = watcher.send(watcher.setWatches(List.of("/b"), NONE, NONE));
    rig.runFor(ofMillis(100));
    int read = watcher.send(exists(path, false));
    rig.runFor(ofSeconds(6));
    watcher.resumeReading();
    watcher.reply(firstPiece);
    watcher.must(secondPiece);

    assertThat(watcher.transcript()).containsSequence("CREATED " + path, "reply " + read);
  }

  /** The two reads have one zxid, so the tally counts a watch that the list seems to lack. */
  @Test
  @ExpectedToFail("A tally tells how many watches are held, and not which")
  void goIsNotSentTheEventOfASpentWatchIfAReplyThatSetAnotherWasLost() {
    watcher.likeGo = true;
    watcher.must(get("/a", true), get("/b", true), list("/", true));
    watcher.must(set("/a", "v"), create("/c", PERSISTENT));
    watcher.must(set("/c", "v"), get("/c", false));
    watcher.stopReading();
    watcher.send(list("/", true));
    rig.runFor(ofMillis(10));
    watcher.cut();
    writer.must(set("/a", "w"));
    rig.runFor(ofMillis(100));

    watcher.connect(2);
    watcher.must(get("/a", false), watcher.setWatches(List.of("/b"), NONE, NONE));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a", "CHILDREN_CHANGED /");
  }

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "300, false", "300, true"})
  void goWhoseRequestOvertakesItsListGetsNoEventForItsSpentWatches(int held, boolean crashes) {
    List<String> paths = IntStream.range(0, held).mapToObj(i -> "/services/web-" + i).toList();
    watcher.likeGo = true;
    watcher.outcomes(times(held, i -> exists(paths.get(i), true)));
    watcher.outcomes(times(50, i -> exists("/spent-" + i, true)));
    writer.must(times(50, i -> create("/spent-" + i, PERSISTENT)));
    watcher.must(get("/a", true));
    writer.must(set("/a", "v"));
    loseTheConnection(crashes);
    writer.must(times(50, i -> delete("/spent-" + i)));

    watcher.connect(2);
    Duration start = rig.now();
    watcher.must(get("/a", false), watcher.setWatches(NONE, paths, NONE));
    watcher.must(get("/b", false));

    assertThat(rig.now().minus(start)).isLessThan(ofMillis(500));
    assertThat(watcher.events()).hasSize(51);
  }

  /** It does not ping, and the change to its spent watch is the earlier. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aClientThatOnlyListensGetsItsEventsAtOnce(boolean hasAskedSince, boolean crashes) {
    watcher.must(get("/a", true), get("/b", true));
    writer.must(set("/a", "v"));
    if (hasAskedSince) {
      watcher.must(get("/a", false));
    }
    loseTheConnection(crashes);
    writer.must(set("/a", "w"), delete("/b"));

    watcher.pinging = false;
    watcher.connect(2);
    watcher.must(watcher.setWatches(List.of("/b"), NONE, NONE));
    rig.runFor(ofMillis(300));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a", "DELETED /b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSpentWatchDoesNotLetAPauseEndTheList(boolean crashes) {
    watcher.outcomes(exists("/x", true), get("/a", true), get("/b", true));
    watcher.must(create("/x", PERSISTENT));
    loseTheConnection(crashes);
    writer.must(set("/a", "v"), set("/b", "v"));

    watcher.connect(2);
    watcher.must(watcher.setWatches(List.of("/b"), NONE, NONE));
    rig.runFor(ofSeconds(3));
    watcher.must(watcher.setWatches(List.of("/a"), NONE, NONE));

    assertThat(watcher.events())
        .containsExactly("CREATED /x", "DATA_CHANGED /a", "DATA_CHANGED /b");
  }

  private void loseTheConnection(boolean crashes) {
    rig.runFor(ofMillis(crashes ? 2500 : 100));
    if (crashes) {
      rig.server(1).kill();
    }
    watcher.cut();
  }

  @Test
  void goWithALongListIsNotSentAgainTheEventOfASpentWatchBetweenItsPieces() {
    List<String> full = IntStream.range(0, 4000).mapToObj(i -> "/%027d".formatted(i)).toList();
    watcher.likeGo = true;
    watcher.outcomes(times(full.size(), i -> exists(full.get(i), true)));
    watcher.must(get("/a", true), get("/b", true));
    writer.must(set("/a", "v"));
    loseTheConnection(false);

    watcher.connect(2);
    Op lastPiece = watcher.setWatches(List.of("/b"), NONE, NONE);
    watcher.must(watcher.setWatches(NONE, full, NONE));
    watcher.send(get("/a", false));
    rig.runFor(ofMillis(100));
    watcher.must(lastPiece);

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  /**
   * Go sends its next piece only when the first is answered, which is after the read. If the event
   * had been lost on its way, the server would have seen just the same, and would owe it.
   */
  @Test
  @ExpectedToFail("A read that overtakes a list of over 128 kB cannot wait for all of it")
  void goWithALongListIsNotSentAgainTheEventOfASpentWatch() {
    watcher.likeGo = true;
    watcher.must(get("/a", true));
    writer.must(set("/a", "v"));
    rig.runFor(ofSeconds(1));
    watcher.cut();

    watcher.connect(2);
    List<String> full = IntStream.range(0, 4000).mapToObj(i -> "/%027d".formatted(i)).toList();
    watcher.must(get("/a", false), watcher.setWatches(NONE, full, NONE));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }
}
