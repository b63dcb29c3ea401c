package io.signalbox.cli.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code signalbox config}. */
@Command(
    name = "config",
    description = "Checks a configuration, and prints every setting with its value or default.")
public final class ConfigCommand implements Runnable {
  @Mixin private ConfigurationOptions options;

  @Override
  public void run() {
    Configuration configuration = options.load();
    IdleSettings.refuse(configuration);
    // It may be saved as a configuration file, so the locale must not choose its encoding.
    System.out.writeBytes(configuration.describe().getBytes(UTF_8));
  }
}
