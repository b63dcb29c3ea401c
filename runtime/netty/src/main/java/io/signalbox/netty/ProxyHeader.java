package io.signalbox.netty;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.ProtocolDetectionState;
import io.netty.handler.codec.haproxy.HAProxyCommand;
import io.netty.handler.codec.haproxy.HAProxyMessage;
import io.netty.handler.codec.haproxy.HAProxyMessageDecoder;
import io.netty.handler.codec.haproxy.HAProxyProtocolVersion;
import io.netty.handler.codec.haproxy.HAProxyProxiedProtocol;
import io.netty.handler.codec.haproxy.HAProxyProxiedProtocol.AddressFamily;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the PROXY protocol's header, of version 1 or 2, off the front of a socket, ahead of any
 * TLS. Then it leaves the pipeline, and the socket is read like any other.
 *
 * <p>The header is not optional. If it were, a balancer that had been set up to send none would let
 * its clients send their own.
 */
final class ProxyHeader extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ProxyHeader.class);
  private static final LogRateLimiter COMPLAINTS = new LogRateLimiter();

  /** Of version 2, which ends them with the length of the rest. */
  private static final int FIXED_BYTES = 16;

  /** Balancers send some dozens. No budget counts these. */
  private static final int MAX_BYTES = 2048;

  /** Of version 1, with its end. */
  private static final int MAX_LINE_BYTES = 107;

  private static final Pattern LINE =
      Pattern.compile(
          "PROXY (?:UNKNOWN(?: [^\r]*)?|(TCP[46]) (\\S+) (\\S+) (\\d{1,5}) (\\d{1,5}))\r\n");

  private final InetSocketAddress proxy;
  private final Consumer<InetSocketAddress> named;
  private final Runnable abort;
  private boolean isRefused;

  private ProxyHeader(InetSocketAddress proxy, Consumer<InetSocketAddress> named, Runnable abort) {
    this.proxy = proxy;
    this.named = named;
    this.abort = abort;
  }

  /**
   * @param named is told the client's address, or the proxy's own if that speaks for itself, as in
   *     a health check
   * @param abort must keep the link from taking any more input
   */
  static void expect(
      Channel socket, InetSocketAddress proxy, Consumer<InetSocketAddress> named, Runnable abort) {
    socket.pipeline().addFirst(new Signature(), new ProxyHeader(proxy, named, abort));
  }

  /** What follows the header in a socket's first bytes, which is nothing unless that is whole. */
  static ByteBuffer skip(ByteBuffer first) {
    int length = lengthOf(Unpooled.wrappedBuffer(first));
    return length == 0 || length > first.remaining()
        ? ByteBuffer.allocate(0)
        : first.slice(first.position() + length, first.remaining() - length);
  }

  /** Zero if these bytes do not tell. */
  private static int lengthOf(ByteBuf first) {
    HAProxyProtocolVersion version = HAProxyMessageDecoder.detectProtocol(first).detectedProtocol();
    if (version == HAProxyProtocolVersion.V1) {
      return first.bytesBefore((byte) '\n') + 1;
    }
    return version == HAProxyProtocolVersion.V2 && first.isReadable(FIXED_BYTES)
        ? FIXED_BYTES + first.getUnsignedShort(first.readerIndex() + FIXED_BYTES - Short.BYTES)
        : 0;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!isRefused && message instanceof HAProxyMessage header) {
      AddressFamily family = header.proxiedProtocol().addressFamily();
      InetSocketAddress client =
          family == AddressFamily.AF_IPv4 || family == AddressFamily.AF_IPv6
              ? new InetSocketAddress(
                  InetAddress.ofLiteral(header.sourceAddress()), header.sourcePort())
              : proxy;
      header.release();
      context.pipeline().remove(this);
      named.accept(client);
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof DecoderException)) {
      context.fireExceptionCaught(cause);
      return;
    } else if (COMPLAINTS.isDue()) {
      LOG.warn(
          "Closing a connection from {}, which is in server.proxy-protocol-from, but began with no"
              + " valid header of the PROXY protocol",
          proxy.getAddress().getHostAddress());
    }
    isRefused = true;
    abort.run();
  }

  /**
   * Leaves only version 2 to Netty's decoder. That would wait for the end of a line that is no
   * header, or for 64 kB of one, and it refuses a line with port 0.
   */
  private static final class Signature extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      int length = lengthOf(in);
      var detected = HAProxyMessageDecoder.detectProtocol(in);
      boolean isLine = detected.detectedProtocol() == HAProxyProtocolVersion.V1;
      int leastBytes = length > 0 ? length : in.readableBytes() + 1;
      if (detected.state() == ProtocolDetectionState.INVALID
          || leastBytes > (isLine ? MAX_LINE_BYTES : MAX_BYTES)) {
        in.skipBytes(in.readableBytes());
        throw new DecoderException("no header of the PROXY protocol");
      } else if (length > 0 && isLine) {
        out.add(parse(in.readString(length, ISO_8859_1)));
        context.pipeline().remove(this);
      } else if (length > 0) {
        context.pipeline().replace(this, null, new HAProxyMessageDecoder());
      }
    }

    /** The message checks its addresses and ports. */
    private static HAProxyMessage parse(String line) {
      Matcher words = LINE.matcher(line);
      if (!words.matches()) {
        throw new DecoderException("no line of the PROXY protocol");
      }
      boolean isKnown = words.group(1) != null;
      return new HAProxyMessage(
          HAProxyProtocolVersion.V1,
          HAProxyCommand.PROXY,
          isKnown ? HAProxyProxiedProtocol.valueOf(words.group(1)) : HAProxyProxiedProtocol.UNKNOWN,
          words.group(2),
          words.group(3),
          isKnown ? Integer.parseInt(words.group(4)) : 0,
          isKnown ? Integer.parseInt(words.group(5)) : 0);
    }
  }
}
