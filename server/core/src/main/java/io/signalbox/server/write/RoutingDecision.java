package io.signalbox.server.write;

import io.signalbox.server.schema.ClusterView;
import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.Node.ContentionMark;
import io.signalbox.server.schema.Paths;
import io.signalbox.server.tree.TreeTransaction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Where a batch should be executed, going by the contention marks on its nodes and by what has just
 * aborted it. All batches with one <i>routing key</i> go to one loop, its owner.
 *
 * <p>The routing key of a contended node is its path. A batch that needs two such nodes would
 * starve between their owners, so it <i>colocates</i> them. Their marks then name the one routing
 * key that all colocated nodes share, until no such batch has come for a mark's lifetime.
 *
 * <p>Only a single request forces that. Calls that merely follow each other are cut apart instead.
 * Otherwise a backlog would colocate all that is hot, and their one owner would be too busy ever to
 * clear it.
 *
 * <p>A mark follows each abort, and for two kinds of request that never ends. A wide multi meets a
 * new rival at each attempt, so once colocation has not been enough it marks all its nodes. And a
 * node that keeps being deleted loses its mark, so whoever loses to that marks its parent.
 *
 * @param calls how many of the batch's calls go together
 * @param route where they may run
 * @param moves marks that must be written before they can count on that routing key
 * @param renewals marks that are right, but will lapse unless they are written again
 */
record RoutingDecision(
    int calls,
    Route route,
    Map<String, ContentionMark> moves,
    Map<String, ContentionMark> renewals) {

  static final long NEVER_ABORTED = Long.MAX_VALUE;

  /**
   * To lose a race for a name once is usual, and new watchers can abort two attempts. The third no
   * longer depends on them.
   */
  static final int CONFLICTS_TO_MARK_PARENT = 3;

  /** Ancestors above the parents that one decision may read, since no allowance covers them. */
  private static final int MAX_STEPS_UP = 128;

  /**
   * What has befallen one execution of a batch so far.
   *
   * @param abortedVersion at which its last attempt read, or {@link #NEVER_ABORTED}
   */
  record History(Route sentTo, long abortedVersion, AclVersions abortedAcls, int conflicts) {}

  static RoutingDecision of(
      WriteBatch batch,
      List<NodeAccess> accesses,
      History history,
      ClusterView clusterView,
      TreeTransaction txn) {
    // What has changed since the session last looked is being written by someone else.
    long quietSince = Math.min(batch.minVersion(), history.abortedVersion);
    Map<String, ContentionMark> needed = new LinkedHashMap<>(2);
    boolean metRival = false;
    for (NodeAccess access : accesses) {
      Node node = txn.stored(access.path());
      if (access.role() == NodeAccess.Role.READS) {
        if (Batching.endsBeforeRead(access, node, quietSince)) {
          return of(access.call(), needed, clusterView, txn);
        }
        continue;
      }
      ContentionMark mark = node.liveMark(clusterView);
      // A node that is new may be gone again before it can be marked.
      boolean canMark = hasStayed(node, history.abortedVersion);
      boolean newAcl = canMark && history.abortedAcls.isOutdated(access.path(), node);
      boolean disturbed = newAcl || (canMark && access.wasDisturbed(node, history.abortedVersion));
      metRival |= disturbed;
      if (disturbed || (mark != null && access.honours(mark))) {
        boolean isSecond = !needed.isEmpty() && !needed.containsKey(access.path());
        if (isSecond && Batching.endsBeforeSecondOwner(batch, access.call())) {
          return of(access.call(), needed, clusterView, txn);
        }
        need(access.path(), newAcl || (disturbed && access.role().concernsData()), needed);
      }
    }
    if (batch.calls().size() == 1 && history.abortedVersion != NEVER_ABORTED) {
      if (!metRival && history.conflicts >= CONFLICTS_TO_MARK_PARENT) {
        needParentsOfFleeting(accesses, history.abortedVersion, needed, txn);
      }
      if (history.sentTo.equals(Route.COLOCATED)
          && needed.size() > 1
          && !of(1, needed, clusterView, txn).moves.isEmpty()) {
        needAll(accesses, needed, txn);
      }
    }
    return of(batch.calls().size(), needed, clusterView, txn);
  }

  /** Only the nearest ancestor that has stayed shows that a node has come and gone. */
  private static void needParentsOfFleeting(
      List<NodeAccess> accesses,
      long sinceVersion,
      Map<String, ContentionMark> needed,
      TreeTransaction txn) {
    int steps = 0;
    for (NodeAccess access : accesses) {
      String path = access.path();
      if (!hasStayed(txn.stored(path), sinceVersion)) {
        do {
          path = Paths.parent(path);
        } while (!hasStayed(txn.stored(path), sinceVersion) && ++steps < MAX_STEPS_UP);
      } else if (access.role() != NodeAccess.Role.ADDS_CHILD) {
        continue;
      }
      if (hasStayed(txn.stored(path), sinceVersion) && txn.stored(path).pzxid() > sinceVersion) {
        need(path, true, needed);
      }
    }
  }

  private static boolean hasStayed(Node node, long sinceVersion) {
    return node.exists() && node.identity().czxid() <= sinceVersion;
  }

  private static void needAll(
      List<NodeAccess> accesses, Map<String, ContentionMark> needed, TreeTransaction txn) {
    for (NodeAccess access : accesses) {
      if (access.role().canBeDisturbed() && txn.stored(access.path()).exists()) {
        need(access.path(), access.role().concernsData(), needed);
      }
    }
  }

  private static void need(String path, boolean whole, Map<String, ContentionMark> needed) {
    needed.merge(path, ContentionMark.drafted(false, whole), ContentionMark::with);
  }

  /** Whether the calls may run on a loop that they were sent to by this route. */
  boolean allows(Route sentTo) {
    return route instanceof Route.Anywhere || (route.equals(sentTo) && moves.isEmpty());
  }

  /** The moves, and with them the renewals, so that no mark lapses before the next attempt. */
  Map<String, ContentionMark> marksToWrite() {
    Map<String, ContentionMark> all = new LinkedHashMap<>(moves);
    all.putAll(renewals);
    return all;
  }

  private static RoutingDecision of(
      int calls, Map<String, ContentionMark> needed, ClusterView clusterView, TreeTransaction txn) {
    if (needed.isEmpty()) {
      return new RoutingDecision(calls, Route.ANYWHERE, Map.of(), Map.of());
    }

    boolean colocates = needed.size() > 1;
    Map<String, ContentionMark> moves = new LinkedHashMap<>(2);
    Map<String, ContentionMark> renewals = new LinkedHashMap<>(2);
    needed.forEach(
        (path, need) -> {
          ContentionMark mark = txn.stored(path).liveMark(clusterView);
          ContentionMark wanted = need.with(ContentionMark.drafted(colocates, false));
          wanted = mark == null ? wanted : wanted.with(mark);
          if (mark == null || !mark.includes(wanted)) {
            moves.put(path, wanted);
          } else if (mark.versionstamp() <= clusterView.agingThrough()
              && colocates == mark.colocated()) {
            renewals.put(path, wanted);
          }
        });
    String first = needed.keySet().iterator().next();
    ContentionMark mark = txn.stored(first).liveMark(clusterView);
    return new RoutingDecision(
        calls,
        colocates || (mark != null && mark.colocated()) ? Route.COLOCATED : new Route.OfNode(first),
        moves,
        renewals);
  }
}
