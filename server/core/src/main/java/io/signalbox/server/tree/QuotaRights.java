package io.signalbox.server.tree;

import io.signalbox.server.auth.Caller;
import io.signalbox.server.auth.Permission;
import io.signalbox.server.quota.QuotaLedger;
import io.signalbox.server.quota.SubtreeCount;
import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.Nodes;
import io.signalbox.server.schema.Nodes.Aspect;
import io.signalbox.server.schema.Paths;
import io.signalbox.server.schema.QuotaClaim;
import io.signalbox.server.schema.Quotas;
import io.signalbox.server.schema.ReadView;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Says who may set a hard limit. It stops others' writes, and the nodes that hold it are open by
 * default, so their own ACLs are not enough. It takes an administrator of the subtree's top node.
 * Since that may be open though a part below it is not, to tighten a limit also takes some right to
 * change each node that it covers. Where those are too many to look at, it leaves a {@link
 * QuotaClaim}.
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
  static void prefetch(TreeTransaction txn, String path, byte @Nullable [] data) {
    QuotaLedger.hardLimitedBy(path, data)
        .ifPresent(subtree -> lookThrough(txn.view(), subtree, _ -> false));
  }

  /** Whether the caller may put this node at a path, as far as quotas go. It may miss. */
  static boolean allow(TreeTransaction txn, String path, Node node, Caller caller) {
    if (!(Quotas.limitedBy(path).orElse(null) instanceof String subtree)) {
      return true;
    }
    Node before = txn.node(path, Aspect.IDENTITY);
    if (QuotaLedger.restrictedBy(path, before, node).isPresent()
        && !administers(txn, subtree, caller)) {
      return false;
    }
    if (QuotaLedger.tightens(subtree, before, node)) {
      return mayTighten(txn, subtree, before, node, caller);
    }
    txn.quotas().claims().carryOver(subtree, before, node);
    return true;
  }

  /** A subtree that is too large to look through is left to whoever administers the whole tree. */
  private static boolean mayTighten(
      TreeTransaction txn, String subtree, Node before, Node node, Caller caller) {
    long misses = txn.view().misses();
    SubtreeCount closed = lookThrough(txn.view(), subtree, it -> isClosedTo(caller, it));
    if (closed.isDone() || caller.credentials().isSuper() || !txn.usesNewForms()) {
      txn.quotas().claims().prove(node);
    } else {
      txn.quotas().claims().claim(subtree, before, node, caller.credentials());
    }
    boolean mayBeSmall = closed.isDone() || (txn.view().isAging() && txn.usesNewForms());
    // An attempt with misses is thrown away. It goes on, to find what else it will have to read.
    return txn.view().misses() != misses
        || (closed.total().nodes() == 0 && (mayBeSmall || administers(txn, "/", caller)));
  }

  /** Counts nodes up to the first miss, or until it has seen too many. */
  private static SubtreeCount lookThrough(
      ReadView view, String subtree, Predicate<Node> isCounted) {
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
    int maxSteps = view.isAging() ? FEWEST_STEPS : MAX_STEPS;
    while (steps < maxSteps && bytes[0] < MAX_BYTES && !count.isDone() && count.step(view)) {
      steps++;
    }
    return count;
  }

  private static boolean isClosedTo(Caller caller, Node node) {
    caller.addEffort(NODE_EFFORT);
    return QuotaClaim.isClosedTo(caller, node);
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
