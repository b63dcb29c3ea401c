package io.signalbox.cli.node;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.signalbox.cli.config.ClientSettings;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.NodeMemory;
import io.signalbox.cli.config.SecuritySettings;
import io.signalbox.cli.config.Settings;
import io.signalbox.server.Server;
import io.signalbox.server.audit.AuditLog;
import io.signalbox.server.auth.PasswordCheck;
import io.signalbox.server.config.ClientLimits;
import io.signalbox.server.config.MemoryShares;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a server is given from its configuration, and can be given anew: its secrets, its limits on
 * clients and its audit log.
 */
final class ReloadableParts {
  private final MeterRegistry meters;
  private Configuration configuration;
  private volatile PasswordCheck users;

  /** Null until auditing is first turned on. */
  private volatile @Nullable AuditFile auditFile;

  ReloadableParts(Configuration configuration, MeterRegistry meters) {
    this.meters = meters;
    this.configuration = configuration;
    this.users = usersOf(configuration);
    directAudit(configuration, "serverStart");
  }

  /** Any thread may call this. */
  PasswordCheck users() {
    return users;
  }

  ClientLimits limits() {
    return new ClientLimits(
        configuration.get(ClientSettings.SESSION_MAX_WATCHES),
        configuration.get(ClientSettings.SERVER_MAX_HANDSHAKES),
        MemoryShares.ofHeap(NodeMemory.heapOfServer()),
        configuration.get(ClientSettings.CLICKHOUSE_MULTI_READ));
  }

  AuditLog audit() {
    return configuration.get(SecuritySettings.AUDIT_DIR).isPresent()
        ? requireNonNull(auditFile)
        : AuditLog.OFF;
  }

  /** If a file cannot be read or written, it throws {@link CommandFailure} and changes nothing. */
  void reload(Configuration next, Server server) {
    PasswordCheck nextUsers = usersOf(next);
    directAudit(next, "reload\tsettings=" + Reloader.keysOf(next, configuration));
    users = nextUsers;
    configuration = next;
    server.reload(nextUsers.secrets(), limits(), audit());
  }

  void flushAudit() {
    if (auditFile instanceof AuditFile file) {
      file.flush();
    }
  }

  private void directAudit(Configuration next, String operation) {
    Optional<Path> wanted =
        next.get(SecuritySettings.AUDIT_DIR)
            .map(it -> it.resolve("audit-" + next.get(Settings.SERVER_PORT) + ".log"));
    long maxBytes = 1_000_000L * next.get(SecuritySettings.AUDIT_MAX_MEGABYTES);
    if (wanted.isEmpty()) {
      if (audit() instanceof AuditFile file) {
        file.end(operation);
      }
    } else if (auditFile instanceof AuditFile file) {
      file.reload(wanted.get(), maxBytes, operation);
    } else {
      AuditFile file = new AuditFile(wanted.get(), maxBytes, meters, operation);
      file.startWriting();
      auditFile = file;
    }
  }

  private static PasswordCheck usersOf(Configuration configuration) {
    return new PasswordCheck(
        SecretFiles.load(configuration), configuration.get(SecuritySettings.CONSOLE_USERS));
  }
}
