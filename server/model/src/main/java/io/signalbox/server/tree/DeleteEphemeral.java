package io.signalbox.server.tree;

import io.signalbox.protocol.Request;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Holds;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Nodes.Aspect;

/**
 * Deletes a node for a session that has ended, whatever the ACLs, unless the name has since passed
 * to another.
 */
public record DeleteEphemeral(String path) {
  public void prefetch(Wants wants) {
    String parent = Paths.parent(path);
    new Delete(new Request.Delete(path, Request.ANY_VERSION), parent).prefetch(wants);
    var _ = earliestHold(parent, wants.view());
  }

  /**
   * When the first request that holds a parent is due. Where reads are dear, one finds for all
   * parents that there is none.
   */
  public static long earliestHold(String parent, ReadView view) {
    Holds holds = view.tables().holds();
    var own = holds.earliest(Holds.Side.REQUEST, parent);
    return view.hasDearReads() && !view.has(own) && !view.get(holds.any(Holds.Side.REQUEST))
        ? Holds.NEVER
        : view.get(own);
  }

  /** Tells whether it deleted the node. */
  public boolean apply(TreeTransaction txn, long session) {
    Node node = txn.node(path, Aspect.EXISTENCE);
    boolean owned = node.exists() && node.identity().owner() == session;
    if (owned) {
      // Where the first look has only shown that there are holds, this asks whose they are.
      var _ = earliestHold(Paths.parent(path), txn.view());
      txn.putChild(Paths.parent(path), path, Node.NONE);
    }
    return owned;
  }
}
