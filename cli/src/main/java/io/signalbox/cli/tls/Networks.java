package io.signalbox.cli.tls;

import io.signalbox.cli.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.Setting;
import io.signalbox.cli.config.Settings;
import io.signalbox.host.Host;
import io.signalbox.host.HostNetwork;
import io.signalbox.host.Tls;
import io.signalbox.host.TlsFiles;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** A process's two networks, guarded as its configuration says. Nothing else may use the host's. */
public final class Networks {
  private Networks() {}

  /** For store nodes, for servers among themselves, and for commands that talk to either. */
  public static Network betweenNodes(Host host, Configuration configuration) {
    Optional<TlsFiles> files = read(configuration, Settings.CLUSTER_TLS_DIR);
    if (files.isPresent()) {
      return host.network().securedBy(Tls.mutual(files.get()));
    }
    return configuration.get(Settings.CLUSTER_ALLOW_PLAINTEXT)
        ? host.network()
        : new ListeningOnLoopback(host.network());
  }

  public static HostNetwork forClients(Host host, Configuration configuration) {
    HostNetwork network =
        host.network().limitedTo(configuration.get(Settings.SERVER_MAX_CONNECTIONS_PER_ADDRESS));
    TlsFiles files = read(configuration, Settings.SERVER_TLS_DIR).orElse(null);
    if (files == null) {
      return network;
    }
    read(configuration, Settings.CLUSTER_TLS_DIR).ifPresent(nodes -> checkApart(nodes, files));
    return network.securedBy(
        new Tls(
            files,
            configuration.get(Settings.SERVER_REQUIRE_CERTIFICATE),
            configuration.get(Settings.SERVER_ALLOW_PLAINTEXT)));
  }

  private static void checkApart(TlsFiles nodes, TlsFiles clients) {
    if (!Collections.disjoint(nodes.authorities(), clients.authorities())) {
      throw new CommandFailure(
          "cluster.tls-dir and server.tls-dir trust the same authority, so any client could pass"
              + " for a node: give the cluster one of its own");
    }
  }

  private static Optional<TlsFiles> read(
      Configuration configuration, Setting<Optional<String>> directory) {
    return configuration.get(directory).map(Path::of).map(TlsFiles::read);
  }

  private record ListeningOnLoopback(Network plain) implements Network {
    @Override
    public Listener listen(Address address, int maxFrameBytes, List<Acceptor> acceptors) {
      InetSocketAddress local = new InetSocketAddress(address.host(), address.port());
      if (!local.isUnresolved() && !local.getAddress().isLoopbackAddress()) {
        throw new CommandFailure(
            "refusing to listen for other nodes on "
                + address.host()
                + " without TLS: whoever reaches that port could read and change everything. Set"
                + " cluster.tls-dir ('signalbox certificates' makes one), or on a network that you"
                + " trust cluster.allow-plaintext=true");
      }
      return plain.listen(address, maxFrameBytes, acceptors);
    }

    @Override
    public Link connect(Loop loop, Address address, int maxFrameBytes, Link.Receiver receiver) {
      return plain.connect(loop, address, maxFrameBytes, receiver);
    }
  }
}
