package io.signalbox.netty;

import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.NetUtil;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Dialect;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.runtime.Room;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Links over TCP. It takes only the loops of a {@link NettyRuntime}. */
public final class NettyNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);

  /** A dead server's clients all arrive at once. The kernel lowers this to its own limit. */
  private static final int ACCEPT_BACKLOG = 65_535;

  /** Accepting fails when descriptors run out, and trying again at once would only spin. */
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofSeconds(1);

  /** Enough for a handshake and a login on the slowest disks. */
  private static final Duration LOAN = Duration.ofSeconds(5);

  private final Transport transport;
  private final NettyLoop acceptLoop;
  private final @Nullable InetSocketAddress source;

  /** Null for plain TCP. */
  private final @Nullable Tls tls;

  private final Bounds bounds;

  /** What each port may hold, and how it treats what comes. */
  private record Bounds(
      IntSupplier linksPerAddress,
      LongSupplier links,
      IntSupplier strangers,
      @Nullable Predicate<ByteBuffer> isUrgent,
      Dialect.@Nullable Chooser dialects,
      Predicate<String> isProxy) {
    static final Bounds NONE =
        new Bounds(
            () -> Integer.MAX_VALUE,
            () -> Long.MAX_VALUE,
            () -> Integer.MAX_VALUE,
            null,
            null,
            _ -> false);
  }

  NettyNetwork(Transport transport, NettyLoop acceptLoop) {
    this(transport, acceptLoop, null, null, Bounds.NONE);
  }

  private NettyNetwork(
      Transport transport,
      NettyLoop acceptLoop,
      @Nullable InetSocketAddress source,
      @Nullable Tls tls,
      Bounds bounds) {
    this.transport = transport;
    this.acceptLoop = acceptLoop;
    this.source = source;
    this.tls = tls;
    this.bounds = bounds;
  }

  /** This network, connecting from one of the machine's addresses, and so with its own ports. */
  public NettyNetwork from(String sourceHost) {
    return new NettyNetwork(
        transport, acceptLoop, new InetSocketAddress(sourceHost, 0), tls, bounds);
  }

  /** This network, with TLS on all that it accepts and connects. */
  public NettyNetwork securedBy(Tls chosen) {
    return new NettyNetwork(transport, acceptLoop, source, chosen, bounds);
  }

  /**
   * This network, with ports that close at once any link past this many from one address, and any
   * that would leave the process short of descriptors.
   *
   * @param nodes how many the process runs, each with a port for other nodes
   */
  public NettyNetwork limitedTo(IntSupplier linksPerAddress, int nodes) {
    long open = Descriptors.open();
    return limitedTo(linksPerAddress, () -> Descriptors.forClients(open, nodes));
  }

  NettyNetwork limitedTo(IntSupplier linksPerAddress, LongSupplier links) {
    return with(
        new Bounds(
            linksPerAddress,
            links,
            bounds.strangers,
            bounds.isUrgent,
            bounds.dialects,
            bounds.isProxy));
  }

  /** This network, with ports that keep only so many links that have yet to send a frame. */
  public NettyNetwork limitingStrangers() {
    return limitingStrangers(Descriptors::forStrangers);
  }

  NettyNetwork limitingStrangers(IntSupplier strangers) {
    return with(
        new Bounds(
            bounds.linksPerAddress,
            bounds.links,
            strangers,
            bounds.isUrgent,
            bounds.dialects,
            bounds.isProxy));
  }

  /**
   * This network, with ports at which a socket that begins with such bytes waits behind no others.
   * A full one lends a few {@link Link.Place#BORROWED} places.
   */
  public NettyNetwork favouring(Predicate<ByteBuffer> isUrgent) {
    return with(
        new Bounds(
            bounds.linksPerAddress,
            bounds.links,
            bounds.strangers,
            isUrgent,
            bounds.dialects,
            bounds.isProxy));
  }

  /** This network, with ports whose peers may ask for a dialect in their first frame. */
  public NettyNetwork speaking(Dialect.Chooser dialects) {
    return with(
        new Bounds(
            bounds.linksPerAddress,
            bounds.links,
            bounds.strangers,
            bounds.isUrgent,
            dialects,
            bounds.isProxy));
  }

  /**
   * This network, with ports at which each socket from such a host begins with a {@link
   * ProxyHeader}.
   */
  public NettyNetwork behind(Predicate<String> isProxy) {
    return with(
        new Bounds(
            bounds.linksPerAddress,
            bounds.links,
            bounds.strangers,
            bounds.isUrgent,
            bounds.dialects,
            isProxy));
  }

  private NettyNetwork with(Bounds chosen) {
    return new NettyNetwork(transport, acceptLoop, source, tls, chosen);
  }

  @Override
  public Listener listen(Address address, int maxFrameBytes, List<Acceptor> acceptors) {
    return listen(address, () -> maxFrameBytes, acceptors, Map.of());
  }

  /**
   * Listens, and also answers words of four letters that come in place of a link's first length:
   * the answer is sent bare, and the link is closed. An answer is asked for on the link's loop, and
   * may come from any thread. A link keeps the limit on frames that it began with.
   */
  public Listener listen(
      Address address,
      IntSupplier maxFrameBytes,
      List<Acceptor> acceptors,
      Map<String, Supplier<CompletionStage<String>>> words) {
    InetSocketAddress local = new InetSocketAddress(address.host(), address.port());
    if (local.isUnresolved()) {
      throw cannotListen(address, new IOException("unknown host"));
    }
    ServerSocketChannel server = transport.newServerSocket();
    server.config().setReuseAddress(true).setBacklog(ACCEPT_BACKLOG);
    var distributor = new Distributor(server, maxFrameBytes, List.copyOf(acceptors), words);
    server.pipeline().addLast(distributor);
    acceptLoop.register(server).syncUninterruptibly();
    ChannelFuture bound = server.bind(local).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      server.close().awaitUninterruptibly();
      throw cannotListen(address, bound.cause());
    }
    return new Port(
        new Address(address.host(), server.localAddress().getPort()), server, distributor.quota);
  }

  @Override
  public Link connect(Loop loop, Address address, int maxFrameBytes, Link.Receiver receiver) {
    NettyLink link = new NettyLink((NettyLoop) loop, address, maxFrameBytes, Map.of());
    link.setReceiver(receiver);
    Runnable resolve =
        () -> {
          InetSocketAddress remote = new InetSocketAddress(address.host(), address.port());
          link.loop.executeAtHome(() -> dial(link, remote));
        };
    if (NetUtil.isValidIpV4Address(address.host())) {
      resolve.run();
    } else {
      // A name server may take seconds to answer, which a loop cannot spare.
      Thread.ofPlatform().daemon().name("resolve").start(resolve);
    }
    return link;
  }

  private void dial(NettyLink link, InetSocketAddress remote) {
    try {
      SocketChannel socket = transport.newSocket();
      if (tls != null) {
        tls.secureOutgoing(socket, link.peer());
      }
      link.connect(socket, remote, source);
    } catch (ChannelException noSocket) {
      LOG.warn("Cannot open a socket to {}: {}", link.peer(), noSocket.toString());
      link.close();
    }
  }

  private static UncheckedIOException cannotListen(Address address, Throwable cause) {
    // The native transports put the system call and its error number before the reason.
    String reason = String.valueOf(cause.getMessage()).replaceFirst(".*: ", "");
    return new UncheckedIOException(
        "cannot listen on " + address + ": " + reason, new IOException(cause));
  }

  private record Port(Address address, ServerSocketChannel server, AddressQuota quota)
      implements Listener {
    @Override
    public Room room() {
      return quota.room();
    }

    @Override
    public void close() {
      if (server.isOpen()) {
        server.close().awaitUninterruptibly();
      }
    }
  }

  /** Deals accepted sockets out to the acceptors. */
  private final class Distributor extends ChannelInboundHandlerAdapter {
    private final IntSupplier maxFrameBytes;
    private final List<Acceptor> acceptors;
    private final Map<String, Supplier<CompletionStage<String>>> words;
    private final AddressQuota quota =
        new AddressQuota(
            acceptLoop,
            bounds.linksPerAddress,
            bounds.links,
            () -> bounds.isUrgent == null ? 0 : Descriptors.forBorrowers());
    private final Strangers strangers;
    private int next;

    Distributor(
        ServerSocketChannel server,
        IntSupplier maxFrameBytes,
        List<Acceptor> acceptors,
        Map<String, Supplier<CompletionStage<String>>> words) {
      this.maxFrameBytes = maxFrameBytes;
      this.acceptors = acceptors;
      this.words = words;
      this.strangers = new Strangers(acceptLoop, server, bounds.strangers);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      SocketChannel socket = (SocketChannel) accepted;
      InetSocketAddress remote = socket.remoteAddress();
      boolean isProxied = remote != null && bounds.isProxy.test(addressOf(remote).host());
      if (remote == null
          || !(quota.admit(socket, isProxied ? null : remote.getAddress())
              instanceof Link.Place place)) {
        socket.unsafe().closeForcibly();
        return;
      }
      Address peer = addressOf(remote);
      Acceptor acceptor = acceptors.get(next);
      next = (next + 1) % acceptors.size();
      NettyLoop loop = (NettyLoop) acceptor.loop();
      NettyLink link = new NettyLink(loop, peer, maxFrameBytes.getAsInt(), words);
      link.setPlace(place);
      link.setDialects(bounds.dialects);
      Runnable abort = () -> loop.executeForNewSocket(peer.host(), link::abort);
      if (place == Link.Place.BORROWED) {
        acceptLoop.schedule(
            LOAN,
            () -> {
              if (socket.isOpen()) {
                abort.run();
              }
            });
      }
      link.setFirstFrameListener(strangers.add(socket, remote.getAddress(), abort));
      Intake intake =
          new Intake(
              loop,
              peer.host(),
              () -> {
                link.setReceiver(acceptor.accept().apply(link));
                if (tls != null) {
                  tls.secureIncoming(socket, peer);
                }
                if (isProxied) {
                  ProxyHeader.expect(socket, remote, it -> name(it, link, socket), link::abort);
                }
                link.adopt(socket);
              });
      if (bounds.isUrgent != null) {
        intake.hurryIf(bounds.isUrgent, socket, isProxied, acceptLoop);
      }
    }

    private void name(InetSocketAddress client, NettyLink link, SocketChannel socket) {
      link.setPeer(addressOf(client));
      if (!quota.admitClient(socket, client.getAddress())) {
        link.abort();
      }
    }

    private static Address addressOf(InetSocketAddress remote) {
      return new Address(remote.getAddress().getHostAddress(), remote.getPort());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOG.warn("Cannot accept on {}: {}", context.channel().localAddress(), cause.toString());
      context.channel().config().setAutoRead(false);
      acceptLoop.schedule(ACCEPT_RETRY_DELAY, () -> context.channel().config().setAutoRead(true));
    }
  }
}
