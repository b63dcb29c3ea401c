package io.signalbox.netty;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Shares out the process's file descriptors. A store node that cannot open a file must stop, and a
 * server that cannot open a socket loses its store. So every port has a share, and the shares of
 * all the ports that a process has leave some spare. The limit is read each time, since it can be
 * changed from outside.
 */
public final class Descriptors {
  /** Each may hold tens of kilobytes for TLS. */
  private static final int MAX_STRANGERS = 1024;

  /**
   * Past its share the HTTP port turns even a probe away, so this is more than tools leave open.
   */
  private static final int MAX_FOR_HTTP = 2048;

  /** A port that is not for clients gets no more than one descriptor in so many. */
  private static final int SIDE_SHARE = 16;

  /** For the files and the links to other nodes that are opened later. */
  private static final int MAX_SPARE = 256;

  /** Most are held for some 30 ms, so these do for thousands of clients a second. */
  private static final int MAX_BORROWED = 256;

  private Descriptors() {}

  /** How many sockets a full port for clients may lend beyond its share. */
  static int forBorrowers() {
    return sideShare(limit() / 2, MAX_BORROWED);
  }

  /** How many sockets a port for nodes may have that have yet to send a frame. */
  static int forStrangers() {
    return sideShare(limit(), MAX_STRANGERS);
  }

  /** How many sockets the HTTP port may have. */
  public static int forHttp() {
    return sideShare(limit(), MAX_FOR_HTTP);
  }

  /** How many sockets the port for clients may have, if so many were open before it. */
  static long forClients(long openBefore, int portsForNodes) {
    long limit = limit();
    int others = portsForNodes * sideShare(limit, MAX_STRANGERS) + sideShare(limit, MAX_FOR_HTTP);
    long left = limit - openBefore - others - forBorrowers();
    return Math.max(1, left - Math.min(MAX_SPARE, left / 4));
  }

  static long open() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getOpenFileDescriptorCount()
        : 0;
  }

  private static int sideShare(long limit, int max) {
    return Math.clamp(limit / SIDE_SHARE, 1, max);
  }

  private static long limit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            && unix.getMaxFileDescriptorCount() > 0
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }
}
