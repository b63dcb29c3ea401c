package io.signalbox.server.tree;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.auth.Permission;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Node;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.proto.GetChildrenResponse;

/**
 * Keeper's listing of a subtree's paths, breadth first, up to the client's limit. A node that may
 * not be read is left out with all below it. The reply cannot say that it is cut short, so the
 * server's own limits refuse it instead.
 */
record ListRecursive(Request.ListRecursive request) implements ReadOperation {
  static final int MAX_NODES = 100_000;

  /** So that few nodes which may be read do not take a trip each. */
  private static final int MIN_NAMES = 256;

  @Override
  public void want(Tree tree) {
    tree.want(Read.pathOf(request));
  }

  @Override
  public Reply answer(Tree tree, Caller caller) {
    ErrorCode error = Read.checkReadable(tree.visible(Read.pathOf(request)), caller);
    if (error != ErrorCode.OK) {
      return Reply.refusal(error);
    }
    Walk walk = new Walk(tree, caller);
    long misses = tree.view().misses();
    List<String> level = List.of(Read.pathOf(request));
    for (int depth = 0; !level.isEmpty() && walk.room() > 0; depth++) {
      int first = walk.paths.size();
      level.forEach(walk::addChildren);
      if (tree.view().misses() != misses
          || walk.isTooLarge()
          || depth == RemoveRecursive.MAX_LEVELS) {
        return Reply.refusal(ErrorCode.BAD_ARGUMENTS);
      }
      level = List.copyOf(walk.paths.subList(first, walk.paths.size()));
    }
    return Reply.of(new GetChildrenResponse(walk.paths));
  }

  private final class Walk {
    private final Tree tree;
    private final Caller caller;
    private final long maxEffort;
    private final List<String> paths = new ArrayList<>();

    /** The nodes that have been missed. They are taken to be listed, so no more are asked for. */
    private long awaited;

    /** The nodes that may not be read. So many more are asked for, which doubles them a trip. */
    private long closed;

    private long examined;
    private long chars;

    Walk(Tree tree, Caller caller) {
      this.tree = tree;
      this.caller = caller;
      this.maxEffort = caller.effort() + Caller.MAX_EFFORT;
    }

    long room() {
      return request.limit() - paths.size() - Math.max(0, awaited - closed);
    }

    boolean isTooLarge() {
      return examined > MAX_NODES
          || chars > MultiRead.MAX_REPLY_BYTES
          || caller.effort() > maxEffort
          || tree.view().isOverweight();
    }

    void addChildren(String parent) {
      String after = "";
      long all = tree.visible(parent).children().count();
      for (long left = all; left > 0 && room() > 0; ) {
        // It must not depend on what has been missed, or the next look would ask for other rows.
        int count =
            (int) Math.min(left, Math.max(Math.max(MIN_NAMES, all - left), request.limit()));
        long likely = Math.min(count, room());
        examined += likely;
        tree.view().expect(ReadView.weightOfNodes(likely));
        if (isTooLarge()) {
          return;
        }
        List<String> names = tree.childrenAfter(parent, after, count);
        if (names.isEmpty()) {
          awaited += left;
          return;
        }
        for (int i = 0; i < names.size() && room() > 0; i++) {
          examined += i < likely ? 0 : 1;
          add(Paths.child(parent, names.get(i)));
        }
        after = names.getLast();
        left -= count;
      }
    }

    private void add(String path) {
      Node node = tree.visible(path);
      if (!node.exists()) {
        awaited++;
      } else if (caller.effort() <= maxEffort && node.allows(Permission.READ, caller)) {
        paths.add(path);
        chars += path.length();
      } else {
        closed++;
      }
    }
  }
}
