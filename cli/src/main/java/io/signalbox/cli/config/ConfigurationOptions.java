package io.signalbox.cli.config;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options by which a command is given its configuration. */
public final class ConfigurationOptions {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A file of key=value lines. 'signalbox config' lists the keys.")
  private Path file;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides one setting.")
  private Map<String, String> overrides = new HashMap<>();

  public Configuration load() {
    Map<String, String> values = file == null ? new HashMap<>() : Configuration.read(file);
    values.putAll(overrides);
    return new Configuration(values);
  }
}
