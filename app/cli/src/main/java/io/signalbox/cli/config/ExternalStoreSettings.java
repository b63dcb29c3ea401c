package io.signalbox.cli.config;

import io.signalbox.foundationdb.FoundationDbSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/** The settings for FoundationDB, in place of the built-in store. */
public final class ExternalStoreSettings {
  /**
   * Saves running store nodes. Off, since the built-in store needs nothing installed. Set it if you
   * already run FoundationDB. No gain in speed was measured. See
   * journal/decisions/store/foundationdb.md.
   */
  public static final Setting<Optional<Path>> FOUNDATIONDB_CLUSTER_FILE =
      new Setting<>(
          "foundationdb.cluster-file",
          Values.optional(Path::of),
          "",
          "Keeps the data in this FoundationDB cluster, and not in the built-in store.");

  public static final Setting<String> FOUNDATIONDB_PREFIX =
      new Setting<>(
          "foundationdb.prefix",
          FoundationDbSettings::checkPrefix,
          "signalbox",
          "All keys in FoundationDB lie under this name. Servers with the same one serve one tree.");

  public static final Setting<Optional<Path>> FOUNDATIONDB_LIBRARY =
      new Setting<>(
          "foundationdb.library",
          Values.optional(Path::of),
          "",
          "FoundationDB's libfdb_c, if it is not in LD_LIBRARY_PATH or the system's folders.");

  public static final Setting<Integer> FOUNDATIONDB_THREADS =
      new Setting<>(
          "foundationdb.threads",
          Values.between(0, 64),
          "0",
          "Network threads of FoundationDB's client. 0 means one for each of server.loops.");

  public static final Setting<Duration> FOUNDATIONDB_CONNECT_TIMEOUT =
      new Setting<>(
          "foundationdb.connect-timeout",
          Values::duration,
          "15s",
          "How long a process that is starting waits for FoundationDB. Once up, it waits for ever.");

  private ExternalStoreSettings() {}
}
