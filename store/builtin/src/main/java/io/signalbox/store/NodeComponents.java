package io.signalbox.store;

import io.signalbox.store.order.OrderNode;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.replica.DataNode;
import java.util.Set;

/**
 * The working parts of a node, which exist once it knows its store. This is immutable, and each
 * part takes calls from any loop.
 */
record NodeComponents(long clusterId, int self, KeyHasher hasher, OrderNode order, DataNode data) {
  /** An operator has told the node to stop waiting for these members. */
  void force(Set<Integer> lost) {
    order.forceRejoin(lost);
    data.force(lost);
  }
}
