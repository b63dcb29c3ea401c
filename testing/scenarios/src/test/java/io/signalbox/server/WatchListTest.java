package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.OpCode;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.proto.CheckWatchesRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A reconnected client's list of watches may come in pieces, of which none is marked as the last.
 */
class WatchListTest extends MovingWatcher {
  @ParameterizedTest
  @ValueSource(ints = {400, 3000})
  void noPauseAfterAFullPieceEndsTheList(int pauseMillis) {
    watcher.must(get("/a", true), get("/b", true));
    watcher.cut();
    writer.must(set("/a", "v"), set("/b", "v"));

    watcher.connect(2);
    watcher.must(watcher.fullPiece(List.of("/b"), NONE));
    rig.runFor(ofMillis(pauseMillis));
    watcher.must(watcher.setWatches(List.of("/a"), NONE, NONE));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a", "DATA_CHANGED /b");
  }

  /** No stock client cuts its list so. As in ZooKeeper, each piece then gets its own events. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPieceThatFollowsAShortOneGetsItsEventOnce(boolean likeGo) {
    watcher.likeGo = likeGo;
    watcher.must(get("/a", true), get("/b", true));
    watcher.stopReading();
    writer.must(set("/a", "v"));
    loseTheConnection(false);
    writer.must(set("/b", "v"));

    watcher.connect(2);
    Op secondPiece = watcher.setWatches(List.of("/a"), NONE, NONE);
    watcher.must(watcher.setWatches(List.of("/b"), NONE, NONE));
    watcher.must(get("/a", false));
    watcher.must(secondPiece, exists("/", false));

    assertThat(watcher.events()).containsExactlyInAnyOrder("DATA_CHANGED /b", "DATA_CHANGED /a");
  }

  /** Its server has long dropped the subscription, so its tally knows nothing of that watch. */
  @ParameterizedTest
  @ValueSource(ints = {0, 400})
  void aSavedEventIsNotLostIfALaterPieceNamesItsWatch(int pauseMillis) {
    watcher.outcomes(exists("/x", true), get("/a", true), get("/b", true));
    watcher.stopReading();
    writer.must(create("/x", PERSISTENT), delete("/x"));
    rig.runFor(ofSeconds(60));
    loseTheConnection(false);

    watcher.connect(2);
    watcher.must(watcher.setWatches(List.of("/a", "/b"), NONE, NONE));
    rig.runFor(ofMillis(pauseMillis));
    watcher.must(watcher.setWatches(NONE, List.of("/x"), NONE), exists("/", false));

    assertThat(watcher.events()).containsExactly("CREATED /x");
  }

  /** As a stock client sends it. The first piece is as long as all that had not fired. */
  @Test
  void norDoesItComeLateBehindAFullPiece() {
    List<String> full = IntStream.range(0, 4000).mapToObj(i -> "/%027d".formatted(i)).toList();
    watcher.outcomes(times(full.size(), i -> exists(full.get(i), true)));
    watcher.outcomes(exists("/x", true));
    watcher.stopReading();
    writer.must(create("/x", PERSISTENT), delete("/x"));
    rig.runFor(ofSeconds(60));
    loseTheConnection(false);
    writer.must(create(full.getFirst(), PERSISTENT));

    watcher.connect(2);
    watcher.must(watcher.setWatches(NONE, full, NONE));
    rig.runFor(ofMillis(400));
    watcher.must(watcher.setWatches(NONE, List.of("/x"), NONE), exists("/", false));

    assertThat(watcher.events()).containsExactly("CREATED /x", "CREATED " + full.getFirst());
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
    watcher.must(watcher.fullPiece(List.of("/a"), NONE));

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

  @Test
  void aLongOutageBeforeAListHasItsTurnFiresNoSpentWatch() {
    watcher.must(get("/a", true), get("/b", true), set("/a", "v"));
    watcher.cut();
    writer.must(set("/a", "w"));

    watcher.connect(2);
    rig.store.setOutage(true);
    int list = watcher.send(watcher.setWatches(List.of("/b"), NONE, NONE));
    rig.runFor(ofSeconds(45));
    rig.store.setOutage(false);
    watcher.reply(list);
    watcher.must(exists("/", false));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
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

  /** Go sends its second piece only when the first has been answered. */
  @Test
  void aRequestThatOvertakesSeveralPiecesStillFollowsTheirEvents() {
    watcher.likeGo = true;
    watcher.must(get("/a", true), get("/b", true));
    watcher.cut();
    writer.must(set("/a", "v"));

    watcher.connect(2);
    Op secondPiece = watcher.setWatches(List.of("/a"), NONE, NONE);
    int read = watcher.send(get("/a", false));
    watcher.must(watcher.fullPiece(List.of("/b"), NONE));
    watcher.must(secondPiece);

    assertThat(watcher.transcript()).containsSequence("DATA_CHANGED /a", "reply " + read);
  }

  /** The event was sent, and lost with the link. */
  @Test
  void aRequestThatOvertakesSeveralPiecesFollowsAnEventThatWasLostOnItsWay() {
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
    watcher.must(watcher.fullPiece(List.of("/b"), NONE));
    watcher.must(secondPiece);

    assertThat(watcher.events()).hasSize(1);
    assertThat(watcher.transcript()).containsSequence("CREATED " + path, "reply " + read);
  }

  /** Go hangs up if it hears nothing for longer. */
  @Test
  void aRequestBehindAFullPieceFollowsALostEventThoughTheLinkStalls() {
    String path = "/" + "x".repeat(100);
    watcher.likeGo = true;
    watcher.outcomes(exists(path, true), get("/b", true));
    watcher.stopReading();
    writer.must(create(path, PERSISTENT));
    loseTheConnection(false);

    watcher.connect(2);
    Op secondPiece = watcher.setWatches(NONE, List.of(path), NONE);
    watcher.stopReading();
    int firstPiece = watcher.send(watcher.fullPiece(List.of("/b"), NONE));
    rig.runFor(ofMillis(100));
    int read = watcher.send(exists(path, false));
    rig.runFor(ofSeconds(6));
    watcher.resumeReading();
    watcher.reply(firstPiece);
    watcher.must(secondPiece);

    assertThat(watcher.transcript()).containsSequence("CREATED " + path, "reply " + read);
  }

  /** Stock Go sends the same if it has had the event, and its request cannot wait for ever. */
  @Test
  @ExpectedToFail(value = "A short piece is taken for the last", withExceptions = KnownBug.class)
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

    assertThat(watcher.events()).contains("CREATED " + path);
    KnownBug.showsIn(
        () ->
            assertThat(watcher.transcript()).containsSequence("CREATED " + path, "reply " + read));
  }

  /** Its first piece is the whole list of a client that has had the event, and is owed the next. */
  @Test
  @ExpectedToFail(value = "A short piece is taken for the last", withExceptions = KnownBug.class)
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

    assertThat(watcher.events()).containsExactlyInAnyOrder("DATA_CHANGED /a", "DATA_CHANGED /b");
    KnownBug.showsIn(
        () -> assertThat(watcher.events()).containsExactly("DATA_CHANGED /a", "DATA_CHANGED /b"));
  }

  @Test
  void aWatchThatJavaRemovedByACheckHoldsUpNoEvent() {
    watcher.must(get("/a", true), get("/b", true));
    watcher.must(
        Client.addWatch("/c", true),
        new Op(OpCode.CHECK_WATCHES, new CheckWatchesRequest("/c", 3)));
    writer.must(create("/c", PERSISTENT));
    loseTheConnection(false);

    watcher.connect(2);
    watcher.send(watcher.setWatches(List.of("/a", "/b"), NONE, NONE));
    writer.must(set("/b", "v"));
    rig.runFor(ofMillis(500));

    assertThat(watcher.events()).containsExactly("CREATED /c", "DATA_CHANGED /b");
  }

  /** The two reads have one zxid, so the tally has a watch that the client never had. */
  @Test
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

  @Test
  void goIsNotSentTheEventOfAWatchWhoseReplyWasLost() {
    watcher.likeGo = true;
    watcher.must(get("/a", true), get("/b", true));
    watcher.outcomes(get("/a", false), exists("/c", true));
    watcher.cut();
    rig.runFor(ofMillis(100));

    watcher.connect(2);
    watcher.must(watcher.setWatches(List.of("/a", "/b"), NONE, NONE));
    writer.must(create("/c", PERSISTENT));
    watcher.must(get("/a", false));

    assertThat(watcher.events()).isEmpty();
  }

  @Test
  void norThoseOfSpentWatchesIfItsLastServerDidNotSeeItLeave() {
    List<String> paths = IntStream.range(0, 5).mapToObj(i -> "/" + "x".repeat(30) + i).toList();
    watcher.likeGo = true;
    watcher.must(get("/a", true));
    paths.forEach(path -> watcher.outcomes(exists(path, true), create(path, PERSISTENT)));
    watcher.must(get("/b", false));
    rig.network.cut("clients", "server-1");
    rig.server(1).pause();
    paths.forEach(path -> writer.must(set(path, "v")));

    watcher.connect(2);
    watcher.must(get("/b", false), watcher.setWatches(List.of("/a"), NONE, NONE));

    assertThat(watcher.events()).hasSize(paths.size());
  }

  /** The event of one more watch is lost too, and the reply that followed it. */
  @Test
  void norIfTheLostReplyHadALaterZxid() {
    List<String> paths = IntStream.range(0, 5).mapToObj(i -> "/" + "x".repeat(30) + i).toList();
    watcher.likeGo = true;
    watcher.must(get("/a", true));
    watcher.outcomes(times(5, i -> exists(paths.get(i), true)));
    writer.must(times(4, i -> create(paths.get(i), PERSISTENT)));
    watcher.must(exists("/", false));
    watcher.frames.clear();
    watcher.stopReading();
    writer.must(times(4, i -> set(paths.get(i), "v")));
    writer.must(create(paths.getLast(), PERSISTENT));
    watcher.send(exists("/", false));
    rig.runFor(ofMillis(100));
    watcher.cut();
    rig.runFor(ofMillis(100));

    watcher.connect(2);
    watcher.send(exists("/", false));
    watcher.must(watcher.setWatches(List.of("/a"), List.of(paths.getLast()), NONE));

    assertThat(watcher.events()).containsExactly("CREATED " + paths.getLast());
    assertThat(watcher.frames.getFirst().isEvent()).as("it is ahead of the read").isTrue();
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
    watcher.must(watcher.fullPiece(List.of("/b"), NONE));
    rig.runFor(ofSeconds(3));
    watcher.must(watcher.setWatches(List.of("/a"), NONE, NONE));

    assertThat(watcher.events())
        .containsExactly("CREATED /x", "DATA_CHANGED /a", "DATA_CHANGED /b");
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

  @Test
  void goWhoseRequestOvertakesALongListGetsNoEventForAWatchThatItKnowsToBeSpent() {
    List<String> full = IntStream.range(0, 4000).mapToObj(i -> "/%027d".formatted(i)).toList();
    watcher.likeGo = true;
    watcher.outcomes(times(full.size(), i -> exists(full.get(i), true)));
    watcher.must(get("/a", true), get("/b", true), set("/a", "v"));
    loseTheConnection(false);
    writer.must(set("/a", "w"));

    watcher.connect(2);
    Op lastPiece = watcher.setWatches(List.of("/b"), NONE, NONE);
    watcher.send(get("/a", false));
    watcher.must(watcher.setWatches(NONE, full, NONE));
    watcher.must(lastPiece);

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  @Test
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

  /** With many requests, the pieces wait in the connection's backlog. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "3000, true"})
  void goGetsJustItsOwnEventsAheadOfRequestsThatOvertakeThreePieces(int requests, boolean crashes) {
    beginLike(Library.GO);
    watcher.outcomes(get("/a", true), get("/b", true), exists("/x", true), exists("/y", true));
    writer.must(create("/x", PERSISTENT));
    loseTheConnection(crashes);
    writer.must(set("/b", "v"), delete("/x"), set("/a", "v"));
    watcher.frames.clear();

    watcher.connect(2);
    long seen = watcher.lastZxid;
    List<Op> pieces =
        List.of(
            watcher.fullPiece(List.of("/a"), NONE),
            watcher.fullPiece(NONE, List.of("/y")),
            watcher.setWatches(List.of("/b"), NONE, NONE));
    int read = watcher.send(get("/b", false));
    Stream.of(times(requests - 1, _ -> exists("/", false))).forEach(watcher::send);
    for (Op piece : pieces.subList(0, 2)) {
      assertThat(watcher.call(piece).zxid()).as("it is not further on").isEqualTo(seen);
    }
    watcher.must(pieces.getLast(), exists("/", false));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /b", "DATA_CHANGED /a");
    assertThat(watcher.transcript())
        .containsSequence("DATA_CHANGED /a", "reply " + read)
        .doesNotHaveDuplicates();
    writer.must(create("/y", PERSISTENT));
    watcher.must(exists("/", false));
    assertThat(watcher.events()).last().isEqualTo("CREATED /y");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void soDoesGoWhoseFirstConnectionEndedBeforeAnyReply(int lostCalls) {
    beginOnASecondConnection(Library.GO, lostCalls);
    watcher.outcomes(get("/a", true), get("/b", true), exists("/x", true), exists("/y", true));
    writer.must(create("/x", PERSISTENT));
    loseTheConnection(true);
    assertThat(watcher.events()).containsExactly("CREATED /x");
    watcher.connect(2);
    assertAHangUpAt(watcher.fullPiece(List.of("/b"), NONE));

    watcher.connect(0);
    listBehindARead(List.of("/y"));
    assertThat(watcher.events()).isEmpty();

    writer.must(create("/y", PERSISTENT));
    loseTheConnection(false);
    watcher.connect(2);
    listBehindARead(NONE);
    assertThat(watcher.events()).as("it is known now").containsExactly("CREATED /y");
  }

  @Test
  @ExpectedToFail(
      value = "Go that lists in the same order twice is taken for Node.js",
      withExceptions = KnownBug.class)
  void evenIfItDrawsTheSameOrderTwice() {
    beginOnASecondConnection(Library.GO, 0);
    watcher.outcomes(get("/a", true), get("/b", true), exists("/x", true));
    writer.must(create("/x", PERSISTENT));
    loseTheConnection(true);
    watcher.connect(2);
    assertAHangUpAt(watcher.fullPiece(List.of("/a"), NONE));

    watcher.connect(0);
    listBehindARead(NONE);

    KnownBug.showsIn(() -> assertThat(watcher.events()).isEmpty());
  }

  private void listBehindARead(List<String> missing) {
    int read = watcher.send(get("/b", false));
    watcher.must(watcher.fullPiece(List.of("/a"), NONE));
    watcher.must(watcher.setWatches(List.of("/b"), missing, NONE));
    watcher.reply(read);
  }

  /** Until then it sends just what a client does whose next piece is held up. */
  @Test
  void goWhoseListEndsJustWhereAPieceIsFullIsAnsweredAtItsThirdPing() {
    watcher.likeGo = true;
    watcher.must(get("/a", true), get("/b", true));
    writer.must(set("/a", "v"));
    loseTheConnection(false);

    watcher.connect(2);
    Duration start = rig.now();
    watcher.must(watcher.fullPiece(List.of("/b"), NONE));
    watcher.must(get("/a", false));

    assertThat(rig.now().minus(start)).isBetween(ofMillis(9900), ofMillis(10_200));
    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  @Test
  void javaSendsItsShortPieceAheadOfTheFullOnes() {
    List<String> full = IntStream.range(0, 4700).mapToObj(i -> "/%027d".formatted(i)).toList();
    watcher.outcomes(times(full.size(), i -> exists(full.get(i), true)));
    watcher.must(get("/a", true));
    watcher.cut();
    writer.must(create(full.getFirst(), PERSISTENT), set("/a", "v"));

    watcher.connect(2);
    watcher.must(watcher.setWatches(List.of("/a"), NONE, NONE));
    rig.runFor(ofSeconds(1));
    watcher.must(watcher.setWatches(NONE, full, NONE));

    assertThat(watcher.events()).containsExactly("CREATED " + full.getFirst(), "DATA_CHANGED /a");
  }

  /** Its list has an ordinary xid too, but it hangs up at a reply that is out of turn. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3900, 4090, 4200, 9000})
  void nodeGetsItsRepliesInOrderHoweverLongItsList(int count) {
    List<String> paths = IntStream.range(0, count).mapToObj(i -> "/%027d".formatted(i)).toList();
    watcher.likeGo = true;
    watcher.outcomes(times(count, i -> exists(paths.get(i), true)));
    watcher.must(get("/a", true));
    writer.must(set("/a", "v"));
    loseTheConnection(true);
    writer.must(create(paths.getLast(), PERSISTENT));
    watcher.frames.clear();

    watcher.connect(2);
    Duration start = rig.now();
    int read = watcher.send(get("/a", false));
    watcher.must(watcher.setWatches(NONE, paths, NONE));

    assertThat(rig.now().minus(start)).isLessThan(ofSeconds(1));
    assertThat(watcher.transcript())
        .containsExactly("CREATED " + paths.getLast(), "reply " + read, "reply " + (read + 1));
  }
}
