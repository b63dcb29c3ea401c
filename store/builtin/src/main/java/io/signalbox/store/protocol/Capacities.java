package io.signalbox.store.protocol;

import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Placement;
import io.signalbox.store.layout.Planner;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * How large the partitions are, and how much each node can hold, as far as they have said. It tells
 * whether a plan fits before anything moves. Immutable.
 */
public record Capacities(Map<Integer, Message.Capacity> byNode) {
  public static final Capacities UNKNOWN = new Capacities(Map.of());

  /**
   * A store that is full must still be able to replace a node, and no two shares are quite even.
   */
  private static final double UNEVENNESS = 1.05;

  private static final double MOST_FILL = 1.25;

  /** A stage of a move leaves the rest of each node's room to the writes that come meanwhile. */
  private static final double MOST_FILL_IN_A_STAGE = 0.95;

  /** Sizes are told only now and then, and writes go on meanwhile. */
  private static final double MOST_FILL_BY_HEARSAY = 0.85;

  /** Those of these nodes alone. */
  public static Capacities of(Collection<Message.Capacity> heard, Collection<Integer> nodes) {
    Map<Integer, Message.Capacity> byNode = new TreeMap<>();
    heard.stream().filter(it -> nodes.contains(it.node())).forEach(it -> byNode.put(it.node(), it));
    return new Capacities(byNode);
  }

  /** Zero if no node has said. */
  public long sizeOf(int partition) {
    return byNode.values().stream()
        .map(Message.Capacity::partitionBytes)
        .mapToLong(sizes -> partition < sizes.size() ? sizes.get(partition) : 0)
        .max()
        .orElse(0);
  }

  /**
   * Whether a node would be well under its mark, or else under so many bytes, were its partitions
   * as these others have them.
   */
  boolean wouldHaveRoom(Layout layout, int node, long roomBytes, IntPredicate isWitness) {
    return byNode.get(node) instanceof Message.Capacity own
        && shareByWitnesses(layout, node, isWitness)
            < MOST_FILL_BY_HEARSAY * Math.max(roomBytes, own.dataBytes());
  }

  /** How much more a node that has told its capacity holds than it would then. */
  long bytesAboveOthers(Layout layout, int node, IntPredicate isWitness) {
    return share(node, layout::holders, of(byNode.values(), List.of(node)).sizesIn(layout))
        - shareByWitnesses(layout, node, isWitness);
  }

  private long shareByWitnesses(Layout layout, int node, IntPredicate isWitness) {
    long[] sizes = sizesIn(layout);
    Capacities witnesses =
        of(byNode.values(), byNode.keySet().stream().filter(isWitness::test).toList());
    for (int partition = 0; partition < sizes.length; partition++) {
      if (layout.replicas(partition).stream().anyMatch(witnesses.byNode::containsKey)) {
        sizes[partition] = witnesses.sizeOf(partition);
      }
    }
    return share(node, layout::holders, sizes);
  }

  /** Why the node may not be removed, in the operator's words. Empty if it may. */
  public Optional<String> objectionToRemoving(Layout layout, int node) {
    Layout without =
        layout.withMembers(
            layout.members().stream().map(it -> it.id() == node ? it.asLeaving() : it).toList());
    return Planner.objectionToRemoving(layout, node)
        .or(() -> objectionTo(layout, Planner.replicas(without, _ -> false)));
  }

  /**
   * Why the partitions may not move to these replicas. No node may be filled past its mark, unless
   * another is as full already.
   */
  public Optional<String> objectionTo(Layout layout, List<List<Integer>> plan) {
    long[] sizes = sizesIn(layout);
    double fullest =
        byNode.values().stream()
            .filter(it -> it.dataBytes() > 0)
            .mapToDouble(it -> (double) share(it.node(), layout::replicas, sizes) / it.dataBytes())
            .max()
            .orElse(0);
    double mostFill = Math.clamp(UNEVENNESS * fullest, 1, MOST_FILL);
    for (int node : layout.ids()) {
      long planned = share(node, plan::get, sizes);
      if (byNode.get(node) instanceof Message.Capacity it
          && planned > mostFill * it.dataBytes()
          && planned > share(node, layout::replicas, sizes)) {
        return Optional.of(
            ("node %d would have to hold %d MB, and has room for %d MB: add a node, delete data,"
                    + " or give it more memory or disk")
                .formatted(node + 1, Math.ceilDiv(planned, 1 << 20), it.dataBytes() >> 20));
      }
    }
    return Optional.empty();
  }

  /**
   * The moves that have begun, and as many more of the plan's as leave no node full. A node has its
   * old partitions and its new ones together until a move ends.
   */
  public List<List<Integer>> nextStage(
      Layout layout, List<List<Integer>> begun, List<List<Integer>> plan) {
    long[] sizes = sizesIn(layout);
    Map<Integer, Long> room = new HashMap<>();
    byNode.forEach(
        (node, it) -> {
          long most =
              Math.max(
                  (long) (MOST_FILL_IN_A_STAGE * it.dataBytes()), share(node, plan::get, sizes));
          room.put(node, most - share(node, layout::holders, sizes));
        });
    List<List<Integer>> stage = new ArrayList<>(begun);
    boolean isStill = layout.placements().stream().noneMatch(Placement::isMoving);
    for (int partition = 0; partition < plan.size(); partition++) {
      long size = sizes[partition];
      List<Integer> takers = new ArrayList<>(plan.get(partition));
      takers.removeAll(layout.holders(partition));
      if (!begun.get(partition).equals(plan.get(partition))
          && (isStill || takers.stream().allMatch(node -> room.getOrDefault(node, size) >= size))) {
        isStill = false;
        stage.set(partition, plan.get(partition));
        takers.forEach(node -> room.computeIfPresent(node, (_, bytes) -> bytes - size));
      }
    }
    return stage;
  }

  private long[] sizesIn(Layout layout) {
    return IntStream.range(0, layout.partitions()).mapToLong(this::sizeOf).toArray();
  }

  /** Every node that holds anything also holds the last partition, that of the broadcast groups. */
  private static long share(int node, IntFunction<List<Integer>> replicas, long[] sizes) {
    int[] held =
        IntStream.range(0, sizes.length - 1)
            .filter(it -> replicas.apply(it).contains(node))
            .toArray();
    return held.length == 0
        ? 0
        : IntStream.of(held).mapToLong(it -> sizes[it]).sum() + sizes[sizes.length - 1];
  }
}
