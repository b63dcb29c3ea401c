package io.signalbox.cli.tls;

import io.netty.handler.ssl.SslContext;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.ClientSettings;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.SecuritySettings;
import io.signalbox.cli.tls.CertificateWatcher.Use;
import io.signalbox.netty.NettyNetwork;
import io.signalbox.netty.NettyRuntime;
import io.signalbox.netty.Tls;
import io.signalbox.netty.TlsFiles;
import io.signalbox.protocol.Handshake;
import io.signalbox.protocol.KeeperDialect;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.server.auth.Subnet;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

/** A process's two networks, guarded as its configuration says. Nothing else may use the host's. */
public final class Networks {
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);

  private Networks() {}

  /** For a command. Some run for years, so it follows a renewed certificate until the host ends. */
  public static Network betweenNodes(NettyRuntime host, Configuration configuration) {
    CertificateWatcher certificates = new CertificateWatcher();
    Network network = betweenNodes(host, configuration, certificates);
    if (configuration.get(SecuritySettings.CLUSTER_TLS_DIR).isPresent()) {
      Loop loop = host.newLoop("certificates");
      loop.execute(() -> keepReloading(certificates, loop));
    }
    return network;
  }

  private static void keepReloading(CertificateWatcher certificates, Loop loop) {
    loop.schedule(
        RELOAD_INTERVAL,
        () -> {
          certificates.reloadChanged();
          keepReloading(certificates, loop);
        });
  }

  /** For store nodes, and for servers among themselves. */
  public static Network betweenNodes(
      NettyRuntime host, Configuration configuration, CertificateWatcher certificates) {
    Optional<Path> directory = configuration.get(SecuritySettings.CLUSTER_TLS_DIR).map(Path::of);
    NettyNetwork network = host.network().limitingStrangers();
    if (directory.isPresent()) {
      return network.securedBy(
          certificates.watch(Use.CLUSTER, directory.get(), Tls::mutual, Tls::reload));
    }
    return configuration.get(SecuritySettings.CLUSTER_ALLOW_PLAINTEXT)
        ? network
        : new ListeningOnLoopback(network);
  }

  public static NettyNetwork forClients(
      NettyRuntime host,
      Supplier<Configuration> current,
      CertificateWatcher certificates,
      int nodesHere) {
    Configuration configuration = current.get();
    NettyNetwork network =
        host.network()
            .limitedTo(
                () -> current.get().get(ClientSettings.SERVER_MAX_CONNECTIONS_PER_ADDRESS),
                nodesHere)
            .behind(
                from ->
                    current.get().get(SecuritySettings.SERVER_PROXY_PROTOCOL_FROM).stream()
                        .anyMatch(subnet -> Subnet.has(subnet, from)))
            .favouring(Handshake::beginsResumption)
            .speaking(KeeperDialect::choose);
    Function<TlsFiles, Tls> secure =
        files ->
            new Tls(
                files,
                configuration.get(SecuritySettings.SERVER_REQUIRE_CERTIFICATE),
                configuration.get(SecuritySettings.SERVER_ALLOW_PLAINTEXT));
    return configuration
        .get(SecuritySettings.SERVER_TLS_DIR)
        .map(directory -> certificates.watch(Use.SERVER, Path.of(directory), secure, Tls::reload))
        .map(network::securedBy)
        .orElse(network);
  }

  /** The result is empty if the HTTP port has no TLS. */
  public static Optional<Supplier<SslContext>> forHttp(
      Configuration configuration, CertificateWatcher certificates) {
    return configuration
        .get(SecuritySettings.HTTP_TLS_DIR)
        .map(
            it ->
                certificates.watch(
                    Use.HTTP,
                    Path.of(it),
                    files -> new AtomicReference<>(files.serverContext()),
                    (current, files) -> current.set(files.serverContext())))
        .map(current -> current::get);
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
