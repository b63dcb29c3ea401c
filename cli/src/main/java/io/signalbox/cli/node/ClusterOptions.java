package io.signalbox.cli.node;

import io.signalbox.cli.StoreQuestion;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.ConfigurationOptions;
import io.signalbox.store.StoreStatus;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options by which an operator's command finds a store, and the way to ask its nodes. */
final class ClusterOptions {
  @Mixin private ConfigurationOptions options;

  @Option(names = "--dir", paramLabel = "D", description = "The directory of a local cluster.")
  private Path directory;

  StoreStatus ask(StoreQuestion question) {
    Configuration configuration =
        directory == null
            ? options.load()
            : options.load(directory.resolve(Configuration.LOCAL_FILE));
    return StoreQuestion.ask(question, configuration);
  }
}
