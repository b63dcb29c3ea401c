package io.signalbox.store.faults;

import static io.signalbox.store.SimulatedCluster.host;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.fakes.Simulation.SimulatedLoop;
import io.signalbox.store.SimulatedCluster;
import io.signalbox.store.layout.Layout;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Faults of disks, and of the power that they need. */
final class DiskFaults {
  /** A node under load writes long before this. */
  private static final Duration MAX_TIME_TO_STOP = Duration.ofSeconds(20);

  /** A write that is cut short may lose nothing, so it is tried until so many have. */
  private static final int TORN_WRITES = 10;

  private static final int MAX_ATTEMPTS = 60;

  private static final int OUTAGES = 6;

  private DiskFaults() {}

  /** Then the nodes come back one by one, and half the time it happens again as they recover. */
  static void losePowerEverywhere(Trial trial) {
    do {
      trial.allNodes().forEach(node -> trial.failMidWrite(node, 8));
      trial.letPass(trial.between(0, 20));
      trial.allNodes().forEach(trial::losePower);
      trial.expectNoCommitsFor(trial.between(0, 3000));
      List<Integer> down = new ArrayList<>(trial.allNodes());
      while (!down.isEmpty()) {
        trial.start(down.remove(/* index */ trial.random.nextInt(down.size())));
        trial.letPass(trial.between(0, 200));
      }
    } while (trial.random.nextBoolean());
  }

  static void tearWrite(Trial trial) {
    for (int attempt = 0, torn = 0; torn < TORN_WRITES; attempt++) {
      assertThat(attempt).as("attempts to tear a write").isLessThan(MAX_ATTEMPTS);
      trial.awaitRecovery();
      int node = trial.victim();
      trial.failMidWrite(node, 30);
      awaitStop(trial, node);
      torn += trial.losePower(node) ? 1 : 0;
      trial.expectCommitsFor(trial.between(0, 1000), ProcessFaults.MAX_GAP);
      trial.start(node);
    }
  }

  /**
   * Nodes' two logs fall behind each other, and sections miss some replicas. Then any nodes lose
   * power, perhaps again before they have settled, and one may come back on an old or empty disk.
   */
  static void tearLogsThatAreOutOfStep(Trial trial) {
    int unlucky = trial.victim();
    List<SimulatedDisk> oldDisks = new ArrayList<>(List.of(new SimulatedDisk(trial.random)));
    for (int outage = 0; outage < OUTAGES; outage++) {
      for (int node : trial.allNodes()) {
        String log = trial.anyOf(List.of("sections", "sections", "order", "neither"));
        if (trial.cluster.loops(node).get("store-sync-" + log) instanceof SimulatedLoop syncs) {
          trial.note("%s stops syncing its log of %s", host(node), log);
          syncs.stall(trial.between(0, 400));
        }
        if (trial.random.nextInt(3) == 0) {
          trial.network.cutOneWay(NetworkFaults.anyClient(trial), host(node));
        }
      }
      trial.letPass(trial.between(0, 40));
      oldDisks.add(trial.cluster.disks[unlucky].copy());
      int sparedOfFour = trial.random.nextInt(3);
      List<Integer> down =
          trial.allNodes().stream().filter(_ -> trial.random.nextInt(4) >= sparedOfFour).toList();
      for (int node : down) {
        trial.failMidWrite(node, 8);
        trial.letPass(trial.between(0, 5));
        trial.losePower(node);
      }
      if (down.contains(unlucky) && trial.random.nextBoolean()) {
        trial.note("%s gets an old or empty disk", host(unlucky));
        trial.cluster.disks[unlucky] = trial.anyOf(oldDisks).copy();
      }
      trial.letPass(trial.between(0, 600));
      trial.network.healAll();
      down.forEach(trial::start);
      trial.letPass(trial.between(0, trial.anyOf(List.of(50, 500, 3000, 3000))));
    }
  }

  /** A bit flips in a running node's file. The node restarts later, and has to mend the file. */
  static void flipBit(Trial trial, String namePattern) {
    int node = trial.victim();
    while (filesOf(trial.cluster.disks[node], namePattern).isEmpty()) {
      node = trial.victim();
    }
    SimulatedDisk disk = trial.cluster.disks[node];
    if (trial.random.nextBoolean()) {
      flipBit(trial, node, trial.anyOf(filesOf(disk, namePattern)));
      trial.expectCommitsFor(trial.between(0, 1000), NetworkFaults.MAX_GAP);
    }
    // That file may have been replaced by now. This one is sure to be there at the next start.
    trial.kill(node);
    String name = trial.anyOf(filesOf(disk, namePattern));
    flipBit(trial, node, name);
    ByteBuffer damaged = contents(disk, name);
    trial.expectCommitsFor(trial.between(0, 2000), ProcessFaults.MAX_GAP);
    trial.start(node);
    trial.awaitRecovery();
    for (int second = 0;
        disk.list().contains(name) && contents(disk, name).equals(damaged);
        second++) {
      assertThat(second).as("seconds until " + name + " is mended").isLessThan(30);
      trial.expectCommitsFor(Duration.ofSeconds(1), NetworkFaults.MAX_GAP);
    }
  }

  /**
   * A disk has lost writes that it confirmed, so files that were used again show what they held.
   */
  static void loseWritesToReusedFiles(Trial trial) {
    trial.expectCommitsFor(trial.between(1000, 4000), NetworkFaults.MAX_GAP);
    int node = trial.victim();
    trial.note("kill %s", host(node));
    trial.cluster.process(node).kill();
    SimulatedDisk disk = trial.cluster.disks[node];
    String kind = trial.anyOf(List.of("partition-.*", "committed", "order.*", "sections.*", ".*"));
    for (String name : filesOf(disk, kind)) {
      if (trial.random.nextBoolean() && disk.loseSyncedWrites(name)) {
        trial.note("%s of %s shows what it held before", name, host(node));
      }
    }
    disk.losePower();
    trial.start(node);
    trial.expectCommitsFor(trial.between(500, 1500), ProcessFaults.MAX_GAP);
  }

  /** Most of a log is older than the checkpoint. This is in the part that a restart replays. */
  static void flipBitAtLogEnd(Trial trial) {
    boolean isOrderLog = trial.random.nextBoolean();
    Layout layout = trial.layout();
    int node =
        trial.anyOf(isOrderLog ? layout.voters() : layout.holders(layout.broadcastPartition()));
    trial.kill(node);
    String log = isOrderLog ? "order.log.*" : "sections.log.*";
    SimulatedDisk disk = trial.cluster.disks[node];
    // The very last file may have been made ahead of time, and hold nothing.
    flipBit(
        trial,
        node,
        filesOf(disk, log).stream().filter(it -> disk.writtenBytes(it) > 64).toList().getLast());
    trial.start(node);
    trial.expectCommitsFor(trial.between(500, 1500), ProcessFaults.MAX_GAP);
  }

  /** One replica checkpoints while the logs outgrow their bound, and then it loses its disk. */
  static void loseOnlyCheckpoint(Trial trial) {
    List<Integer> replicas =
        new ArrayList<>(trial.layout().replicas(trial.random.nextInt(trial.layout().partitions())));
    int diligent = replicas.remove(/* index */ trial.random.nextInt(replicas.size()));
    for (int node : replicas) {
      trial.note("%s stops writing checkpoints", host(node));
      trial.cluster.loops(node).get("store-checkpoints").stall(Duration.ofHours(1));
    }
    trial.expectCommitsWhileTheOrderLogHasRoom(
        Duration.ofSeconds(8), trial.between(8000, 12_000), NetworkFaults.MAX_GAP);
    replicas.forEach(trial::kill);
    trial.kill(diligent);
    trial.note("%s gets an empty disk", host(diligent));
    trial.cluster.wipe(diligent);
    trial.start(diligent);
    replicas.forEach(trial::start);
  }

  /** The syncs of one kind of file hang. Half the time the power fails before they end. */
  static void hangFile(Trial trial) {
    int node = trial.victim();
    String names =
        trial.anyOf(
            List.of(
                "order.*",
                "sections.*",
                ".*log.*draft",
                "checkpoint.*|partition.*",
                "committed.*"));
    Duration time = trial.between(300, 7000);
    trial.note("%s of %s hangs for %s", names, host(node), time);
    trial.cluster.disks[node].hang(trial.simulation, names, time);
    trial.expectCommitsFor(time.minusMillis(100), NetworkFaults.MAX_GAP);
    if (trial.random.nextBoolean()) {
      trial.losePower(node);
      trial.start(node);
    }
  }

  /** The node must stop, and the rest go on. It comes back when there is room again. */
  static void fillDisk(Trial trial) {
    int node = trial.victim();
    SimulatedDisk disk = trial.cluster.disks[node];
    trial.note("the disk of %s fills", host(node));
    trial.allowDiskFailure(node);
    for (int attempt = 0; !trial.isDown(node); attempt++) {
      assertThat(attempt).as("attempts to fill a disk").isLessThan(MAX_ATTEMPTS);
      disk.setCapacityBytes(disk.usedBytes() + trial.random.nextInt(500));
      trial.expectCommitsFor(Duration.ofMillis(300), ProcessFaults.MAX_GAP);
    }
    trial.expectCommitsFor(trial.between(0, 4000), ProcessFaults.MAX_GAP);
    disk.setCapacityBytes(Long.MAX_VALUE);
    trial.start(node);
  }

  /**
   * The trap that plain Raft falls into. Two replicas commit while the third is cut off. One of the
   * two then forgets, and the other is cut off in its turn. The forgetful one and the one that
   * never knew are now a majority, and must not act as one.
   */
  static void forget(Trial trial, boolean oldDisk) {
    List<Integer> nodes = trial.anyReplicas();
    forget(trial, oldDisk, nodes);
    // Only the voters' trap must stop all commits, so no run goes without it.
    if (!nodes.equals(trial.layout().voters())) {
      trial.awaitRecovery();
      forget(trial, oldDisk, trial.layout().voters());
    }
  }

  private static void forget(Trial trial, boolean oldDisk, List<Integer> nodes) {
    List<Integer> witnesses = new ArrayList<>(nodes);
    Layout layout = trial.layout();
    boolean areVoters = witnesses.equals(layout.voters());
    int forgetful = witnesses.remove(/* index */ trial.random.nextInt(witnesses.size()));
    // Of five, two never know and two are witnesses.
    List<Integer> ignorant = new ArrayList<>();
    while (ignorant.size() < witnesses.size()) {
      ignorant.add(witnesses.remove(/* index */ trial.random.nextInt(witnesses.size())));
      if (!trial.canSpare(layout, ignorant)) {
        witnesses.addAll(ignorant);
        ignorant.clear();
      }
    }
    SimulatedDisk disk =
        oldDisk ? trial.cluster.disks[forgetful].copy() : new SimulatedDisk(trial.random);
    trial.expectCommitsFor(trial.between(0, 3000), NetworkFaults.MAX_GAP);
    boolean trap = trial.random.nextInt(3) > 0;
    if (trap) {
      trial.note("cut nodes %s", ignorant);
      // A replica that clients can still reach goes on logging their writes.
      ignorant.forEach(areVoters ? trial.cluster::cut : node -> trial.network.isolate(host(node)));
      trial.expectCommitsFor(trial.between(1500, 4000), NetworkFaults.MAX_GAP);
    }
    trial.kill(forgetful);
    trial.note("%s gets an %s disk", host(forgetful), oldDisk ? "old" : "empty");
    trial.cluster.disks[forgetful] = disk;
    if (trap) {
      trial.letPass(Duration.ofMillis(100));
      ignorant.forEach(node -> trial.network.heal(host(node)));
      witnesses.forEach(node -> trial.network.isolate(host(node)));
      trial.note("isolate nodes %s, heal nodes %s", witnesses, ignorant);
      trial.start(forgetful);
      // A partition's replicas may log new writes. The checker sees it if they serve old data.
      if (areVoters) {
        trial.expectNoCommitsFor(trial.between(2000, 5000));
      } else {
        trial.letPass(trial.between(2500, 5500));
      }
      assertThat(trial.status().hasCaughtUp(forgetful))
          .as("the status of a node that forgot")
          .isFalse();
      trial.network.healAll();
    } else {
      trial.start(forgetful);
      trial.expectCommitsFor(trial.between(0, 3000), ProcessFaults.MAX_GAP);
    }
  }

  /** A node starts on the disk of its namesake in another cluster of the same name and shape. */
  static void bringForeignDisk(Trial trial) {
    SimulatedCluster other =
        new SimulatedCluster(trial.random.nextLong(), trial.cluster.shape, trial.cluster.tuning);
    // An idle store's rounds go on rising, so these are ahead of a young cluster's.
    other.simulation.runFor(Duration.ofSeconds(20));
    int node = trial.victim();
    SimulatedDisk own = trial.cluster.disks[node];
    trial.kill(node);
    trial.note("%s gets a disk of another cluster", host(node));
    trial.cluster.disks[node] = other.disks[node].copy();
    trial.start(node);
    trial.allowDiskFailure(node);
    trial.expectCommitsFor(trial.between(1000, 3000), ProcessFaults.MAX_GAP);
    awaitStop(trial, node);
    trial.cluster.disks[node] = own;
    trial.start(node);
  }

  static List<String> filesOf(SimulatedDisk disk, String namePattern) {
    return disk.list().stream()
        .filter(name -> name.matches(namePattern) && !name.endsWith(".draft"))
        .filter(name -> disk.writtenBytes(name) > 0)
        .toList();
  }

  static void flipBit(Trial trial, int node, String name) {
    trial.note("a bit flips in %s of %s", name, host(node));
    trial.cluster.disks[node].flipBit(name);
  }

  private static ByteBuffer contents(SimulatedDisk disk, String name) {
    return disk.open(name).read(0, (int) disk.open(name).size());
  }

  private static void awaitStop(Trial trial, int node) {
    trial.await("the end of " + host(node), () -> trial.isDown(node), MAX_TIME_TO_STOP);
  }
}
