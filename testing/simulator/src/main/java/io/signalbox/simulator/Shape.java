package io.signalbox.simulator;

import io.signalbox.server.auth.Secrets;
import io.signalbox.server.config.ClientLimits;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.config.ServerTuning;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.List;

/**
 * What a seed decides before its run begins: the cluster, its limits and its load. Limits are
 * shrunk at random, so that what takes gigabytes in production happens many times in a small run.
 *
 * @param storeNodes zero for the model store, which is as awkward as FoundationDB
 * @param zones to which the machines are dealt in turn, or zero
 * @param stallOdds after one step in so many, a loop falls behind the others of its process
 */
record Shape(
    int storeNodes,
    int copies,
    int zones,
    StoreTuning storeTuning,
    ServerSettings layer,
    int servers,
    int serverLoops,
    int clients,
    int movesPerSecond,
    Duration sessionTimeout,
    Duration meanTimeBetweenCuts,
    Duration meanTimeBetweenFaults,
    Duration timeUnderFaults,
    Duration maxNetworkDelay,
    int stallOdds) {

  static Shape draw(Dice dice, Duration maxSessionTimeout) {
    int storeNodes = dice.among(List.of(0, 0, 0, 0, 1, 3, 3, 3, 3, 3, 4, 5, 5, 6));
    // A few short runs are busy enough for large group commits and queues. The rest see more
    // faults.
    boolean busy = dice.oneIn(4);
    Duration sessionTimeout = dice.millis(1000, (int) maxSessionTimeout.toMillis());
    return new Shape(
        storeNodes,
        storeNodes >= 5 && !dice.oneIn(3) ? 5 : 3,
        dice.among(List.of(0, 3)),
        drawStoreTuning(dice),
        // The longest timeout decides how much of the shared feed is kept.
        new ServerSettings(
                Duration.ofSeconds(1),
                sessionTimeout,
                Duration.ofMillis(300),
                Secrets.NONE,
                ClientLimits.DEFAULTS,
                drawLayerTuning(dice))
            .withRebalancing(),
        dice.among(List.of(1, 2, 2, 3, 3)),
        dice.from(1, 2),
        dice.scaled(4, 24),
        busy ? dice.scaled(150, 1000) : dice.scaled(15, 100),
        sessionTimeout,
        dice.millis(1000, 15_000),
        busy ? dice.millis(200, 2000) : dice.millis(500, 6000),
        busy ? dice.millis(3000, 8000) : dice.millis(20_000, 60_000),
        Duration.ofNanos(1000L * dice.scaled(200, 8000)),
        dice.scaled(10, 1000));
  }

  /** A small cluster for a caller that brings its own load and its own harm. */
  static Shape quiet(int servers, StoreTuning store) {
    Duration none = Duration.ZERO;
    return new Shape(
        3,
        3,
        0,
        store,
        ServerSettings.DEFAULTS,
        servers,
        1,
        0,
        0,
        none,
        none,
        none,
        none,
        Duration.ofNanos(200_000),
        1000);
  }

  /** Half the stores that have the nodes for it begin with five voters and three copies. */
  int voters() {
    return storeNodes >= 5 && clients % 2 == 0 ? 5 : copies;
  }

  /** The zone of a host such as store-4. Hosts without a number have none. */
  String zoneOf(String host) {
    String number = host.replaceAll("\\D", "");
    return zones == 0 || number.isEmpty()
        ? ""
        : Character.toString('a' + (Integer.parseInt(number) - 1) % zones);
  }

  /** A termination's steps stay big enough for its deadline to be met. */
  private static ServerTuning drawLayerTuning(Dice dice) {
    boolean usesBulkLoop = dice.oneIn(4);
    return new ServerTuning(
        dice.scaled(1, 10) - 1,
        dice.scaled(4000, 1_000_000),
        dice.scaled(1, 1024),
        dice.scaled(8, 200),
        1 << 20,
        // A simulation has too few changes, and too few clients, for more.
        8,
        1,
        usesBulkLoop ? dice.scaled(500, 5000) : ServerTuning.DEFAULTS.lightReadBytes(),
        usesBulkLoop ? dice.scaled(2, 8) : ServerTuning.DEFAULTS.lightAccesses(),
        dice.millis(200, 10_000),
        dice.millis(500, 10_000),
        // The less is some six watches, so that many lists come in pieces.
        dice.oneIn(3) ? ServerTuning.DEFAULTS.listPieceBytes() : 160);
  }

  private static StoreTuning drawStoreTuning(Dice dice) {
    return new StoreTuning(
        dice.scaled(1, 24),
        1 << dice.from(5, 12),
        dice.scaled(2 << 10, 128 << 10),
        dice.scaled(16 << 10, 512 << 10),
        dice.scaled(16 << 10, 4 << 20),
        dice.scaled(1 << 10, 1 << 20),
        dice.scaled(1 << 10, 64 << 10),
        Long.MAX_VALUE,
        0);
  }
}
