package io.signalbox.store.faults;

import static io.signalbox.store.SimulatedCluster.host;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Link;
import io.signalbox.store.StoreStatus;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.order.LogsOnDisk;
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

  /**
   * Each client cannot reach one node, so that node is ordered sections which it was never sent. It
   * is how a client that dies between two sends looks.
   */
  static void cutClientsFromReplicas(Trial trial) {
    for (int client = 1; client <= Trial.CLIENTS; client++) {
      String node = host(trial.anyOf(othersThan(trial, trial.leader())));
      trial.note("client-%d cannot reach %s", client, node);
      trial.network.cutOneWay("client-" + client, node);
    }
    trial.expectCommitsFor(trial.between(500, 9000), MAX_GAP);
    trial.awaitRecovery();
    trial.network.healAll();
  }

  /** A majority of the voters are killed, or cut off each by itself. */
  static void loseQuorum(Trial trial) {
    List<Integer> voters = trial.layout().voters();
    List<Integer> lost = loseMajority(trial, voters);
    expectNothingNewFor(trial, trial.between(1500, 12_000), voters);
    assertThat(trial.status().health()).isEqualTo(StoreStatus.Health.UNAVAILABLE);
    trial.network.healAll();
    lost.stream().filter(trial::isDown).forEach(trial::start);
  }

  /** The same for one partition's replicas. The order log may go on, but nothing of theirs can. */
  static void loseReplicaSet(Trial trial) {
    Layout layout = trial.layout();
    List<Integer> lost =
        loseMajority(trial, layout.replicas(trial.random.nextInt(layout.partitions())));
    trial.letPass(trial.between(3500, 12_000));
    assertThat(trial.status().health()).isEqualTo(StoreStatus.Health.UNAVAILABLE);
    trial.network.healAll();
    lost.stream().filter(trial::isDown).forEach(trial::start);
  }

  private static List<Integer> loseMajority(Trial trial, List<Integer> nodes) {
    List<Integer> lost = new ArrayList<>(nodes);
    while (lost.size() > Layout.majority(nodes)) {
      lost.remove(/* index */ trial.random.nextInt(lost.size()));
    }
    for (int node : lost) {
      if (trial.random.nextBoolean()) {
        trial.kill(node);
      } else {
        trial.note("cut %s", host(node));
        trial.cluster.cut(node);
      }
    }
    return lost;
  }

  /**
   * A round that did have its quorum may be answered late, when other nodes must fail over first.
   * So this goes by the voters' logs, not by when the answers come.
   */
  private static void expectNothingNewFor(Trial trial, Duration outage, List<Integer> voters) {
    Function<Integer, Long> lastRound = node -> LogsOnDisk.lastRound(trial.cluster.disks[node]);
    trial.letPass(Trial.ANSWER_TIME);
    List<Long> settledRounds = voters.stream().map(lastRound).toList();
    trial.letPass(outage);
    // By then a leader has all the entries under way that it may, or has stepped down.
    assertThat(voters.stream().map(lastRound))
        .as("the logs of voters without a quorum")
        .isEqualTo(settledRounds);
    // Most logs must have a round, and the lost ones have been sent none since.
    assertThat(Rounds.ofVersion(trial.highestVersion()))
        .as("the last round given out without a quorum")
        .isLessThanOrEqualTo(Layout.reachedByMajority(voters, lastRound::apply));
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
