package io.signalbox.store.faults;

import static io.signalbox.store.SimulatedCluster.host;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Link;
import io.signalbox.store.StoreStatus;
import io.signalbox.store.lane.LogsOnDisk;
import io.signalbox.store.protocol.Rounds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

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

  /** Appends, votes and the rest are lost, repeated and reordered: alone, and then in a storm. */
  static void leadMessagesAstray(Trial trial) {
    int unlucky = trial.victim();
    trial.note("messages between nodes go astray");
    trial.cluster.setUnruly(true);
    trial.expectCommitsFor(trial.between(500, 3000), MAX_GAP);
    Storm storm = new Storm(trial, unlucky);
    storm.rage();
    trial.cluster.setUnruly(false);
    storm.uncoverDamage();
  }

  /** Two replicas of one lane are killed, or cut off each by itself. */
  static void loseQuorum(Trial trial) {
    int lane = trial.random.nextInt(trial.layout.lanes());
    List<Integer> lost = new ArrayList<>(trial.layout.laneReplicas(lane));
    int survivor = lost.remove(trial.random.nextInt(lost.size()));
    for (int node : lost) {
      if (trial.random.nextBoolean()) {
        trial.kill(node);
      } else {
        trial.note("cut %s", host(node));
        trial.cluster.cut(node);
      }
    }
    expectNothingNewFor(trial, trial.between(1500, 12_000), lane, lost, survivor);
    assertThat(trial.status().health()).isEqualTo(StoreStatus.Health.UNAVAILABLE);
    trial.network.healAll();
    lost.stream().filter(trial::isDown).forEach(trial::start);
  }

  /**
   * A round that did have its quorum may be answered late, when other lanes or nodes must fail over
   * first. So this goes by the lane's logs, not by when the answers come.
   */
  private static void expectNothingNewFor(
      Trial trial, Duration outage, int lane, List<Integer> lost, int survivor) {
    Function<Integer, Long> lastRound =
        node -> LogsOnDisk.lastRound(trial.cluster.disks[node], lane);
    List<Integer> replicas = trial.layout.laneReplicas(lane);
    List<Long> lostRounds = lost.stream().map(lastRound).sorted().toList();
    trial.letPass(Trial.ANSWER_TIME);
    List<Long> settledRounds = replicas.stream().map(lastRound).toList();
    trial.letPass(outage);
    // By then a leader has all the batches under way that it may, or has stepped down.
    assertThat(replicas.stream().map(lastRound))
        .as("the logs of a lane without a quorum")
        .isEqualTo(settledRounds);
    // Two of the three logs must have a round, and the lost ones have taken none since.
    assertThat(Rounds.ofVersion(trial.highestVersion()))
        .as("the last round given out without a quorum")
        .isLessThanOrEqualTo(
            Math.clamp(lastRound.apply(survivor), lostRounds.getFirst(), lostRounds.getLast()));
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
