package io.signalbox.server.tree;

import io.signalbox.server.auth.Caller;
import io.signalbox.server.auth.Permission;
import io.signalbox.server.quota.QuotaLedger;
import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.Nodes.Aspect;
import io.signalbox.server.schema.Paths;

/**
 * Says who may set a hard limit. It stops others' writes, and the nodes that hold it are open by
 * default, so their own ACLs are not enough. It takes an administrator of the subtree.
 */
final class QuotaRights {
  private QuotaRights() {}

  /** Whether the caller may put this node at a path, as far as quotas go. */
  static boolean allow(TreeTransaction txn, String path, Node node, Caller caller) {
    return QuotaLedger.restrictedBy(path, txn.node(path, Aspect.IDENTITY), node)
        .map(subtree -> administers(txn, subtree, caller))
        .orElse(true);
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
