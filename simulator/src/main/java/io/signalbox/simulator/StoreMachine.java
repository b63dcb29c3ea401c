package io.signalbox.simulator;

import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.store.StoreNode;
import io.signalbox.store.StoreSettings;

/** A node of the built-in store, and its disk. */
final class StoreMachine extends Machine {
  private final StoreSettings settings;
  private final int index;

  SimulatedDisk disk;

  /** What to do when its disk, which has been set to fail, stops it in the middle of a step. */
  Runnable onDiskFailure;

  StoreMachine(World world, StoreSettings settings, int index) {
    super(world, settings.nodes().get(index).host());
    this.settings = settings;
    this.index = index;
    this.disk = new SimulatedDisk(world.dice().random());
  }

  @Override
  void boot() {
    StoreNode.start(
        settings,
        index,
        _ -> newLoop(),
        new CountingNetwork(network(), world.counters()),
        disk,
        world.dice().random());
  }

  /** No verdict or version may rest on even a monotonic clock. */
  @Override
  void jumpClock() {
    process().setClock(world.dice().millis(100, 600_000), 1);
  }

  @Override
  void losePower() {
    disk.losePower();
  }
}
