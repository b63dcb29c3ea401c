package io.signalbox.cli.config;

import io.signalbox.cli.common.CommandFailure;
import java.util.List;

/**
 * Refuses settings that can take effect in no process that has this configuration. One file serves
 * all roles, so a setting of another role is no mistake, and neither is one that restates what
 * happens anyway. Only what starts nodes asks, so that no such line stops a backup.
 */
public final class IdleSettings {
  private static final List<Setting<?>> OF_FOUNDATIONDB =
      List.of(
          ExternalStoreSettings.FOUNDATIONDB_PREFIX,
          ExternalStoreSettings.FOUNDATIONDB_LIBRARY,
          ExternalStoreSettings.FOUNDATIONDB_THREADS,
          ExternalStoreSettings.FOUNDATIONDB_CONNECT_TIMEOUT);

  /** Without store.dir and store.http-port, which the example file has. */
  private static final List<Setting<?>> OF_THE_BUILT_IN_STORE =
      List.of(
          Settings.STORE_ADDRESS,
          Settings.STORE_ZONE,
          Settings.STORE_COPIES,
          Settings.STORE_VOTERS,
          Settings.STORE_HOLDS_DATA,
          Settings.STORE_MAY_GROW,
          Settings.STORE_FRONT_LOOPS,
          Settings.STORE_SHARD_LOOPS,
          Settings.STORE_MEMORY,
          Settings.SERVER_ZONE);

  private static final List<Setting<?>> OF_SASL =
      List.of(
          SecuritySettings.AUTH_REQUIRE_LOGIN,
          SecuritySettings.AUTH_SUPER_USERS,
          SecuritySettings.AUTH_KERBEROS_REMOVE_HOST,
          SecuritySettings.AUTH_KERBEROS_REMOVE_REALM);

  private IdleSettings() {}

  /** A store node cannot judge a server's settings, which --set may complete for each server. */
  public static void refuseForAStoreNode(Configuration given) {
    if (given.get(SecuritySettings.CLUSTER_TLS_DIR).isPresent()) {
      refuse(given, List.of(SecuritySettings.CLUSTER_ALLOW_PLAINTEXT), "with cluster.tls-dir");
    }
  }

  /** For whatever starts a server, and for a check of the whole file. */
  public static void refuse(Configuration given) {
    refuseForAStoreNode(given);
    if (given.usesFoundationDb()) {
      refuse(given, OF_THE_BUILT_IN_STORE, "with FoundationDB");
    } else {
      refuse(given, OF_FOUNDATIONDB, "without foundationdb.cluster-file");
    }
    if (given.get(SecuritySettings.AUDIT_DIR).isEmpty()) {
      refuse(given, List.of(SecuritySettings.AUDIT_MAX_MEGABYTES), "without audit.dir");
    }
    if (given.get(SecuritySettings.AUTH_JAAS_FILE).isEmpty()) {
      refuse(given, OF_SASL, "without auth.jaas-file");
    }
    // It is the default, but whoever writes it believes that strangers are kept out.
    if (given.isGiven(SecuritySettings.SERVER_REQUIRE_CERTIFICATE)
        && given.get(SecuritySettings.SERVER_REQUIRE_CERTIFICATE)
        && given.get(SecuritySettings.SERVER_TLS_DIR).isEmpty()) {
      throw refusal(given, SecuritySettings.SERVER_REQUIRE_CERTIFICATE, "without server.tls-dir");
    }
  }

  /** Refuses the first of these that has another value than its default. */
  public static void refuse(Configuration given, List<Setting<?>> settings, String why) {
    for (Setting<?> setting : settings) {
      if (given.isChanged(setting)) {
        throw refusal(given, setting, why);
      }
    }
  }

  public static CommandFailure refusal(Configuration given, Setting<?> setting, String why) {
    return new CommandFailure(
        "%s=%s cannot take effect %s".formatted(setting.key(), given.shown(setting), why));
  }
}
