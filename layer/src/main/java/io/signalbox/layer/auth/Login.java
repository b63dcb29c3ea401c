package io.signalbox.layer.auth;

import io.signalbox.runtime.Link;
import io.signalbox.wire.ErrorCode;
import io.signalbox.wire.Jute;
import io.signalbox.wire.Reply;
import io.signalbox.wire.Request;
import java.util.List;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.data.ClientInfo;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.proto.SetSASLResponse;
import org.apache.zookeeper.proto.WhoAmIResponse;

/**
 * Gathers one connection's {@link Credentials}: its address, its certificate, and whatever it goes
 * on to prove. They end with the connection, and clients prove them again on the next.
 */
public final class Login {
  private static final Reply FAILED = Reply.refusal(ErrorCode.AUTH_FAILED);

  /** The Java client reads a token whatever the error, and gives up only if that is null. */
  private static final Reply SASL_FAILED =
      new Reply(ErrorCode.AUTH_FAILED, Jute.bytes(new SetSASLResponse(null)), new int[0]);

  private final Secrets secrets;
  private Credentials credentials;

  /** Null unless an exchange is under way. */
  private DigestMd5 exchange;

  /** The link has delivered a frame, so any handshake of its own is over. */
  public Login(Secrets secrets, Link link) {
    this.secrets = secrets;
    this.credentials = Credentials.NONE.with(new Id(Schemes.IP, link.peer().host()));
    link.certifiedName().ifPresent(name -> add(new Id(Schemes.X509, name)));
  }

  public Credentials credentials() {
    return credentials;
  }

  /** After a refusal the connection must be closed. */
  public Reply answer(Request.Proof proof) {
    return switch (proof) {
      case Request.Auth auth -> accepts(auth) ? Reply.EMPTY : FAILED;
      case Request.Sasl sasl -> negotiate(sasl.token());
    };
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
    boolean isSuper =
        secrets.superDigest().filter(known -> Schemes.isSameSecret(id.getId(), known)).isPresent();
    return add(id) && (!isSuper || add(Credentials.SUPER));
  }

  private Reply negotiate(byte[] token) {
    if (secrets.saslPasswords().isEmpty()) {
      // This is how ZooKeeper says that it has no SASL, and clients decide what that means.
      return Reply.of(new SetSASLResponse(null));
    }
    try {
      exchange = exchange == null ? new DigestMd5(secrets.saslPasswords()) : exchange;
      Reply next = Reply.of(new SetSASLResponse(exchange.answer(token)));
      String user = exchange.user().orElse(null);
      if (user == null) {
        return next;
      }
      exchange = null;
      return add(new Id(Schemes.SASL, user)) ? next : SASL_FAILED;
    } catch (SaslException _) {
      return SASL_FAILED;
    }
  }

  private boolean add(Id id) {
    Credentials more = credentials.with(id);
    boolean fits = more.chars() <= Credentials.MAX_CHARS;
    credentials = fits ? more : credentials;
    return fits;
  }
}
