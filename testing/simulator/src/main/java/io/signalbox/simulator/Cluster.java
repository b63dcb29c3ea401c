package io.signalbox.simulator;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.DiskException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The servers and the store of one run, all started. */
final class Cluster {
  /** The host of every client. */
  static final String CLIENTS = "clients";

  private final World world;
  private Backend backend;
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final List<ServerMachine> servers = new ArrayList<>();

  /** Those that live in a store node's process. */
  private final List<Machine> guests = new ArrayList<>();

  Cluster(World world) {
    this(world, Seams.SOUND);
  }

  Cluster(World world, Seams seams) {
    this(world, seams, Set.of());
  }

  Cluster(World world, Seams seams, Set<Extra> extras) {
    this.world = world;
    // Counters add up over the servers that share the registry, but gauges would collide.
    meters.config().meterFilter(MeterFilter.deny(id -> id.getType() == Meter.Type.GAUGE));
    backend = world.shape().storeNodes() == 0 ? new ModelBackend(world) : new BuiltInBackend(world);
    for (int number = 1; number <= world.shape().servers(); number++) {
      servers.add(new ServerMachine(world, number, backend, seams, meters));
    }
    if (extras.contains(Extra.SLOW_LOG)) {
      servers.forEach(server -> server.slowThreshold = world.dice().millis(1, 200));
    }
    if (extras.contains(Extra.COMBINED)) {
      for (int i = 0; i < Math.min(servers.size(), backend.machines().size()); i++) {
        backend.machines().get(i).guest = servers.get(i);
        guests.add(servers.get(i));
        world.counters().count("combined nodes");
      }
    }
    withProcesses().forEach(Machine::start);
  }

  boolean hasCombinedNodes() {
    return !guests.isEmpty();
  }

  Backend backend() {
    return backend;
  }

  /** Crashes every server. Once started again, they use the other store. */
  void killServersAndTurnTo(Backend other) {
    backend = other;
    servers.forEach(server -> server.killAndTurnTo(other));
  }

  List<Address> servers() {
    return servers.stream().map(ServerMachine::address).toList();
  }

  List<ServerMachine> serverMachines() {
    return servers;
  }

  List<Fault> faults(Episodes episodes) {
    List<Fault> faults = new ArrayList<>(backend.faults(episodes));
    ProcessFaults processes = new ProcessFaults(world, episodes, this::withProcesses);
    faults.addAll(processes.all());
    if (world.shape().zones() > 0) {
      faults.add(new Fault("lost zone", processes::loseZone));
    }
    NetworkFaults network = new NetworkFaults(world, episodes, this::machines);
    faults.addAll(network.all());
    faults.addAll(new SlowFaults(world, episodes, this::machines, backend.machines()).all());
    if (backend.machines().size() > 1) {
      Dice dice = world.dice();
      faults.add(
          new Fault(
              "island", () -> network.maroon(dice.among(backend.machines()), dice.among(servers))));
      List<StoreMachine> nodes = backend.machines();
      faults.add(new Fault("deposal", () -> network.depose(dice.among(nodes), nodes, servers)));
    }
    faults.add(new Fault("held commits", () -> world.dice().among(servers).holdCommits(episodes)));
    faults.add(new Fault("held reads", () -> world.dice().among(servers).holdReads(episodes)));
    faults.add(
        new Fault("repeated batches", () -> world.dice().among(servers).repeatBatches(episodes)));
    WatchChurn churn = new WatchChurn(world, servers);
    faults.add(new Fault("watch churn", () -> churn.begin(episodes)));
    return faults;
  }

  void pauseAServerForATimeout(Episodes episodes) {
    new ProcessFaults(world, episodes, this::machines)
        .pauseForATimeout(world.dice().among(servers));
  }

  /** The names of the nodes, and of the clients' host. */
  List<String> hosts() {
    return Stream.concat(Stream.of(CLIENTS), machines().stream().map(it -> it.name)).toList();
  }

  /** Those that there are now. */
  private List<Machine> machines() {
    return Stream.<Machine>concat(backend.machines().stream(), servers.stream()).toList();
  }

  private List<Machine> withProcesses() {
    return machines().stream().filter(machine -> !guests.contains(machine)).toList();
  }

  /** Whether no process is down, paused or about to be. */
  boolean isLeftAlone() {
    return machines().stream().noneMatch(machine -> machine.claimed);
  }

  /** Runs the simulation. What a node throws comes out, unless a fault has made its disk fail. */
  boolean runUntil(BooleanSupplier condition, Duration limit) {
    long endNanos = world.simulation().nowNanos() + limit.toNanos();
    while (true) {
      try {
        return world
            .simulation()
            .runUntil(condition, Duration.ofNanos(endNanos - world.simulation().nowNanos()));
      } catch (DiskException failure) {
        if (!(lastToRun() instanceof StoreMachine node) || node.onDiskFailure == null) {
          throw failure;
        }
        node.onDiskFailure.run();
      }
    }
  }

  /** The machine whose step came last, or null if that was no node's. */
  Machine lastToRun() {
    return machines().stream()
        .filter(machine -> machine.process() == world.simulation().lastProcess())
        .findFirst()
        .orElse(null);
  }

  /** Adds what the servers have counted to the run's counters. */
  void collectMeters() {
    meters.forEachMeter(
        meter -> {
          if (meter instanceof Counter counter) {
            StringBuilder name = new StringBuilder("layer: ").append(meter.getId().getName());
            meter.getId().getTags().forEach(tag -> name.append(' ').append(tag.getValue()));
            world.counters().add(name.toString(), (long) counter.count());
          }
        });
  }
}
