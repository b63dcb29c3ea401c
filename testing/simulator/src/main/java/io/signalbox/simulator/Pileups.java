package io.signalbox.simulator;

import static io.signalbox.simulator.Episodes.HOLDS_MESSAGES;

import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.history.Reach;
import io.signalbox.history.load.Workload;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Troubles that come together. Each is harmless alone, and faults that strike one at a time seldom
 * make them meet.
 *
 * @param loop the workload's
 */
record Pileups(World world, Episodes episodes, Cluster cluster, Workload workload, Loop loop) {
  /** All of a pile-up's troubles begin within this time. */
  static final Duration ONSET = Duration.ofMillis(1500);

  private static final Duration AFTERMATH = Duration.ofMillis(500);

  /** Begins two or more kinds of trouble. */
  void strike() {
    List<Runnable> troubles =
        new ArrayList<>(
            List.of(
                this::slowDisksUnequally,
                this::stickConnection,
                this::narrowConnection,
                this::buildBacklog,
                this::makeClientsReconnect,
                workload::loseRack));
    Collections.shuffle(troubles, world.dice().random());
    for (Runnable trouble : troubles.subList(0, world.dice().from(2, troubles.size()))) {
      loop.schedule(world.dice().millis(10, (int) ONSET.toMillis()), trouble);
    }
  }

  private void slowDisksUnequally() {
    for (StoreMachine machine : cluster.backend().machines()) {
      SimulatedDisk disk = machine.disk;
      Duration delay = world.dice().millis(5, 500);
      disk.setSyncTime(world.simulation(), delay);
      episodes.begin(
          "unequal disks",
          machine.name + " by " + delay.toMillis() + " ms",
          Reach.slowDisks(delay),
          0,
          world.dice().millis(2000, 20_000),
          AFTERMATH,
          () -> disk.setSyncTime(world.simulation(), Duration.ZERO));
    }
  }

  /** One connection stops in one direction, while others between the same hosts go on. */
  private void stickConnection() {
    throttle("stuck connection", 0);
  }

  /** Frames keep arriving, later and later. */
  private void narrowConnection() {
    throttle("narrow connection", world.dice().scaled(200, 50_000));
  }

  private void throttle(String kind, long bytesPerSecond) {
    String host = world.dice().among(cluster.hosts());
    List<Link> links = world.network().linksOf(host);
    if (links.isEmpty()) {
      return;
    }
    Link link = world.dice().among(links);
    world.network().throttle(link, bytesPerSecond);
    episodes.begin(
        kind,
        "from %s to %s at %d B/s".formatted(host, link.peer(), bytesPerSecond),
        Episodes.reachOf(Stream.of(host, link.peer().host()).distinct().toList()),
        HOLDS_MESSAGES,
        world.dice().millis(1000, 20_000),
        AFTERMATH,
        () -> world.network().throttle(link, Long.MAX_VALUE));
  }

  private void buildBacklog() {
    world.counters().count("fault: backlog");
    workload.buildBacklog();
  }

  private void makeClientsReconnect() {
    world.counters().count("fault: reconnects");
    workload.cutEveryConnection();
  }
}
