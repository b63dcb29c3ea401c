package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.addWatch;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.OpCode;
import io.signalbox.server.config.ClientLimits;
import io.signalbox.server.config.MemoryShares;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.proto.DeleteRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rule of server/flow-control.md: at its limits a loop gets slow, and starves nobody. */
class TakingTurnsTest {
  private static final ServerSettings SMALL =
      ServerSettings.DEFAULTS.withLimits(
          ClientLimits.DEFAULTS.withMemory(new MemoryShares(32 << 20, 256 << 20, 64 << 20)));

  private static final String LONG = "/feed/" + "p".repeat(600);

  private final Rig rig = new Rig(1, 2, SMALL);
  private final Client writer = rig.connect(1);

  /** For each listener apart, these changes would take twice the room for buffers. */
  @Test
  void aBurstThatManyListenToIsKeptOnceAndReachesThemAll() {
    List<Client> listeners = listeners(100);
    listeners.forEach(Client::stopReading);

    burst(600, 600);
    listeners.forEach(Client::resumeReading);
    rig.runFor(ofSeconds(2));

    assertThat(rig.count("connections.overrun")).isZero();
    assertThat(listeners).allSatisfy(it -> assertThat(it.events()).isEqualTo(created(600, 600)));
  }

  @Test
  void thoseWhoKeepTooManySharedChangesWaitingAreHungUpOnAndLoseNone() {
    List<Client> listeners = listeners(10);
    Client deaf = listeners.getFirst();
    deaf.stopReading();

    burst(4000, 8000);
    rig.runFor(ofMillis(500));

    assertThat(rig.count("connections.overrun")).isOne();
    assertThat(listeners.subList(1, 10)).allMatch(it -> it.events().size() == 4000);
    deaf.cut();
    deaf.frames.clear();
    deaf.connect(1);
    deaf.call(deaf.setPersistentWatches(List.of(), List.of("/")));
    assertThat(deaf.events().equals(created(4000, 8000))).as("it has had all, in order").isTrue();
  }

  /** Their machines or the network are then swamped, and the others' pings would be late next. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aCrowdIsToldMoreSlowlyIfSomeOfItsPingsAreLate(int stalled) {
    List<Client> listeners = listeners(100);
    for (Client late : listeners.subList(0, stalled)) {
      late.must(create("/owner-" + late.session, EPHEMERAL));
      late.pinging = false;
    }
    rig.runFor(ofSeconds(6));

    writer.must(multi(times(1000, i -> create(path(i, 600), PERSISTENT))));
    Duration sent = rig.now();
    rig.await(() -> listeners.getLast().frames.size() == 1001 + stalled);

    assertThat(rig.now().minus(sent).compareTo(ofMillis(200)) > 0).isEqualTo(stalled > 0);
  }

  @Test
  void aListenerOfAnotherSubtreeDoesNotWaitForThatCrowdsTurns() {
    writer.must(create("/rack", PERSISTENT), create("/other", PERSISTENT));
    List<Client> crowd = IntStream.range(0, 100).mapToObj(_ -> rig.connect(0)).toList();
    crowd.forEach(client -> client.must(addWatch("/rack", true)));
    for (Client late : crowd.subList(0, 5)) {
      late.must(create("/owner-" + late.session, EPHEMERAL));
      late.pinging = false;
    }
    Client other = rig.connect(0);
    other.must(addWatch("/other", true));
    rig.runFor(ofSeconds(6));
    for (int part = 0; part < 3; part++) {
      int first = 1000 * part;
      writer.must(multi(times(1000, i -> create("/rack" + path(first + i, 600), PERSISTENT))));
    }
    rig.await(() -> crowd.getLast().frames.size() > 600);
    int before = crowd.getLast().frames.size();

    other.must(multi(times(200, i -> create("/other" + path(i, 600), PERSISTENT))));

    assertThat(other.events()).hasSize(200);
    assertThat(crowd.getLast().frames.size() - before).isLessThan(100);
  }

  /** Looking at each change for each of them would take a real loop longer than they wait. */
  @Test
  void aBacklogThatAnAclHidesIsPassedOverAtOnce() {
    List<Client> listeners = listeners(100);
    listeners.forEach(Client::stopReading);
    ACL closed = new ACL(2, new Id("world", "anyone")); // It lets anybody write, and nobody read.
    writer.must(create("/secret", PERSISTENT), Client.setAcl("/secret", closed));

    writer.must(multi(times(20_000, _ -> set("/secret", ""))), create("/open", PERSISTENT));
    listeners.forEach(Client::resumeReading);
    rig.await(() -> listeners.stream().allMatch(it -> it.events().contains("CREATED /open")));

    assertThat(rig.simulation.itemCount()).isLessThan(30_000);
    assertThat(listeners).allMatch(it -> it.events().size() == 2);
  }

  /** A reply must not pass them, and together they would take the loop and its memory. */
  @Test
  void aCrowdThatClosesAmidItsBacklogIsHungUpOnAndLosesItsLocksAtOnce() {
    List<Client> listeners = listeners(100);
    listeners.forEach(it -> it.must(create("/lock-" + it.session, EPHEMERAL)));
    listeners.forEach(it -> it.throttleReplies(100_000));
    writer.must(multi(times(5000, i -> create("/" + i, PERSISTENT))));

    List<Integer> xids = listeners.stream().map(it -> it.send(Client.close())).toList();
    rig.runFor(ofMillis(500));
    assertThat(writer.call(list("/", false)).children()).noneMatch(it -> it.startsWith("lock"));

    rig.runFor(ofSeconds(5));
    assertThat(listeners.getFirst().isConnected()).isFalse();
    assertThat(listeners.getFirst().hasReply(xids.getFirst())).isFalse();
  }

  @Test
  void longRestoresHoldUpNoShortOne() {
    List<Client> caches = IntStream.range(0, 12).mapToObj(_ -> rig.connect(1)).toList();
    caches.forEach(client -> client.outcomes(times(5000, i -> exists("/" + i, true))));
    List<String> paths = IntStream.range(0, 50).mapToObj(i -> "/" + i).toList();
    Client modest = rig.connect(1);
    modest.outcomes(times(50, i -> exists(paths.get(i), true)));
    rig.store.setSyncTime(ofMillis(100));

    caches.forEach(Client::cut);
    caches.forEach(cache -> cache.beginToConnect(0));
    rig.runFor(ofMillis(300));
    modest.cut();
    modest.beginToConnect(0);
    int list = modest.send(modest.setWatches(List.of(), paths, List.of()));
    rig.runFor(ofMillis(800));

    assertThat(modest.hasReply(list)).isTrue();
  }

  @Test
  void aHerdOfOneShotWatchesPassesOverTheRestOfABurst() {
    List<Client> herd = IntStream.range(0, 200).mapToObj(_ -> rig.connect(0)).toList();
    herd.forEach(client -> client.must(list("/", true)));

    writer.must(multi(times(5000, i -> create("/" + i, PERSISTENT))));
    herd.forEach(client -> client.must(list("/", true)));
    writer.must(delete("/0"));
    rig.runFor(ofMillis(200));

    assertThat(herd)
        .allSatisfy(
            it ->
                assertThat(it.transcript())
                    .containsExactly(
                        "reply 1", "CHILDREN_CHANGED /", "reply 2", "CHILDREN_CHANGED /"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void aReplyWaitsForTheBacklogAheadOfItButItsCallDoesNot(int count) {
    Client listener = listeners(count).getFirst();
    listener.must(create("/lock", EPHEMERAL));
    listener.throttleReplies(500_000);
    burst(3000, 600);

    int release = listener.send(delete("/lock"));
    rig.runFor(ofSeconds(1));
    assertThat(writer.call(exists("/lock", false)).error()).isEqualTo(ErrorCode.NO_NODE);
    assertThat(listener.hasReply(release)).isFalse();

    listener.reply(release);
    assertThat(listener.events()).hasSize(3002).endsWith("DELETED /lock");
  }

  @Test
  void aRefusalAmidABacklogHasNoZxidOfAnEventThatFollowsIt() {
    Client listener = listeners(10).getFirst();
    listener.throttleReplies(500_000);
    burst(3000, 600);

    var refusal = listener.call(new Op(OpCode.RECONFIG, new DeleteRequest("/", -1)));
    rig.runFor(ofSeconds(5));

    assertThat(refusal.error()).isNotEqualTo(ErrorCode.OK);
    int at = listener.frames.indexOf(refusal);
    assertThat(listener.frames.subList(0, at)).allMatch(it -> it.zxid() <= refusal.zxid());
    assertThat(listener.frames.subList(at + 1, listener.frames.size()))
        .isNotEmpty()
        .allMatch(it -> it.zxid() > refusal.zxid());
  }

  /** Its link is as fast as the changes, and always has more of them waiting than it holds. */
  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void aListenerThatStaysBehindIsServedAndHasItsLogTrimmed(int count) {
    writer.must(create("/feed", PERSISTENT), create(LONG, PERSISTENT));
    Client listener = listeners(count).getFirst();
    listener.must(create("/lock", EPHEMERAL));
    listener.throttleReplies(640_000);
    writer.must(times(2000, _ -> set(LONG, "")));
    stream(ofSeconds(2));

    int release = listener.send(delete("/lock"));
    stream(ofSeconds(4));
    assertThat(listener.hasReply(release)).isTrue();

    if (count == 1) {
      stream(ofSeconds(45));
      assertThat(rig.keys(key -> key.startsWith("l"))).hasSizeLessThan(25_000);
    }
  }

  @Test
  void soIsOneThatHasReconnected() {
    writer.must(create("/feed", PERSISTENT), create(LONG, PERSISTENT));
    Client listener = listeners(1).getFirst();
    listener.must(create("/lock", EPHEMERAL));
    listener.cut();
    stream(ofSeconds(4));
    listener.connect(0);
    listener.throttleReplies(640_000);
    listener.send(listener.setPersistentWatches(List.of(), List.of("/")));
    stream(ofSeconds(2));

    listener.send(delete("/lock"));
    stream(ofSeconds(10));

    assertThat(listener.isConnected()).isTrue();
    assertThat(writer.call(exists("/lock", false)).error()).isEqualTo(ErrorCode.NO_NODE);
  }

  /** A round of whole batches would take longer than a client waits. None of them pings. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyBusyClientHearsSomethingInTime(boolean writes) {
    Rig rig = new Rig(1);
    List<Client> busy = IntStream.range(0, 1200).mapToObj(_ -> new Client(rig, 10_000)).toList();
    for (Client client : busy) {
      client.connect(0);
      client.must(create("/" + client.session, new byte[100], PERSISTENT));
    }
    if (writes) {
      rig.store.setSyncTime(ofMillis(250));
    } else {
      rig.server(0).store().setBandwidth(1_000_000);
    }

    for (Client client : busy) {
      client.pinging = false;
      String own = "/" + client.session;
      for (int i = 0; i < 300; i++) {
        client.send(writes ? set(own, "v".repeat(100)) : get("/" + busy.get(i).session, false));
      }
    }
    Duration silence = Duration.ZERO;
    for (int tick = 0; tick < 15; tick++) {
      rig.runFor(ofSeconds(1));
      for (Client client : busy) {
        Duration since = rig.now().minus(client.lastHeard);
        silence = since.compareTo(silence) > 0 ? since : silence;
        client.send(exists("/", false));
      }
    }

    assertThat(silence).isLessThan(ofMillis(6600));
    assertThat(busy).allMatch(Client::isConnected);
  }

  @Test
  void aCrowdThatFillsTheRoomForCallsHasItsNewestRefusedInTheirTurn() {
    List<Client> busy = IntStream.range(0, 400).mapToObj(_ -> rig.connect(0)).toList();
    busy.forEach(client -> client.must(create("/" + client.session, PERSISTENT)));
    String value = "v".repeat(1000);
    rig.store.setOutage(true);

    for (int i = 0; i < 100; i++) {
      for (Client client : busy) {
        Op write = set("/" + client.session, value);
        client.send(i % 7 == 0 ? multi(write, Client.check("/", -1)) : write);
      }
      rig.runFor(ofMillis(10));
    }
    rig.store.setOutage(false);

    for (Client client : busy) {
      List<Client.Frame> replies = IntStream.rangeClosed(2, 101).mapToObj(client::reply).toList();
      long served = replies.stream().takeWhile(it -> it.error() == ErrorCode.OK).count();
      assertThat(replies.stream().skip(served))
          .isNotEmpty()
          .allMatch(it -> it.error() == ErrorCode.OPERATION_TIMEOUT);
      assertThat(client.call(exists("/" + client.session, false)).stat().getVersion())
          .isEqualTo(served);
      assertThat(client.answered).isEqualTo(client.asked);
    }
    assertThat(rig.count("connections.overrun")).isZero();
  }

  @Test
  void restoringWatchesHoldsUpNoHandshakeAndNoSmallSession() {
    List<String> paths = IntStream.range(0, 300).mapToObj(i -> "/" + i).toList();
    List<Client> caches = IntStream.range(0, 300).mapToObj(_ -> rig.connect(1)).toList();
    caches.forEach(client -> client.outcomes(times(300, i -> exists(paths.get(i), true))));
    Client small = rig.connect(1);
    small.call(exists("/0", true));
    rig.server(0).store().setBandwidth(1_000_000);

    for (Client cache : caches) {
      cache.cut();
      cache.beginToConnect(0);
      cache.send(cache.setWatches(List.of(), paths, List.of()));
    }
    rig.runFor(ofMillis(500));
    small.cut();
    small.beginToConnect(0);
    int list = small.send(small.setWatches(List.of(), List.of("/0"), List.of()));
    rig.runFor(ofMillis(2500));
    assertThat(small.hasReply(list)).isTrue();

    writer.must(create("/0", PERSISTENT));
    rig.runFor(ofSeconds(60));
    assertThat(caches).allMatch(it -> it.events().equals(List.of("CREATED /0")));
  }

  private List<Client> listeners(int count) {
    List<Client> all = IntStream.range(0, count).mapToObj(_ -> rig.connect(0)).toList();
    all.forEach(client -> client.must(addWatch("/", true)));
    return all;
  }

  private void burst(int count, int chars) {
    for (int done = 0; done < count; done += 200) {
      int first = done;
      writer.must(times(200, i -> create(path(first + i, chars), PERSISTENT)));
    }
  }

  private static List<String> created(int count, int chars) {
    return IntStream.range(0, count).mapToObj(i -> "CREATED " + path(i, chars)).toList();
  }

  private static String path(int number, int chars) {
    return "/" + "p".repeat(chars) + number;
  }

  private void stream(Duration time) {
    for (long tenths = time.toMillis() / 100; tenths > 0; tenths--) {
      writer.send(multi(times(100, _ -> set(LONG, ""))));
      rig.runFor(ofMillis(100));
    }
  }
}
