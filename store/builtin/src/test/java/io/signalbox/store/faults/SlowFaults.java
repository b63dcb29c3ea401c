package io.signalbox.store.faults;

import io.signalbox.runtime.SlowSender;
import io.signalbox.store.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Nodes that do all their work, but late. Nothing is down, so nothing may stop. */
final class SlowFaults {
  private SlowFaults() {}

  /**
   * Up to all the disks take from 70 to 500 ms for a sync, and half the time the leader dies too.
   */
  static void slowDisks(Trial trial) {
    Duration sync = trial.random.nextBoolean() ? Duration.ofMillis(500) : trial.between(70, 500);
    List<Integer> slow = new ArrayList<>(trial.allNodes());
    for (int spared = trial.random.nextInt(2); spared > 0; spared--) {
      slow.remove(/* element */ trial.anyOf(slow));
    }
    trial.note("the disks of %s take %s", slow, sync);
    slow.forEach(node -> trial.cluster.disks[node].setSyncTime(trial.simulation, sync));
    trial.expectCommitsFor(trial.between(3000, 12_000), NetworkFaults.MAX_GAP);
    if (trial.random.nextBoolean()) {
      int leader = trial.leader();
      trial.kill(leader);
      // An election is a few more syncs in a row.
      trial.expectCommitsFor(
          trial.between(5000, 12_000), NetworkFaults.MAX_GAP.plus(sync.multipliedBy(8)));
      trial.start(leader);
    }
    slow.forEach(node -> trial.cluster.disks[node].setSyncTime(trial.simulation, Duration.ZERO));
  }

  /** The leader dies while a round trip between any two nodes takes up to twice their patience. */
  static void slowElection(Trial trial) {
    int leader = trial.leader();
    SlowSender slowness = new SlowSender(trial.between(100, 200), 0);
    trial.note("every node sends with %s", slowness);
    trial
        .allNodes()
        .forEach(it -> trial.network.setSlowSender(SimulatedCluster.host(it), slowness));
    trial.kill(leader);
    trial.expectCommitsFor(trial.between(3000, 9000), NetworkFaults.MAX_GAP.multipliedBy(2));
    trial
        .allNodes()
        .forEach(it -> trial.network.setSlowSender(SimulatedCluster.host(it), SlowSender.NONE));
    trial.start(leader);
  }

  /**
   * What one node sends is 30 ms late, or loses a packet in twenty. It must come to lead nothing.
   */
  static void slowLinks(Trial trial) {
    int node = trial.victim();
    SlowSender slowness =
        trial.random.nextBoolean()
            ? new SlowSender(Duration.ofMillis(30), 0)
            : new SlowSender(Duration.ZERO, 5);
    trial.note("%s sends with %s", SimulatedCluster.host(node), slowness);
    trial.network.setSlowSender(SimulatedCluster.host(node), slowness);
    trial.expectCommitsFor(trial.between(3000, 9000), ProcessFaults.MAX_GAP);
    trial.network.setSlowSender(SimulatedCluster.host(node), SlowSender.NONE);
  }
}
