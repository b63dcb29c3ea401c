package io.signalbox.cli.roll;

import io.signalbox.runtime.Address;
import io.signalbox.server.inspect.ServerRestarts.Look;
import io.signalbox.server.inspect.ServerRestarts.Server;
import io.signalbox.store.StoreStatus;
import io.signalbox.store.layout.Member;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which servers and store nodes stop together. A server names the store node in its process. One
 * that runs and does not say, as none of 0.6 does, may have any. That doubt counts only where
 * waiting can end it: a store of one copy never has a node to spare.
 */
record Cohabitation(StoreStatus store, Look servers) {
  /** Why the store cannot do without what would stop with this server. */
  Optional<String> objectionOfStoreTo(Node server) {
    if (store.view().isEmpty()) {
      return Optional.of("no node of the store answers");
    }
    String doubt = "it does not say which store node is in its process, and one may not, since ";
    // The operator's command may restart the whole machine.
    Stream<Address> neighbours =
        members().filter(it -> !Lookout.hasOneCopy(store) && server.isOnMachineOf(it));
    return objectionToAny(neighbours, "a store node on its machine may not, since ")
        .or(
            () ->
                objectionToAny(
                    possibleStoreNodesOf(server).stream(),
                    storeNodeOf(server).isEmpty()
                        ? doubt
                        : "the store node in its process may not, since "));
  }

  /** Why clients cannot do without the server that would stop with this store node. */
  Optional<String> objectionOfServersTo(Address storeNode) {
    // Doubt does not count for a lone server, or no store node of its cluster could ever stop.
    return servers.servers().stream()
        .filter(it -> it.storeNode() != null || servers.servers().size() > 1)
        .map(Server::name)
        .filter(it -> possibleStoreNodesOf(new Node(false, it)).contains(storeNode))
        .flatMap(it -> servers.objectionToStopping(it).stream())
        .findFirst()
        .map("a server that may share its process may not, since "::concat);
  }

  /** The names of those that say that they share its process. */
  List<String> serversOf(Address storeNode) {
    return servers.servers().stream()
        .filter(it -> it.storeNode() != null)
        .map(Server::name)
        .filter(it -> possibleStoreNodesOf(new Node(false, it)).contains(storeNode))
        .toList();
  }

  List<Address> possibleStoreNodesOf(Node server) {
    if (servers.processOf(server.address()).isEmpty()) {
      return List.of();
    }
    return storeNodeOf(server)
        .map(it -> it.isEmpty() ? List.<Address>of() : List.of(asListed(Address.parse(it))))
        .orElseGet(() -> Lookout.hasOneCopy(store) ? List.of() : members().toList());
  }

  private Optional<String> storeNodeOf(Node server) {
    return servers.find(server.address()).map(Server::storeNode);
  }

  /** The layout takes a moment to follow a node that has moved. */
  private Address asListed(Address own) {
    return store
        .nodeAt(own)
        .flatMap(store.view().orElseThrow().layout()::member)
        .map(Member::address)
        .orElse(own);
  }

  private Stream<Address> members() {
    return store.view().orElseThrow().layout().members().stream().map(Member::address);
  }

  private Optional<String> objectionToAny(Stream<Address> nodes, String lead) {
    return nodes
        .flatMap(it -> store.objectionToStopping(it).stream())
        .findFirst()
        .map(lead::concat);
  }
}
