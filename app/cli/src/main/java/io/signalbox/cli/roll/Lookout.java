package io.signalbox.cli.roll;

import static java.util.Objects.requireNonNull;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.Settings;
import io.signalbox.cli.inspect.ClusterAccess;
import io.signalbox.runtime.Address;
import io.signalbox.server.inspect.ServerRestarts;
import io.signalbox.server.limits.Detour;
import io.signalbox.server.peers.InspectionFailure;
import io.signalbox.server.peers.Servers;
import io.signalbox.server.schema.sessions.ServerMember;
import io.signalbox.store.StoreOperator;
import io.signalbox.store.StoreStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Looks at a cluster again and again, for a thread that can wait. */
final class Lookout {
  private final ClusterAccess access;
  private final ServerRestarts servers;
  private final Optional<StoreOperator> operator;

  private Lookout(Configuration configuration, ClusterAccess access) {
    this.access = access;
    this.servers = new ServerRestarts(access.loop(), access.store(), access.network());
    this.operator =
        configuration.usesFoundationDb()
            ? Optional.empty()
            : Optional.of(
                new StoreOperator(
                    access.loop(),
                    access.network(),
                    configuration.get(Settings.CLUSTER_NAME),
                    configuration.get(Settings.STORE_NODES)));
  }

  static <T> T lend(Configuration configuration, Function<Lookout, T> command) {
    return ClusterAccess.lend(configuration, it -> command.apply(new Lookout(configuration, it)));
  }

  /** Empty on FoundationDB. */
  Optional<StoreStatus> store() {
    return operator.map(
        it -> {
          CompletableFuture<StoreStatus> status = new CompletableFuture<>();
          access.loop().execute(() -> it.status(status::complete));
          return status.join();
        });
  }

  /** The same, but it fails unless some member answers. */
  Optional<StoreStatus> knownStore() {
    Optional<StoreStatus> store = store();
    if (store.filter(it -> it.view().isEmpty()).isPresent()) {
      throw new CommandFailure("no node of the store answered: see 'signalbox status'");
    }
    return store;
  }

  /** Empty while the store does not answer. */
  Optional<ServerRestarts.Look> servers() {
    try {
      return Optional.of(knownServers());
    } catch (InspectionFailure _) {
      return Optional.empty();
    }
  }

  ServerRestarts.Look knownServers() {
    return access.await(servers::look);
  }

  void steer(Map<ServerMember, Detour.Order> orders) {
    access.await(() -> servers.steer(orders));
  }

  /** Whether that process of a server no longer answers. It is not listed while it drains. */
  boolean hasEnded(ServerMember server) {
    var all = new Servers(access.loop(), access.network());
    return access.await(() -> all.askForReports(List.of(server))).byServer().isEmpty();
  }

  /** It asks for everything that may run in the node's process. */
  Optional<String> objectionToStopping(Node node) {
    try {
      Optional<StoreStatus> store = store();
      if (node.isStore()) {
        return objectionToStopping(Address.parse(node.address()), store.orElseThrow());
      }
      ServerRestarts.Look look = knownServers();
      return look.objectionToStopping(node.address())
          .or(() -> store.flatMap(it -> new Cohabitation(it, look).objectionOfStoreTo(node)));
    } catch (InspectionFailure failure) {
      return Optional.of(requireNonNull(failure.getMessage()));
    }
  }

  private Optional<String> objectionToStopping(Address storeNode, StoreStatus store) {
    Optional<String> objection = store.objectionToStopping(storeNode);
    // Without the store, no server has anything to lose.
    return objection.isPresent() || store.health() == StoreStatus.Health.UNAVAILABLE
        ? objection
        : new Cohabitation(store, knownServers()).objectionOfServersTo(storeNode);
  }

  static boolean hasOneCopy(StoreStatus store) {
    return store.view().orElseThrow().layout().fewestCopies() < 3;
  }
}
