package io.signalbox.server.tree;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.schema.DescendantCount;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Node;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.proto.GetAllChildrenNumberResponse;

/**
 * Counts all the nodes below one, at one version, and reads only their names. No count is kept,
 * since every create and delete would have to add to those of all its ancestors.
 */
record CountDescendants(Request.CountDescendants request) implements ReadOperation {
  @Override
  public void want(Tree tree) {
    tree.want(path());
  }

  @Override
  public Reply answer(Tree tree, Caller caller) {
    Node top = tree.visible(path());
    ErrorCode error = Read.checkReadable(top, caller);
    if (error != ErrorCode.OK) {
      return Reply.refusal(error);
    }
    if (top.children().count() > DescendantCount.MAX_NODES) {
      return Reply.refusal(ErrorCode.BAD_ARGUMENTS);
    }
    List<String> tops = new ArrayList<>(List.of(path()));
    long count = 0;
    boolean hasCountedAll = false;
    // No row lists a node that is built in, so each is a top of its own.
    for (int i = 0; i < tops.size(); i++) {
      String path = tops.get(i);
      tree.builtInChildren(path).forEach(name -> tops.add(Paths.child(path, name)));
      count += i == 0 ? 0 : 1;
      if (!hasCountedAll) {
        DescendantCount below = tree.view().countBelow(path);
        if (below.isTooLarge()) {
          return Reply.refusal(ErrorCode.BAD_ARGUMENTS);
        }
        count += below.count();
        hasCountedAll = below.passesBuiltInNodes();
      }
    }
    return Reply.of(new GetAllChildrenNumberResponse((int) count));
  }

  private String path() {
    return Read.pathOf(request);
  }
}
