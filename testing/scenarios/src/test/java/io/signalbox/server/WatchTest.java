package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.ModelStore;
import io.signalbox.protocol.OpCode;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.zookeeper.proto.AuthPacket;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The promises <i>ordered</i>, <i>event-first</i> and <i>resumable</i>. */
class WatchTest {
  private static final List<String> NONE = List.of();

  final Rig rig = new Rig(3);
  final Client writer = rig.connect(0);
  final Client watcher = rig.connect(1);

  @BeforeEach
  void createNodes() {
    writer.must(create("/a", PERSISTENT), create("/b", PERSISTENT), create("/c", PERSISTENT));
  }

  @Test
  void anEventComesBeforeTheReadThatShowsTheChange() {
    for (int i = 0; i < 100; i++) {
      watcher.must(get("/a", true));
      writer.must(set("/a", "v" + i));
      int xid = watcher.send(get("/a", false));

      assertThat(watcher.reply(xid).text()).isEqualTo("v" + i);
      assertThat(watcher.transcript()).endsWith("DATA_CHANGED /a", "reply " + xid);
    }
  }

  /** A client that gets answers to its pings takes its watches for up to date. */
  @Test
  void aPingIsNotAnsweredWhileAnOlderEventWaitsBehindASlowWrite() {
    watcher.must(get("/a", true));
    rig.store.setPartialOutage(_ -> false, key -> key.toString().startsWith("n/b"));
    int write = watcher.send(set("/b", "slow"));
    rig.runFor(ofSeconds(7));
    assertThat(watcher.answered).as("no event waits yet").endsWith(Client.PING_XID);

    writer.must(set("/a", "changed"));
    rig.runFor(ofSeconds(2));
    Duration heard = watcher.lastHeard;
    rig.runFor(ofSeconds(15));
    assertThat(watcher.events()).isEmpty();
    assertThat(watcher.lastHeard).isEqualTo(heard);

    rig.store.setPartialOutage(_ -> false, _ -> false);
    watcher.reply(write);
    assertThat(watcher.transcript()).endsWith("DATA_CHANGED /a", "reply " + write);
    rig.runFor(ofSeconds(20));
    assertThat(watcher.lastHeard).isGreaterThan(rig.now().minusSeconds(4));
  }

  @Test
  void aClientThatLeavesASlowWriteKeepsItsSessionAndGetsTheEventElsewhere() {
    watcher.must(get("/a", true));
    rig.store.setPartialOutage(_ -> false, key -> key.toString().startsWith("n/b"));
    watcher.send(set("/b", "slow"));
    writer.must(set("/a", "changed"));
    rig.runFor(ofSeconds(30));
    assertThat(watcher.events()).isEmpty();
    watcher.cut();

    assertThat(watcher.connect(2)).isTrue();
    watcher.must(watcher.setWatches(List.of("/a"), NONE, NONE));
    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  @Test
  void aBatchedPipelineGetsEachEventBetweenTheRightReplies() {
    watcher.send(get("/", false));
    watcher.must(
        set("/b", "x"),
        get("/a", true),
        set("/a", "1"),
        set("/a", "2"),
        get("/a", true),
        set("/a", "3"));

    assertThat(watcher.transcript())
        .containsExactly(
            "reply 1",
            "reply 2",
            "reply 3",
            "DATA_CHANGED /a",
            "reply 4",
            "reply 5",
            "reply 6",
            "DATA_CHANGED /a",
            "reply 7");
  }

  @Test
  void aMultiFiresInStepOrderAndADeleteFiresOnce() {
    watcher.must(get("/a", true), list("/a", true), get("/b", true), list("/", true));
    writer.must(multi(set("/b", "x"), delete("/a")));
    rig.runFor(ofSeconds(1));

    assertThat(watcher.events())
        .containsExactly("DATA_CHANGED /b", "DELETED /a", "CHILDREN_CHANGED /");
  }

  @Test
  void aReadOfAMissingNodeArmsOnlyForExists() {
    watcher.call(get("/x", true));
    watcher.call(exists("/y", true));
    writer.must(create("/x", PERSISTENT), create("/y", PERSISTENT));
    rig.runFor(ofSeconds(1));

    assertThat(watcher.events()).containsExactly("CREATED /y");
  }

  @Test
  void aWatcherThatRacesABusyWriterMissesNothing() {
    for (int i = 0; i < 200; i++) {
      int xid = watcher.send(get("/a", true));
      writer.send(set("/a", "racing"));
      long armedAt = watcher.reply(xid).zxid();
      writer.must(set("/a", "after"));
      int events = i + 1;
      rig.await(() -> watcher.events().size() == events);
      assertThat(watcher.frames.getLast().zxid()).isGreaterThan(armedAt);
    }
  }

  @Test
  void whatHappenedWhileAwayComesInCommitOrderWithTheRightTypes() {
    watcher.must(get("/a", true), get("/b", true));
    watcher.call(exists("/x", true));
    watcher.cut();
    writer.must(delete("/b"), create("/b", 0), create("/x", 0), delete("/x"), set("/a", "v"));

    watcher.connect(2);
    watcher.must(watcher.setWatches(List.of("/a", "/b"), List.of("/x"), NONE));
    rig.runFor(ofSeconds(1));

    assertThat(watcher.events()).containsExactly("DELETED /b", "CREATED /x", "DATA_CHANGED /a");
  }

  @Test
  void anEventThatHadArrivedIsNotRepeated() {
    watcher.must(get("/a", true), get("/b", true));
    writer.must(set("/a", "v"));
    rig.await(() -> watcher.events().size() == 1);
    watcher.cut();
    writer.must(set("/b", "v"), set("/a", "w"));

    watcher.connect(2);
    watcher.must(watcher.setWatches(List.of("/b"), NONE, NONE));
    rig.runFor(ofSeconds(1));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a", "DATA_CHANGED /b");
  }

  @Test
  void aCutBetweenThePiecesOfAListLosesNothing() {
    watcher.must(get("/a", true), get("/b", true), get("/c", true));
    watcher.cut();
    writer.must(set("/a", "v"), set("/b", "v"), set("/c", "v"));

    watcher.connect(2);
    watcher.must(watcher.fullPiece(List.of("/c", "/a"), NONE));
    watcher.cut();
    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
    watcher.connect(0);
    watcher.must(watcher.fullPiece(List.of("/c"), NONE));
    watcher.must(watcher.setWatches(List.of("/b"), NONE, NONE));
    watcher.ping();
    rig.runFor(ofSeconds(1));

    assertThat(watcher.events())
        .containsExactly("DATA_CHANGED /a", "DATA_CHANGED /b", "DATA_CHANGED /c");
  }

  @Test
  void aLongListIsWaitedForHoweverSlowlyItComes() {
    List<String> many = IntStream.range(0, 150).mapToObj(i -> "/" + "p".repeat(999) + i).toList();
    many.forEach(path -> watcher.call(exists(path, true)));
    watcher.must(get("/a", true));
    watcher.cut();
    writer.must(create(many.getFirst(), PERSISTENT), set("/a", "v"));

    watcher.connect(2);
    watcher.must(watcher.fullPiece(List.of("/a"), NONE));
    rig.runFor(ofSeconds(2));
    watcher.must(watcher.setWatches(NONE, many, NONE));

    assertThat(watcher.events()).containsExactly("CREATED " + many.getFirst(), "DATA_CHANGED /a");
  }

  @Test
  void aClientWhoseFirstPieceWasSlowIsGivenLongerForItsNext() {
    watcher.must(get("/a", true), get("/b", true));
    watcher.cut();
    writer.must(set("/a", "v"), set("/b", "v"));

    watcher.connect(2);
    rig.runFor(Duration.ofMillis(300));
    watcher.must(watcher.fullPiece(List.of("/b"), NONE));
    rig.runFor(Duration.ofMillis(600));
    watcher.must(watcher.setWatches(List.of("/a"), NONE, NONE));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a", "DATA_CHANGED /b");
  }

  @Test
  void aPieceThatWaitsForTheLeaseIsNotTakenForSilence() {
    // With a shorter timeout it would be sent on, since its heartbeats are stuck.
    Client watcher = new Client(rig, 30_000);
    watcher.connect(0);
    watcher.must(get("/a", true), get("/b", true));
    watcher.cut();
    writer.must(set("/a", "v"), set("/b", "v"));
    writer.must(Client.close());
    watcher.pinging = false;
    watcher.connect(2);
    rig.runFor(ofSeconds(2));

    // A heartbeat that is held for long is sent again.
    Duration end = rig.now().plusSeconds(7);
    String slice = "x" + Math.floorMod(watcher.session, ExpiryIndex.SLICES) + "\\x00";
    Predicate<Transaction> isHeld =
        txn ->
            txn.mutations().stream().anyMatch(it -> it.leastKey().toString().startsWith(slice))
                && rig.now().compareTo(end) < 0;
    var held = IntStream.range(0, 100).mapToObj(_ -> rig.store.holdNext(isHeld)).toList();
    watcher.send(watcher.setWatches(List.of("/b"), NONE, NONE));
    int last = watcher.send(watcher.setWatches(List.of("/a"), NONE, NONE));
    rig.runFor(ofSeconds(7));
    assertThat(watcher.hasReply(last - 1)).isFalse();
    held.stream().filter(ModelStore.Hold::hasCaught).forEach(ModelStore.Hold::release);
    // By now its pieces are too old to show that it is alive.
    watcher.ping();
    watcher.reply(last);

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a", "DATA_CHANGED /b");
  }

  @Test
  void goGetsItsEventBeforeAReadThatOvertakesItsList() {
    watcher.likeGo = true;
    watcher.must(get("/a", true), get("/b", true));
    watcher.cut();
    writer.must(set("/a", "v"));

    watcher.connect(2);
    Op lateList = watcher.setWatches(List.of("/a", "/b"), NONE, NONE);
    int read = watcher.send(get("/a", false));
    watcher.must(lateList);
    assertThat(watcher.transcript()).containsSequence("DATA_CHANGED /a", "reply " + read);

    writer.must(set("/a", "w"), set("/b", "v"));
    rig.runFor(ofSeconds(1));
    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a", "DATA_CHANGED /b");
  }

  /** Go counts bytes and lengths, so it splits lists whose paths alone would fit in one piece. */
  @Test
  void goGetsItsEventBeforeAReadBetweenThePiecesOfItsList() {
    watcher.likeGo = true;
    watcher.must(get("/a", true), get("/b", true));
    watcher.cut();
    writer.must(set("/b", "v"));

    watcher.connect(2);
    Op lastPiece = watcher.setWatches(List.of("/b"), NONE, NONE);
    watcher.must(watcher.fullPiece(List.of("/a"), NONE));
    int read = watcher.send(get("/b", false));
    rig.runFor(ofSeconds(1));
    watcher.must(lastPiece);
    assertThat(watcher.transcript()).containsSequence("DATA_CHANGED /b", "reply " + read);
  }

  @Test
  void aLateListDoesNotFireAWatchWithAChangeFromBeforeItWasArmedAgain() {
    watcher.likeGo = true;
    watcher.must(get("/a", true));
    watcher.cut();
    writer.must(set("/a", "v"));

    watcher.connect(2);
    Op lateList = watcher.setWatches(List.of("/a"), NONE, NONE);
    watcher.must(get("/a", true), lateList);
    rig.runFor(ofSeconds(1));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  @Test
  void aPingThatWasHeldUpDoesNotAcknowledgeAnEvent() {
    Op ping = new Op(OpCode.PING);
    for (int deafAtSeconds = 1; deafAtSeconds <= 20; deafAtSeconds++) {
      Client deaf = rig.connect(0);
      deaf.call(exists("/x", true));
      rig.runFor(ofSeconds(deafAtSeconds));
      deaf.pinging = false;
      deaf.stopReading();
      writer.must(create("/x", PERSISTENT), delete("/x"));
      rig.runFor(ofSeconds(1));
      deaf.send(ping);
      rig.runFor(ofSeconds(11));
      deaf.send(ping);
      rig.runFor(ofSeconds(1));
      deaf.cut();

      deaf.connect(2);
      deaf.must(deaf.setWatches(NONE, List.of("/x"), NONE), Client.close());
      assertThat(deaf.events()).containsExactly("CREATED /x");
    }
  }

  @Test
  void goKeepsItsWatchesWhileItsListWaitsBehindSlowRequests() {
    watcher.likeGo = true;
    watcher.call(exists("/x", true));
    watcher.cut();
    watcher.connect(2);
    Op lateList = watcher.setWatches(NONE, List.of("/x"), NONE);
    ModelStore.Hold slow = rig.store.holdNext(Rig.touching("/a"));
    for (int i = 0; i < 30; i++) {
      watcher.send(set("/a", "v"));
      watcher.send(new Op(OpCode.AUTH, new AuthPacket(0, "ip", new byte[0])));
    }
    int list = watcher.send(lateList);
    for (int i = 0; i < 25; i++) {
      rig.await(slow::hasCaught);
      rig.runFor(Duration.ofMillis(1800));
      slow.release();
      slow = rig.store.holdNext(Rig.touching("/a"));
    }
    writer.must(create("/x", PERSISTENT), delete("/x"));
    watcher.reply(list);

    assertThat(watcher.events()).containsExactly("CREATED /x");
  }

  @Test
  void kazooWhichForgetsItsWatchesIsSentNothing() {
    watcher.must(get("/a", true), get("/b", true));
    watcher.cut();
    writer.must(set("/a", "v"));

    watcher.connect(2);
    watcher.must(get("/a", false));
    writer.must(set("/b", "v"));
    rig.runFor(ofSeconds(1));

    assertThat(watcher.events()).isEmpty();
  }

  @Test
  void aWatchThatTheStoreNeverKnewFallsBackToZooKeepersRule() {
    watcher.must(get("/", false));
    writer.must(set("/a", "v"), create("/x", PERSISTENT), create("/c/child", PERSISTENT));
    watcher.must(watcher.setWatches(List.of("/gone", "/a", "/b"), List.of("/x"), List.of("/c")));
    writer.must(set("/b", "v"));
    rig.runFor(ofSeconds(1));

    assertThat(watcher.events())
        .containsExactly(
            "DATA_CHANGED /a",
            "CREATED /x",
            "CHILDREN_CHANGED /c",
            "DELETED /gone",
            "DATA_CHANGED /b");
  }

  @Test
  void logsAndUnusedSubscriptionsAreCollectedButArmedWatchesStay() {
    watcher.must(get("/a", true), get("/b", true));
    writer.must(set("/a", "v"), set("/a", "w"));
    rig.runFor(ofSeconds(45));

    String session = "%016x\\x00".formatted(watcher.session);
    assertThat(rig.keys(key -> key.startsWith("l" + session)))
        .as(
            "only the note of how far the log is trimmed, the tally, and the event that nothing confirms")
        .hasSize(3)
        .startsWith("l" + session + "a")
        .anyMatch(key -> key.startsWith("l" + session + "a\\xfe"));
    assertThat(rig.keys(key -> key.startsWith("o" + session + "f")))
        .singleElement()
        .asString()
        .endsWith("/b");
    writer.must(set("/b", "v"));
    rig.await(() -> watcher.events().equals(List.of("DATA_CHANGED /a", "DATA_CHANGED /b")));
  }

  @Test
  void aSessionsWritesDependOnNothingInTheGroupOfItsLog() {
    watcher.must(get("/a", true));
    List<String> dependedOn = new ArrayList<>();
    List<String> appendedTo = new ArrayList<>();
    rig.store.holdNext(
        txn -> {
          txn.readKeys().forEach(key -> dependedOn.add(group(key)));
          txn.readRanges().forEach(range -> dependedOn.add(group(range.begin())));
          txn.mutations().stream()
              .filter(Mutation.SetVersionstampedKey.class::isInstance)
              .forEach(append -> appendedTo.add(group(append.leastKey())));
          return false;
        });
    watcher.must(set("/a", "v"));
    rig.runFor(ofSeconds(90));

    assertThat(appendedTo).isNotEmpty();
    assertThat(dependedOn).isNotEmpty().doesNotContainAnyElementsOf(appendedTo);
  }

  private static String group(Key key) {
    return key.toString().split("\\\\x00")[0];
  }

  @Test
  void unusedSubscriptionsAreCollectedHoweverManyThereAre() {
    for (int i = 0; i < 1000; i++) {
      watcher.call(get("/" + "p".repeat(999) + i, true));
    }
    rig.runFor(ofSeconds(45));

    String follows = "o%016x\\x00f".formatted(watcher.session);
    assertThat(rig.keys(key -> key.startsWith(follows)).size()).isZero();
  }

  @Test
  void aWatchThatIsSetAgainAfterItsSubscriptionWasCollectedFires() {
    watcher.must(get("/a", true));
    writer.must(set("/a", "v"));
    rig.runFor(ofSeconds(45));
    String follows = "o%016x\\x00f".formatted(watcher.session);
    assertThat(rig.keys(key -> key.startsWith(follows))).isEmpty();

    watcher.must(get("/a", true));
    writer.must(set("/a", "w"));
    watcher.must(get("/a", false));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a", "DATA_CHANGED /a");
  }

  @Test
  void reArmingWritesNothing() {
    watcher.must(get("/a", true));
    writer.must(set("/a", "v"));
    rig.await(() -> !watcher.events().isEmpty());
    double attempts = rig.count("commit.attempts");
    watcher.must(get("/a", true));

    assertThat(rig.count("commit.attempts")).isEqualTo(attempts);
  }

  @Test
  void aServerWatchesTwoKeysHoweverManySessionsItHolds() {
    rig.connect(2);
    rig.runFor(ofSeconds(1));
    int watches = rig.store.watchCount();
    List<Client> clients = IntStream.range(0, 30).mapToObj(i -> rig.connect(i % 3)).toList();
    clients.forEach(client -> client.must(get("/a", true), set("/a", "v"), get("/b", true)));
    rig.runFor(ofSeconds(1));

    assertThat(rig.store.watchCount()).isEqualTo(watches).isEqualTo(2 * 3);
    clients.forEach(Client::cut);
    rig.runFor(ofSeconds(1));
    assertThat(rig.store.watchCount()).isEqualTo(watches);
  }
}
