package io.signalbox.cli.node;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.ConfigurationOptions;
import io.signalbox.cli.config.IdleSettings;
import io.signalbox.cli.config.MonitoringSettings;
import io.signalbox.cli.config.SecuritySettings;
import io.signalbox.cli.config.Settings;
import io.signalbox.cli.local.Supervision;
import io.signalbox.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signalbox dev}. */
@Command(name = "dev", description = "Serves from one process, with an embedded durable store.")
public final class DevCommand implements Runnable {
  /** It shares a developer's machine with everything else. */
  private static final int DEFAULT_LOOPS = 2;

  @Mixin private ConfigurationOptions options;

  @Option(names = "--port", paramLabel = "P", description = "The port for clients. Default: 2181.")
  private @Nullable Integer port;

  @Option(names = "--dir", paramLabel = "D", description = "Where the data is. Default: data.")
  private @Nullable Path directory;

  @Override
  public void run() {
    Configuration configuration = load();
    Address anyPort = new Address("127.0.0.1", 0);
    FixedSettings.check(configuration, List.of(anyPort), anyPort, false);
    NodeProcess process = new NodeProcess(configuration, new Supervision());
    List<Address> store = List.of(process.startStore(List.of(anyPort), anyPort).address());
    process.awaitStore(store);
    Address address = process.startServer(store);
    Path data = Path.of(configuration.get(Settings.STORE_DIR)).toAbsolutePath();
    tellWhereTheStoreIs(data, configuration, store.getFirst());
    // In a terminal it ends with that terminal, as any other program does.
    if (!Boolean.getBoolean("signalbox.in-terminal")) {
      process.reloadAt(new HangUps(), this::load);
    }
    process.run(
        "Signalbox is serving on " + address + ", with its data in " + data,
        MonitoringSettings.SERVER_HTTP_PORT);
  }

  /** So that commands can reach the store by its directory, as they do a local cluster's. */
  private static void tellWhereTheStoreIs(Path data, Configuration configuration, Address store) {
    Path file = data.resolve(Configuration.LOCAL_FILE);
    String name = configuration.get(Settings.CLUSTER_NAME);
    Configuration told = new Configuration(Map.of(Settings.CLUSTER_NAME.key(), name));
    try {
      Files.writeString(file, told.with(Settings.STORE_NODES, store).render());
    } catch (IOException failure) {
      throw new CommandFailure("cannot write " + file, failure);
    }
  }

  private Configuration load() {
    Configuration configuration =
        options
            .load()
            .forBuiltInStore("use 'server'")
            .with(Settings.SERVER_PORT, port)
            .with(Settings.STORE_DIR, directory)
            .withDefault(Settings.SERVER_PEER_HOST, "127.0.0.1")
            .withDefault(SecuritySettings.CONSOLE_ACCESS, "local-or-login")
            .withDefault(Settings.SERVER_LOOPS, DEFAULT_LOOPS);
    if (configuration.isGiven(Settings.STORE_NODES)) {
      throw new CommandFailure("dev has a store of its own: use 'server' with store.nodes");
    }
    IdleSettings.refuse(
        configuration, List.of(Settings.STORE_ADDRESS), "in dev, whose store takes any free port");
    IdleSettings.refuse(configuration);
    return configuration;
  }
}
