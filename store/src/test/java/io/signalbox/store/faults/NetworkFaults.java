package io.signalbox.store.faults;

import static io.signalbox.store.SimulatedCluster.host;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Link;
import io.signalbox.store.StoreStatus;
import io.signalbox.store.lane.LogsOnDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Faults between nodes. Clients can still reach a node that is cut off, unless it says so. */
final class NetworkFaults {
  /** No figure is promised for these. This is what it takes to call a fault survived. */
  static final Duration MAX_GAP = Duration.ofSeconds(4);

  private NetworkFaults() {}

  /** Half the time one client is trapped on the wrong side, where it has nobody else to ask. */
  static void cut(Trial trial) {
    int node = trial.victim();
    trial.note("cut %s", host(node));
    trial.cluster.cut(node);
    if (trial.random.nextBoolean()) {
      String client = anyClient(trial);
      trial.note("%s can reach only %s", client, host(node));
      othersThan(trial, node).forEach(other -> trial.network.cut(client, host(other)));
    }
    trial.expectCommitsFor(trial.between(4000, 9000), MAX_GAP);
    assertThat(trial.status().hasCaughtUp(node))
        .as("the status of a node that is cut off")
        .isFalse();
    trial.network.healAll();
  }

  static void cutOneWay(Trial trial) {
    int node = trial.victim();
    boolean deaf = trial.random.nextBoolean();
    trial.note(deaf ? "%s hears no node" : "no node hears %s", host(node));
    for (int other : othersThan(trial, node)) {
      trial.network.cutOneWay(host(deaf ? other : node), host(deaf ? node : other));
    }
    trial.expectCommitsFor(trial.between(500, 9000), MAX_GAP);
    trial.network.healAll();
  }

  static void cutOnePair(Trial trial) {
    int node = trial.victim();
    int other = trial.anyOf(othersThan(trial, node));
    trial.note("cut between %s and %s", host(node), host(other));
    trial.network.cut(host(node), host(other));
    trial.expectCommitsFor(trial.between(500, 9000), MAX_GAP);
    trial.network.healAll();
  }

  /** Connections are reset with frames in flight, those of clients too. */
  static void breakLinks(Trial trial) {
    for (int breaks = 0; breaks < 60; breaks++) {
      breakALink(trial);
      trial.expectCommitsFor(trial.between(0, 60), MAX_GAP);
    }
  }

  /** Two replicas of one lane are killed, or cut off each by itself. */
  static void loseQuorum(Trial trial) {
    int lane = trial.random.nextInt(trial.layout.lanes());
    List<Integer> lost = new ArrayList<>(trial.layout.laneReplicas(lane));
    int survivor = lost.remove(trial.random.nextInt(lost.size()));
    List<Long> lostRounds =
        lost.stream()
            .map(node -> LogsOnDisk.lastRound(trial.cluster.disks[node], lane))
            .sorted()
            .toList();

    for (int node : lost) {
      if (trial.random.nextBoolean()) {
        trial.kill(node);
      } else {
        trial.note("cut %s", host(node));
        trial.cluster.cut(node);
      }
    }
    // Two of the three logs must have a round, and the lost ones have taken none since.
    trial.expectNoCommitsFor(
        trial.between(1500, 12_000),
        () ->
            Math.clamp(
                LogsOnDisk.lastRound(trial.cluster.disks[survivor], lane),
                lostRounds.getFirst(),
                lostRounds.getLast()));
    assertThat(trial.status().health()).isEqualTo(StoreStatus.Health.UNAVAILABLE);
    trial.network.healAll();
    lost.stream().filter(trial::isDown).forEach(trial::start);
  }

  static void breakALink(Trial trial) {
    List<Link> links = trial.network.linksOf(host(trial.anyOf(trial.allNodes())));
    if (!links.isEmpty()) {
      trial.network.reset(trial.anyOf(links));
    }
  }

  static String anyClient(Trial trial) {
    return "client-" + (1 + trial.random.nextInt(Trial.CLIENTS));
  }

  private static List<Integer> othersThan(Trial trial, int node) {
    return trial.allNodes().stream().filter(other -> other != node).toList();
  }
}
