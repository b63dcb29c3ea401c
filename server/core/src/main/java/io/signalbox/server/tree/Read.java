package io.signalbox.server.tree;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.auth.Permission;
import io.signalbox.server.quota.QuotaLedger;
import io.signalbox.server.schema.Acls;
import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.Nodes;
import io.signalbox.server.schema.Nodes.Aspect;
import io.signalbox.server.schema.Paths;
import org.apache.zookeeper.proto.ExistsResponse;
import org.apache.zookeeper.proto.GetACLResponse;
import org.apache.zookeeper.proto.GetChildren2Response;
import org.apache.zookeeper.proto.GetChildrenResponse;
import org.apache.zookeeper.proto.GetDataResponse;
import org.apache.zookeeper.proto.SyncResponse;

/** Looks at one node. Every read is fresh already, so a sync has nothing to wait for. */
record Read(Request.Lookup request) implements ReadOperation {
  @Override
  public void want(Tree tree) {
    if (!(request instanceof Request.Sync)) {
      tree.want(path());
    }
    // Once the node has come, it tells whether the rest of the listing is needed.
    if (request instanceof Request.GetChildren
        && Paths.isValid(path())
        && !tree.view().hasNode(path())) {
      tree.view().want(tree.tables().nodes().childNames(path()));
    }
  }

  @Override
  public Reply answer(Tree tree, Caller caller) {
    if (request instanceof Request.Sync) {
      return Reply.of(new SyncResponse(request.path()));
    }
    String path = path();
    if (request instanceof Request.Exists && path.indexOf('\0') >= 0) {
      return Reply.refusal(ErrorCode.BAD_ARGUMENTS);
    }
    Node node = tree.node(path, Aspect.EVERYTHING);
    if (!node.exists()) {
      return Reply.refusal(ErrorCode.NO_NODE);
    }
    if (!node.allows(Permission.READ, caller)
        && !(request instanceof Request.GetAcl && node.allows(Permission.ADMIN, caller))) {
      return Reply.refusal(ErrorCode.NO_AUTH);
    }
    tree.view()
        .expect(
            request instanceof Request.GetData ? Math.max(0, node.content().length()) : 0,
            request instanceof Request.GetChildren ? node.children().count() : 0);
    if (tree.view().isOverweight()) {
      // The look that asked is over, and its result is thrown away.
      return Reply.refusal(ErrorCode.BAD_ARGUMENTS);
    }
    node = QuotaLedger.shown(path, node, tree.view());
    return switch (request) {
      case Request.GetData _ ->
          Reply.withStat(new GetDataResponse(tree.data(path, node), node.stat()));
      case Request.GetChildren get when get.withStat() ->
          Reply.withStat(new GetChildren2Response(tree.childNames(path), node.stat()));
      case Request.GetChildren _ -> Reply.of(new GetChildrenResponse(tree.childNames(path)));
      case Request.GetAcl _ ->
          Reply.withStat(
              new GetACLResponse(
                  Acls.shownTo(caller.credentials(), node.identity().acl()), node.stat()));
      case Request.Exists _, Request.Sync _ -> Reply.withStat(new ExistsResponse(node.stat()));
    };
  }

  @Override
  public boolean hasCommonAnswer(Tree tree, Caller caller) {
    return switch (request) {
      case Request.Exists _, Request.GetData _, Request.GetChildren _ -> {
        Node node = tree.node(path(), Aspect.IDENTITY);
        yield !node.exists() || node.allows(Permission.READ, caller);
      }
      default -> false;
    };
  }

  @Override
  public boolean readsBigData(Tree tree) {
    Node node = request instanceof Request.GetData ? tree.node(path(), Aspect.IDENTITY) : Node.NONE;
    return node.exists() && Nodes.isBig(node.content().length());
  }

  /** To ZooKeeper's reads, the empty path is another name for the root. */
  private String path() {
    return request.path().isEmpty() ? Paths.ROOT : request.path();
  }
}
