package io.signalbox.simulator;

import io.signalbox.fakes.SimulatedNetwork;
import io.signalbox.fakes.Simulation;
import java.time.Duration;

/** What all the parts of one run share. */
record World(
    Simulation simulation, SimulatedNetwork network, Dice dice, Shape shape, Counters counters) {
  static World of(long seed) {
    Simulation simulation = new Simulation(seed);
    Dice dice = new Dice(simulation.random());
    World world =
        new World(
            simulation, new SimulatedNetwork(simulation), dice, Shape.draw(dice), new Counters());
    world.setNetworkDelay(world.shape.maxNetworkDelay());
    return world;
  }

  void setNetworkDelay(Duration max) {
    network.setDelay(max.dividedBy(10), max);
  }
}
