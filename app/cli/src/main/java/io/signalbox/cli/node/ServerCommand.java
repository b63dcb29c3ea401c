package io.signalbox.cli.node;

import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.ConfigurationOptions;
import io.signalbox.cli.config.ExternalStoreSettings;
import io.signalbox.cli.config.IdleSettings;
import io.signalbox.cli.config.MonitoringSettings;
import io.signalbox.cli.config.Settings;
import io.signalbox.cli.local.Supervision;
import io.signalbox.runtime.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signalbox server}. */
@Command(name = "server", description = "Runs one server, which serves clients from the store.")
public final class ServerCommand implements Runnable {
  @Mixin private ConfigurationOptions options;
  @Mixin private Supervision supervision;

  @Option(names = "--port", paramLabel = "P", description = "Short for --set server.port=P.")
  private @Nullable Integer port;

  @Override
  public void run() {
    HangUps hangUps = new HangUps();
    Configuration configuration = load();
    List<Address> store = configuration.get(Settings.STORE_NODES);
    awaitOwnNames(configuration);
    NodeProcess process = new NodeProcess(configuration, supervision);
    Address address = process.startServer(store);
    process.reloadAt(hangUps, this::load);
    String where =
        configuration
            .get(ExternalStoreSettings.FOUNDATIONDB_CLUSTER_FILE)
            .map(file -> "the FoundationDB of " + file)
            .orElse("the store at " + store);
    process.run(
        "The server is listening on " + address + ", with " + where,
        MonitoringSettings.SERVER_HTTP_PORT);
  }

  static void awaitOwnNames(Configuration configuration) {
    OwnName.await(configuration.get(Settings.SERVER_HOST));
    configuration.get(Settings.SERVER_PEER_HOST).ifPresent(OwnName::await);
  }

  private Configuration load() {
    Configuration configuration = options.load().with(Settings.SERVER_PORT, port);
    IdleSettings.refuse(configuration);
    return configuration;
  }
}
