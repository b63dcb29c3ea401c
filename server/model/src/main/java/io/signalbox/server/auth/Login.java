package io.signalbox.server.auth;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Jute;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.zookeeper.data.ClientInfo;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.proto.SetSASLResponse;
import org.apache.zookeeper.proto.WhoAmIResponse;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one connection's {@link Credentials}: its address, its certificate, and whatever it goes
 * on to prove. They end with the connection, and clients prove them again on the next.
 */
public final class Login {
  private static final Reply FAILED = Reply.refusal(ErrorCode.AUTH_FAILED);

  /** The Java client reads a token whatever the error, and gives up only if that is null. */
  private static final Reply SASL_FAILED =
      new Reply(ErrorCode.AUTH_FAILED, Jute.bytes(new SetSASLResponse(null)), new int[0]);

  /** Every first token of GSSAPI begins so (RFC 2743, 3.1). DIGEST-MD5's is empty, or text. */
  private static final byte GSSAPI_TAG = 0x60;

  private static final Duration RETRY = Duration.ofMillis(200);

  private Secrets secrets;
  private Credentials credentials;

  /** Null unless an exchange is under way. */
  private @Nullable SaslExchange exchange;

  /** Those by which the exchange judges, which may since have been replaced. */
  private Secrets secretsOfExchange;

  /** The link has delivered a frame, so any handshake of its own is over. */
  public Login(Secrets secrets, Link link) {
    this.secrets = secrets;
    this.secretsOfExchange = secrets;
    this.credentials = Credentials.NONE.with(new Id(Schemes.IP, link.peer().host()));
    link.certifiedName().ifPresent(name -> add(new Id(Schemes.X509, name)));
  }

  public Credentials credentials() {
    return credentials;
  }

  public boolean offersSasl() {
    return !secrets.saslPasswords().isEmpty() || secrets.kerberos().isPresent();
  }

  /**
   * Whether one is required, and has yet to succeed. Any password makes a digest, so none counts.
   */
  public boolean isMissing() {
    return secrets.requiresLogin()
        && !credentials.isSuper()
        && credentials.ids().stream().map(Id::getScheme).noneMatch(Schemes.SASL::equals);
  }

  /** Whether an exchange of SASL has begun, and has not succeeded. */
  public boolean isUnderWay() {
    return exchange != null;
  }

  /**
   * Gives the reply in a later task of the loop. After a refusal the connection must be closed.
   * There is no reply if the server stays too busy to judge: then too it must hang up, since no
   * client tries again after a refusal.
   *
   * @param patience how long to wait for room. kazoo takes a hang-up during SASL for a refusal, so
   *     this must be long enough for it to have left by itself.
   */
  public void answer(
      Request.Proof proof,
      Loop loop,
      Duration patience,
      BooleanSupplier isWanted,
      Consumer<Optional<Reply>> then) {
    switch (proof) {
      case Request.Auth auth ->
          loop.execute(() -> then.accept(Optional.of(accepts(auth) ? Reply.EMPTY : FAILED)));
      // This is how ZooKeeper says that it has no SASL, and clients decide what that means.
      case Request.Sasl _ when !offersSasl() ->
          loop.execute(() -> then.accept(Optional.of(replyWith(null))));
      case Request.Sasl(byte[] token) -> {
        exchange = exchange == null ? beginExchange(token) : exchange;
        new Step(exchange, token, loop, isWanted, then).begin(patience);
      }
    }
  }

  /** Takes a login ahead of its turn. If it says no, it will fail again when it is answered. */
  public boolean foresee(Request.Auth auth) {
    return accepts(auth);
  }

  /** Goes by other secrets from now on, and tells whether they bear out all that it has proved. */
  public boolean survives(Secrets next) {
    Secrets former = secrets;
    secrets = next;
    boolean isStillSuper = false;
    for (Id id : credentials.ids()) {
      if (id.getScheme().equals(Schemes.SASL)) {
        if (!next.accepts(id.getId(), former)) {
          return false;
        }
        isStillSuper |= next.superUsers().contains(id.getId());
      } else if (id.getScheme().equals(Schemes.DIGEST)) {
        isStillSuper |= next.isSuperDigest(id);
      }
    }
    return isStillSuper || !credentials.isSuper();
  }

  public Reply whoAmI() {
    List<ClientInfo> ids =
        credentials.ids().stream()
            .map(id -> new ClientInfo(id.getScheme(), Schemes.userOf(id)))
            .toList();
    return Reply.of(new WhoAmIResponse(ids));
  }

  /** Any password is accepted. A wrong one gives an id that no ACL names. */
  private boolean accepts(Request.Auth auth) {
    return switch (auth.scheme()) {
      case Schemes.DIGEST -> auth.secret() != null && addDigest(Schemes.digestOf(auth.secret()));
      // These the link has shown already, if it ever will.
      case Schemes.IP, Schemes.X509 ->
          credentials.ids().stream().map(Id::getScheme).anyMatch(auth.scheme()::equals);
      default -> false;
    };
  }

  private boolean addDigest(Id id) {

    return add(id) && (!secrets.isSuperDigest(id) || add(Credentials.SUPER));
  }

  /** The protocol names no mechanism, so the first token has to tell. */
  private SaslExchange beginExchange(byte[] token) {
    secretsOfExchange = secrets;
    return token.length > 0 && token[0] == GSSAPI_TAG && secrets.kerberos().isPresent()
        ? secrets.kerberos().get().get()
        : new DigestMd5(secrets.saslPasswords());
  }

  private Optional<Reply> conclude(SaslExchange.Outcome outcome) {
    return switch (outcome) {
      case SaslExchange.Challenge(byte[] token) -> Optional.of(replyWith(token));
      case SaslExchange.Proved(byte[] token, String user) -> {
        exchange = null;
        yield Optional.of(
            secrets.accepts(user, secretsOfExchange) && addSaslUser(user)
                ? replyWith(token)
                : SASL_FAILED);
      }
      case SaslExchange.Refused _ -> Optional.of(SASL_FAILED);
      case SaslExchange.Overloaded _ -> Optional.empty();
    };
  }

  private boolean addSaslUser(String user) {
    return add(new Id(Schemes.SASL, user))
        && (!secrets.superUsers().contains(user) || add(Credentials.SUPER));
  }

  private static Reply replyWith(byte @Nullable [] token) {
    return Reply.of(new SetSASLResponse(token));
  }

  private boolean add(Id id) {
    Credentials more = credentials.with(id);
    boolean fits = more.chars() <= Credentials.MAX_CHARS;
    credentials = fits ? more : credentials;
    return fits;
  }

  /** One token of an exchange, which is offered until there is room to judge it. */
  private final class Step {
    private final SaslExchange judge;
    private final byte[] token;
    private final Loop loop;
    private final BooleanSupplier isWanted;
    private final Consumer<Optional<Reply>> then;
    private Loop.@Nullable Timer giveUp;

    Step(
        SaslExchange judge,
        byte[] token,
        Loop loop,
        BooleanSupplier isWanted,
        Consumer<Optional<Reply>> then) {
      this.judge = judge;
      this.token = token;
      this.loop = loop;
      this.isWanted = isWanted;
      this.then = then;
    }

    void begin(Duration patience) {
      if (isWanted.getAsBoolean()) {
        judge.answer(token, outcome -> loop.execute(() -> take(outcome, patience)));
      } else if (giveUp != null) {
        // It would keep a closed connection's calls, which no budget counts any more.
        giveUp.cancel();
      }
    }

    private void take(SaslExchange.Outcome outcome, Duration patience) {
      Optional<Reply> reply = conclude(outcome);
      if (reply.isPresent()) {
        if (giveUp != null) {
          giveUp.cancel();
        }
        then.accept(reply);
        return;
      }
      if (giveUp == null) {
        giveUp = loop.schedule(patience, () -> then.accept(Optional.empty()));
      }
      loop.schedule(RETRY, () -> begin(patience));
    }
  }
}
