package io.signalbox.layer;

/**
 * What one client, or a crowd of strangers, may cost a server.
 *
 * @param watches that one session holds, or has lately held
 * @param handshakes connections to one server that have not yet sent a whole frame
 * @param backlogBytes of requests that one server has read and has not yet begun on
 */
public record ClientLimits(int watches, int handshakes, long backlogBytes) {
  /**
   * A cache of a large tree holds a watch on each node, and a dead server's clients all arrive at
   * once.
   */
  public static final ClientLimits DEFAULTS = new ClientLimits(1_000_000, 10_000, 64 << 20);

  public ClientLimits {
    if (watches < 1 || handshakes < 1 || backlogBytes < 1) {
      throw new IllegalArgumentException("a limit on clients leaves no room for any");
    }
  }
}
