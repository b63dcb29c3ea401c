package io.signalbox.cli.node;

import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.ConfigurationOptions;
import io.signalbox.cli.config.Settings;
import io.signalbox.host.Host;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.store.StoreStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options by which an operator's command finds a store, and the way to ask its nodes. */
final class ClusterOptions {
  @Mixin private ConfigurationOptions options;

  @Option(names = "--dir", paramLabel = "D", description = "The directory of a local cluster.")
  private Path directory;

  /** One of {@link StoreStatus}'s two questions. */
  interface Question {
    void ask(
        Loop loop,
        Network network,
        String cluster,
        List<Address> nodes,
        Consumer<StoreStatus> done);
  }

  StoreStatus ask(Question question) {
    Configuration configuration =
        directory == null
            ? options.load()
            : options.load(directory.resolve(Configuration.LOCAL_FILE));
    try (Host host = new Host()) {
      Loop loop = host.newLoop("status");
      CompletableFuture<StoreStatus> status = new CompletableFuture<>();
      loop.execute(
          () ->
              question.ask(
                  loop,
                  host.network(),
                  configuration.get(Settings.CLUSTER_NAME),
                  configuration.get(Settings.STORE_NODES),
                  status::complete));
      return status.join();
    }
  }
}
