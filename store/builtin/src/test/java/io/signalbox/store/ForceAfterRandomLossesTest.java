package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Page;
import io.signalbox.contract.ReadResult;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.runtime.DiskException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whatever the disks have lost, a forced store soon serves again, or says that a partition is gone.
 * And whatever disk a node is then given, each key is there for all replicas or for none. To try
 * other seeds: {@code -Dseeds=100-200}.
 */
class ForceAfterRandomLossesTest {
  /** One may be needed to agree on the store's identity, and another for the lost writes. */
  private static final int MAX_FORCES = 2;

  /** A force gives up only on nodes that have been silent for ten. */
  private static final int MILLIS_PER_FORCE = 12_000;

  private final Map<Integer, SimulatedDisk> images = new HashMap<>();
  private final List<Integer> dead = new ArrayList<>();
  private Story story;
  private SimulatedCluster cluster;
  private RandomGenerator random;
  private int nodes;
  private int clients = 1;

  static LongStream seeds() {
    String[] range = System.getProperty("seeds", "0-11").split("-");
    return LongStream.rangeClosed(
        Long.parseLong(range[0]), Long.parseLong(range[range.length - 1]));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theStoreComesBackAndItsReplicasAgree(long seed) {
    nodes = seed % 2 == 0 ? 3 : 5;
    story =
        new Story(
            seed, Shape.of(nodes), seed % 4 < 2 ? Story.NO_CHECKPOINTS : SimulatedCluster.TINY);
    cluster = story.cluster;
    random = cluster.simulation.random();
    for (int node = 0; node < nodes; node++) {
      story.write(random.nextInt(60));
      story.letPass(random.nextInt(500));
      images.put(node, cluster.disks[node].copy());
    }
    story.write(random.nextInt(60));
    cluster.crash();
    story.endClient();
    IntStream.range(0, nodes).forEach(this::harm);

    if (!forceUntilItServes()) {
      return;
    }
    story.write(10);
    List<Boolean> before = answersWithout(List.of());
    dead.forEach(this::start);
    dead.clear();
    assertThat(forceUntilItServes()).isTrue();
    int node = random.nextInt(nodes);
    cluster.losePower(node);
    cluster.disks[node] = images.get(node);
    start(node);
    assertThat(forceUntilItServes()).isTrue();

    for (int first = 0; first < nodes; first++) {
      assertThat(answersWithout(List.of(first, (first + 1) % nodes))).isEqualTo(before);
    }
  }

  private void harm(int node) {
    SimulatedDisk disk = cluster.disks[node];
    int harm = random.nextInt(8);
    if (harm == 0 && dead.isEmpty()) {
      dead.add(node);
      return;
    } else if (harm == 1) {
      cluster.wipe(node);
    } else if (harm == 2) {
      cluster.disks[node] = images.get(node).copy();
    } else if (harm < 7) {
      disk.list().stream().filter(name -> name.startsWith("sections")).forEach(disk::delete);
    }
    start(node);
  }

  /** A node that asks to be wiped is. */
  private void start(int node) {
    cluster.start(node);
    cluster
        .process(node)
        .onThrow(
            thrown -> {
              if (!(thrown instanceof DiskException && thrown.getMessage().contains("wipe it"))) {
                throw thrown;
              }
              cluster.losePower(node);
              cluster.wipe(node);
              start(node);
            });
  }

  private boolean forceUntilItServes() {
    for (int forces = 0; forces <= MAX_FORCES; forces++) {
      if (forces > 0) {
        story.forceRejoin();
      }
      story.letPass(MILLIS_PER_FORCE);
      StoreStatus status = story.status();
      if (status.health() != StoreStatus.Health.UNAVAILABLE
          && IntStream.range(0, nodes)
              .allMatch(it -> dead.contains(it) || status.hasCaughtUp(it))) {
        connect();
        return true;
      }
    }
    assertThat(story.status().render()).contains("force-rejoin cannot make one");
    return false;
  }

  private void connect() {
    story.client = cluster.connect();
    clients++;
  }

  /** Whether each key is there, for a client that does not reach these nodes. */
  private List<Boolean> answersWithout(List<Integer> unreached) {
    connect();
    long version = story.tryFreshVersion().orElseThrow();
    unreached.forEach(it -> cluster.network.cut("client-" + clients, SimulatedCluster.host(it)));
    return ((ReadResult.Found) story.readAll(version))
        .pages().stream().map(Page::value).map(value -> value != null).toList();
  }
}
