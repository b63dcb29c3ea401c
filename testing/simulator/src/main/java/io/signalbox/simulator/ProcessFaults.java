package io.signalbox.simulator;

import io.signalbox.history.Reach;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What can happen to the process of any machine, server or store node, between any two steps. */
record ProcessFaults(World world, Episodes episodes, Supplier<List<? extends Machine>> machines) {
  private static final int MAX_STEPS_TO_FAULT = 300;

  List<Fault> all() {
    return List.of(
        new Fault("crash", this::crashOne),
        new Fault("power loss", () -> strikeOne(this::losePower)),
        new Fault("pause", () -> strikeOne(this::pause)),
        new Fault("hung loop", this::hangLoop),
        new Fault("overload", this::overload),
        new Fault("blackout", this::blackout),
        new Fault("clock jump", this::jumpClock));
  }

  /** Records that a machine has gone down, and starts it again later. Sometimes it falls again. */
  void restartLater(String kind, Machine machine, Runnable beforeStart) {
    episodes.begin(
        kind,
        machine.name,
        machine.reachOfAStop(),
        0,
        () -> {
          beforeStart.run();
          machine.start();
          machine.claimed = false;
          if (world.dice().oneIn(8)) {
            strike(machine, this::losePower);
          }
        });
  }

  void crashOne() {
    strikeOne(this::crash);
  }

  /** Every machine of one zone loses power at the same instant. */
  void loseZone() {
    String zone = world.shape().zoneOf(world.dice().among(machines.get()).name);
    List<Machine> victims =
        machines.get().stream()
            .filter(machine -> !machine.claimed && world.shape().zoneOf(machine.name).equals(zone))
            .map(Machine.class::cast)
            .toList();
    victims.forEach(machine -> machine.claimed = true);
    losePower("lost zone", victims);
  }

  private void strikeOne(Consumer<Machine> fault) {
    strike(world.dice().among(machines.get()), fault);
  }

  private void strike(Machine machine, Consumer<Machine> fault) {
    if (!machine.claimed) {
      machine.claimed = true;
      machine.afterSteps(world.dice().scaled(1, MAX_STEPS_TO_FAULT), _ -> fault.accept(machine));
    }
  }

  /** The operating system closes its sockets, and keeps what it wrote. */
  private void crash(Machine machine) {
    machine.process().kill();
    restartLater("crash", machine, () -> {});
  }

  private void losePower(Machine machine) {
    losePower("power loss", List.of(machine));
  }

  /** Nobody is told, and what they had not synced is lost or torn. */
  private void losePower(String kind, List<Machine> victims) {
    for (Machine machine : victims) {
      world.network().isolate(machine.name);
      machine.process().kill();
      machine.losePower();
    }
    // What they and their clients have sent stays in the network, and arrives when they are back.
    episodes.begin(
        kind,
        victims.stream().map(machine -> machine.name).collect(Collectors.joining(" ")),
        victims.size() == 1 && victims.getFirst() instanceof StoreMachine node
            ? node.reachOfAStop()
            : Episodes.reachOf(
                Stream.concat(victims.stream().map(it -> it.name), Stream.of(Cluster.CLIENTS))
                    .toList()),
        Episodes.HOLDS_MESSAGES,
        () -> {
          for (Machine machine : victims) {
            world.network().heal(machine.name);
            machine.start();
            machine.claimed = false;
          }
        });
  }

  private void pause(Machine machine) {
    machine.process().pause();
    episodes.begin(
        "pause",
        machine.name,
        machine.reachOfAStop(),
        machine instanceof ServerMachine ? 0 : Episodes.HOLDS_MESSAGES,
        () -> {
          machine.process().resume();
          machine.claimed = false;
        });
  }

  /** Pauses a server, if it is free, for just as long as a silent session outlives it. */
  void pauseForATimeout(ServerMachine server) {
    if (!server.claimed) {
      server.claimed = true;
      server.process().pause();
      episodes.begin(
          "pause for a timeout",
          server.name,
          server.reach(),
          0,
          world.shape().sessionTimeout(),
          Duration.ZERO,
          () -> {
            server.process().resume();
            server.claimed = false;
          });
    }
  }

  /** One thread stops while the rest of its process goes on. */
  private void hangLoop() {
    Machine machine = world.dice().among(machines.get());
    if (machine.claimed) {
      return;
    }
    machine.claimed = true;
    Duration duration = world.dice().millis(20, 1000);
    machine.afterSteps(
        world.dice().scaled(1, MAX_STEPS_TO_FAULT),
        loop -> {
          loop.stall(duration);
          episodes.begin(
              "hung loop",
              machine.name,
              machine.reach(),
              Episodes.HOLDS_MESSAGES,
              duration,
              Duration.ZERO,
              () -> machine.claimed = false);
        });
  }

  /** Steps take time, so that queues and batches grow, and loops drift far apart. */
  private void overload() {
    Machine machine = world.dice().among(machines.get());
    machine.stepTime = Duration.ofNanos(1000L * world.dice().scaled(100, 5000));
    episodes.begin(
        "overload",
        machine.name,
        machine.reach(),
        Episodes.HOLDS_MESSAGES,
        world.dice().millis(500, 8000),
        Duration.ZERO,
        () -> machine.stepTime = Duration.ZERO);
  }

  /** All machines lose power at one instant, so only what had been synced by then survives. */
  private void blackout() {
    strikeOne(
        first -> {
          for (Machine machine : machines.get()) {
            if (machine == first || !machine.claimed) {
              machine.claimed = true;
              machine.process().kill();
              machine.losePower();
              episodes.begin(
                  "blackout",
                  machine.name,
                  machine.reach(),
                  0,
                  world.dice().millis(10, 2000),
                  Duration.ZERO,
                  () -> {
                    machine.start();
                    machine.claimed = false;
                  });
            }
          }
        });
  }

  private void jumpClock() {
    Machine machine = world.dice().among(machines.get());
    machine.jumpClock();
    episodes.begin(
        "clock jump", machine.name, Reach.NOTHING, 0, Duration.ZERO, Duration.ZERO, () -> {});
  }
}
