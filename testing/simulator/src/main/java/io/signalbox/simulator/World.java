package io.signalbox.simulator;

import io.signalbox.fakes.SimulatedNetwork;
import io.signalbox.fakes.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What all the parts of one run share. */
record World(
    Simulation simulation,
    SimulatedNetwork network,
    Dice dice,
    Shape shape,
    Counters counters,
    List<SlowCommit> slowCommits) {
  /** A commit that took over a second, in the time of the simulation. */
  record SlowCommit(long fromNanos, long toNanos) {}

  static World of(long seed, Duration maxSessionTimeout) {
    Simulation simulation = new Simulation(seed);
    return of(simulation, Shape.draw(new Dice(simulation.random()), maxSessionTimeout));
  }

  static World of(Simulation simulation, Shape shape) {
    Dice dice = new Dice(simulation.random());
    World world =
        new World(
            simulation,
            new SimulatedNetwork(simulation),
            dice,
            shape,
            new Counters(),
            new ArrayList<>());
    world.setNetworkDelay(shape.maxNetworkDelay());
    return world;
  }

  /** A transaction is being sent. The result is to be run if it commits. */
  Runnable timeCommit() {
    long fromNanos = simulation.nowNanos();
    return () -> {
      if (simulation.nowNanos() - fromNanos > Duration.ofSeconds(1).toNanos()) {
        slowCommits.add(new SlowCommit(fromNanos, simulation.nowNanos()));
      }
    };
  }

  void setNetworkDelay(Duration max) {
    network.setDelay(max.dividedBy(10), max);
  }
}
