package io.signalbox.simulator;

import io.signalbox.fakes.SimulatedNetwork;
import io.signalbox.fakes.Simulation;
import java.time.Duration;

/** What all the parts of one run share. */
record World(
    Simulation simulation, SimulatedNetwork network, Dice dice, Shape shape, Counters counters) {
  static World of(long seed, Duration maxSessionTimeout) {
    Simulation simulation = new Simulation(seed);
    return of(simulation, Shape.draw(new Dice(simulation.random()), maxSessionTimeout));
  }

  static World of(Simulation simulation, Shape shape) {
    Dice dice = new Dice(simulation.random());
    World world =
        new World(simulation, new SimulatedNetwork(simulation), dice, shape, new Counters());
    world.setNetworkDelay(shape.maxNetworkDelay());
    return world;
  }

  void setNetworkDelay(Duration max) {
    network.setDelay(max.dividedBy(10), max);
  }
}
