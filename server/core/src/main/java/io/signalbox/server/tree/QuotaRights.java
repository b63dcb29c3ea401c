package io.signalbox.server.tree;

import io.signalbox.server.auth.Caller;
import io.signalbox.server.auth.Permission;
import io.signalbox.server.quota.QuotaLedger;
import io.signalbox.server.quota.SubtreeCount;
import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.Nodes;
import io.signalbox.server.schema.Nodes.Aspect;
import io.signalbox.server.schema.Paths;
import io.signalbox.server.schema.Quotas;
import io.signalbox.server.schema.ReadView;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Says who may set a hard limit. It stops others' writes, and the nodes that hold it are open by
 * default, so their own ACLs are not enough. It takes an administrator of the subtree's top node.
 * Since that may be open though a part below it is not, to tighten a limit also takes some right to
 * change each node that it covers.
 */
final class QuotaRights {
  /** Steps in which a subtree's ACLs are looked at: some 2,000 nodes, or 8 levels. */
  private static final int MAX_STEPS = 17;

  /** On a store whose reads are so slow that all of them would outlast the version. */
  private static final int FEWEST_STEPS = 9;

  /**
   * No step follows so much of ACLs and data, so that one limit fits a server's budget for reads.
   */
  private static final int MAX_BYTES = 4 << 20;

  /** What a node that is looked at counts as, so that one multi can look at 8,192. */
  private static final long NODE_EFFORT = Caller.MAX_EFFORT / 8192;

  private QuotaRights() {}

  /** Asks for what {@link #allow} may look at, so that it is weighed with the request's reads. */
  static void want(ReadView view, String path, byte @Nullable [] data) {
    if (path.startsWith(Quotas.TREE)) {
      QuotaLedger.hardLimitedBy(path, data)
          .ifPresent(subtree -> lookThrough(view, subtree, view.isAging(), _ -> false));
    }
  }

  /** Whether the caller may put this node at a path, as far as quotas go. It may miss. */
  static boolean allow(TreeTransaction txn, String path, Node node, Caller caller) {
    if (!path.startsWith(Quotas.TREE)) {
      return true;
    }
    Node before = txn.node(path, Aspect.IDENTITY);
    return QuotaLedger.restrictedBy(path, before, node)
        .map(
            subtree ->
                administers(txn, subtree, caller)
                    && (!QuotaLedger.tightens(subtree, before, node)
                        || hasRightsThroughout(txn, subtree, caller)))
        .orElse(true);
  }

  /** A subtree that is too large to look through is left to whoever administers the whole tree. */
  private static boolean hasRightsThroughout(TreeTransaction txn, String subtree, Caller caller) {
    long misses = txn.view().misses();
    // Only those can be spared a part of the look who need not finish it.
    boolean isHurried = txn.view().isAging() && administers(txn, "/", caller);
    SubtreeCount closed =
        lookThrough(txn.view(), subtree, isHurried, node -> isClosedTo(caller, node));
    // An attempt with misses is thrown away. It goes on, to find what else it will have to read.
    return txn.view().misses() != misses
        || (closed.total().nodes() == 0 && (closed.isDone() || administers(txn, "/", caller)));
  }

  /** Counts nodes up to the first miss, or until it has seen too many. */
  private static SubtreeCount lookThrough(
      ReadView view, String subtree, boolean isHurried, Predicate<Node> isCounted) {
    long[] bytes = {0};
    SubtreeCount count =
        new SubtreeCount(
            subtree,
            node -> {
              int length = node.content().length();
              bytes[0] += node.identity().acl().length + (Nodes.isBig(length) ? 0 : length);
              return isCounted.test(node);
            });
    int steps = 0;
    int maxSteps = isHurried ? FEWEST_STEPS : MAX_STEPS;
    while (steps < maxSteps && bytes[0] < MAX_BYTES && !count.isDone() && count.step(view)) {
      steps++;
    }
    return count;
  }

  private static boolean isClosedTo(Caller caller, Node node) {
    caller.addEffort(NODE_EFFORT);
    return !node.allows(Permission.ADMIN, caller)
        && !node.allows(Permission.CREATE, caller)
        && !node.allows(Permission.WRITE, caller);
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
