package io.signalbox.simulator;

import io.signalbox.contract.Store;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.server.slow.SlowLog;
import io.signalbox.store.StoreClient;
import io.signalbox.store.StoreOperator;
import io.signalbox.store.StoreSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The built-in store, and what can happen to its disks. Like an operator, it replaces a disk only
 * once {@code status} has said that the last one to be replaced has caught up.
 */
final class BuiltInBackend implements Backend {
  static final String CLUSTER = "simulated";
  private static final Duration STATUS_PAUSE = Duration.ofMillis(300);
  private static final Duration BACKUP_PAUSE = Duration.ofSeconds(1);

  private final World world;
  private final List<StoreMachine> machines = new ArrayList<>();
  private final Loop operatorLoop;
  private final Resizing resizing;
  private final Map<StoreMachine, SimulatedDisk> backups = new LinkedHashMap<>();

  /** Copies of disks that were taken after a clean stop, and so look fit to be trusted. */
  private final Map<StoreMachine, SimulatedDisk> sealedBackups = new LinkedHashMap<>();

  private int lastNumber;
  private boolean asking;
  private int replacing;
  private long wholeNanos = -1;
  private long balancedNanos = -1;
  private long replacedNanos;

  BuiltInBackend(World world) {
    this.world = world;
    resizing = new Resizing(world, this);
    while (machines.size() < world.shape().storeNodes()) {
      newMachine(this::seeds);
    }
    if (world.shape().voters() > world.shape().copies()) {
      world.counters().count("store: began with five voters and three copies");
    }
    operatorLoop = world.simulation().newProcess().newLoop();
  }

  @Override
  public StoreClient connect(String host, Loop loop) {
    return connect(host, world.network().host(host), loop);
  }

  @Override
  public StoreClient connect(String host, Network network, Loop loop) {
    return new StoreClient(loop, network, CLUSTER, seeds(), world.shape().zoneOf(host));
  }

  @Override
  public SlowLog.Examiner examiner(Network network, Loop loop) {
    StoreOperator operator = new StoreOperator(loop, network, CLUSTER, seeds());
    return done -> loop.execute(() -> operator.examine(done));
  }

  @Override
  public Function<Loop, Store> connectThrough(String host, Network network, Loop carrier) {
    return connect(host, network, carrier)::sharedWith;
  }

  @Override
  public List<StoreMachine> machines() {
    return machines;
  }

  @Override
  public List<Fault> faults(Episodes episodes) {
    ProcessFaults processes = new ProcessFaults(world, episodes, () -> machines);
    List<Fault> faults = new ArrayList<>(resizing.faults(episodes));
    faults.add(new Fault("torn step", () -> tearStep(processes)));
    faults.add(new Fault("clean stop", () -> stopCleanly(processes)));
    if (machines.size() > 1) {
      faults.add(new Fault("empty disk", () -> replaceDisks(processes, false)));
      faults.add(new Fault("old disk", () -> replaceDisks(processes, true)));
      faults.add(
          new Fault(
              "clean stop beside a crash",
              () -> {
                processes.crashOne();
                stopCleanly(processes);
              }));
      backUp();
    }
    return faults;
  }

  @Override
  public boolean isWhole() {
    askStatus();
    return world.simulation().nowNanos() - balancedNanos <= 2 * STATUS_PAUSE.toNanos()
        && balancedNanos >= 0
        && resizing.isOver();
  }

  StoreOperator operator() {
    return operatorAt("operator");
  }

  StoreOperator operatorAt(String host) {
    return new StoreOperator(operatorLoop, world.network().host(host), CLUSTER, seeds());
  }

  /** Starts a node with an empty disk at a new address. Half are told of only one other node. */
  StoreMachine addMachine() {
    Address seed =
        world
            .dice()
            .among(machines.stream().filter(it -> !resizing.isLeaving(it)).toList())
            .address();
    // The list is asked for at each start, so a seed that has since gone is not used.
    boolean knowsAll = world.dice().oneIn(2);
    StoreMachine machine =
        newMachine(() -> knowsAll || !seeds().contains(seed) ? seeds() : List.of(seed));
    machine.start();
    machines.forEach(it -> it.node().setSeeds(seeds()));
    return machine;
  }

  void dropMachine(StoreMachine machine) {
    machines.remove(machine);
  }

  boolean isReplacingDisks() {
    return replacing > 0 || wholeNanos < replacedNanos;
  }

  /** A process is configured with the nodes that there are when it starts. */
  private List<Address> seeds() {
    return machines.stream().map(StoreMachine::address).toList();
  }

  private StoreMachine newMachine(Supplier<List<Address>> itsSeeds) {
    Shape shape = world.shape();
    Address address = new Address("store-" + ++lastNumber, 2281);
    StoreMachine machine =
        new StoreMachine(
            world,
            address,
            () ->
                StoreSettings.of(CLUSTER, itsSeeds.get(), address)
                    .withRole(shape.zoneOf(address.host()), true)
                    .withCopies(shape.copies())
                    .withVoters(shape.voters() > shape.copies() ? shape.voters() : 3)
                    .withLoops(world.dice().from(1, 2), world.dice().from(1, 2))
                    .withTuning(shape.storeTuning()),
            () -> shape.storeNodes() >= 3 && resizing.isOver() && !isReplacingDisks());
    machines.add(machine);
    backups.put(machine, machine.disk.copy());
    return machine;
  }

  /** As SIGTERM does. */
  private void stopCleanly(ProcessFaults processes) {
    StoreMachine machine = world.dice().among(machines);
    if (machine.claimed) {
      return;
    }
    machine.claimed = true;
    machine
        .node()
        .prepareToStop(
            stopped -> {
              machine.process().kill();
              if (stopped.sealed()) {
                world.counters().count("store: sealed its log");
                sealedBackups.put(machine, machine.disk.copy());
              }
              processes.restartLater("clean stop", machine, () -> {});
            });
  }

  /** The power goes between two writes of one step. */
  private void tearStep(ProcessFaults processes) {
    StoreMachine machine = world.dice().among(machines);
    if (machine.claimed) {
      return;
    }
    machine.claimed = true;
    machine.disk.failAfterChanges(world.dice().from(0, 40));
    machine.onDiskFailure =
        () -> {
          machine.onDiskFailure = null;
          machine.process().kill();
          machine.losePower();
          processes.restartLater("torn step", machine, () -> {});
        };
    // A node that is cut off may write nothing for as long as it waits.
    Runnable armed = machine.onDiskFailure;
    world
        .simulation()
        .after(
            Duration.ofSeconds(2),
            () -> {
              if (machine.onDiskFailure == armed) {
                armed.run();
              }
            });
  }

  /** Five copies must survive the loss of two disks at once. */
  private void replaceDisks(ProcessFaults processes, boolean withOldOnes) {
    if (!isReplacingDisks()) {
      for (int count = world.dice().from(1, resizing.fewestCopies() / 2); count > 0; count--) {
        replaceDisk(world.dice().among(machines), processes, withOldOnes);
      }
    }
  }

  /** For a store with five copies that is whole. One disk is then empty, and the other old. */
  void loseTwoDisks(Episodes episodes) {
    ProcessFaults processes = new ProcessFaults(world, episodes, () -> machines);
    int first = world.dice().from(0, machines.size() - 2);
    replaceDisk(machines.get(first), processes, false);
    replaceDisk(machines.get(first + 1), processes, true);
  }

  private void replaceDisk(StoreMachine machine, ProcessFaults processes, boolean withOldOne) {
    if (machine.claimed || resizing.isLeaving(machine)) {
      return;
    }
    machine.claimed = true;
    if (++replacing > 1) {
      world.counters().count("store: lost two disks at once");
    }
    machine.process().kill();
    SimulatedDisk old = backups.get(machine);
    if (world.dice().oneIn(2)) {
      old = sealedBackups.getOrDefault(machine, old);
    }
    machine.disk = withOldOne ? old.copy() : new SimulatedDisk(world.dice().random());
    // The machine stays up, so its mark is there to be believed wrongly.
    machine.disk.losePower();
    processes.restartLater(
        withOldOne ? "old disk" : "empty disk",
        machine,
        () -> {
          replacing--;
          replacedNanos = world.simulation().nowNanos();
          askStatus();
        });
  }

  private void backUp() {
    for (StoreMachine machine : machines) {
      if (world.dice().oneIn(3)) {
        backups.put(machine, machine.disk.copy());
      }
    }
    world.simulation().after(BACKUP_PAUSE, this::backUp);
  }

  /** Keeps asking until the answer is good. */
  private void askStatus() {
    if (asking) {
      return;
    }
    asking = true;
    long askedNanos = world.simulation().nowNanos();
    operator()
        .status(
            status -> {
              wholeNanos = status.allHaveCaughtUp() ? askedNanos : wholeNanos;
              if (status.render().contains("must name it")) {
                machines.forEach(it -> it.node().setSeeds(seeds()));
              }
              if (status.allHaveCaughtUp()
                  && status.isBalanced()
                  && seeds().stream().allMatch(it -> status.nodeAt(it).isPresent())) {
                balancedNanos = askedNanos;
              }
              operatorLoop.schedule(
                  STATUS_PAUSE,
                  () -> {
                    asking = false;
                    if (wholeNanos < replacedNanos) {
                      askStatus();
                    }
                  });
            });
  }
}
