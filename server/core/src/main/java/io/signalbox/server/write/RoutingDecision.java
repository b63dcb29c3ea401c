package io.signalbox.server.write;

import io.signalbox.server.quota.Quota;
import io.signalbox.server.schema.Chain;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Node.ContentionMark;
import io.signalbox.server.schema.nodes.Quotas;
import io.signalbox.server.schema.sessions.ClusterView;
import io.signalbox.server.tree.TreeTransaction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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
 * <p>A mark that only sequential creates need is renewed only while they keep meeting at the owner.
 *
 * <p>A mark follows each abort, and for two kinds of request that never ends. A wide multi meets a
 * new rival at each attempt, so once colocation has not been enough it marks all its nodes. And a
 * node that keeps being deleted loses its mark, so whoever loses to that marks its parent.
 *
 * <p>Writers can also meet at a quota's room, with no node in common. They mark the node that holds
 * its limits, and all who may grow what it limits honour that. A refusal also loses to those who
 * free room. Its mark is whole, so that they honour it too, and is left to lapse.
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

  /** For all the calls of a batch that needs no owner. */
  static final RoutingDecision ANYWHERE =
      new RoutingDecision(Integer.MAX_VALUE, Route.ANYWHERE, Map.of(), Map.of());

  /**
   * Two contenders for a lock meet now and then, however quiet it is. To try again costs the loser
   * two trips, and a mark would cost it five, and each loop's next contender two more.
   */
  private static final int CONFLICTS_TO_MARK_SEQUENCE = 2;

  /**
   * To lose a race for a name once is usual, and new watchers can abort two attempts. The third no
   * longer depends on them.
   */
  static final int CONFLICTS_TO_MARK_PARENT = 3;

  /** A refusal that has lost once is usually one no more. */
  private static final int LOST_REFUSALS_TO_MARK_QUOTA = 2;

  /** Ancestors above the parents that one decision may read, since no allowance covers them. */
  private static final int MAX_STEPS_UP = 128;

  /** A node that the batch needs to have marked, for all its writers if whole. */
  private static final class Need extends Chain.Link<Need> {
    private final Node node;
    private boolean isWhole;

    Need(String path, Node node) {
      super(path);
      this.node = node;
    }

    String path() {
      return (String) name();
    }
  }

  /**
   * @param sentTo the route by which the batch came to this loop
   * @param metOthers whether it found other work in that route's queue
   * @param history null at its first attempt there
   */
  static RoutingDecision of(
      WriteBatch batch,
      List<NodeAccess> accesses,
      Route sentTo,
      boolean metOthers,
      @Nullable History history,
      Batching.Rivals rivals,
      ClusterView clusterView,
      TreeTransaction txn) {
    long abortedVersion = history == null ? History.NEVER_ABORTED : history.abortedVersion();
    Chain<Need> needed = null;
    boolean metRival = false;
    for (int i = 0; i < accesses.size(); i++) {
      NodeAccess access = accesses.get(i);
      Node node = txn.stored(access.path());
      if (access.role() == NodeAccess.Role.READS) {
        if (Batching.endsBeforeRead(access, node, abortedVersion, rivals)) {
          return of(metOthers, access.call(), needed, clusterView);
        }
        continue;
      }
      ContentionMark mark = node.liveMark(clusterView);
      List<Quota> quotas = txn.likelyQuotasOver(access.path());
      boolean newAcl = false;
      boolean disturbed = false;
      // A node that is new may be gone again before it can be marked.
      if (history != null && hasStayed(node, abortedVersion)) {
        boolean isChance =
            (accesses.size() == 1 || batch.calls().size() > 1)
                && access.role() == NodeAccess.Role.NUMBERS_CHILD
                && history.conflicts() < CONFLICTS_TO_MARK_SEQUENCE;
        newAcl = history.hasNewAcl(access.path(), node);
        // Under a quota even a set of any version depends on the data.
        boolean newLength =
            !quotas.isEmpty()
                && access.role().concernsData()
                && node.content().mzxid() > abortedVersion;
        disturbed = newAcl || newLength || (!isChance && access.wasDisturbed(node, abortedVersion));
      }
      metRival |= disturbed;
      if (disturbed || (mark != null && access.honours(mark))) {
        if (endsBefore(access, access.path(), needed, batch)) {
          return of(metOthers, access.call(), needed, clusterView);
        }
        needed = needed == null ? new Chain<>() : needed;
        need(access.path(), node, newAcl || (disturbed && access.role().concernsData()), needed);
      }
      for (int q = 0; q < quotas.size(); q++) {
        if (contendedLimits(quotas.get(q), access, history, clusterView, txn)
            instanceof String limits) {
          if (endsBefore(access, limits, needed, batch)) {
            return of(metOthers, access.call(), needed, clusterView);
          }
          needed = needed == null ? new Chain<>() : needed;
          need(limits, txn.stored(limits), isStarvingRefusal(history), needed);
        }
      }
    }
    if (history != null && batch.calls().size() == 1 && abortedVersion != History.NEVER_ABORTED) {
      needed = needed == null ? new Chain<>() : needed;
      if (!metRival && history.conflicts() >= CONFLICTS_TO_MARK_PARENT) {
        needParentsOfFleeting(accesses, abortedVersion, needed, txn);
      }
      if (sentTo.equals(Route.COLOCATED)
          && needed.size() > 1
          && !of(metOthers, 1, needed, clusterView).moves.isEmpty()) {
        needAll(accesses, needed, txn);
      }
    }
    return needed == null || needed.size() == 0
        ? ANYWHERE
        : of(metOthers, batch.calls().size(), needed, clusterView);
  }

  private static boolean endsBefore(
      NodeAccess access, String path, @Nullable Chain<Need> needed, WriteBatch batch) {
    return needed != null
        && needed.find(path) == null
        && Batching.endsBeforeSecondOwner(batch, access.call());
  }

  /**
   * The path of the quota's node, if the access must go by its mark. No node shows who lost there.
   */
  private static @Nullable String contendedLimits(
      Quota quota,
      NodeAccess access,
      @Nullable History history,
      ClusterView clusterView,
      TreeTransaction txn) {
    boolean grows = quota.restricts(access.possibleGrowth());
    if (!grows && !(quota.isHard() && access.role() == NodeAccess.Role.REMOVES)) {
      return null;
    }
    String path = Quotas.limitsNodeOf(quota.path());
    Node limits = txn.stored(path);
    ContentionMark mark = limits.liveMark(clusterView);
    boolean keepsLosing =
        isStarvingRefusal(history)
            || (history != null && history.conflicts() >= CONFLICTS_TO_MARK_PARENT);
    boolean mustGo = grows ? keepsLosing || mark != null : mark != null && mark.whole();
    return limits.exists() && mustGo ? path : null;
  }

  private static boolean isStarvingRefusal(@Nullable History history) {
    return history != null && history.lostRefusals() >= LOST_REFUSALS_TO_MARK_QUOTA;
  }

  /** Only the nearest ancestor that has stayed shows that a node has come and gone. */
  private static void needParentsOfFleeting(
      List<NodeAccess> accesses, long sinceVersion, Chain<Need> needed, TreeTransaction txn) {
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
        need(path, txn.stored(path), true, needed);
      }
    }
  }

  private static boolean hasStayed(Node node, long sinceVersion) {
    return node.exists() && node.identity().czxid() <= sinceVersion;
  }

  private static void needAll(List<NodeAccess> accesses, Chain<Need> needed, TreeTransaction txn) {
    for (NodeAccess access : accesses) {
      if (access.role().canBeDisturbed() && txn.stored(access.path()).exists()) {
        need(access.path(), txn.stored(access.path()), access.role().concernsData(), needed);
      }
    }
  }

  private static void need(String path, Node node, boolean isWhole, Chain<Need> needed) {
    Need need = needed.find(path);
    if (need == null) {
      need = new Need(path, node);
      needed.add(need);
    }
    need.isWhole |= isWhole;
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
      boolean metOthers, int calls, @Nullable Chain<Need> needed, ClusterView clusterView) {
    boolean colocates = needed != null && needed.size() > 1;
    Route route = Route.ANYWHERE;
    Map<String, ContentionMark> moves = Map.of();
    Map<String, ContentionMark> renewals = Map.of();
    for (Need need = needed == null ? null : needed.first(); need != null; need = need.next()) {
      String path = need.path();
      ContentionMark mark = need.node.liveMark(clusterView);
      ContentionMark wanted = ContentionMark.drafted(colocates, need.isWhole);
      wanted = mark == null ? wanted : wanted.with(mark);
      route = wanted.colocated() ? Route.COLOCATED : new Route.OfNode(path);
      if (mark == null || !mark.includes(wanted)) {
        moves = with(moves, path, wanted);
      } else if (mark.versionstamp() <= clusterView.agingThrough()
          && colocates == mark.colocated()
          && (colocates || mark.whole() || metOthers)
          && !(mark.whole() && !need.isWhole && Quotas.limitedBy(path).isPresent())) {
        renewals = with(renewals, path, wanted);
      }
    }
    return new RoutingDecision(calls, route, moves, renewals);
  }

  private static Map<String, ContentionMark> with(
      Map<String, ContentionMark> marks, String path, ContentionMark mark) {
    Map<String, ContentionMark> grown = marks.isEmpty() ? new LinkedHashMap<>() : marks;
    grown.put(path, mark);
    return grown;
  }
}
