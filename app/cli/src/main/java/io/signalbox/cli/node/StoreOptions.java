package io.signalbox.cli.node;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.ConfigurationOptions;
import io.signalbox.cli.config.IdleSettings;
import io.signalbox.cli.config.Settings;
import io.signalbox.cli.local.Supervision;
import io.signalbox.netty.FileDisk;
import io.signalbox.runtime.Address;
import io.signalbox.store.Founding;
import io.signalbox.store.StoreNode;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command that runs a store node: which node it is, and where its data are. */
final class StoreOptions {
  @Mixin private ConfigurationOptions options;
  @Mixin private Supervision supervision;

  @Option(
      names = "--id",
      paramLabel = "N",
      description = "This node is the Nth of store.nodes. Default: the one on this machine.")
  private @Nullable Integer id;

  @Option(names = "--dir", paramLabel = "D", description = "Short for --set store.dir=D.")
  private @Nullable Path directory;

  @Option(
      names = "--join",
      paramLabel = "SEED",
      description =
          "Joins the running store that has a node at this host:port, and takes a share of its data."
              + " Several may be given, with commas between. They stand for store.nodes.")
  private @Nullable String seeds;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description =
          "Short for --set store.address=HOST:PORT. With --join the default is this machine's"
              + " address on the way to the seed, and the seed's port.")
  private @Nullable String address;

  @Option(
      names = "--rejoin-if-removed",
      description =
          "If the directory is that of a node which was removed, empties it and joins as a new"
              + " node. Without this, such a node exits.")
  private boolean rejoinsIfRemoved;

  Supervision supervision() {
    return supervision;
  }

  /** Gives the node's address, once its name resolves and its settings are found to fit. */
  Address locate(Configuration configuration) {
    List<Address> nodes = configuration.get(Settings.STORE_NODES);
    Address self =
        id != null
            ? nth(nodes, id)
            : configuration
                .get(Settings.STORE_ADDRESS)
                .orElseGet(() -> seeds == null ? findSelf(nodes) : facing(nodes.getFirst()));
    if (seeds != null && nodes.contains(self)) {
      // It would found a store of its own, if the others were not there.
      throw new CommandFailure(
          "this node cannot join through its own address, "
              + self
              + ": give it another with --address");
    }
    if (!configuration.get(Settings.STORE_ADDRESS).orElse(self).equals(self)) {
      throw IdleSettings.refusal(
          configuration, Settings.STORE_ADDRESS, "with --id " + id + ", which names " + self);
    }
    OwnName.await(self.host());
    if (rejoinsIfRemoved && !nodes.equals(List.of(self))) {
      emptyIfRemoved(Path.of(configuration.get(Settings.STORE_DIR)));
    }
    FixedSettings.check(configuration, nodes, self, supervision.isPlanned());
    return self;
  }

  void start(NodeProcess process, Configuration configuration, Address self) {
    StoreNode node = process.startStore(configuration.get(Settings.STORE_NODES), self);
    process.repeat(() -> rereadNodes().ifPresent(node::setSeeds));
  }

  private static void emptyIfRemoved(Path directory) {
    try (FileDisk disk = FileDisk.open(directory)) {
      if (Founding.emptyIfRemoved(disk)) {
        System.out.println("This node was removed. It has emptied " + directory + " to join anew.");
      }
    }
  }

  /** A store of one node grows only once its list has, and should need no restart for that. */
  private Optional<List<Address>> rereadNodes() {
    try {
      return Optional.of(
          options.load().with(Settings.STORE_NODES, seeds).get(Settings.STORE_NODES));
    } catch (RuntimeException halfEdited) {
      return Optional.empty();
    }
  }

  private static Address nth(List<Address> nodes, int number) {
    if (number < 1 || number > nodes.size()) {
      throw new CommandFailure("--id must be from 1 to " + nodes.size() + ": see store.nodes");
    }
    return nodes.get(number - 1);
  }

  private static Address findSelf(List<Address> nodes) {
    if (nodes.size() > 1) {
      OwnName.await(
          "this machine's name among " + nodes,
          () ->
              nodes.stream().allMatch(it -> OwnName.resolves(it.host()))
                  || nodes.stream().anyMatch(StoreOptions::isHere));
    }
    List<Address> here =
        nodes.size() == 1 ? nodes : nodes.stream().filter(StoreOptions::isHere).toList();
    if (here.isEmpty()) {
      throw new CommandFailure(
          "none of store.nodes "
              + nodes
              + " resolves to this machine: correct the list, or use --join for a new node");
    } else if (here.size() > 1) {
      throw new CommandFailure(
          here.size()
              + " of store.nodes are on this machine: say with --id which one this is, or use --join");
    }
    return here.getFirst();
  }

  /** Connecting a datagram socket sends nothing, but makes the kernel choose a route. */
  private static Address facing(Address seed) {
    OwnName.await(seed.host());
    try (DatagramSocket socket = new DatagramSocket()) {
      InetAddress target = InetAddress.getByName(seed.host());
      socket.connect(target, seed.port());
      InetAddress own = socket.getLocalAddress();
      if (own.equals(target) || own.isAnyLocalAddress()) {
        throw new CommandFailure("say with --address where this node is to listen");
      }
      return new Address(own.getHostAddress(), seed.port());
    } catch (IOException failure) {
      throw new CommandFailure("cannot find a way to " + seed, failure);
    }
  }

  private static boolean isHere(Address node) {
    try {
      InetAddress address = InetAddress.getByName(node.host());
      return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
    } catch (IOException unknown) {
      return false;
    }
  }

  Configuration load() {
    Configuration configuration =
        options
            .load()
            .forBuiltInStore("only servers are needed")
            .with(Settings.STORE_DIR, directory)
            .with(Settings.STORE_NODES, seeds)
            .with(Settings.STORE_ADDRESS, address);
    IdleSettings.refuseForAStoreNode(configuration);
    return configuration;
  }
}
