package io.signalbox.store.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.signalbox.contract.Key;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where everything lives in one cluster, for all of that cluster's life. The nodes stand in a ring,
 * and the replicas of a lane or a partition are neighbours on it. Immutable.
 */
public final class Layout {
  /** Divides evenly among 1, 2, 3, 4, 6 or 12 loops. */
  public static final int PARTITIONS_PER_NODE = 12;

  private static final int MAX_COPIES = 3;

  private final long clusterId;
  private final int nodes;
  private final int lanes;
  private final int partitions;
  private final Hasher64 hasher;

  /** The cluster's id seeds every hash, so that nobody outside can choose keys that collide. */
  public Layout(long clusterId, int nodes, int lanes) {
    this.clusterId = clusterId;
    this.nodes = nodes;
    this.lanes = lanes;
    this.partitions = nodes * PARTITIONS_PER_NODE / copies();
    this.hasher = Hashing.komihash5_0(clusterId);
  }

  public long clusterId() {
    return clusterId;
  }

  public int nodes() {
    return nodes;
  }

  public int lanes() {
    return lanes;
  }

  public int partitions() {
    return partitions;
  }

  public int copies() {
    return Math.min(nodes, MAX_COPIES);
  }

  public int majority() {
    return copies() / 2 + 1;
  }

  /** The nodes that hold a lane. The first leads it when all is well. */
  public List<Integer> laneReplicas(int lane) {
    return ring(lane * nodes / lanes);
  }

  public List<Integer> partitionReplicas(int partition) {
    return ring(partition);
  }

  /** The lane that begins at the partition's first node, or else nearest before it. */
  public int laneNear(int partition) {
    return ((partition % nodes + 1) * lanes - 1) / nodes;
  }

  public boolean holdsPartition(int node, int partition) {
    return Math.floorMod(node - partition, nodes) < copies();
  }

  public List<Integer> partitionsOf(int node) {
    return IntStream.range(0, partitions).filter(p -> holdsPartition(node, p)).boxed().toList();
  }

  public long hashOfKey(Key key) {
    return hasher.hashBytesToLong(key.bytes());
  }

  public long hashOfGroup(Key key) {
    return hasher.hashBytesToLong(key.bytes(), 0, key.groupLength());
  }

  public GroupName group(byte[] name) {
    return new GroupName(name, hasher.hashBytesToLong(name));
  }

  public GroupName groupOf(Key key) {
    return group(Arrays.copyOf(key.bytes(), key.groupLength()));
  }

  /** Uses the hash's low half, and leaves the high half to the partition's own index. */
  public int partitionOf(long groupHash) {
    return (int) ((groupHash & 0xffffffffL) * partitions >>> Integer.SIZE);
  }

  private List<Integer> ring(int first) {
    return IntStream.range(0, copies()).mapToObj(i -> (first + i) % nodes).toList();
  }
}
