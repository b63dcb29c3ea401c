package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.addWatch;
import static io.signalbox.server.Client.close;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.removeWatches;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.fakes.ModelStore;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.wireclient.Op;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Persistent and recursive watches. Tests with a count of others run with and without a high
 * fan-out.
 */
class PersistentWatchTest {
  private final Rig rig = new Rig(3);
  private final Client writer = rig.connect(0);
  private final Client watcher = rig.connect(1);

  @BeforeEach
  void makeTree() {
    rig.store.conflictByGroup();
    writer.must(create("/a", PERSISTENT), create("/a/b", PERSISTENT), create("/ab", PERSISTENT));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void everyChangeOfOneTransactionIsToldOnceHoweverManyWatchesItFires(int others) {
    crowd(others, "/a");
    watcher.must(addWatch("/a", true), addWatch("/a/b", true), addWatch("/a/b", false));
    watcher.must(addWatch("/", true), exists("/a/b", true));

    writer.outcomes(
        multi(set("/a/b", "1"), set("/a/b", "2"), create("/a/b/c", PERSISTENT)),
        multi(set("/a", "never"), delete("/a")),
        delete("/a/b/c"));
    watcher.must(exists("/", false));

    assertThat(watcher.events())
        .containsExactly(
            "DATA_CHANGED /a/b",
            "DATA_CHANGED /a/b",
            "CREATED /a/b/c",
            "CHILDREN_CHANGED /a/b",
            "DELETED /a/b/c",
            "CHILDREN_CHANGED /a/b");
  }

  @Test
  void aWatchLastsFromItsReplyToThatOfItsRemovalEvenInOnePipeline() {
    watcher.must(
        set("/a/b", "1"),
        addWatch("/a", true),
        set("/a/b", "2"),
        set("/ab", "3"),
        removeWatches("/a"),
        set("/a/b", "4"));

    assertThat(watcher.transcript())
        .containsExactly(
            "reply 1", "reply 2", "DATA_CHANGED /a/b", "reply 3", "reply 4", "reply 5", "reply 6");
    assertThat(watcher.call(removeWatches("/a")).error()).isEqualTo(ErrorCode.NO_WATCHER);
  }

  @Test
  void onlyTheFirstOfManyNewWatchesAbortsWritersElsewhere() {
    double conflictsBefore = rig.count("commit.conflicts");
    for (int i = 0; i < 5; i++) {
      ModelStore.Hold hold = rig.store.holdNext(Rig.touching("/ab"));
      int write = writer.send(set("/ab", "elsewhere"));
      rig.await(hold::hasCaught);
      watcher.must(addWatch("/a/" + i, true));
      hold.release();
      writer.reply(write);
    }

    assertThat(rig.count("commit.conflicts") - conflictsBefore).isEqualTo(1);
  }

  @Test
  void aLateListDoesNotBringBackAWatchThatWasRemoved() {
    watcher.likeGo = true;
    watcher.must(addWatch("/a", true));
    watcher.cut();
    watcher.connect(2);
    Op list = watcher.setPersistentWatches(List.of(), List.of("/a"));
    watcher.must(removeWatches("/a"));
    writer.must(set("/a/b", "before the new watch"));
    watcher.must(exists("/a/b", true));

    watcher.must(list);
    writer.must(set("/a", "unwatched"));
    watcher.must(exists("/", false));

    assertThat(watcher.events()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatWasDecidedBeforeTheWatchAndCommitsAfterItFiresIt(
      boolean afterAnotherRegistration) {
    crowd(afterAnotherRegistration ? 1 : 0, "/ab");
    rig.runFor(ofMillis(100));
    ModelStore.Hold hold = rig.store.holdNext(Rig.touching("/a/b"));
    int write = writer.send(set("/a/b", "late"));
    rig.await(hold::hasCaught);
    watcher.must(addWatch("/a", true));

    hold.release();
    writer.reply(write);
    watcher.must(exists("/", false));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a/b");
  }

  @Test
  void aSubscriberWhoCountedOnAnotherRegistersIfThatOneHasGone() {
    Client first = crowd(1, "/a").getFirst();
    ModelStore.Hold hold =
        rig.store.holdNext(
            transaction ->
                transaction.mutations().stream()
                    .anyMatch(m -> m.leastKey().toString().startsWith("R/a")));
    int add = watcher.send(addWatch("/a", true));
    rig.await(hold::hasCaught);
    first.must(close());
    rig.await(() -> registrations().isEmpty());
    writer.must(set("/ab", "learns that it lapsed"));
    writer.must(set("/ab", "loads the registrations again"));

    hold.release();
    watcher.reply(add);
    writer.must(set("/a/b", "1"));
    watcher.must(exists("/", false));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a/b");
  }

  @Test
  void twoThousandWhoJoinUnderABusyWriterMissNothingAndDoNotStarveIt() {
    List<Client> crowd = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      crowd.add(new Client(rig, 40_000));
      crowd.getLast().beginToConnect(i % 3);
    }
    rig.await(() -> crowd.stream().allMatch(Client::wasAnswered));
    List<Long> zxids = new ArrayList<>();
    for (int round = 0; round < 40; round++) {
      crowd.subList(50 * round, 50 * round + 50).forEach(each -> each.send(addWatch("/a", true)));
      long startMillis = rig.now().toMillis();
      zxids.add(writer.call(set("/a/b", "busy")).zxid());
      assertThat(rig.now().toMillis() - startMillis).isLessThan(200);
    }
    rig.runFor(ofSeconds(1));

    for (Client each : crowd) {
      long since = each.reply(1).zxid();
      assertThat(
              each.frames.stream().filter(Client.Frame::isEvent).map(Client.Frame::zxid).toList())
          .isEqualTo(zxids.stream().filter(zxid -> zxid > since).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void allThatHappenedWhileAwayComesInOrder(int others) {
    crowd(others, "/a");
    watcher.must(addWatch("/a", true), addWatch("/ab", false));
    watcher.cut();
    writer.must(
        delete("/a/b"),
        set("/ab", "1"),
        create("/a/b", PERSISTENT),
        set("/a/b", "2"),
        set("/a/b", "3"));

    watcher.connect(2);
    watcher.send(watcher.setPersistentWatches(List.of("/ab"), List.of()));
    watcher.must(watcher.setPersistentWatches(List.of(), List.of("/a")), exists("/", false));

    assertThat(watcher.events())
        .containsExactly(
            "DELETED /a/b",
            "DATA_CHANGED /ab",
            "CREATED /a/b",
            "DATA_CHANGED /a/b",
            "DATA_CHANGED /a/b");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void anIdleClientIsToldAgainWhatItHadAtJustOneReconnect(int others) {
    crowd(others, "/a");
    watcher.must(addWatch("/a", true));
    writer.must(Client.times(1000, _ -> set("/a/b", "old")));
    setOnceAMinute();

    assertThat(eventsAtAReconnect()).hasSize(1007);
    assertThat(eventsAtAReconnect()).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "Only a reply confirms an event", withExceptions = KnownBug.class)
  void anIdleClientIsNotToldAgainWhatItHadLongAgo() {
    List<String> events = eventsLongAfter(1, 0);
    assertThat(events).endsWith("DELETED /a/b");
    KnownBug.showsIn(() -> assertThat(events).hasSize(1));
  }

  @Test
  @ExpectedToFail(value = "Likewise", withExceptions = KnownBug.class)
  void norIsOneInACrowd() {
    List<String> events = eventsLongAfter(1, 20);
    assertThat(events).endsWith("DELETED /a/b");
    KnownBug.showsIn(() -> assertThat(events).hasSize(1));
  }

  @Test
  @ExpectedToFail(value = "Likewise", withExceptions = KnownBug.class)
  void norMoreThanTheLastOfAThousandEvents() {
    List<String> events = eventsLongAfter(1000, 0);
    assertThat(events).endsWith("DELETED /a/b");
    KnownBug.showsIn(() -> assertThat(events).hasSizeLessThan(210));
  }

  @Test
  @ExpectedToFail(value = "Likewise", withExceptions = KnownBug.class)
  void norMoreThanThoseInACrowd() {
    List<String> events = eventsLongAfter(1000, 20);
    assertThat(events).endsWith("DELETED /a/b");
    KnownBug.showsIn(() -> assertThat(events).hasSizeLessThan(210));
  }

  private List<String> eventsLongAfter(int sets, int others) {
    crowd(others, "/a");
    watcher.must(addWatch("/a", true));
    writer.must(Client.times(sets, _ -> set("/a/b", "old")));
    rig.runFor(ofSeconds(285));
    watcher.cut();
    writer.must(delete("/a/b"));
    return eventsAtAReconnect();
  }

  @Test
  @ExpectedToFail(value = "Only a reply confirms an event", withExceptions = KnownBug.class)
  void aListenerThatGetsAnEventNowAndThenIsToldAgainOnlyThoseOfTheLastMinutes() {
    watcher.must(addWatch("/a", true));
    setOnceAMinute();

    List<String> events = eventsAtAReconnect();
    KnownBug.showsIn(() -> assertThat(events).hasSizeLessThanOrEqualTo(4));
  }

  private void setOnceAMinute() {
    for (int minute = 0; minute < 7; minute++) {
      writer.must(set("/a/b", "v"));
      rig.runFor(ofSeconds(60));
    }
  }

  /** The zxid of that answer would hide the event of a watch that is still to be listed. */
  @Test
  void butItsListIsAnsweredOnlyOnceNoFurtherPieceCanBeOwedAnEvent() {
    watcher.outcomes(addWatch("/a", true), exists("/x", true));
    watcher.stopReading();
    writer.must(create("/x", PERSISTENT), delete("/x"), set("/a/b", "v"));
    rig.runFor(ofSeconds(1));
    watcher.cut();
    watcher.connect(2);
    watcher.send(watcher.setPersistentWatches(List.of(), List.of("/a")));
    rig.runFor(ofSeconds(1));
    watcher.cut();

    watcher.connect(0);
    watcher.must(watcher.setWatches(List.of(), List.of("/x"), List.of()));

    assertThat(watcher.events()).contains("CREATED /x");
  }

  @Test
  void whichItsPingShows() {
    watcher.outcomes(addWatch("/a", true), exists("/x", true));
    writer.must(create("/x", PERSISTENT), set("/a/b", "v"));
    rig.runFor(ofSeconds(1));

    assertThat(eventsAtAReconnect()).containsExactly("DATA_CHANGED /a/b");
    assertThat(eventsAtAReconnect()).isEmpty();
  }

  private List<String> eventsAtAReconnect() {
    watcher.cut();
    watcher.frames.clear();
    watcher.connect(2);
    watcher.must(watcher.setPersistentWatches(List.of(), List.of("/a")));
    return watcher.events();
  }

  /**
   * The two runs send the server the same bytes, and one is owed what the other is not. So it must
   * repeat events or lose them.
   */
  @Test
  void nothingThatAClientSendsTellsWhetherItHasHadItsEvents() {
    Client deaf = crowd(1, "/a").getFirst();
    watcher.must(addWatch("/a", true));
    long seen = watcher.lastZxid;
    deaf.stopReading();
    writer.must(set("/a/b", "v"));
    rig.runFor(ofSeconds(1));
    assertThat(watcher.events()).hasSize(1);
    assertThat(watcher.lastZxid).as("all that it tells its next server").isEqualTo(seen);
    assertThat(deaf.events()).isEmpty();

    deaf.cut();
    deaf.connect(2);
    deaf.must(deaf.setPersistentWatches(List.of(), List.of("/a")), exists("/", false));
    assertThat(deaf.events()).containsExactly("DATA_CHANGED /a/b");
  }

  @Test
  @ExpectedToFail(
      value = "No client confirms an event, so what is in doubt is sent again",
      withExceptions = KnownBug.class)
  void anEventThatHadArrivedIsNotRepeated() {
    watcher.must(addWatch("/a", true));
    writer.must(set("/a/b", "v"));
    rig.runFor(ofSeconds(1));

    watcher.cut();
    watcher.connect(2);
    watcher.must(watcher.setPersistentWatches(List.of(), List.of("/a")), exists("/", false));
    assertThat(watcher.events()).containsOnly("DATA_CHANGED /a/b");
    KnownBug.showsIn(() -> assertThat(watcher.events()).hasSize(1));
  }

  @Test
  void anEventThatComesAgainAfterABreakHasItsZxid() {
    watcher.must(addWatch("/a", true));
    writer.must(set("/a/b", "v"));
    rig.runFor(ofSeconds(1));

    watcher.cut();
    watcher.connect(2);
    watcher.must(watcher.setPersistentWatches(List.of(), List.of("/a")), exists("/", false));
    assertThat(watcher.events()).containsOnly("DATA_CHANGED /a/b").hasSizeLessThanOrEqualTo(2);
    assertThat(watcher.frames.stream().filter(Client.Frame::isEvent).map(Client.Frame::zxid))
        .containsOnly(writer.lastZxid);
  }

  @Test
  void aRemovedWatchLeavesNothingInTheStore() {
    watcher.must(addWatch("/a", true), removeWatches("/a"));
    assertThat(registrations()).hasSize(1);

    rig.runFor(ofSeconds(45));

    assertThat(registrations()).isEmpty();
    assertThat(rig.keys(key -> key.startsWith("R"))).isEmpty();
  }

  @Test
  void aRecursiveWatchMayBeThirtyTwoLevelsDeepAndSeesAnyDepth() {
    assertThat(watcher.call(addWatch("/d".repeat(33), true)).error())
        .isEqualTo(ErrorCode.BAD_ARGUMENTS);
    watcher.must(addWatch("/d".repeat(32), true));

    for (int depth = 1; depth <= 40; depth++) {
      writer.must(create("/d".repeat(depth), PERSISTENT));
    }
    rig.runFor(ofMillis(100));

    assertThat(watcher.events()).hasSize(9);
  }

  private List<Client> crowd(int size, String path) {
    List<Client> crowd = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      crowd.add(rig.connect(i % 3));
      crowd.getLast().must(addWatch(path, true));
    }
    return crowd;
  }

  private List<String> registrations() {
    return rig.keys(key -> key.startsWith("~w\\x00l"));
  }
}
