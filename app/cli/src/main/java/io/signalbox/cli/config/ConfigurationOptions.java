package io.signalbox.cli.config;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which a command is given its configuration. */
public final class ConfigurationOptions {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A file of key=value lines. 'signalbox config' lists the keys.")
  private @Nullable Path file;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides one setting.")
  private Map<String, String> overrides = new HashMap<>();

  @Option(
      names = "--foundationdb",
      paramLabel = "CLUSTER_FILE",
      description = "Short for --set foundationdb.cluster-file=CLUSTER_FILE.")
  private @Nullable Path clusterFile;

  public Configuration load() {
    return load(null);
  }

  /** Reads the given file, if there is one and the options name no other. */
  public Configuration load(@Nullable Path defaultFile) {
    Path chosen = file == null ? defaultFile : file;
    Map<String, String> values = chosen == null ? new HashMap<>() : Configuration.read(chosen);
    values.putAll(overrides);
    return new Configuration(values)
        .with(
            ExternalStoreSettings.FOUNDATIONDB_CLUSTER_FILE,
            clusterFile == null ? null : clusterFile.toAbsolutePath());
  }
}
