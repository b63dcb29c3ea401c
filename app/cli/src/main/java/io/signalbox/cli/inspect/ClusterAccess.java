package io.signalbox.cli.inspect;

import static java.util.Objects.requireNonNull;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.Settings;
import io.signalbox.cli.store.Stores;
import io.signalbox.cli.tls.Networks;
import io.signalbox.cli.transfer.SetBack;
import io.signalbox.contract.Store;
import io.signalbox.netty.NettyRuntime;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.server.inspect.MissingServers;
import io.signalbox.server.peers.InspectionFailure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A loop with a handle on the store and with the network between nodes, and so with the nodes' own
 * certificate. It is for threads that can wait.
 */
public record ClusterAccess(Loop loop, Store store, Network network) {
  /** Lends one to a command, whose failure it is if a question has no answer. */
  public static <T> T lend(Configuration configuration, Function<ClusterAccess, T> command) {
    List<Address> nodes = configuration.get(Settings.STORE_NODES);
    try (NettyRuntime host = new NettyRuntime()) {
      Network network = Networks.betweenNodes(host, configuration);
      Loop loop = host.newLoop("command");
      Stores stores = Stores.open(configuration, host, network, nodes, 1);
      SetBack.settleIfRestored(stores, configuration);
      return command.apply(new ClusterAccess(loop, stores.newStore(loop), network));
    } catch (InspectionFailure failure) {
      throw new CommandFailure(requireNonNull(failure.getMessage()));
    }
  }

  /** Forgets the chosen ones among the missing servers, by their addresses for clients. */
  public MissingServers.Forgotten forgetServers(Predicate<String> isChosen) {
    return await(() -> new MissingServers(loop, store, network).forget(isChosen));
  }

  /** Makes the call on the loop, and returns its result or throws what it failed with. */
  public <T> T await(Supplier<CompletableFuture<T>> call) {
    try {
      return CompletableFuture.completedFuture(call).thenComposeAsync(Supplier::get, loop).join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }
}
