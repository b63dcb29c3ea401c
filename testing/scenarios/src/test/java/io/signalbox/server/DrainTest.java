package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.ModelStore;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.report.ServerStatus;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that has been asked to stop. */
class DrainTest {
  private final Rig rig = new Rig(2);

  @Test
  void connectionsCloseEvenlyOverTheTimeAndSessionsGoOnElsewhere() {
    List<Client> clients = IntStream.range(0, 600).mapToObj(_ -> rig.connect(0)).toList();
    clients.getFirst().must(create("/lock", EPHEMERAL));

    CompletableFuture<Boolean> clean = drain(ofSeconds(3));
    for (int second = 1; second <= 2; second++) {
      rig.runFor(ofSeconds(1));
      assertThat(clients.stream().filter(client -> !client.isConnected()).count())
          .isBetween(150L * second, 250L * second);
    }
    clients.getLast().must(exists("/lock", false));
    rig.runFor(ofMillis(1400));
    assertThat(clean).isCompletedWithValue(true);
    assertThat(clients).noneMatch(Client::isConnected);

    rig.server(0).kill();
    assertThat(clients).allMatch(client -> client.connect(1));
    rig.runFor(ofSeconds(15));
    assertThat(rig.count("sessions.expired")).isZero();
    clients.getLast().must(exists("/lock", false));
  }

  @Test
  void clientsAreServedOnWhileABalancerTakesNotice() {
    Client client = rig.connect(0);
    CompletableFuture<Boolean> clean = new CompletableFuture<>();

    rig.server(0).admin().drain(ofSeconds(7), ofSeconds(1), clean::complete);
    rig.runFor(ofMillis(6500));
    client.must(create("/lock", EPHEMERAL));
    rig.runFor(ofSeconds(2));

    assertThat(clean).isCompletedWithValue(true);
    assertThat(client.connect(1)).isTrue();
  }

  @Test
  void theLastServerGivesNoNotice() {
    rig.server(1).kill();
    rig.runFor(ofSeconds(5));
    Client client = rig.connect(0);

    rig.server(0).admin().drain(ofSeconds(7), ofSeconds(1), _ -> {});
    rig.runFor(ofSeconds(2));

    assertThat(client.isConnected()).isFalse();
  }

  @Test
  void whatWasTakenIsAnsweredAndWhatComesLaterHasNoEffect() {
    Client client = rig.connect(0);
    client.must(create("/a", PERSISTENT));
    ModelStore.Hold commit = rig.store.holdNext(Rig.touching("/a"));
    List<Integer> taken = new ArrayList<>(List.of(client.send(set("/a", "first"))));
    rig.await(commit::hasCaught);
    taken.add(client.send(set("/a", "second")));
    rig.runFor(ofMillis(50));

    CompletableFuture<Boolean> clean = drain(ofSeconds(3));
    rig.runFor(ofMillis(100));
    int late = client.send(set("/a", "third"));
    rig.runFor(ofMillis(100));
    assertThat(client.isConnected()).isTrue();
    commit.release();
    rig.await(clean::isDone);

    assertThat(clean).isCompletedWithValue(true);
    assertThat(taken).allMatch(client::hasReply);
    assertThat(client.hasReply(late)).isFalse();
    assertThat(rig.connect(1).call(exists("/a", false)).stat().getVersion()).isEqualTo(2);
  }

  @Test
  void aServerThatLosesTheStoreAndHangsUpDoesNotSayThatAllWasAnswered() {
    Client client = rig.connect(0);
    rig.server(0).setCut(true);
    client.send(create("/a", PERSISTENT));
    rig.runFor(ofSeconds(2));

    CompletableFuture<Boolean> clean = drain(ofSeconds(5));
    rig.await(clean::isDone);

    assertThat(clean).isCompletedWithValue(false);
  }

  @Test
  void aClientIsStillHeardWhileALongPipelineIsAnsweredToItsEnd() {
    Client holder = new Client(rig, 4000);
    holder.connect(0);
    holder.must(create("/lock", EPHEMERAL));
    rig.store.setSyncTime(ofMillis(70));
    int last = 0;
    for (int i = 0; i < 120; i++) {
      holder.send(set("/lock", "v"));
      last = holder.send(list("/", false));
    }
    rig.runFor(ofMillis(100));

    var _ = drain(ofSeconds(30));

    assertThat(holder.reply(last).error()).isEqualTo(ErrorCode.OK);
    assertThat(holder.connect(1)).isTrue();
  }

  @Test
  void anEventForASilentClientHoldsNobodyUpAndIsNotLost() {
    Client silent = rig.connect(0);
    silent.must(create("/held", Client.EPHEMERAL));
    silent.call(exists("/a", true));
    silent.pinging = false;
    rig.runFor(ofSeconds(6));
    rig.connect(1).must(create("/a", PERSISTENT));
    rig.runFor(ofMillis(100));

    CompletableFuture<Boolean> clean = drain(ofSeconds(1));
    rig.runFor(ofMillis(400));
    assertThat(clean).isCompletedWithValue(true);
    assertThat(silent.events()).isEmpty();

    silent.connect(1);
    silent.must(silent.setWatches(List.of(), List.of("/a"), List.of()));
    assertThat(silent.events()).containsExactly("CREATED /a");
  }

  @Test
  void aDrainEndsOnTimeThoughTheStoreNeverAnswers() {
    Client client = rig.connect(0);
    client.must(create("/a", PERSISTENT));
    rig.store.setOutage(true);
    client.send(set("/a", "stuck"));
    rig.runFor(ofMillis(50));

    CompletableFuture<Boolean> clean = drain(ofSeconds(1));
    rig.runFor(ofMillis(3300));
    assertThat(clean).isCompletedWithValue(false);
  }

  @Test
  void itOwnsNothingLongBeforeItEnds() {
    List<Client> rivals = List.of(rig.connect(1), rig.connect(0));
    List<String> parents = IntStream.range(0, 16).mapToObj(number -> "/q" + number).toList();
    for (String parent : parents) {
      rivals.getFirst().must(create(parent, PERSISTENT));
      for (int round = 0; round < 5; round++) {
        int[] xids =
            rivals.stream().mapToInt(it -> it.send(create(parent + "/", SEQUENTIAL))).toArray();
        IntStream.range(0, xids.length).forEach(i -> rivals.get(i).reply(xids[i]));
      }
    }
    assertThat(forwardedBy(rivals.getFirst(), parents)).isPositive();

    var _ = drain(ofSeconds(3));
    rig.runFor(ofMillis(300));
    assertThat(forwardedBy(rivals.getFirst(), parents)).isZero();
    assertThat(rig.<ServerStatus>ask(rig.server(1).admin()::status).servers()).isEqualTo(1);
    assertThat(rig.<ServerStatus>ask(rig.server(0).admin()::status).isReady()).isFalse();
    assertThat(rivals.getFirst().call(list("/q0", false)).children()).hasSize(12);
  }

  @Test
  void serversThatAllDrainAtOnceServeNobodyADeadClientsLockPastItsDeadline() {
    Client holder = new Client(rig, 4000);
    holder.connect(0);
    List<Client> others = IntStream.range(0, 1400).mapToObj(i -> rig.connect(i % 2)).toList();
    Client waiter = rig.connect(0);
    holder.must(create("/lock", EPHEMERAL));
    holder.cut();
    Duration limit = rig.now().plusSeconds(4 + 5);
    rig.runFor(ofMillis(2500));

    CompletableFuture<Boolean> first = drain(ofSeconds(7));
    CompletableFuture<Boolean> second = new CompletableFuture<>();
    rig.server(1).admin().drain(ofSeconds(7), second::complete);
    // The lock is not yet due.
    rig.runFor(ofMillis(500));
    assertThat(waiter.isConnected()).isFalse();
    assertThat(others).noneMatch(Client::isConnected);

    rig.await(() -> first.isDone() && second.isDone());
    waiter.connect(replaceAllServers());
    assertThat(rig.now()).isLessThan(limit);
    rig.runFor(limit.minus(rig.now()));
    assertThat(waiter.call(exists("/lock", false)).error()).isEqualTo(ErrorCode.NO_NODE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastServerExpiresNobodyWhomItHasSentAway(boolean isHeldUp) {
    rig.server(1).kill();
    List<Client> clients = IntStream.range(0, 1400).mapToObj(_ -> new Client(rig, 4000)).toList();
    clients.forEach(client -> client.connect(0));
    if (isHeldUp) {
      sendBehindALongReply(rig.connect(0), 1_000, set("/long", "v"));
    }
    rig.runFor(ofSeconds(2));

    CompletableFuture<Boolean> clean = drain(ofSeconds(7));
    rig.await(clean::isDone);
    int next = replaceAllServers();
    rig.runFor(ofMillis(500));

    clients.forEach(client -> client.beginToConnect(next));
    rig.runFor(ofSeconds(5));
    assertThat(rig.count("sessions.expired")).isZero();
    assertThat(clients).allMatch(Client::isConnected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itEndsOnlyOnceTheLastReplyHasCrossedANarrowLink(boolean closesSession) {
    IntStream.range(0, closesSession ? 100 : 0).forEach(_ -> rig.connect(0));
    Client client = rig.connect(0);
    int last = sendBehindALongReply(client, 50_000, set("/long", "v"));
    if (closesSession) {
      // The others keep its connection's turn from coming first.
      last = client.send(Client.close());
    } else {
      rig.runFor(ofMillis(100));
    }

    CompletableFuture<Boolean> clean = drain(ofSeconds(3));
    rig.await(clean::isDone);

    assertThat(clean).isCompletedWithValue(true);
    assertThat(client.hasReply(last)).isTrue();
  }

  @Test
  void itEndsOnTimeAndOwnsUpIfRepliesAreStillOnTheirWay() {
    sendBehindALongReply(rig.connect(0), 1_000, set("/long", "v"));
    rig.runFor(ofMillis(100));

    CompletableFuture<Boolean> clean = drain(ofSeconds(1));
    rig.runFor(ofMillis(3300));
    assertThat(clean).isCompletedWithValue(false);
  }

  /** The reply needs longer than the process may take to end. */
  @Test
  void aWriteWhoseReplyMissesTheEndMayHaveTakenEffectAndItsSessionGoesOn() {
    Client client = rig.connect(0);
    int write = sendBehindALongReply(client, 1_000, create("/once", PERSISTENT));
    rig.runFor(ofMillis(100));

    CompletableFuture<Boolean> clean = drain(ofSeconds(5));
    rig.await(clean::isDone);

    assertThat(clean).isCompletedWithValue(false);
    assertThat(client.hasReply(write)).isFalse();
    client.cut();
    assertThat(client.connect(1)).isTrue();
    client.must(Client.exists("/once", false));
  }

  /** Nobody is served until the last server has ended and started again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itWaitsForAPausedClientUnlessItIsTheLastServerAndThenOwnsUp(boolean isLast) {
    if (isLast) {
      rig.server(1).kill();
      rig.runFor(ofSeconds(5));
    }
    Client paused = rig.connect(0);
    paused.must(create("/lock", new byte[50_000], EPHEMERAL), Client.get("/lock", false));
    paused.pinging = false;
    paused.stopReading();
    paused.throttleReplies(1);

    CompletableFuture<Boolean> clean = drain(ofSeconds(5));
    rig.runFor(ofSeconds(2));

    assertThat(clean.getNow(null)).isEqualTo(isLast ? false : null);
  }

  @Test
  void aClientThatPingsButNeverClosesIsHeardForOneTimeoutAndNoLonger() {
    Client client = new Client(rig, 4000);
    client.connect(0);
    sendBehindALongReply(client, 1_000, create("/lock", EPHEMERAL));
    rig.runFor(ofMillis(100));

    CompletableFuture<Boolean> clean = drain(ofSeconds(30));
    rig.runFor(ofSeconds(3));
    assertThat(clean).isNotDone();
    rig.runFor(ofSeconds(3));

    assertThat(clean).isCompletedWithValue(false);
    assertThat(client.connect(1)).isTrue();
  }

  /** The reply of 100 kB is too short to hold back the session's next step. */
  private static int sendBehindALongReply(Client client, long bytesPerSecond, Op op) {
    client.must(create("/long", new byte[100_000], PERSISTENT));
    client.throttleReplies(bytesPerSecond);
    client.send(Client.get("/long", false));
    return client.send(op);
  }

  private int replaceAllServers() {
    rig.server(0).kill();
    rig.server(1).kill();
    return rig.startServer();
  }

  private double forwardedBy(Client client, List<String> parents) {
    double before = rig.count("batches.forwarded");
    parents.forEach(parent -> client.must(create(parent + "/", SEQUENTIAL)));
    return rig.count("batches.forwarded") - before;
  }

  private CompletableFuture<Boolean> drain(Duration time) {
    CompletableFuture<Boolean> clean = new CompletableFuture<>();
    rig.server(0).admin().drain(time, clean::complete);
    return clean;
  }
}
