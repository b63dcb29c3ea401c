package io.signalbox.cli.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which a command is given its configuration. */
public final class ConfigurationOptions {
  private static final String CONFIG = "--config";
  private static final String SET = "--set";

  @Option(
      names = CONFIG,
      paramLabel = "FILE",
      description = "A file of key=value lines. 'signalbox config' lists the keys.")
  private @Nullable Path file;

  @Option(names = SET, paramLabel = "KEY=VALUE", description = "Overrides one setting.")
  private Map<String, String> overrides = new HashMap<>();

  @Option(
      names = "--foundationdb",
      paramLabel = "CLUSTER_FILE",
      description = "Short for --set foundationdb.cluster-file=CLUSTER_FILE.")
  private @Nullable Path clusterFile;

  /**
   * The value that a command with these arguments is going to find. It does without picocli, which
   * would triple its time. It leaves a pipe unread, since the command could not read that again.
   */
  static <T> T peek(Setting<T> setting, String... arguments) {
    var options = new ConfigurationOptions();
    String previous = "";
    for (String argument : arguments) {
      boolean isValue = previous.equals(CONFIG) || previous.equals(SET);
      String[] parts = (isValue ? previous + "=" + argument : argument).split("=", 2);
      if (parts.length == 2 && parts[0].equals(CONFIG) && Files.isRegularFile(Path.of(parts[1]))) {
        options.file = Path.of(parts[1]);
      } else if (parts.length == 2
          && parts[0].equals(SET)
          && parts[1].startsWith(setting.key() + "=")) {
        options.overrides.put(setting.key(), parts[1].substring(setting.key().length() + 1));
      }
      previous = argument;
    }
    return options.load().get(setting);
  }

  public Configuration load() {
    return load(null);
  }

  /** Reads the given file, if there is one and the options name no other. */
  public Configuration load(@Nullable Path defaultFile) {
    Path chosen = file == null ? defaultFile : file;
    Map<String, String> values = chosen == null ? new HashMap<>() : Configuration.read(chosen);
    values.putAll(overrides);
    Configuration loaded = new Configuration(values);
    boolean isOverridden = overrides.containsKey(Settings.STORE_NODES.key());
    return (chosen != null && !isOverridden ? loaded.following(chosen) : loaded)
        .with(
            ExternalStoreSettings.FOUNDATIONDB_CLUSTER_FILE,
            clusterFile == null ? null : clusterFile.toAbsolutePath());
  }
}
