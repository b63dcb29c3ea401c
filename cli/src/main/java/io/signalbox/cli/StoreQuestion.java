package io.signalbox.cli;

import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.Settings;
import io.signalbox.cli.tls.Networks;
import io.signalbox.host.Host;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.store.StoreStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One of {@link StoreStatus}'s questions, for a command to put to the store's nodes. */
public interface StoreQuestion {
  void ask(
      Loop loop, Network network, String cluster, List<Address> nodes, Consumer<StoreStatus> done);

  /** Asks, and waits for the answers. */
  static StoreStatus ask(StoreQuestion question, Configuration configuration) {
    try (Host host = new Host()) {
      Network network = Networks.betweenNodes(host, configuration);
      Loop loop = host.newLoop("status");
      CompletableFuture<StoreStatus> status = new CompletableFuture<>();
      loop.execute(
          () ->
              question.ask(
                  loop,
                  network,
                  configuration.get(Settings.CLUSTER_NAME),
                  configuration.get(Settings.STORE_NODES),
                  status::complete));
      return status.join();
    }
  }
}
