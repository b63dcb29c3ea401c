package io.signalbox.store.protocol;

import java.util.List;

/**
 * Says that what some nodes have of some partitions counts no longer. It enters the order log
 * before a forced replica goes on without writes that those nodes may have. So one that comes back
 * drops those partitions when it gets that far, and until then nobody takes anything of them from
 * it.
 *
 * <p>A store that has lost a node cannot confirm an upgrade, so this cannot wait for a new format.
 * In the log it has the form of empty bundles of no client, which version 0.2 passes over.
 */
public record Forfeit(List<Integer> nodes, List<Integer> partitions) {
  /** A client's id is never this. */
  private static final long NO_CLIENT = 0;

  static Forfeit of(List<OrderedBundle> bundles) {
    return new Forfeit(
        bundles.stream().map(it -> (int) it.sequence()).distinct().toList(),
        bundles.stream().map(OrderedBundle::firstPosition).distinct().toList());
  }

  List<OrderedBundle> asBundles() {
    return nodes.stream()
        .flatMap(
            node ->
                partitions.stream()
                    .map(
                        it ->
                            new OrderedBundle(
                                NO_CLIENT, node, it, List.of(), List.of(), List.of())))
        .toList();
  }

  public boolean covers(int node, int partition) {
    return nodes.contains(node) && partitions.contains(partition);
  }
}
