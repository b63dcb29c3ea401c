package io.signalbox.netty;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Shares out the process's file descriptors. A store node that cannot open a file must stop, so no
 * port may take them all. The limit is read each time, since it can be changed from outside.
 */
final class Descriptors {
  /** Each may hold tens of kilobytes for TLS. */
  private static final int MAX_STRANGERS = 1024;

  /** Strangers on one port get no more than one descriptor in so many. */
  private static final int STRANGERS_SHARE = 8;

  /** For the files and the links to other nodes that are opened later. */
  private static final int SPARE = 256;

  private Descriptors() {}

  /** How many sockets a port for nodes may have that have yet to send a frame. */
  static int forStrangers() {
    return Math.clamp(limit() / STRANGERS_SHARE, 1, MAX_STRANGERS);
  }

  /** How many sockets the port for clients may have, if so many were open before it. */
  static long forClients(long openBefore) {
    long limit = limit();
    return Math.max(limit / 2, limit - openBefore - SPARE);
  }

  static long open() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getOpenFileDescriptorCount()
        : 0;
  }

  private static long limit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            && unix.getMaxFileDescriptorCount() > 0
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }
}
