package io.signalbox.history.load;

import io.signalbox.history.ClientKind;
import io.signalbox.history.Recorder;
import io.signalbox.history.Step;
import io.signalbox.history.load.Tap.Harm;
import io.signalbox.protocol.OpCode;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Clients that contend for a small tree while their connections are harmed, all recorded. Faults of
 * nodes are the caller's to make and to record. Everything runs on one loop, real or simulated.
 */
public final class Workload {
  private static final List<ClientKind> KINDS =
      List.of(
          ClientKind.JAVA, ClientKind.GO, ClientKind.OFFICIAL, ClientKind.NODE, ClientKind.KAZOO);

  /** Past its timeout by this much, a session must be gone, so a late cleanup has time to show. */
  private static final Duration LONG_ABSENCE = Duration.ofSeconds(7);

  private static final int MAX_FRAMES_BEFORE_HARM = 12;
  private static final int MAX_RUSH_CREATES = 30;
  private static final int BACKLOG_MOVES = 30;
  private static final Duration TICK = Duration.ofMillis(2);

  /** They are kept rare because the history holds every byte. */
  private static final Duration TIME_BETWEEN_BIG_VALUES = Duration.ofMillis(700);

  private final Loop loop;
  private final Network network;
  private final Recorder recorder;
  private final Load load;
  private final RandomGenerator random;
  private final Paths paths;
  private final List<Actor> actors = new ArrayList<>();
  private Client.Factory officialClients;
  private ClientKind inPlaceOfOfficial = ClientKind.JAVA;
  private boolean withBigValues;
  private boolean withKeeperClients;
  private int listenedSetsPerTick;
  private SlowListener slowListener;
  private long nextMoveNanos;
  private boolean finishing;
  private int unfinished;

  public Workload(
      Loop loop, Network network, Recorder recorder, Load load, RandomGenerator random) {
    this.loop = loop;
    this.network = network;
    this.recorder = recorder;
    this.load = load;
    this.random = random;
    paths = new Paths(load.root(), load.clients(), random);
  }

  /** Makes one client in five the official one. Call it before {@link #start}. */
  public void includeOfficialClients(Client.Factory factory) {
    officialClients = factory;
  }

  /** Makes one client in five send behind its handshakes. Call it before {@link #start}. */
  public void includeNettyClients() {
    inPlaceOfOfficial = ClientKind.NETTY;
  }

  /**
   * Makes the clients that act as Java's or kazoo also send ClickHouse Keeper's requests, if their
   * server has them. Call it before {@link #start}.
   */
  public void includeKeeperClients() {
    withKeeperClients = true;
  }

  /** Adds values that are too big for one key of a store. Call it before {@link #start}. */
  public void includeBigValues() {
    withBigValues = true;
  }

  /**
   * Adds a {@link SlowListener}. Call it before {@link #start}.
   *
   * @param setsPerTick each makes it 450 kB behind, which must be more than its link holds
   */
  public void includeSlowListener(int setsPerTick) {
    listenedSetsPerTick = setsPerTick;
  }

  /** Builds the tree, starts the clients, and then says so. */
  public void start(Runnable onStarted) {
    List<Step> creates =
        new ArrayList<>(
            paths.fixtures().stream()
                .map(path -> Step.create(path, path, Step.PERSISTENT))
                .toList());
    if (withKeeperClients) {
      creates.addAll(paths.quotaFixtures());
    }
    if (listenedSetsPerTick > 0) {
      SlowListener.fixtures(paths.listened())
          .forEach(path -> creates.add(Step.create(path, "listened", Step.PERSISTENT)));
    }
    doChores(
        creates,
        () -> {
          for (int number = 0; number < load.clients(); number++) {
            actors.add(newActor(number));
          }
          nextMoveNanos = loop.nowNanos();
          move();
          disturbLater();
          if (withBigValues) {
            moveBigValue();
          }
          if (listenedSetsPerTick > 0) {
            startSlowListener();
          }
          onStarted.run();
        });
  }

  /** Silences a quarter of the clients, as a lost rack does, and tells for how long. */
  public Duration loseRack() {
    int first = random.nextInt(actors.size());
    for (int i = 0; i <= actors.size() / 4; i++) {
      vanish(actors.get((first + i) % actors.size()));
    }
    return load.sessionTimeout().plus(LONG_ABSENCE);
  }

  /** Has every client create sequential nodes under one parent, as fast as it is answered. */
  public void rush() {
    int creates = 1 + random.nextInt(MAX_RUSH_CREATES);
    actors.forEach(actor -> actor.rush(creates));
  }

  /** Has every client send as much as it may have outstanding, all at once. */
  public void buildBacklog() {
    for (int i = 0; i < BACKLOG_MOVES; i++) {
      actors.forEach(Actor::move);
    }
  }

  /** Makes all clients reconnect at once, as the restart of a proxy does. */
  public void cutEveryConnection() {
    actors.forEach(actor -> actor.tap().harmNow(Harm.CUT, Duration.ZERO));
  }

  /**
   * Call it once every node fault has been undone. Each client writes once more and closes, and the
   * whole tree is read. If the cluster has not recovered, this never completes.
   */
  public void finish(Runnable onFinished) {
    finishing = true;
    recorder.calm();
    unfinished = actors.size();
    Runnable countDown =
        () -> {
          if (--unfinished == 0) {
            doChores(List.of(Step.read(OpCode.GET_DATA, load.root(), false)), onFinished);
          }
        };
    for (Actor actor : actors) {
      actor.tap().relent();
      actor.finish(countDown);
    }
    if (slowListener != null) {
      unfinished++;
      slowListener.finish(countDown);
    }
  }

  private void startSlowListener() {
    List<Tap> taps =
        Stream.of(load.clients(), load.clients() + 1)
            .map(number -> new Tap(network, recorder, number, ClientKind.JAVA))
            .toList();
    slowListener =
        new SlowListener(
            loop, factory(ClientKind.JAVA), taps, paths.listened(), listenedSetsPerTick);
  }

  private Actor newActor(int number) {
    ClientKind kind = KINDS.get(number % KINDS.size());
    if (kind == ClientKind.OFFICIAL && officialClients == null) {
      kind = inPlaceOfOfficial;
    } else if (kind == ClientKind.NODE && load.listPieceBytes() < Load.STOCK_PIECE_BYTES) {
      // It draws repeats if its list is as long as a full piece, which here many lists are.
      kind = ClientKind.JAVA;
    }
    Tap tap = new Tap(network, recorder, number, kind);
    Client.Factory plain = factory(kind);
    Client.Factory factory =
        withKeeperClients && (kind == ClientKind.JAVA || kind == ClientKind.KAZOO)
            ? (network, owner) -> ((WireClient) plain.open(network, owner)).likeClickHouse()
            : plain;
    return new Actor(number, kind, factory, tap, loop, paths);
  }

  private Client.Factory factory(ClientKind kind) {
    return kind == ClientKind.OFFICIAL
        ? officialClients
        : (tap, owner) -> new WireClient(loop, tap, load, kind, random, owner);
  }

  /** Chores come before and after the actors, so they can pass for the first one's. */
  private void doChores(List<Step> steps, Runnable onDone) {
    Tap tap = new Tap(network, recorder, 0, ClientKind.JAVA);
    new Janitor(factory(ClientKind.JAVA), tap, steps, onDone);
  }

  private void move() {
    if (finishing) {
      return;
    }
    // Moves that a slow machine has missed by more than a second are not made up for.
    nextMoveNanos = Math.max(nextMoveNanos, loop.nowNanos() - Duration.ofSeconds(1).toNanos());
    while (nextMoveNanos <= loop.nowNanos()) {
      anyActor().move();
      nextMoveNanos += upTo(Duration.ofSeconds(2).dividedBy(load.movesPerSecond())).toNanos();
    }
    loop.schedule(TICK, this::move);
  }

  private void moveBigValue() {
    if (!finishing) {
      anyActor().moveBigValue();
      loop.schedule(TIME_BETWEEN_BIG_VALUES, this::moveBigValue);
    }
  }

  private void disturbLater() {
    loop.schedule(
        upTo(load.meanTimeBetweenCuts().multipliedBy(2).dividedBy(load.clients())),
        () -> {
          if (!finishing) {
            disturb(anyActor());
            disturbLater();
          }
        });
  }

  private void disturb(Actor actor) {
    Tap tap = actor.tap();
    Duration timeout = load.sessionTimeout();
    int frames = random.nextInt(MAX_FRAMES_BEFORE_HARM);
    switch (random.nextInt(20)) {
      case 0 -> vanish(actor);
      case 1 -> actor.doze(timeout.plus(upTo(LONG_ABSENCE)));
      case 13 -> actor.doze(timeout.plusSeconds(1).plus(upTo(Duration.ofSeconds(1))));
      case 2 -> actor.closeSession();
      case 3 -> {
        // Comes back around the moment of expiry, when a heartbeat races the expirer.
        tap.harmNow(Harm.CUT, Duration.ZERO);
        tap.keepAway(loop, timeout.minus(timeout.dividedBy(4)).plus(upTo(Duration.ofSeconds(3))));
      }
      case 14 -> // Its session lives on, for several timeouts, without ever catching up.
          tap.flap(loop, upTo(timeout.multipliedBy(3).plus(LONG_ABSENCE)));
      case 4, 5 -> tap.harm(Harm.DEAFEN, frames, upTo(timeout));
      case 6 -> tap.harm(Harm.BLACK_HOLE, frames, upTo(timeout));
      case 7, 8 -> tap.harm(Harm.DELAY, frames, upTo(timeout.multipliedBy(3).dividedBy(2)));
      case 9, 10, 11, 12 -> {
        tap.harm(Harm.CUT, frames, Duration.ZERO);
        tap.cutNextAfter(random.nextInt(4));
      }
      default -> tap.harm(Harm.CUT, frames, Duration.ZERO);
    }
  }

  private void vanish(Actor actor) {
    Duration absence = load.sessionTimeout().plus(LONG_ABSENCE);
    actor.tap().harmNow(random.nextBoolean() ? Harm.CUT : Harm.BLACK_HOLE, absence);
    actor.tap().keepAway(loop, absence);
  }

  private Actor anyActor() {
    return actors.get(random.nextInt(actors.size()));
  }

  private Duration upTo(Duration limit) {
    return Duration.ofNanos(1 + random.nextLong(limit.toNanos()));
  }
}
