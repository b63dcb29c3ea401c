package io.signalbox.server.tree;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.auth.Permission;
import io.signalbox.server.schema.keys.Hashes;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.NodeCounts;
import io.signalbox.server.schema.nodes.Nodes.Aspect;
import java.util.ArrayList;
import java.util.List;

/**
 * Deletes a subtree under one zxid, children first, or nothing. It reads a level at a time, and the
 * counts in one level's Stats refuse the next before that is read. It does not depend on data, so
 * only creates, deletes and new ACLs within the subtree abort it. Only a delete there aborts its
 * refusal of too many nodes.
 */
record RemoveRecursive(Request.RemoveRecursive request) implements Operation {
  /** About as many as fit into a transaction if their paths are of the usual length. */
  static final int MAX_NODES = 10_000;

  /** Each takes two trips, and all must be read while one version lasts. */
  static final int MAX_LEVELS = 128;

  @Override
  public void prefetch(Wants wants) {
    want(request.path(), wants);
    wants.change(Paths.parent(request.path()), EventType.CHILDREN_CHANGED);
  }

  private static void want(String path, Wants wants) {
    wants.limits(path);
    wants.change(path, EventType.DELETED);
  }

  @Override
  public Reply apply(TreeTransaction txn, Caller caller) {
    long misses = txn.view().misses();
    ErrorCode error = Delete.checkRight(txn, request.path(), Paths.parent(request.path()), caller);
    if (error != ErrorCode.OK) {
      return Reply.refusal(error);
    }
    SubtreeAttempts subtrees = txn.wants().subtrees();
    if (subtrees.isGivenUp(request.path())) {
      return Reply.refusal(ErrorCode.NOT_EMPTY);
    }
    List<String> doomed = new ArrayList<>(List.of(request.path()));
    Walk walk = new Walk(txn, caller, misses, doomed);
    long bytesBefore = txn.view().weightBytes();
    error = walk.findAll(Math.min(request.limit(), MAX_NODES));
    long weightBytes = txn.view().weightBytes() - bytesBefore;
    subtrees.note(
        request.path(),
        new SubtreeAttempts.Seen(walk.digest, doomed.size(), walk.levels, weightBytes));
    if (error != ErrorCode.OK) {
      return Reply.refusal(error);
    }
    for (String path : doomed.reversed()) {
      txn.node(path, Aspect.IDENTITY);
      txn.node(path, Aspect.CHILDREN);
      txn.putChild(Paths.parent(path), path, Node.NONE);
    }
    return Reply.EMPTY;
  }

  @Override
  public boolean isOpenEnded() {
    return true;
  }

  /** Adds the descendants of a list's one path to it, a level at a time. */
  private static final class Walk {
    private final TreeTransaction txn;
    private final Caller caller;
    private final long misses;
    private final List<String> found;
    private final List<String> parents = new ArrayList<>();
    private long digest;
    private int levels;

    Walk(TreeTransaction txn, Caller caller, long misses, List<String> found) {
      this.txn = txn;
      this.caller = caller;
      this.misses = misses;
      this.found = found;
    }

    ErrorCode findAll(long limit) {
      long maxEffort = caller.effort() + Caller.MAX_EFFORT;
      for (int depth = 0, next = 0; next < found.size(); depth++) {
        levels = depth + 1;
        long count = found.size();
        int listed = parents.size();
        for (; next < found.size(); next++) {
          String path = found.get(next);
          Node node = txn.peek(path);
          if (!node.exists() || caller.effort() > maxEffort) {
            return tooMany();
          } else if (!node.allows(Permission.DELETE, caller)) {
            txn.node(path, Aspect.IDENTITY);
            return ErrorCode.NO_AUTH;
          }
          Node stored = txn.stored(path);
          if (stored.exists()) {
            digest = Hashes.mix(digest + stored.pzxid()) + stored.identity().aversion();
          }
          count += node.children().count();
          if (node.children().count() > 0) {
            parents.add(path);
          }
        }
        if (count > limit || depth == MAX_LEVELS) {
          return tooMany();
        }
        parents
            .subList(listed, parents.size())
            .forEach(it -> found.addAll(txn.peekAtChildren(it, caller)));
        found.subList(next, found.size()).forEach(child -> want(child, txn.wants()));
        if (txn.view().misses() != misses || txn.view().isOverweight()) {
          return ErrorCode.NOT_EMPTY;
        }
      }
      return ErrorCode.OK;
    }

    /** The client then deletes the subtree in pieces. */
    private ErrorCode tooMany() {
      parents.forEach(parent -> NodeCounts.dependOnDeletesUnder(parent, txn.builder()));
      return ErrorCode.NOT_EMPTY;
    }
  }
}
