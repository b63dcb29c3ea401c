package io.signalbox.layer.tree;

import io.signalbox.layer.data.Node;
import io.signalbox.layer.data.Nodes.Aspect;
import io.signalbox.wire.Reply;
import io.signalbox.wire.Request;

/** Deletes a node for a session that has ended, unless the name has since passed to another. */
public record DeleteEphemeral(String path) implements Operation {
  @Override
  public void prefetch(Draft draft) {
    delete().prefetch(draft);
  }

  @Override
  public Reply apply(Draft draft, long session) {
    Node node = draft.node(path, Aspect.IDENTITY);
    boolean owned = node.exists() && node.identity().owner() == session;
    return owned ? delete().apply(draft, session) : Reply.EMPTY;
  }

  private Delete delete() {
    return new Delete(new Request.Delete(path, Request.ANY_VERSION));
  }
}
