package io.signalbox.netty;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.SocketChannel;

/** What a link asks of the kernel. The other transports ignore the options that are Linux's. */
final class SocketOptions {
  /** Linux gives up after nine probes, so a vanished peer is found in five minutes, not hours. */
  private static final int KEEP_ALIVE_SECONDS = 30;

  private SocketOptions() {}

  /** Throws {@link ChannelException} if the socket has already been reset. */
  static void setUp(SocketChannel socket) {
    socket.config().setTcpNoDelay(true).setKeepAlive(true);
    // A write that fails must leave the input to be read.
    socket.config().setAutoClose(false);
    socket.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEP_ALIVE_SECONDS);
    socket.config().setOption(EpollChannelOption.TCP_KEEPINTVL, KEEP_ALIVE_SECONDS);
  }

  /** Bytes in flight do not count, so a distant peer is served as fast as before. */
  static void limitUnsent(SocketChannel socket, int bytes) {
    try {
      socket.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) bytes);
    } catch (ChannelException _) {
      // The socket has closed, and its link will hear of that.
    }
  }

  static void resetAtClose(SocketChannel socket) {
    try {
      socket.config().setSoLinger(0);
    } catch (ChannelException _) {
      // The socket has closed already.
    }
  }
}
