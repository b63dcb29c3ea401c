package io.signalbox.server.tree;

import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Nodes.Aspect;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Gives the nodes of one transaction of {@link Edit}s the sequential counters of their originals. A
 * node has its counter from its first moment, so no client takes the name of a child that is still
 * to come. That counter includes those children, which therefore do not add to it. No committed
 * counter ever falls (journal/decisions/operations/a-copy-has-its-counter-from-the-start.md).
 */
final class CopiedCounters {
  private final TreeTransaction txn;
  private final Map<String, Long> shifts = new LinkedHashMap<>();

  CopiedCounters(TreeTransaction txn) {
    this.txn = txn;
  }

  /** Has the sequential children of a node that exists begin at this number or later. */
  void raise(String path, long nextName) {
    Node node = txn.node(path, Aspect.IDENTITY);
    // It is absent only if it has been missed.
    long lacking = node.exists() ? nextName - txn.nextNameOf(node) : 0;
    if (lacking <= 0) {
      return;
    } else if (node.isUnusedContainer()) {
      txn.setFirstName(path, node.nextName() + lacking);
    } else if (node.identity().czxid() == txn.zxid()) {
      shift(path, lacking);
    } else {
      // Two raises must not add up, and to depend on the counter would let a producer starve this.
      txn.touchIdentity(path);
      txn.raiseCounter(path, lacking);
    }
  }

  /** Takes back what the child that was just created has added, if the counter had it already. */
  void discountChild(String path, long nextName, long originalsCtime) {
    Node node = txn.node(path, Aspect.IDENTITY);
    long firstName = node.identity().lifespan().firstName();
    // To discount lowers the cversion, which the original's clients have followed.
    if (txn.nextNameOf(node) != nextName + 1
        || node.children().deleted() + firstName <= 0
        || node.identity().ctime() == originalsCtime) {
      return;
    }
    if (firstName != 0) {
      txn.setFirstName(path, 0);
    }
    shift(path, firstName - 1);
  }

  /** Call it after the last edit. */
  void finish() {
    shifts.forEach(txn::recordShift);
  }

  private void shift(String path, long by) {
    txn.shiftCounter(path, by);
    shifts.merge(path, by, Long::sum);
  }
}
