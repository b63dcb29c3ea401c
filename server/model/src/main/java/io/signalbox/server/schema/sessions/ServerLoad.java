package io.signalbox.server.schema.sessions;

import java.nio.ByteBuffer;

/**
 * What a server says of itself in each tick, so that all can tell who should shed sessions, and who
 * should own contended nodes.
 *
 * @param loops its serving loops, which are the measure of its size
 * @param lagMillis how late the timers of a middling one of those run, plus its trip to the store
 * @param latencyMillis how long the requests of a middling one take
 * @param starved whether it has lately shed sessions because of its lag
 */
public record ServerLoad(
    int sessions, int loops, int lagMillis, int latencyMillis, boolean starved, Pace pace) {
  static final int BYTES = 4 * Integer.BYTES + 1;

  /** The flag for {@link #starved}. The pace and the tick have the rest of that last byte. */
  private static final int STARVED = 1;

  public ServerLoad(int sessions, int loops, int lagMillis, int latencyMillis, boolean starved) {
    this(sessions, loops, lagMillis, latencyMillis, starved, Pace.UNKNOWN);
  }

  public ServerLoad with(Pace known) {
    return new ServerLoad(sessions, loops, lagMillis, latencyMillis, starved, known);
  }

  void encode(ByteBuffer into, int otherFlags) {
    into.putInt(sessions).putInt(loops).putInt(lagMillis).putInt(latencyMillis);
    into.put((byte) (otherFlags | pace.flags() | (starved ? STARVED : 0)));
  }

  static ServerLoad decode(ByteBuffer from) {
    int sessions = from.getInt();
    int loops = from.getInt();
    int lagMillis = from.getInt();
    int latencyMillis = from.getInt();
    byte flags = from.get();
    return new ServerLoad(
        sessions, loops, lagMillis, latencyMillis, (flags & STARVED) != 0, Pace.ofFlags(flags));
  }
}
