package io.signalbox.server.tree;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.auth.Permission;
import io.signalbox.server.schema.Acls;
import io.signalbox.server.schema.Lifespan;
import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.Nodes.Aspect;
import io.signalbox.server.schema.Paths;
import java.util.Optional;
import org.apache.zookeeper.proto.Create2Response;
import org.apache.zookeeper.proto.CreateResponse;

/** Creates a node. Like every operation, it makes its checks in ZooKeeper's order. */
record Create(Request.Create request) implements Operation {

  private static final int LAST_MODE = 6;

  @Override
  public void prefetch(Wants wants) {
    String parent = Paths.parent(request.path());
    wants.room(request.path(), request.data());
    if (request.isSequential()) {
      wants.numbered(parent, request.path());
    } else {
      wants.change(parent, EventType.CHILDREN_CHANGED);
      wants.change(request.path(), EventType.CREATED);
    }
  }

  @Override
  public Reply apply(TreeTransaction txn, Caller caller) {
    Optional<Lifespan> lifespan = lifespan();
    if (lifespan.isEmpty() || !Paths.hasParent(request.path())) {
      return Reply.refusal(ErrorCode.BAD_ARGUMENTS);
    }
    Optional<byte[]> acl = Acls.encode(request.acl(), caller.credentials());
    if (acl.isEmpty()) {
      return Reply.refusal(ErrorCode.INVALID_ACL);
    }
    String parentPath = Paths.parent(request.path());
    Node parent = txn.node(parentPath, Aspect.IDENTITY);
    if (!parent.exists()) {
      return Reply.refusal(ErrorCode.NO_NODE);
    }
    if (!parent.allows(Permission.CREATE, caller)) {
      return Reply.refusal(ErrorCode.NO_AUTH);
    }
    String path = request.path();
    if (request.isSequential()) {
      path = txn.nextNumbered(parentPath, request.path());
      if (path.length() > request.path().length() + Paths.SUFFIX_DIGITS) {
        return Reply.refusal(ErrorCode.BAD_ARGUMENTS);
      }
    }

    if (!Paths.isValid(path)) {
      return Reply.refusal(ErrorCode.BAD_ARGUMENTS);
    }
    if (txn.node(path, Aspect.IDENTITY).exists()) {
      return Reply.refusal(ErrorCode.NODE_EXISTS);
    }
    if (parent.identity().owner() != 0) {
      return Reply.refusal(ErrorCode.NO_CHILDREN_FOR_EPHEMERALS);
    }
    long owner = request.isEphemeral() ? caller.session() : 0;
    Node node =
        new Node(
            new Node.Identity(txn.zxid(), txn.nowMillis(), owner, lifespan.get(), 0, acl.get()),
            Node.Content.of(txn.zxid(), txn.nowMillis(), 0, request.data()),
            Node.Children.NEVER_ANY,
            null);
    ErrorCode room = txn.checkRoomFor(path, node);
    if (room != ErrorCode.OK) {
      return Reply.refusal(room);
    }
    if (!QuotaRights.allow(txn, path, node, caller)) {
      return Reply.refusal(ErrorCode.NO_AUTH);
    }
    txn.putChild(path, node);
    if (!request.isSequential()) {
      txn.noteNamed(path);
    }
    return request.withStat()
        ? Reply.withStat(new Create2Response(path, node.stat()))
        : Reply.of(new CreateResponse(path));
  }

  /** The result is empty if the flags are unknown, or disagree about a time to live. */
  private Optional<Lifespan> lifespan() {
    if (request.flags() < 0
        || request.flags() > LAST_MODE
        || request.hasTtlFlag() != (request.form() == Request.Create.Form.TTL)) {
      return Optional.empty();
    }
    return switch (request.form()) {
      case PLAIN, WITH_STAT -> Optional.of(Lifespan.UNLIMITED);
      case CONTAINER -> Optional.of(Lifespan.CONTAINER);
      case TTL -> Lifespan.ofTtl(request.ttlMillis());
    };
  }
}
