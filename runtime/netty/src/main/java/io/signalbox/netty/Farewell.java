package io.signalbox.netty;

import io.netty.buffer.Unpooled;
import io.netty.channel.socket.SocketChannel;
import io.signalbox.runtime.Loop;
import java.time.Duration;

/**
 * Ends a socket by leaving the close to its peer. To close one with unread input would reset it,
 * and lose the last frames that were sent.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A socket that fails says so to its link.
final class Farewell {
  /** How long a closed link's socket may stay, to deliver what was sent. */
  private static final Duration MAX_LINGER = Duration.ofSeconds(2);

  private Farewell() {}

  /** The end follows all that has been written. To ask for it again does no harm. */
  static void endOutput(SocketChannel socket) {
    if (!socket.isOutputShutdown()) {
      socket
          .writeAndFlush(Unpooled.EMPTY_BUFFER)
          .addListener(_ -> Tls.endOutput(socket, () -> shutDownOutput(socket)));
    }
  }

  /** Reads up to the peer's close, but does not wait long for it. */
  static void linger(SocketChannel socket, Loop loop) {
    socket.config().setAutoRead(true);
    Loop.Timer giveUp = loop.schedule(MAX_LINGER, socket::close);
    socket.closeFuture().addListener(_ -> giveUp.cancel());
  }

  private static void shutDownOutput(SocketChannel socket) {
    if (socket.isInputShutdown()) {
      socket.close();
    } else if (!socket.isOutputShutdown()) {
      socket.config().setAllowHalfClosure(false);
      socket.shutdownOutput();
    }
  }
}
