package io.signalbox.server.tree;

import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Nodes.Aspect;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Gives the nodes of one transaction of {@link Edit}s the sequential counters of their originals,
 * so that no client takes the name of a child that is still to come. It does so last, when the
 * transaction's own children have counted. It only ever raises, since a cversion must not fall
 * (journal/decisions/operations/a-copy-has-its-counter-from-the-start.md).
 */
final class CopiedCounters {
  private final TreeTransaction txn;
  private final Map<String, Long> nextNames = new LinkedHashMap<>();

  CopiedCounters(TreeTransaction txn) {
    this.txn = txn;
  }

  /** Has the sequential children of a node that exists begin at this number or later. */
  void raise(String path, long nextName) {
    if (nextName > 0) {
      nextNames.merge(path, nextName, Math::max);
    }
  }

  /** Call it after the last edit. */
  void finish() {
    nextNames.forEach(this::apply);
  }

  private void apply(String path, long nextName) {
    Node node = txn.node(path, Aspect.IDENTITY);
    // It is absent only if it has been missed.
    long lacking = node.exists() ? nextName - txn.nextNameOf(node) : 0;
    if (lacking <= 0) {
      return;
    } else if (node.isUnusedContainer()) {
      txn.setFirstName(path, node.nextName() + lacking);
    } else if (node.identity().czxid() == txn.zxid()) {
      txn.raiseNewCounter(path, lacking);
    } else {
      // Two raises must not add up, and to depend on the counter would let a producer starve this.
      txn.touchIdentity(path);
      txn.raiseCounter(path, lacking);
    }
  }
}
