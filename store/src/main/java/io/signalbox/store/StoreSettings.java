package io.signalbox.store;

import io.signalbox.runtime.Address;
import io.signalbox.store.protocol.Layout;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.StoreTuning;
import java.util.List;

/**
 * How a store is set up. The name, the number of nodes and the number of lanes are fixed when a
 * cluster first starts, and must be the same on all its nodes. Addresses and loops may change.
 *
 * @param nodes one, or three and more
 * @param frontLoops how many loops of a node talk to clients
 * @param shardLoops how many loops of a node hold data
 */
public record StoreSettings(
    String cluster,
    List<Address> nodes,
    int lanes,
    int frontLoops,
    int shardLoops,
    StoreTuning tuning) {

  /** Every node talks to every other, many times a second. */
  private static final int MAX_NODES = 96;

  public StoreSettings {
    nodes = List.copyOf(nodes);
    if (nodes.isEmpty() || nodes.size() == 2 || nodes.size() > MAX_NODES) {
      throw new IllegalArgumentException(
          "a store has one node, or from 3 to %d, not %d".formatted(MAX_NODES, nodes.size()));
    }
    requireUpTo(Rounds.MAX_LANES, lanes, "lanes");
    requireUpTo(Layout.PARTITIONS_PER_NODE, shardLoops, "shard loops");
    requireUpTo(64, frontLoops, "front loops");
  }

  /** Every node leads a lane, or else every second or third, so that all carry a like load. */
  public static StoreSettings of(String cluster, List<Address> nodes) {
    int nodesPerLane = Math.max(1, Math.ceilDiv(nodes.size(), Rounds.MAX_LANES));
    int lanes = Math.ceilDiv(nodes.size(), nodesPerLane);
    return new StoreSettings(cluster, nodes, lanes, 2, 4, StoreTuning.DEFAULT);
  }

  public StoreSettings withLanes(int newLanes) {
    return new StoreSettings(cluster, nodes, newLanes, frontLoops, shardLoops, tuning);
  }

  public StoreSettings withLoops(int newFrontLoops, int newShardLoops) {
    return new StoreSettings(cluster, nodes, lanes, newFrontLoops, newShardLoops, tuning);
  }

  public StoreSettings withTuning(StoreTuning newTuning) {
    return new StoreSettings(cluster, nodes, lanes, frontLoops, shardLoops, newTuning);
  }

  /** What decides where data lies and how transactions are judged. */
  String shape() {
    return "%d nodes, %d lanes and %d conflict buckets"
        .formatted(nodes.size(), lanes, tuning.conflictBuckets());
  }

  private static void requireUpTo(int max, int count, String what) {
    if (count < 1 || count > max) {
      throw new IllegalArgumentException(
          "a store has from 1 to %d %s, not %d".formatted(max, what, count));
    }
  }
}
