package io.signalbox.layer.auth;

import java.util.Map;
import java.util.Optional;

/**
 * What a server checks its clients' claims against.
 *
 * @param superDigest the digest id that passes every check
 * @param saslPasswords by user
 */
public record Secrets(Optional<String> superDigest, Map<String, String> saslPasswords) {
  public static final Secrets NONE = new Secrets(Optional.empty(), Map.of());

  public Secrets {
    saslPasswords = Map.copyOf(saslPasswords);
  }

  @Override
  public String toString() {
    return "(hidden)";
  }
}
