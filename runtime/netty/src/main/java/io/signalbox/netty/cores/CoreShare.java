package io.signalbox.netty.cores;

import java.util.BitSet;

/**
 * A process's part of a machine that runs a whole cluster and its clients, as fractions of the
 * cores that they all may use. The parts follow what each takes in the main job.
 */
public record CoreShare(double from, double to) {
  private static final double SERVERS_END = 0.51;
  private static final double CLIENTS_END = 0.81;

  /** On fewer cores than this the parts would be too coarse. */
  private static final int MIN_CORES = 24;

  /** With a part for each, one thread that stayed on any of its cores would slow a whole server. */
  public static final CoreShare SERVERS = new CoreShare(0, SERVERS_END);

  public static final CoreShare CLIENTS = new CoreShare(SERVERS_END, CLIENTS_END);

  /** The nodes share one part, since any of them may come to lead. */
  public static final CoreShare STORE = new CoreShare(CLIENTS_END, 1);

  /** Reads what {@link #toString} wrote. */
  public static CoreShare parse(String text) {
    String[] ends = text.split(":", 2);
    return new CoreShare(Double.parseDouble(ends[0]), Double.parseDouble(ends[1]));
  }

  /** Its cores among those. It has none if they are too few to divide. */
  BitSet among(BitSet cores) {
    BitSet own = new BitSet();
    int count = cores.cardinality();
    if (count >= MIN_CORES) {
      cores.stream().limit(Math.round(to * count)).skip(Math.round(from * count)).forEach(own::set);
    }
    return own;
  }

  @Override
  public String toString() {
    return from + ":" + to;
  }
}
