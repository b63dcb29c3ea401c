package io.signalbox.server.tree;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.auth.Permission;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Nodes.Aspect;

/**
 * Replaces a node's data. Unless it names a version it does not depend on the old data, so sets of
 * a hot node never conflict, and the version in its reply is a lower bound until the commit says
 * how often others set it meanwhile. Only while the version nears -1, which it must skip, does
 * every set depend on the one before. So does the first after a loss, which skips versions.
 */
record SetData(Request.SetData request) implements Operation {
  @Override
  public void prefetch(Wants wants) {
    wants.room(request.path());
    wants.change(request.path(), EventType.DATA_CHANGED);
  }

  @Override
  public Reply apply(TreeTransaction txn, Caller caller) {
    String path = request.path();
    Reply checked = Check.examine(txn, path, request.version(), Permission.WRITE, caller);
    if (!checked.isOk()) {
      return checked;
    }
    // The Stat shows the children too, and must not be older than an event already sent.
    Node node = txn.node(path, Aspect.CHILDREN);
    if (node.content().isAboutToWrap() || txn.versionSkips().isDue(node)) {
      txn.node(path, Aspect.CONTENT);
    }
    int version = txn.versionSkips().nextVersion(node);
    Node changed = node.with(Node.Content.of(txn.zxid(), txn.nowMillis(), version, request.data()));
    ErrorCode room = txn.checkRoomFor(path, node, changed);
    if (room == ErrorCode.QUOTA_EXCEEDED) {
      // The growth was counted from the old length.
      txn.node(path, Aspect.CONTENT);
    }
    if (room != ErrorCode.OK) {
      return Reply.refusal(room);
    }
    if (!QuotaRights.allow(txn, path, changed, caller)) {
      return Reply.refusal(ErrorCode.NO_AUTH);
    }
    txn.putData(path, changed);
    return statOf(changed, txn);
  }

  static Reply statOf(Node node, Tree tree) {
    byte[] body = new byte[Reply.STAT_BYTES];
    tree.versionSkips().shown(node).putStat(body, 0);
    return Reply.withStat(body);
  }
}
