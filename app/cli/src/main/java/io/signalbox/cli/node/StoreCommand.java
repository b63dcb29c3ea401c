package io.signalbox.cli.node;

import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.MonitoringSettings;
import io.signalbox.runtime.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code signalbox store}. */
@Command(name = "store", description = "Runs one store node.")
public final class StoreCommand implements Runnable {
  @Mixin private StoreOptions store;

  @Override
  public void run() {
    HangUps hangUps = new HangUps();
    Configuration configuration = store.load();
    Address self = store.locate(configuration);
    NodeProcess process = new NodeProcess(configuration, store.supervision());
    store.start(process, configuration, self);
    process.reloadAt(hangUps, store::load);
    process.run("The store node is listening on " + self, MonitoringSettings.STORE_HTTP_PORT);
  }
}
