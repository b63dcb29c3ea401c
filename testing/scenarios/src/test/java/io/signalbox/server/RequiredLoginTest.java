package io.signalbox.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.OpCode;
import io.signalbox.server.auth.SaslExchange;
import io.signalbox.server.auth.Secrets;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.zookeeper.proto.GetSASLRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server with auth.require-login serves nothing before a login, and all as ever after it. */
class RequiredLoginTest {
  private static final ServerSettings USUAL = ServerSettings.DEFAULTS;
  private static final Op LOGIN = new Op(OpCode.SASL, new GetSASLRequest(new byte[] {0x60}));
  private static final Op HALF_A_LOGIN = new Op(OpCode.SASL, new GetSASLRequest(new byte[0]));

  private final Rig rig = new Rig(1, 1, USUAL.with(secrets(true), USUAL.limits(), USUAL.audit()));

  private static Secrets secrets(boolean requiresLogin) {
    return new Secrets(
        Optional.of("super:D/InIHSb7yEEbrWz8b9l71RjZJU="),
        Set.of(),
        Map.of("sam", "secret"),
        Optional.of(() -> (_, then) -> then.accept(new SaslExchange.Proved(null, "ann@HOME"))),
        requiresLogin);
  }

  static Stream<Op> requests() {
    return Stream.of(
        Client.get("/", true),
        Client.create("/a", Client.EPHEMERAL),
        Client.multi(Client.create("/a", Client.PERSISTENT)),
        Client.multiRead(Client.get("/", false)),
        Client.addWatch("/", true),
        new Op(OpCode.WHO_AM_I));
  }

  @ParameterizedTest
  @MethodSource("requests")
  void aStrangerIsRefusedOnceAndLosesItsConnection(Op request) {
    for (Op ahead : List.of(HALF_A_LOGIN, Client.auth("digest", "any:password"))) {
      Client stranger = rig.connect(0);
      stranger.send(ahead);
      int first = stranger.send(request);
      int second = stranger.send(Client.create("/a", Client.PERSISTENT));

      assertThat(stranger.reply(first).error()).isEqualTo(ErrorCode.LOGIN_REQUIRED);
      rig.await(() -> !stranger.isConnected());
      assertThat(stranger.hasReply(second)).isFalse();
    }
    assertThat(member().call(Client.exists("/a", false)).error()).isEqualTo(ErrorCode.NO_NODE);
  }

  @ParameterizedTest
  @MethodSource("requests")
  void aRequestBehindALoginIsServed(Op request) {
    for (Op login : List.of(LOGIN, Client.auth("digest", "super:test"))) {
      Client client = rig.connect(0);
      client.send(login);

      assertThat(client.call(request).error()).isNotEqualTo(ErrorCode.LOGIN_REQUIRED);
      rig.runFor(Duration.ofSeconds(60));
      client.must(Client.get("/", false));
    }
  }

  @Test
  void aStrangerThatOnlyPingsIsNotKept() {
    Client stranger = new Client(rig, 10_000);
    stranger.connect(0);

    rig.runFor(Duration.ofSeconds(11));

    assertThat(stranger.isConnected()).isFalse();
  }

  @Test
  void aResumedSessionGetsItsEventsOnlyOnceItHasLoggedInAgain() {
    Client writer = member();
    writer.make("/a");
    Client watcher = member();
    watcher.must(Client.get("/a", true));
    watcher.cut();
    writer.must(Client.set("/a", "changed"));

    watcher.connect(0);
    int list = watcher.send(watcher.setWatches(List.of("/a"), List.of(), List.of()));
    assertThat(watcher.reply(list).error()).isEqualTo(ErrorCode.LOGIN_REQUIRED);
    rig.await(() -> !watcher.isConnected());
    assertThat(watcher.events()).isEmpty();

    watcher.connect(0);
    watcher.must(LOGIN, watcher.setWatches(List.of("/a"), List.of(), List.of()));
    assertThat(watcher.events()).hasSize(1);
  }

  @Test
  void aReloadTurnsItOffAndOn() {
    Client member = member();
    Client stranger = rig.connect(0);
    reload(false);
    stranger.must(Client.get("/", false));

    reload(true);

    assertThat(stranger.call(Client.get("/", false)).error()).isEqualTo(ErrorCode.LOGIN_REQUIRED);
    member.must(Client.get("/", false));
  }

  @Test
  void aStrangerThatListsNoWatchesHearsNothingAndIsOwedAllOnceItLogsIn() {
    Client writer = member();
    Client watcher = shortHandshake();
    watcher.must(LOGIN, Client.addWatch("/", true));
    watcher.cut();
    List<String> owed = new ArrayList<>();
    for (int second = 0; second < 40; second++) {
      if (!watcher.isConnected()) {
        watcher.connect(0);
      }
      writer.make("/" + second);
      owed.add("CREATED /" + second);
      watcher.ping();
      rig.runFor(Duration.ofSeconds(1));
    }
    assertThat(watcher.events()).isEmpty();

    watcher.connect(0);
    watcher.must(LOGIN, watcher.setPersistentWatches(List.of(), List.of("/")));
    watcher.must(Client.get("/", false));
    assertThat(watcher.events()).isEqualTo(owed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"logs in", "is let in again", "closes"})
  void aReloadHoldsAStrangersEventsAtOnce(String then) {
    Client writer = member();
    reload(false);
    Client stranger = rig.connect(0);
    stranger.must(Client.addWatch("/", true));
    reload(true);
    writer.make("/a", "/b");
    rig.runFor(Duration.ofSeconds(2));
    assertThat(stranger.events()).isEmpty();

    switch (then) {
      case "logs in" -> stranger.must(LOGIN);
      case "closes" -> stranger.must(Client.close());
      default -> reload(false);
    }
    rig.runFor(Duration.ofMillis(100));
    assertThat(stranger.events())
        .isEqualTo(then.equals("closes") ? List.of() : List.of("CREATED /a", "CREATED /b"));
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 1500", "20000, 0"})
  void aLoginBehindWaitingCallsCountsForThemAsNodeNeeds(int calls, int millisLate) {
    Client writer = member();
    Client node = shortHandshake();
    node.must(Client.auth("digest", "super:test"), Client.get("/", true));
    node.cut();
    writer.must(Client.set("/", "changed"));
    node.connect(0);

    var sent = Stream.generate(() -> node.send(Client.exists("/", false))).limit(calls).toList();
    rig.runFor(Duration.ofMillis(millisLate));
    node.must(
        Client.auth("digest", "super:test"), node.setWatches(List.of("/"), List.of(), List.of()));

    assertThat(sent).allMatch(xid -> node.reply(xid).error() == ErrorCode.OK);
    assertThat(node.transcript()).containsSubsequence("DATA_CHANGED /", "reply " + sent.getFirst());
  }

  @ParameterizedTest
  @MethodSource("requests")
  void nodeIsRefusedWithAnErrorThatItKnowsAndKeepsItsZxid(Op request) {
    Client node = shortHandshake();
    node.must(LOGIN, Client.get("/", false));
    long seen = node.lastZxid;
    node.connect(0);
    Duration asked = rig.now();

    int xid = node.send(request);
    node.send(Client.auth("digest", "super:wrong"));

    Client.Frame reply = node.reply(xid);
    assertThat(
            request.code() == OpCode.MULTI ? reply.stepErrors().getFirst() : reply.error().code())
        .isEqualTo(ErrorCode.NO_AUTH.code());
    assertThat(reply.zxid()).isEqualTo(seen);
    assertThat(rig.now().minus(asked)).isLessThan(Duration.ofSeconds(3));
    rig.await(() -> !node.isConnected());
  }

  @Test
  @ExpectedToFail(
      value = "kazoo 2.8 sends the same bytes as Java, which is promised ZooKeeper's error",
      withExceptions = KnownBug.class)
  void anOldKazooIsRefusedWithAnErrorThatItKnows() {
    ErrorCode error = rig.connect(0).call(Client.get("/", false)).error();

    KnownBug.showsIn(() -> assertThat(error).isEqualTo(error.older()));
  }

  private Client shortHandshake() {
    Client client = new Client(rig, 10_000);
    client.likeGo = true;
    client.connect(0);
    return client;
  }

  private void reload(boolean requiresLogin) {
    rig.server(0).server().reload(secrets(requiresLogin), USUAL.limits(), USUAL.audit());
    rig.runFor(Duration.ofMillis(100));
  }

  private Client member() {
    Client client = rig.connect(0);
    client.must(LOGIN);
    return client;
  }
}
