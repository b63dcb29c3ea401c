package io.signalbox.netty;

import io.netty.channel.ChannelException;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.kqueue.KQueue;
import io.netty.channel.kqueue.KQueueIoHandler;
import io.netty.channel.kqueue.KQueueServerSocketChannel;
import io.netty.channel.kqueue.KQueueSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.concurrent.TimeUnit;

/** The ways in which Netty can wait for sockets. */
enum Transport {
  EPOLL,
  KQUEUE,
  NIO;

  /** Linux counts a socket's times in ticks of its clock, which are at most this long. */
  private static final int KERNEL_TICK_MILLIS = 10;

  static Transport best() {
    return Epoll.isAvailable() ? EPOLL : KQueue.isAvailable() ? KQUEUE : NIO;
  }

  /** For how long the socket has received no data at least. Only Linux tells. */
  static long silentNanos(SocketChannel socket) {
    try {
      long millis = socket instanceof EpollSocketChannel linux ? linux.tcpInfo().lastDataRecv() : 0;
      return TimeUnit.MILLISECONDS.toNanos(Math.max(0, millis - KERNEL_TICK_MILLIS));
    } catch (ChannelException closed) {
      return 0;
    }
  }

  IoHandlerFactory newHandlerFactory() {
    return switch (this) {
      case EPOLL -> EpollIoHandler.newFactory();
      case KQUEUE -> KQueueIoHandler.newFactory();
      case NIO -> NioIoHandler.newFactory();
    };
  }

  SocketChannel newSocket() {
    return switch (this) {
      case EPOLL -> new EpollSocketChannel();
      case KQUEUE -> new KQueueSocketChannel();
      case NIO -> new NioSocketChannel();
    };
  }

  ServerSocketChannel newServerSocket() {
    return switch (this) {
      case EPOLL -> new EpollServerSocketChannel();
      case KQUEUE -> new KQueueServerSocketChannel();
      case NIO -> new NioServerSocketChannel();
    };
  }
}
