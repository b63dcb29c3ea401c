package io.signalbox.server.config;

/**
 * Limits on what one client, or many that have no session yet, may cost a server.
 *
 * @param watches that one session holds, or has lately held
 * @param handshakes connections to one server that have not yet sent a whole frame
 * @param memory that all the clients of one server may make it use
 * @param offersMultiRead whether ClickHouse is told to send its reads as one, however large
 */
public record ClientLimits(
    int watches, int handshakes, MemoryShares memory, boolean offersMultiRead) {
  /**
   * A cache of a large tree holds a watch on each node, and a dead server's clients all arrive at
   * once.
   */
  public static final ClientLimits DEFAULTS =
      new ClientLimits(1_000_000, 10_000, MemoryShares.DEFAULTS);

  public ClientLimits {
    if (watches < 1 || handshakes < 1) {
      throw new IllegalArgumentException("a limit on clients leaves no room for any");
    }
  }

  public ClientLimits(int watches, int handshakes, MemoryShares memory) {
    this(watches, handshakes, memory, false);
  }

  public ClientLimits withMemory(MemoryShares other) {
    return new ClientLimits(watches, handshakes, other, offersMultiRead);
  }
}
