package io.signalbox.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import java.util.Set;

/** What the kernel knows of what has come on one socket, read or not. Only Linux tells. */
final class Arrivals {
  /** Linux counts a socket's times in ticks of its clock, which are at most this long. */
  private static final int KERNEL_TICK_MILLIS = 10;

  /** Linux's numbers for TIME_WAIT, CLOSE, CLOSE_WAIT, LAST_ACK and CLOSING. */
  private static final Set<Integer> STATES_AFTER_PEERS_CLOSE = Set.of(6, 7, 8, 9, 11);

  /** Linux's tcp_info through tcpi_notsent_bytes, which Netty's copy of it stops short of. */
  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("TCP_INFO", 6, 11, 148);

  private static final int SEGMENT_BYTES_AT = 16;
  private static final int UNACKNOWLEDGED_SEGMENTS_AT = 24;
  private static final int UNSENT_BYTES_AT = 144;

  /** The kernel is asked for this at most once for each read, however many frames that brings. */
  private long lastDataNanos;

  private long askedForReadNanos;

  /** How long ago, at least, all that has been read had come. */
  long silentNanos(SocketChannel socket, long readNanos) {
    if (askedForReadNanos != readNanos) {
      askedForReadNanos = readNanos;
      long millis = info(socket).map(EpollTcpInfo::lastDataRecv).orElse(0L) - KERNEL_TICK_MILLIS;
      lastDataNanos = System.nanoTime() - MILLISECONDS.toNanos(Math.max(0, millis));
    }
    return System.nanoTime() - lastDataNanos;
  }

  /** Whether data are known to have come since the last read. */
  static boolean hasUnread(SocketChannel socket, long readNanos) {
    long unreadNanos = System.nanoTime() - readNanos;
    return info(socket)
        .filter(it -> MILLISECONDS.toNanos(it.lastDataRecv() + KERNEL_TICK_MILLIS) < unreadNanos)
        .isPresent();
  }

  /** A dead machine acknowledges nothing, and one whose socket is full is sent no data. */
  static Optional<Long> untakenNanos(SocketChannel socket) {
    return info(socket)
        .map(it -> MILLISECONDS.toNanos(Math.max(it.lastAckRecv(), it.lastDataSent())));
  }

  /** Whether the end of the peer's data is known to have come. */
  static boolean hasEnded(SocketChannel socket) {
    return info(socket).filter(it -> STATES_AFTER_PEERS_CLOSE.contains(it.state())).isPresent();
  }

  /** What the kernel has yet to send or to have acknowledged, at most. Zero if it does not tell. */
  static long untakenBytes(SocketChannel socket) {
    return ask(socket, TCP_INFO)
        .map(
            info ->
                (long) info.getInt(UNACKNOWLEDGED_SEGMENTS_AT) * info.getInt(SEGMENT_BYTES_AT)
                    + info.getInt(UNSENT_BYTES_AT))
        .orElse(0L);
  }

  private static Optional<ByteBuffer> ask(SocketChannel socket, RawUnixChannelOption option) {
    try {
      return Optional.ofNullable(socket.config().getOption(option))
          .map(value -> value.order(ByteOrder.nativeOrder()).clear());
    } catch (ChannelException closed) {
      return Optional.empty();
    }
  }

  private static Optional<EpollTcpInfo> info(SocketChannel socket) {
    try {
      return socket instanceof EpollSocketChannel linux
          ? Optional.of(linux.tcpInfo())
          : Optional.empty();
    } catch (ChannelException closed) {
      return Optional.empty();
    }
  }
}
