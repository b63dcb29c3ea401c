package io.signalbox.server.tree;

import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.schema.keys.Paths;

/** What one request does to the tree. It holds no state, so it can be run any number of times. */
public interface Operation {
  /** Asks for what {@link #apply} is likely to read, so that it all comes in one batch. */
  void prefetch(Wants wants);

  /** Decides the reply, and makes the changes. An operation that refuses changes nothing. */
  Reply apply(TreeTransaction txn, Caller caller);

  /** Whether only the tree tells how many nodes it changes, so that its request is no measure. */
  default boolean isOpenEnded() {
    return false;
  }

  /** The operation of a read or a write. */
  static Operation of(Request request) {
    Operation plain = plain(request);
    return KeeperNodes.areWrittenBy(request) ? new KeeperNodes.Guarded(plain) : plain;
  }

  private static Operation plain(Request request) {
    return switch (request) {
      case Request.Create create when create.form() == Request.Create.Form.IF_NOT_EXISTS ->
          new CreateIfNotExists(new Create(create, Paths.parent(create.path())));
      case Request.Create create -> new Create(create, Paths.parent(create.path()));
      case Request.Delete delete -> new Delete(delete, Paths.parent(delete.path()));
      case Request.SetData set -> new SetData(set);
      case Request.SetAcl set -> new SetAcl(set);
      case Request.Check check -> new Check(check);
      case Request.CheckNotExists check -> new CheckNotExists(check);
      case Request.CheckStat check -> new CheckStat(check);
      case Request.TryRemove(String path, int version) ->
          new Delete(new Request.Delete(path, version), Paths.parent(path));
      case Request.RemoveRecursive remove -> new RemoveRecursive(remove);
      case Request.Multi multi -> Multi.of(multi);
      case Request.Read read -> ReadOperation.of(read);
      default -> throw new IllegalArgumentException(request + " does not concern the tree");
    };
  }
}
