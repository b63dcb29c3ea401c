package io.signalbox.simulator;

import io.signalbox.fakes.InterceptedNetwork;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.fakes.SimulatedMarks;
import io.signalbox.history.Reach;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.HeapMemory;
import io.signalbox.runtime.InProcessNetwork;
import io.signalbox.runtime.Network;
import io.signalbox.store.StoreNode;
import io.signalbox.store.StoreSettings;
import io.signalbox.store.protocol.Message;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A node of the built-in store, and its disk. */
final class StoreMachine extends Machine {
  private final Address address;
  private final Supplier<StoreSettings> settings;
  private final BooleanSupplier isDispensable;
  private final SimulatedMarks marks = new SimulatedMarks();
  private StoreNode node;

  /**
   * By a message's first two bytes, since decoding every one would double the cost of a run. Under
   * a stamp the second tells what it is.
   */
  private final Map<Short, String> messageNames = new HashMap<>();

  SimulatedDisk disk;

  /** The server in its process, if it is a combined node. */
  ServerMachine guest;

  /** What to do when its disk, which has been set to fail, stops it in the middle of a step. */
  Runnable onDiskFailure;

  StoreMachine(
      World world,
      Address address,
      Supplier<StoreSettings> settings,
      BooleanSupplier isDispensable) {
    super(world, address.host());
    this.address = address;
    this.settings = settings;
    this.isDispensable = isDispensable;
    this.disk = new SimulatedDisk(world.dice().random());
  }

  Address address() {
    return address;
  }

  /** That of its latest start. */
  StoreNode node() {
    return node;
  }

  @Override
  Reach reachOfAStop() {
    return isDispensable.getAsBoolean() ? Reach.ONE_STORE_NODE : reach();
  }

  @Override
  void boot() {
    Network network = guest == null ? network() : new InProcessNetwork(network());
    node =
        StoreNode.start(
            settings.get(),
            _ -> newLoop(),
            InterceptedNetwork.tapping(network, (_, frame) -> count(frame)),
            disk,
            new HeapMemory(),
            marks,
            world.dice().random());
    if (guest != null) {
      guest.toStore = network;
      guest.startIn(this);
    }
  }

  /** No verdict or version may rest on even a monotonic clock. */
  @Override
  void jumpClock() {
    if (guest != null) {
      // A server's leases do rest on its monotonic clock.
      guest.jumpClock();
      return;
    }
    process().setClock(world.dice().millis(100, 600_000), 1);
  }

  @Override
  void losePower() {
    marks.losePower();
    disk.losePower();
  }

  /** What it tells its peers shows elections, trimming and copying. */
  private void count(ByteBuffer frame) {
    world
        .counters()
        .count(
            messageNames.computeIfAbsent(
                frame.remaining() > 1
                    ? frame.getShort(frame.position())
                    : (short) frame.get(frame.position()),
                _ -> "store message: " + nameOf(Message.CODEC.decode(frame))));
  }

  private static String nameOf(Message message) {
    return (message instanceof Message.Stamped it ? it.message() : message)
        .getClass()
        .getSimpleName();
  }
}
