package io.signalbox.cli.store;

import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.ConfigurationOptions;
import io.signalbox.store.StoreStatus;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options by which an operator's command finds a store, and the way to ask its nodes. */
public final class ClusterOptions {
  @Mixin private ConfigurationOptions options;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "The directory of a local cluster, or of dev.")
  private @Nullable Path directory;

  public Configuration configuration() {
    return directory == null
        ? options.load()
        : options.load(directory.resolve(Configuration.LOCAL_FILE));
  }

  public Optional<Path> directory() {
    return Optional.ofNullable(directory);
  }

  public StoreStatus ask(StoreQuestion question) {
    return StoreQuestion.ask(question, configuration().forBuiltInStore("use fdbcli"));
  }
}
