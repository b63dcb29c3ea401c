package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The last server of a client like Go does not know just which watches that holds. */
class DoubtfulWatchListTest extends MovingWatcher {
  private static final List<String> PATHS =
      IntStream.range(0, 5).mapToObj(i -> "/" + "x".repeat(30) + i).toList();

  @BeforeEach
  void watchLikeGo() {
    beginLike(Library.GO);
    watcher.must(get("/a", true));
  }

  /** The replies have one zxid, and the client has had only the first. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "5, false", "5, true"})
  void goDoesNotWaitToListTheWatchesWhoseRepliesWereLost(int lost, boolean changesWhileAway) {
    watchAtOneZxidAndLeave(lost);
    Op change = create(PATHS.getFirst(), PERSISTENT);
    writer.must(changesWhileAway ? change : exists("/", false));

    watcher.connect(2);
    Duration start = rig.now();
    watcher.must(watcher.setWatches(List.of("/a"), NONE, NONE));
    writer.outcomes(change);
    watcher.must(get("/a", false));

    assertThat(rig.now().minus(start)).isLessThan(ofMillis(200));
  }

  /** Until its second piece, it sends just what that client does. */
  @ParameterizedTest
  @CsvSource({"1, 400", "1, 6000", "5, 400", "5, 6000"})
  void aClientThatHadThoseRepliesGetsTheEventAheadOfItsRead(int later, int pauseMillis) {
    watchAtOneZxidAndLeave(later);

    watcher.connect(2);
    Op secondPiece = watcher.setWatches(NONE, PATHS.subList(0, later), NONE);
    watcher.must(watcher.fullPiece(List.of("/a"), NONE));
    writer.must(create(PATHS.getFirst(), PERSISTENT));
    int read = watcher.send(get("/a", false));
    rig.runFor(ofMillis(pauseMillis));
    watcher.must(secondPiece, exists("/", false));

    assertThat(watcher.events()).hasSize(1);
    assertThat(watcher.transcript())
        .containsSubsequence("CREATED " + PATHS.getFirst(), "reply " + read);
  }

  @Test
  @ExpectedToFail(value = "A short piece is taken for the last", withExceptions = KnownBug.class)
  void soDoesOneThatLogsInOnlyBetweenThePieces() {
    writer.must(create(PATHS.getFirst(), PERSISTENT));
    watchAtOneZxidAndLeave(5);
    writer.must(
        Client.setAcl(PATHS.getFirst(), AclTest.ANN_ALL), Client.set(PATHS.getFirst(), "v"));

    watcher.connect(2);
    Op secondPiece = watcher.setWatches(PATHS.subList(0, 1), PATHS.subList(1, 5), NONE);
    int read = watcher.send(get("/a", false));
    watcher.must(watcher.setWatches(List.of("/a"), NONE, NONE));
    watcher.must(AclTest.AS_ANN, secondPiece, exists("/", false));

    assertThat(watcher.events()).contains("DATA_CHANGED " + PATHS.getFirst());
    KnownBug.showsIn(
        () ->
            assertThat(watcher.transcript())
                .containsSubsequence("DATA_CHANGED " + PATHS.getFirst(), "reply " + read));
  }

  @Test
  void soDoesOneThatLogsInOnlyAfterAFullPiece() {
    writer.must(create(PATHS.getFirst(), PERSISTENT));
    watchAtOneZxidAndLeave(5);
    writer.must(
        Client.setAcl(PATHS.getFirst(), AclTest.ANN_ALL), Client.set(PATHS.getFirst(), "v"));

    watcher.connect(2);
    Op secondPiece = watcher.setWatches(PATHS.subList(0, 1), PATHS.subList(1, 5), NONE);
    int read = watcher.send(get("/a", false));
    watcher.must(watcher.fullPiece(List.of("/a"), NONE));
    watcher.must(AclTest.AS_ANN, secondPiece, exists("/", false));

    assertThat(watcher.transcript())
        .containsSubsequence("DATA_CHANGED " + PATHS.getFirst(), "reply " + read);
  }

  @Test
  void soDoesOneWhoseLoginWaitsBehindAWriteOnceTheListIsOverdue() {
    writer.must(Client.setAcl("/b", AclTest.ANN_ALL));
    watcher.must(AclTest.AS_ANN, Client.addWatch("/b", false), Client.addWatch("/open", false));
    watcher.cut();
    watcher.connect(2);
    Op list = watcher.setPersistentWatches(List.of("/b", "/open"), NONE);
    writer.must(AclTest.AS_ANN, create("/open", PERSISTENT));
    watcher.pinging = false;
    for (int second = 0; second < 12; second++) {
      watcher.send(exists("/", false));
      rig.runFor(ofMillis(1000));
    }

    var hold = rig.store.holdNext(Rig.writesFor(watcher));
    int write = watcher.send(create("/new", PERSISTENT));
    rig.await(hold::hasCaught);
    watcher.send(AclTest.AS_ANN);
    rig.runFor(ofMillis(50));
    writer.must(set("/b", "v"));
    hold.release();
    watcher.reply(write);
    watcher.must(list, exists("/", false));

    assertThat(watcher.transcript()).containsSubsequence("DATA_CHANGED /b", "reply " + write);
  }

  @Test
  void soDoesAPersistentWatchWhoseLoginIsBehindMoreThanATimeoutOfRequests() {
    writer.must(Client.setAcl("/b", AclTest.ANN_ALL));
    watcher.must(AclTest.AS_ANN, Client.addWatch("/b", false));
    watcher.cut();
    long first = writer.call(set("/b", "v")).zxid();
    long second = writer.call(set("/b", "w")).zxid();
    watcher.connect(2);
    watcher.pinging = false;
    Op list = watcher.setPersistentWatches(List.of("/b"), NONE);
    watcher.frames.clear();
    for (int seconds = 0; seconds < 15; seconds++) {
      watcher.send(get("/a", false));
      rig.runFor(ofSeconds(1));
    }

    watcher.must(AclTest.AS_ANN, list, exists("/", false));

    assertThat(watcher.events()).hasSize(2);
    assertThat(watcher.frames.stream().map(Client.Frame::zxid)).startsWith(first, second);
  }

  /** Go repeats its logins ahead of all else, so this one is new, and counts only from now on. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoginBringsAPersistentWatchNoChangeThatAReplyHasPassed(boolean isOverdue) {
    watcher.must(Client.addWatch("/b", false));
    watcher.cut();
    writer.must(Client.setAcl("/b", AclTest.ANN_ALL), set("/b", "hidden"));
    watcher.connect(2);
    watcher.pinging = false;
    Op list = watcher.setPersistentWatches(List.of("/b"), NONE);
    int read = watcher.send(get("/a", false));
    for (int second = 0; isOverdue && second < 42; second++) {
      watcher.send(get("/a", false));
      rig.runFor(ofSeconds(1));
    }
    watcher.send(isOverdue ? AclTest.AS_ANN : list);
    watcher.reply(read);

    watcher.must(isOverdue ? list : AclTest.AS_ANN);
    watcher.must(exists("/", false));
    assertThat(watcher.events()).isEmpty();

    watcher.must(set("/b", "shown"));
    assertThat(watcher.events()).containsExactly("DATA_CHANGED /b");
  }

  /** The path for which its first piece had no room is that of a watch which it has set again. */
  @Test
  void soDoesOneWhoseRequestAheadOfItsListHasSetAWatchAgain() {
    String longer = "/" + "l".repeat(200);
    beginLike(Library.GO);
    watcher.outcomes(get("/a", true), exists(longer, true), get("/b", true));
    watcher.cut();

    watcher.connect(2);
    Op firstPiece = watcher.pieceWithRoomFor(100, List.of("/a"), NONE);
    Op secondPiece = watcher.setWatches(List.of("/b"), List.of(longer), NONE);
    watcher.call(exists(longer, true));
    writer.must(set("/b", "v"));
    rig.runFor(ofMillis(100));
    int read = watcher.send(get("/b", false));
    watcher.must(firstPiece);
    watcher.must(secondPiece);

    assertThat(watcher.transcript()).containsSubsequence("DATA_CHANGED /b", "reply " + read);
  }

  @Test
  void evenIfItsFirstPieceNamesThatNode() {
    watcher.must(get("/b", true));
    watcher.cut();
    writer.must(Client.setAcl("/a", AclTest.ANN_ALL), set("/a", "v"));

    watcher.connect(2);
    Op secondPiece = watcher.setWatches(List.of("/b"), NONE, NONE);
    int read = watcher.send(get("/b", false));
    watcher.must(watcher.fullPiece(List.of("/a"), NONE));
    watcher.must(AclTest.AS_ANN, secondPiece);

    assertThat(watcher.transcript()).containsSequence("DATA_CHANGED /a", "reply " + read);
  }

  private void watchAtOneZxidAndLeave(int count) {
    watcher.outcomes(
        times(count + 1, i -> i == 0 ? get("/a", false) : exists(PATHS.get(i - 1), true)));
    watcher.cut();
    rig.runFor(ofMillis(100));
  }

  /** That server learns of the end only from the new connection, and leaves its tally then. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void goGetsNoEventOfASpentWatchIfItsLastServerIsLateToSeeItLeave(int lateMillis) {
    spendTheWatchesAndVanish(false);

    watcher.connect(2);
    watcher.send(get("/b", false));
    int list = watcher.send(watcher.setWatches(List.of("/a"), NONE, NONE));
    rig.runFor(ofMillis(lateMillis));
    rig.server(1).resume();
    watcher.reply(list);
    watcher.must(get("/b", false));

    assertThat(watcher.events()).hasSize(PATHS.size());
  }

  /** Setting them again has left no trace in the store, so it looks just like that client. */
  @Test
  void aClientThatSetThemAgainGetsTheirEventsThoughThatServerNeverTells() {
    spendTheWatchesAndVanish(true);

    watcher.connect(2);
    Duration start = rig.now();
    Op secondPiece = watcher.setWatches(PATHS, NONE, NONE);
    int read = watcher.send(get("/b", false));
    watcher.must(watcher.fullPiece(List.of("/a"), NONE));
    watcher.must(secondPiece);

    assertThat(rig.now().minus(start)).isLessThan(ofSeconds(2));
    assertThat(watcher.events()).hasSize(2 * PATHS.size());
    assertThat(watcher.transcript())
        .containsSequence("DATA_CHANGED " + PATHS.getLast(), "reply " + read);
  }

  private void spendTheWatchesAndVanish(boolean setsThemAgain) {
    PATHS.forEach(path -> watcher.outcomes(exists(path, true), create(path, PERSISTENT)));
    watcher.must(times(PATHS.size(), i -> get(PATHS.get(i), setsThemAgain)));
    rig.network.cut("clients", "server-1");
    rig.server(1).pause();
    writer.must(times(PATHS.size(), i -> set(PATHS.get(i), "v")));
  }
}
