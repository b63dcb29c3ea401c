package io.signalbox.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.signalbox.runtime.Address;
import java.io.UncheckedIOException;
import java.util.Optional;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TLS for a {@link NettyNetwork}'s sockets, by BoringSSL where it is bundled and else by the JDK.
 *
 * <p>The other end is trusted if one of the authorities has signed its certificate. Its name is not
 * compared with its address: servers come and go, and a cluster has an authority of its own.
 */
public final class Tls {
  private static final Logger LOG = LoggerFactory.getLogger(Tls.class);

  /** Begins every TLS handshake, and neither a frame's length nor a word of four letters. */
  private static final byte HANDSHAKE_RECORD = 0x16;

  private volatile SslContext accepting;
  private volatile SslContext connecting;
  private final boolean requiresCertificate;
  private final boolean allowsPlaintext;
  private final boolean isForClients;
  private final LogRateLimiter logLimiter = new LogRateLimiter();

  /** For the port for clients. The two flags concern only the links that are accepted. */
  public Tls(TlsFiles files, boolean requiresCertificate, boolean allowsPlaintext) {
    this(files, requiresCertificate, allowsPlaintext, true);
  }

  private Tls(
      TlsFiles files, boolean requiresCertificate, boolean allowsPlaintext, boolean isForClients) {
    this.isForClients = isForClients;
    this.requiresCertificate = requiresCertificate;
    this.allowsPlaintext = allowsPlaintext;
    reload(files);
  }

  /** Uses these files for all links from now on. Any thread may call. */
  public void reload(TlsFiles files) {
    try {
      SslContext forAccepting =
          accepting(files, requiresCertificate ? ClientAuth.REQUIRE : ClientAuth.OPTIONAL);
      connecting = connecting(files);
      accepting = forAccepting;
    } catch (SSLException e) {
      throw new UncheckedIOException("cannot use the certificate of " + files + ": " + e, e);
    }
  }

  /** Why two ends that both had these files would not accept each other, if they would not. */
  public static Optional<String> tryAgainstItself(TlsFiles files) {
    try {
      return TrialHandshake.between(connecting(files), accepting(files, ClientAuth.REQUIRE));
    } catch (SSLException e) {
      return Optional.of(e.toString());
    }
  }

  private static SslContext accepting(TlsFiles files, ClientAuth auth) throws SSLException {
    return SslContextBuilder.forServer(files.key(), files.chain())
        .trustManager(files.authorities())
        .protocols("TLSv1.3", "TLSv1.2")
        .clientAuth(auth)
        .build();
  }

  private static SslContext connecting(TlsFiles files) throws SSLException {
    return SslContextBuilder.forClient()
        .keyManager(files.key(), files.chain())
        .trustManager(files.authorities())
        .protocols("TLSv1.3")
        .endpointIdentificationAlgorithm(null)
        .build();
  }

  /** Both ends must show a certificate. */
  public static Tls mutual(TlsFiles files) {
    return new Tls(files, true, false, false);
  }

  void secureOutgoing(Channel socket, Address peer) {
    install(socket, connecting.newHandler(socket.alloc()), peer, false);
  }

  void secureIncoming(Channel socket, Address peer) {
    if (allowsPlaintext) {
      socket.pipeline().addFirst(new EitherWay(peer));
    } else {
      accept(socket, peer);
    }
  }

  private void accept(Channel socket, Address peer) {
    install(socket, accepting.newHandler(socket.alloc()), peer, isForClients);
    socket.pipeline().addFirst(new UnlessAbandoned());
  }

  private void install(Channel socket, SslHandler handler, Address peer, boolean splitsFrames) {
    if (splitsFrames) {
      // Otherwise it joins what is written.
      handler.setWrapDataSize(0);
      socket.pipeline().addLast(new FrameSplitter());
    }
    socket
        .pipeline()
        .addFirst(new BareTls(handler.engine(), splitsFrames), reporting(handler, peer));
  }

  /** Runs the task if the socket has TLS, and its handshake succeeds. */
  static void afterHandshake(Channel socket, Runnable task) {
    if (socket.pipeline().get(SslHandler.class) instanceof SslHandler handler) {
      handler
          .handshakeFuture()
          .addListener(
              handshake -> {
                if (handshake.isSuccess()) {
                  task.run();
                }
              });
    }
  }

  static Optional<String> certifiedName(Channel socket) {
    SslHandler handler = socket.pipeline().get(SslHandler.class);
    try {
      return handler == null
          ? Optional.empty()
          : Optional.of(handler.engine().getSession().getPeerPrincipal().getName());
    } catch (SSLPeerUnverifiedException _) {
      return Optional.empty();
    }
  }

  /**
   * Says that nothing more will come, if the socket has TLS: OpenSSL takes a bare end for an
   * attack.
   */
  static void endOutput(Channel socket, Runnable then) {
    SslHandler handler = socket.pipeline().get(SslHandler.class);
    if (handler == null) {
      then.run();
    } else {
      handler.closeOutbound().addListener(_ -> then.run());
    }
  }

  private SslHandler reporting(SslHandler handler, Address peer) {
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              Throwable cause = handshake.cause();
              // Whoever only connects and leaves is a health check.
              if (cause instanceof SSLException && !neverConnected(cause) && logLimiter.isDue()) {
                LOG.warn(
                    "No TLS with {}: {}. Each end needs a tls.crt that the other's ca.crt signed",
                    peer,
                    cause instanceof NotSslRecordException
                        ? "it speaks plaintext"
                        : cause.getMessage());
              }
            });
    return handler;
  }

  /** Netty blames the handshake when nothing listens, and tells that apart only in its words. */
  private static boolean neverConnected(Throwable cause) {
    return String.valueOf(cause.getMessage()).startsWith("SslHandler removed");
  }

  /** In a crowd, the handshakes of those who have given up would hold up their next attempts. */
  private static final class UnlessAbandoned extends ChannelInboundHandlerAdapter {
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Its link hears of the close.
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (Arrivals.hasEnded((SocketChannel) context.channel())) {
        ((ByteBuf) message).release();
        context.close();
      } else {
        context.pipeline().remove(this);
        context.fireChannelRead(message);
      }
    }
  }

  /** Lets a link's first byte decide whether it has TLS. */
  private final class EitherWay extends ChannelInboundHandlerAdapter {
    private final Address peer;

    EitherWay(Address peer) {
      this.peer = peer;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf input = (ByteBuf) message;
      if (input.getByte(input.readerIndex()) == HANDSHAKE_RECORD) {
        accept(context.channel(), peer);
      }
      context.pipeline().remove(this).fireChannelRead(input);
    }
  }
}
