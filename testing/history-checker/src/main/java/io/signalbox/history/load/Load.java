package io.signalbox.history.load;

import io.signalbox.runtime.Address;
import java.time.Duration;
import java.util.List;

/**
 * What a {@link Workload} does.
 *
 * @param root a path under "/" that does not exist yet
 * @param movesPerSecond for all clients together. A move makes about three requests.
 * @param meanTimeBetweenCuts for each client: how often something is done to its connection
 * @param listPieceBytes where the imitations of stock clients cut a list of watches. The servers
 *     must expect the same
 */
public record Load(
    List<Address> servers,
    String root,
    int clients,
    int movesPerSecond,
    Duration sessionTimeout,
    Duration meanTimeBetweenCuts,
    int listPieceBytes) {
  static final int STOCK_PIECE_BYTES = 128 * 1024;

  /** Its clients cut their lists where stock ones do. */
  public Load(
      List<Address> servers,
      String root,
      int clients,
      int movesPerSecond,
      Duration sessionTimeout,
      Duration meanTimeBetweenCuts) {
    this(
        servers,
        root,
        clients,
        movesPerSecond,
        sessionTimeout,
        meanTimeBetweenCuts,
        STOCK_PIECE_BYTES);
  }

  public Load {
    if (servers.isEmpty() || clients < 1 || movesPerSecond < 1) {
      throw new IllegalArgumentException("a load needs a server, a client and a rate");
    }
  }
}
