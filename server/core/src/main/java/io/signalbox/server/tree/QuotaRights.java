package io.signalbox.server.tree;

import io.signalbox.server.auth.Caller;
import io.signalbox.server.auth.Permission;
import io.signalbox.server.quota.QuotaLedger;
import io.signalbox.server.quota.SubtreeCount;
import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.Nodes.Aspect;
import io.signalbox.server.schema.Paths;

/**
 * Says who may set a hard limit. It stops others' writes, and the nodes that hold it are open by
 * default, so their own ACLs are not enough. It takes an administrator of the subtree's top node.
 * Since that may be open though a part below it is not, to tighten a limit also takes some right to
 * change each node that it covers.
 */
final class QuotaRights {
  /** Steps in which a subtree's ACLs are looked at: some 2,000 nodes, or 8 levels. */
  private static final int MAX_STEPS = 17;

  /** What a node that is looked at counts as, so that one multi can look at 8,192. */
  private static final long NODE_EFFORT = Caller.MAX_EFFORT / 8192;

  private QuotaRights() {}

  /** Whether the caller may put this node at a path, as far as quotas go. It may miss. */
  static boolean allow(TreeTransaction txn, String path, Node node, Caller caller) {
    Node before = txn.node(path, Aspect.IDENTITY);
    return QuotaLedger.restrictedBy(path, before, node)
        .map(
            subtree ->
                administers(txn, subtree, caller)
                    && (!QuotaLedger.tightens(subtree, before, node)
                        || hasRightsThroughout(txn, subtree, caller)))
        .orElse(true);
  }

  /** A subtree that is too large to look through is left to whoever administers the whole tree. */
  private static boolean hasRightsThroughout(TreeTransaction txn, String subtree, Caller caller) {
    SubtreeCount closed = new SubtreeCount(subtree, node -> isClosedTo(caller, node));
    for (int steps = 0; steps < MAX_STEPS && !closed.isDone(); steps++) {
      if (!closed.step(txn.view())) {
        // This attempt is thrown away. It goes on, to find what else it will have to read.
        return true;
      }
    }
    return closed.total().nodes() == 0 && (closed.isDone() || administers(txn, "/", caller));
  }

  private static boolean isClosedTo(Caller caller, Node node) {
    caller.addEffort(NODE_EFFORT);
    return !node.allows(Permission.ADMIN, caller)
        && !node.allows(Permission.CREATE, caller)
        && !node.allows(Permission.WRITE, caller);
  }

  /** A subtree that is not there yet belongs to whoever may create it. */
  private static boolean administers(TreeTransaction txn, String subtree, Caller caller) {
    Permission needed = Permission.ADMIN;
    for (String path = subtree; ; path = Paths.parent(path), needed = Permission.CREATE) {
      Node node = txn.node(path, Aspect.IDENTITY);
      if (node.exists()) {
        return node.allows(needed, caller);
      }
    }
  }
}
