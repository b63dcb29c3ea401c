package io.signalbox.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.fakes.ModelStore;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.OpCode;
import io.signalbox.server.Client.Frame;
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
import java.util.function.Consumer;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.sasl.RealmCallback;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.data.ClientInfo;
import org.apache.zookeeper.proto.GetSASLRequest;
import org.apache.zookeeper.proto.SetSASLResponse;
import org.apache.zookeeper.proto.WhoAmIResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What no stock client would try. */
class SaslTest {
  private static final ServerSettings USUAL = ServerSettings.DEFAULTS;

  private static final Op KERBEROS_TOKEN =
      new Op(OpCode.SASL, new GetSASLRequest(new byte[] {0x60}));

  /** Kerberos logins that the test has yet to decide. */
  private final List<Consumer<SaslExchange.Outcome>> waitingLogins = new ArrayList<>();

  private final ServerSettings settings =
      new ServerSettings(
          USUAL.minSessionTimeout(),
          USUAL.maxSessionTimeout(),
          USUAL.containerGrace(),
          new Secrets(
              Optional.empty(),
              Set.of(),
              Map.of("sam", "secret", "sue", "another"),
              Optional.of(() -> (_, then) -> waitingLogins.add(then))),
          USUAL.limits(),
          USUAL.tuning());
  private final Rig rig = new Rig(1, 1, settings);
  private final Client client = rig.connect(0);

  @Test
  void aUserWhoAsksToActAsAnotherStaysWhoTheyAre() throws SaslException {
    assertThat(send(client, samsAnswer("sue")).error()).isEqualTo(ErrorCode.OK);

    assertThat(users()).contains("sam").doesNotContain("sue");
  }

  @Test
  void anExchangeThatIsNotFinishedProvesNothing() throws SaslException {
    samsAnswer("sam");

    assertThat(users()).doesNotContain("sam");
  }

  @Test
  void aReloadClosesOnlyTheConnectionsWhosePasswordIsGone() throws SaslException {
    send(client, samsAnswer("sam"));
    Client stranger = rig.connect(0);
    reload(Map.of("sam", "secret"));
    assertThat(users()).contains("sam");

    reload(Map.of("sam", "changed"));

    assertThat(client.isConnected()).isFalse();
    assertThat(stranger.isConnected()).isTrue();
  }

  @Test
  void aPasswordThatIsWithdrawnDuringALoginProvesNothing() throws SaslException {
    byte[] answer = samsAnswer("sam");
    reload(Map.of("sue", "another"));

    assertThat(send(client, answer).error()).isEqualTo(ErrorCode.AUTH_FAILED);
  }

  @Test
  void aSuperUserWhoIsDemotedLosesTheirConnection() throws SaslException {
    reload(Map.of("sam", "secret"), "sam");
    send(client, samsAnswer("sam"));
    reload(Map.of("sam", "secret"), "sam", "sue");
    assertThat(client.isConnected()).isTrue();

    reload(Map.of("sam", "secret"), "sue");

    assertThat(client.isConnected()).isFalse();
  }

  private void reload(Map<String, String> passwords, String... superUsers) {
    rig.server(0)
        .server()
        .reload(
            new Secrets(Optional.empty(), Set.of(superUsers), passwords, Optional.empty()),
            USUAL.limits(),
            USUAL.audit());
    rig.runFor(Duration.ofMillis(100));
  }

  @Test
  void anOverheardAnswerIsNoUseOnAnotherConnection() throws SaslException {
    Client listener = rig.connect(0);
    send(listener, new byte[0]);

    assertThat(send(listener, samsAnswer("sam")).error()).isEqualTo(ErrorCode.AUTH_FAILED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "=", "username=\"sam", "maxbuf=x,nc=y", "username=\"sam\",nonce=\"\""})
  void nonsenseCostsOnlyItsOwnConnection(String token) {
    send(client, new byte[0]);

    assertThat(send(client, token.getBytes(UTF_8)).error()).isEqualTo(ErrorCode.AUTH_FAILED);
    rig.await(() -> !client.isConnected());
    rig.connect(0).must(Client.exists("/", false));
  }

  @Test
  void aSlowLoginHoldsUpOnlyTheRequestsBehindIt() {
    client.send(KERBEROS_TOKEN);
    int behind = client.send(new Op(OpCode.WHO_AM_I));
    rig.await(() -> !waitingLogins.isEmpty());
    rig.connect(0).must(Client.create("/meanwhile", Client.PERSISTENT));
    assertThat(client.frames).isEmpty();

    waitingLogins.getFirst().accept(new SaslExchange.Proved(null, "ann@HOME"));

    assertThat(client.reply(behind).read(new WhoAmIResponse()).getClientInfo())
        .extracting(ClientInfo::getUser)
        .contains("ann@HOME");
  }

  /** That library takes any frame in a login for the reply, and gives up for good if it is not. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCLibraryIsSentNothingElseDuringASlowLogin(boolean ownsLock) {
    client.must(Client.create("/lock", ownsLock ? Client.EPHEMERAL : Client.PERSISTENT));
    client.xids = BacklogTest.FIRST_XID_OF_C;
    client.pinging = false;
    client.connect(0);
    Duration welcomed = client.lastHeard;

    int xid = client.send(KERBEROS_TOKEN);
    rig.runFor(Duration.ofSeconds(3));
    assertThat(client.lastHeard).isEqualTo(welcomed);

    waitingLogins.getFirst().accept(new SaslExchange.Proved(null, "ann@HOME"));
    assertThat(client.reply(xid).error()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void anOverloadedServerHangsUpWithoutTheRefusalThatWouldEndAClient() {
    client.send(KERBEROS_TOKEN);
    rig.await(() -> !waitingLogins.isEmpty());

    waitingLogins.getFirst().accept(new SaslExchange.Overloaded());

    rig.await(() -> !client.isConnected());
    assertThat(client.frames).isEmpty();
    assertThat(client.connect(0)).isTrue();
  }

  /** kazoo takes even a hang-up for a refusal. */
  @Test
  void aLoginThatFindsNoRoomWaitsForIt() {
    int xid = client.send(KERBEROS_TOKEN);
    rig.await(() -> !waitingLogins.isEmpty());

    waitingLogins.removeFirst().accept(new SaslExchange.Overloaded());
    rig.await(() -> !waitingLogins.isEmpty() || !client.isConnected());
    assertThat(client.isConnected()).isTrue();
    waitingLogins.removeFirst().accept(new SaslExchange.Proved(null, "ann@HOME"));

    assertThat(client.reply(xid).error()).isEqualTo(ErrorCode.OK);
    rig.runFor(Duration.ofSeconds(20));
    assertThat(users()).contains("ann@HOME");
  }

  /** kazoo sends no ping during its login, and must be left to time out by itself. */
  @ParameterizedTest
  @ValueSource(ints = {10_000, 30_000})
  void aServerThatWasPausedDuringALoginDoesNotHangUpOnIt(int timeoutMillis) {
    Client kazoo = new Client(rig, timeoutMillis);
    kazoo.pinging = false;
    kazoo.connect(0);
    rig.server(0).process().pause();
    kazoo.send(new Op(OpCode.SASL, new GetSASLRequest(new byte[0])));
    rig.runFor(Duration.ofSeconds(3));

    rig.server(0).process().resume();
    rig.runFor(Duration.ofMillis(timeoutMillis - 3000));

    assertThat(kazoo.isConnected()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A dead process's kernel closes its sockets",
      withExceptions = KnownBug.class)
  void norWhenItCrashes() {
    Client kazoo = new Client(rig, 10_000);
    kazoo.connect(0);
    rig.server(0).kill();
    kazoo.send(new Op(OpCode.SASL, new GetSASLRequest(new byte[0])));

    rig.runFor(Duration.ofSeconds(3));

    KnownBug.showsIn(() -> assertThat(kazoo.isConnected()).isTrue());
  }

  @Test
  void norWhenTheSessionExpiresBeforeKazooWouldTimeOut() {
    rig.startServer(settings);
    Client kazoo = new Client(rig, 10_000);
    kazoo.pinging = false;
    kazoo.connect(0);
    rig.server(0).process().pause();
    rig.runFor(Duration.ofSeconds(4));
    kazoo.send(new Op(OpCode.SASL, new GetSASLRequest(new byte[0])));
    rig.server(0).process().resume();

    rig.runFor(Duration.ofSeconds(10));
    assertThat(kazoo.isConnected()).isTrue();
    assertThat(kazoo.frames).isEmpty();
    rig.runFor(Duration.ofSeconds(5));
    assertThat(kazoo.isConnected()).isFalse();
  }

  /** Its session could be due before it had timed out and come back. */
  @ParameterizedTest
  @CsvSource({"3, true", "4, false"})
  void butAJavaClientThatHasBeenConnectedBeforeIsSentOn(int pauseSeconds, boolean isAnswered) {
    rig.startServer(settings);
    Client holder = new Client(rig, 30_000);
    holder.connect(0);
    holder.must(Client.create("/lock", Client.EPHEMERAL));
    holder.pinging = false;
    holder.connect(0);
    rig.server(0).pause();
    int login = holder.send(new Op(OpCode.SASL, new GetSASLRequest(new byte[0])));
    rig.runFor(Duration.ofSeconds(pauseSeconds));

    rig.server(0).resume();
    rig.runFor(Duration.ofSeconds(6));

    assertThat(holder.hasReply(login)).isEqualTo(isAnswered);
    assertThat(holder.isConnected()).isEqualTo(isAnswered);
  }

  @Test
  void aLoginWhoseWelcomeLeftOnlyAfterAPauseIsAnswered() {
    rig.startServer(settings);
    client.pinging = false;
    client.cut();
    ModelStore.Hold attach = rig.store.holdNext(Rig.writesFor(client));
    client.beginToConnect(0);
    rig.await(attach::hasCaught);
    rig.server(0).pause();
    attach.release();
    rig.runFor(Duration.ofSeconds(4));
    rig.server(0).resume();
    rig.await(client::wasAnswered);

    int xid = client.send(new Op(OpCode.SASL, new GetSASLRequest(new byte[0])));
    rig.runFor(Duration.ofSeconds(1));

    assertThat(client.hasReply(xid)).isTrue();
  }

  @Test
  void aStoppingServerAnswersNoHandshakeOnlyToHangUpOnTheLogin() {
    client.cut();
    ModelStore.Hold attach = rig.store.holdNext(Rig.writesFor(client));
    client.beginToConnect(0);
    rig.await(attach::hasCaught);

    rig.server(0).admin().drain(Duration.ofSeconds(1), _ -> {});
    rig.runFor(Duration.ofMillis(500));
    attach.release();

    rig.await(() -> !client.isConnected());
    assertThat(client.wasAnswered()).isFalse();
  }

  @Test
  void aStoppingServerLetsALoginEnd() throws SaslException {
    byte[] answer = samsAnswer("sam");
    rig.server(0).admin().drain(Duration.ZERO, _ -> {});
    rig.runFor(Duration.ofMillis(100));

    int xid = client.send(new Op(OpCode.SASL, new GetSASLRequest(answer)));
    rig.runFor(Duration.ofSeconds(1));

    assertThat(client.hasReply(xid)).isTrue();
  }

  @Test
  void aLoginThatEndsAfterItsConnectionProvesNothingOnTheNext() {
    client.send(KERBEROS_TOKEN);
    rig.await(() -> !waitingLogins.isEmpty());
    assertThat(client.connect(0)).isTrue();

    waitingLogins.getFirst().accept(new SaslExchange.Proved(null, "ann@HOME"));

    assertThat(users()).doesNotContain("ann@HOME");
  }

  /** The Java client sends no ping until it has logged in. */
  @Test
  void aLoginDoesNotWaitForTheSessionsWatchesToBeRestored() throws SaslException {
    client.outcomes(Client.times(20_000, i -> Client.exists("/" + i, true)));
    int other = rig.startServer(settings);
    rig.runFor(Duration.ofSeconds(1));
    rig.store.setSyncTime(Duration.ofMillis(300));
    client.pinging = false;
    assertThat(client.connect(other)).isTrue();
    Duration welcomed = rig.now();

    send(client, samsAnswer(null));
    assertThat(rig.now().minus(welcomed)).isLessThan(Duration.ofSeconds(1));
    client.pinging = true;
    assertThat(users()).contains("sam");
  }

  /** Asks for a challenge, and works out the right answer. */
  private byte[] samsAnswer(String actingAs) throws SaslException {
    byte[] challenge = send(client, new byte[0]).read(new SetSASLResponse()).getToken();
    return Sasl.createSaslClient(
            new String[] {"DIGEST-MD5"},
            actingAs,
            "zookeeper",
            "zk-sasl-md5",
            null,
            SaslTest::asSam)
        .evaluateChallenge(challenge);
  }

  private static void asSam(Callback[] questions) {
    for (Callback question : questions) {
      switch (question) {
        case NameCallback name -> name.setName("sam");
        case PasswordCallback password -> password.setPassword("secret".toCharArray());
        case RealmCallback realm -> realm.setText(realm.getDefaultText());
        default -> throw new AssertionError(question);
      }
    }
  }

  private static Frame send(Client from, byte[] token) {
    return from.call(new Op(OpCode.SASL, new GetSASLRequest(token)));
  }

  private List<String> users() {
    return client.call(new Op(OpCode.WHO_AM_I)).read(new WhoAmIResponse()).getClientInfo().stream()
        .map(ClientInfo::getUser)
        .toList();
  }
}
