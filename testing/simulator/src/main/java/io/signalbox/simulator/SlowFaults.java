package io.signalbox.simulator;

import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.history.Reach;
import io.signalbox.runtime.SlowSender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/**
 * Hardware that works, but slowly. Nothing is down, so none of these excuses a late expiry.
 *
 * @param nodes the servers and the store's nodes
 * @param storeNodes those of them that have disks
 */
record SlowFaults(
    World world, Episodes episodes, Supplier<List<Machine>> nodes, List<StoreMachine> storeNodes) {
  private static final Duration LINK_DELAY = Duration.ofMillis(30);

  /** How long the last frames or syncs of a fault may take. */
  private static final Duration AFTERMATH = Duration.ofMillis(500);

  List<Fault> all() {
    List<Fault> faults = new ArrayList<>();
    faults.add(
        new Fault("slow link", () -> slowSender("slow link", new SlowSender(LINK_DELAY, 0))));
    faults.add(
        new Fault(
            "packet loss",
            () ->
                slowSender(
                    "packet loss", new SlowSender(Duration.ZERO, world.dice().scaled(1, 10)))));
    if (!storeNodes.isEmpty()) {
      faults.add(new Fault("slow disks", this::slowDisks));
    }
    return faults;
  }

  private void slowSender(String kind, SlowSender fault) {
    String host = world.dice().among(nodes.get()).name;
    world.network().setSlowSender(host, fault);
    begin(
        kind,
        host + " " + fault,
        Reach.NOTHING,
        () -> world.network().setSlowSender(host, SlowSender.NONE));
  }

  /** From one node to all of them. */
  private void slowDisks() {
    Duration delay = world.dice().millis(70, 500);
    List<StoreMachine> shuffled = new ArrayList<>(storeNodes);
    Collections.shuffle(shuffled, world.dice().random());
    List<StoreMachine> victims = shuffled.subList(0, world.dice().from(1, shuffled.size()));
    List<SimulatedDisk> disks = victims.stream().map(victim -> victim.disk).toList();
    disks.forEach(disk -> disk.setSyncTime(world.simulation(), delay));
    begin(
        "slow disks",
        victims.stream().map(victim -> victim.name).toList() + " by " + delay.toMillis() + " ms",
        Reach.slowDisks(delay),
        () -> disks.forEach(disk -> disk.setSyncTime(world.simulation(), Duration.ZERO)));
  }

  private void begin(String kind, String victim, Reach reach, Runnable undo) {
    episodes.begin(kind, victim, reach, 0, world.dice().millis(1000, 20_000), AFTERMATH, undo);
  }
}
