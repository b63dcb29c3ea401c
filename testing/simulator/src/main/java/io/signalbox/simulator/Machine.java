package io.signalbox.simulator;

import io.signalbox.fakes.Simulation;
import io.signalbox.fakes.Simulation.SimulatedLoop;
import io.signalbox.history.Reach;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * A host that runs one node, through any number of restarts. Its loops overtake each other at
 * random, as threads do, and a fault can be set to strike between any two of its steps.
 */
abstract class Machine {
  private static final int MAX_STALL_MICROS = 5000;

  final World world;
  final String name;

  /** Whether a fault has hold of its process, which the next fault must then leave alone. */
  boolean claimed;

  /** How long each step holds up its loop. It is zero unless the machine is overloaded. */
  Duration stepTime = Duration.ZERO;

  private Simulation.Process process;
  private Consumer<SimulatedLoop> trap;
  private int stepsToTrap;

  Machine(World world, String name) {
    this.world = world;
    this.name = name;
  }

  /** Starts the node, with {@link #newLoop} and {@link #network}. */
  abstract void boot();

  /** Makes whichever clock the node is promised not to depend on jump. */
  abstract void jumpClock();

  /** What a power loss does besides stopping the process. */
  void losePower() {}

  final void start() {
    process = world.simulation().newProcess();
    process.afterEachStep(this::onStep);
    boot();
  }

  /** Starts the node in the process of another, which has just started. */
  final void startIn(Machine host) {
    process = host.process;
    boot();
  }

  final Simulation.Process process() {
    return process;
  }

  final Reach reach() {
    return Episodes.reachOf(List.of(name));
  }

  /** What it touches if it stops now. */
  Reach reachOfAStop() {
    return reach();
  }

  final Loop newLoop() {
    return process.newLoop();
  }

  Network network() {
    return world.network().host(name);
  }

  /**
   * Runs the action straight after so many more of the node's steps, and tells it whose was last.
   */
  final void afterSteps(int steps, Consumer<SimulatedLoop> action) {
    stepsToTrap = steps;
    trap = action;
  }

  private void onStep(SimulatedLoop loop) {
    loop.stall(stepTime);
    if (world.dice().oneIn(world.shape().stallOdds())) {
      loop.stall(Duration.ofNanos(1000L * world.dice().scaled(10, MAX_STALL_MICROS)));
    }
    if (trap != null && --stepsToTrap <= 0) {
      Consumer<SimulatedLoop> sprung = trap;
      trap = null;
      sprung.accept(loop);
    }
  }
}
