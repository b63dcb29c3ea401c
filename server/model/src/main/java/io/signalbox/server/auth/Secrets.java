package io.signalbox.server.auth;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.zookeeper.data.Id;

/**
 * What a server checks its clients' claims against.
 *
 * @param superDigest the digest id that passes every check
 * @param superUsers the SASL users that pass every check
 * @param saslPasswords by user, for DIGEST-MD5
 * @param kerberos begins a GSSAPI exchange, if the server has a keytab
 * @param requiresLogin whether only SASL users and the super user are served
 */
public record Secrets(
    Optional<String> superDigest,
    Set<String> superUsers,
    Map<String, String> saslPasswords,
    Optional<Supplier<SaslExchange>> kerberos,
    boolean requiresLogin) {
  public static final Secrets NONE =
      new Secrets(Optional.empty(), Set.of(), Map.of(), Optional.empty());

  public Secrets {
    superUsers = Set.copyOf(superUsers);
    saslPasswords = Map.copyOf(saslPasswords);
  }

  /** Ones that let a client go without a login. */
  public Secrets(
      Optional<String> superDigest,
      Set<String> superUsers,
      Map<String, String> saslPasswords,
      Optional<Supplier<SaslExchange>> kerberos) {
    this(superDigest, superUsers, saslPasswords, kerberos, false);
  }

  boolean isSuperDigest(Id digest) {
    return superDigest.filter(it -> Schemes.isSameSecret(digest.getId(), it)).isPresent();
  }

  /** Whether a SASL user's proof under the former secrets would do under these. */
  boolean accepts(String user, Secrets former) {
    return former.saslPasswords.get(user) instanceof String password
        ? password.equals(saslPasswords.get(user))
        : kerberos.isPresent();
  }

  @Override
  public String toString() {
    return "(hidden)";
  }
}
