package io.signalbox.cli.config;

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
    System.out.print(configuration.describe());
  }
}
