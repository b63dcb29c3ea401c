package io.signalbox.store.protocol;

import java.util.List;

/**
 * Says that what some nodes have of some partitions counts no longer. It enters the order log
 * before a forced replica goes on without writes that those nodes may have. So one that comes back
 * drops those partitions when it gets that far, and until then nobody takes anything of them from
 * it. Since format 0.3.
 */
public record Forfeit(List<Integer> nodes, List<Integer> partitions) {
  public boolean covers(int node, int partition) {
    return nodes.contains(node) && partitions.contains(partition);
  }
}
