package io.signalbox.server.tenants;

import io.signalbox.server.auth.Credentials;
import io.signalbox.server.auth.Subnet;
import io.signalbox.server.schema.RuleTable;
import java.util.Locale;

/**
 * What a limit or a ban applies to.
 *
 * @param name a subtree's path, a subnet as in 10.0.0.0/8, or a user with or without a scheme
 */
public record Subject(Kind kind, String name) {
  public enum Kind {
    PATH,
    USER,
    ADDRESS;

    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Whether it covers all that this client does. */
  public boolean covers(Credentials client) {
    return switch (kind) {
      case PATH -> false;
      case USER -> client.provenNames().stream().anyMatch(this::isUser);
      // The zone of a link-local address is no part of it.
      case ADDRESS -> Subnet.has(name, client.address().split("%", 2)[0]);
    };
  }

  /** Whether it names the user who has this among {@link Credentials#provenNames}. */
  public boolean isUser(String provenName) {
    return provenName.equals(name)
        || provenName.substring(provenName.indexOf(':') + 1).equals(name);
  }

  public long id() {
    return RuleTable.idOf(toString());
  }

  @Override
  public String toString() {
    return kind.word() + " " + name;
  }
}
