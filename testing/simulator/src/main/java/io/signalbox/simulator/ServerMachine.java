package io.signalbox.simulator;

import io.micrometer.core.instrument.MeterRegistry;
import io.signalbox.contract.Store;
import io.signalbox.fakes.InterceptedNetwork;
import io.signalbox.history.Reach;
import io.signalbox.protocol.Call;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.server.Server;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A server of the layer, wired as in production, with a wall clock that cannot be trusted. */
final class ServerMachine extends Machine {
  static final int CLIENT_PORT = 2181;
  static final int PEER_PORT = 2182;
  static final Instant START = Instant.parse("2030-01-01T00:00:00Z");

  private static final int MAX_CLOCK_JUMP_SECONDS = 86_400;

  /** Long enough for a session to expire, and short enough for a transaction not to. */
  private static final int MAX_HOLD_MILLIS = 4800;

  /** The promise of a prompt cleanup leaves the expirer no time for longer ones. */
  private static final int MAX_CLEANER_HOLD_MILLIS = 1000;

  /** The least that a commit of its expirer takes. */
  Duration cleanupTime = Duration.ZERO;

  /** As it was last started. */
  Server server;

  /** Zero if it keeps no slow log. */
  Duration slowThreshold = Duration.ZERO;

  /** In a combined node, that process's own network. */
  Network toStore = network();

  private Backend backend;
  private final Seams seams;
  private final MeterRegistry meters;
  private int commitHoldOdds;
  private int readHoldOdds;
  private boolean repeating;
  private Instant clockOrigin = START;

  ServerMachine(World world, int number, Backend backend, Seams seams, MeterRegistry meters) {
    super(world, "server-" + number);
    this.backend = backend;
    this.seams = seams;
    this.meters = meters;
  }

  /** Crashes it, and gives it another store for its next start. */
  void killAndTurnTo(Backend other) {
    process().kill();
    backend = other;
  }

  Address address() {
    return new Address(name, CLIENT_PORT);
  }

  @Override
  void boot() {
    List<Server.LoopContext> serving = new ArrayList<>();
    Loop carrier = newLoop();
    Function<Loop, Store> shared = backend.connectThrough(name, toStore, carrier);
    Function<Loop, Store> own = loop -> backend.connect(name, toStore, loop);
    // Loops share a tail on the built-in store, and each has its own on FoundationDB.
    Optional<Server.Uplink> uplink =
        Optional.of(new Server.Uplink(carrier, tap(shared, carrier, MAX_HOLD_MILLIS)))
            .filter(_ -> !world.dice().oneIn(3));
    List<Server.LoopContext> owning = new ArrayList<>();
    for (int i = 0; i < world.shape().serverLoops(); i++) {
      owning.add(newSeat(shared, uplink, MAX_HOLD_MILLIS));
      serving.add(newSeat(shared, uplink, MAX_HOLD_MILLIS));
    }
    var peering =
        new Server.Peering(
            InterceptedNetwork.tapping(network(), this::repeat),
            new Address(name, PEER_PORT),
            name);
    server =
        Server.start(
            serving,
            owning,
            newSeat(own, Optional.empty(), MAX_CLEANER_HOLD_MILLIS),
            newSeat(own, Optional.empty(), MAX_CLEANER_HOLD_MILLIS),
            peering,
            world.shape().layer(),
            this::now,
            meters);
    if (slowThreshold.isPositive()) {
      server
          .admin()
          .keepSlowLog(
              this::now,
              backend.examiner(toStore, newLoop()),
              it -> world.counters().count("slow log: " + it.cause()));
      server.admin().setSlowThreshold(slowThreshold);
    }
    network().listen(address(), Call.DEFAULT_MAX_FRAME_BYTES, server.clientAcceptors());
  }

  private Server.LoopContext newSeat(
      Function<Loop, Store> connect, Optional<Server.Uplink> uplink, int maxHoldMillis) {
    Loop loop = newLoop();
    Store store = tap(connect, loop, maxHoldMillis);
    return new Server.LoopContext(
        loop, store, newRandom(), uplink.orElse(new Server.Uplink(loop, store)));
  }

  private Store tap(Function<Loop, Store> connect, Loop loop, int maxHoldMillis) {
    return new TappedStore(
        seams.store().apply(connect.apply(loop)),
        loop,
        () ->
            nextHold(commitHoldOdds, maxHoldMillis)
                .plus(maxHoldMillis == MAX_CLEANER_HOLD_MILLIS ? cleanupTime : Duration.ZERO),
        () -> nextHold(readHoldOdds, maxHoldMillis),
        world.counters());
  }

  @Override
  void jumpClock() {
    int seconds = world.dice().scaled(1, MAX_CLOCK_JUMP_SECONDS);
    clockOrigin = clockOrigin.plusSeconds(world.dice().oneIn(2) ? seconds : -seconds);
  }

  /**
   * Keeps some transactions back between their reads and their commit, while all else goes on. That
   * opens wide the races that a missing conflict would lose.
   */
  void holdCommits(Episodes episodes) {
    commitHoldOdds = world.dice().scaled(1, 20);
    beginHolding(episodes, "held commits", () -> commitHoldOdds = 0);
  }

  /** Keeps some reads back, so that a loop's feed falls behind its heartbeats and its writes. */
  void holdReads(Episodes episodes) {
    readHoldOdds = world.dice().scaled(2, 200);
    beginHolding(episodes, "held reads", () -> readHoldOdds = 0);
  }

  private void beginHolding(Episodes episodes, String kind, Runnable undo) {
    Duration duration = world.dice().millis(1000, 12_000);
    episodes.begin(
        kind,
        name,
        reach(),
        Episodes.HOLDS_MESSAGES,
        duration,
        Duration.ofMillis(MAX_HOLD_MILLIS),
        undo);
  }

  /**
   * A write batch may be sent to its owner any number of times. In life that takes two faults in a
   * row.
   */
  void repeatBatches(Episodes episodes) {
    repeating = true;
    episodes.begin("repeated batches", name, Reach.NOTHING, 0, () -> repeating = false);
  }

  private void repeat(Link peer, ByteBuffer frame) {
    if (repeating && world.dice().oneIn(3)) {
      peer.send(frame);
    }
  }

  private Duration nextHold(int odds, int maxMillis) {
    return odds > 0 && world.dice().oneIn(odds)
        ? world.dice().millis(maxMillis / 50, maxMillis)
        : Duration.ZERO;
  }

  private Instant now() {
    return clockOrigin.plusNanos(world.simulation().nowNanos());
  }

  private RandomGenerator newRandom() {
    return new SplittableRandom(world.dice().random().nextLong());
  }
}
