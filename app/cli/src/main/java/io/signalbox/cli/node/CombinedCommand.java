package io.signalbox.cli.node;

import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.IdleSettings;
import io.signalbox.cli.config.MonitoringSettings;
import io.signalbox.cli.config.Settings;
import io.signalbox.runtime.Address;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signalbox combined}. */
@Command(name = "combined", description = "Runs a store node and a server in one process.")
public final class CombinedCommand implements Runnable {
  @Mixin private StoreOptions store;

  @Option(names = "--port", paramLabel = "P", description = "Short for --set server.port=P.")
  private @Nullable Integer port;

  @Override
  public void run() {
    HangUps hangUps = new HangUps();
    Configuration configuration = load();
    Address self = store.locate(configuration);
    ServerCommand.awaitOwnNames(configuration);
    NodeProcess process = NodeProcess.combined(configuration, store.supervision());
    store.start(process, configuration, self);
    Address address = process.startServer(configuration.get(Settings.STORE_NODES));
    process.reloadAt(hangUps, this::load);
    process.run(
        "The server is listening on " + address + ", and its store node on " + self,
        MonitoringSettings.SERVER_HTTP_PORT);
  }

  private Configuration load() {
    Configuration configuration = store.load().with(Settings.SERVER_PORT, port);
    IdleSettings.refuse(configuration);
    String zone = configuration.get(Settings.STORE_ZONE);
    return zone.isEmpty() ? configuration : configuration.withDefault(Settings.SERVER_ZONE, zone);
  }
}
