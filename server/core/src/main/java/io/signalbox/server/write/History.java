package io.signalbox.server.write;

import io.signalbox.server.schema.nodes.Holds;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.tree.TreeTransaction;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * What has befallen one execution of a batch, from its first failed attempt on. It lets the next
 * attempt tell which node it lost at, and so where the batch belongs.
 */
final class History {
  static final long NEVER_ABORTED = Long.MAX_VALUE;

  /** After failing for this long it goes back to its origin, which knows if it is still wanted. */
  private static final Duration MAX_RETRY_TIME = Duration.ofSeconds(2);

  /** Time enough to tell that a subtree keeps changing, and to say so, on a slow link too. */
  private static final Duration MAX_SUBTREE_TIME = Duration.ofSeconds(15);

  private int attempts = 1;
  private int conflicts;
  private int lostRefusals;
  private OptionalLong failingSinceNanos = OptionalLong.empty();
  private long abortedVersion = NEVER_ABORTED;
  private long due = Holds.NEVER;

  /**
   * The versions of the ACLs that this attempt and the last rested on, unless that was the first. A
   * new ACL leaves no zxid in its node.
   */
  private Map<String, Integer> acls = Map.of();

  private Map<String, Integer> abortedAcls = Map.of();

  /** The last attempt that executed the batch read at this version. */
  void beginAttempt(long lastVersion) {
    attempts++;
    abortedVersion = lastVersion;
    abortedAcls = acls;
  }

  void noteAcls(List<NodeAccess> accesses, TreeTransaction txn) {
    acls = new HashMap<>();
    for (NodeAccess access : accesses) {
      Node node = txn.stored(access.path());
      if (node.exists()) {
        acls.put(access.path(), node.identity().aversion());
      }
    }
  }

  void noteConflict(boolean wasRefusedByQuota) {
    conflicts++;
    lostRefusals += wasRefusedByQuota ? 1 : 0;
  }

  /** How many of its attempts that a quota had refused have been aborted. */
  int lostRefusals() {
    return lostRefusals;
  }

  /** It has met a hold at this version. */
  void noteWaiting(long version) {
    due = Math.min(due, version);
  }

  long due() {
    return due;
  }

  int conflicts() {
    return conflicts;
  }

  long abortedVersion() {
    return abortedVersion;
  }

  boolean hasNewAcl(String path, Node node) {
    return abortedAcls.get(path) instanceof Integer version
        && node.exists()
        && node.identity().aversion() != version;
  }

  /**
   * However slow its attempts are, a batch with no owner has those that show which marks it needs.
   */
  boolean allowsAnother(Route route, boolean isSubtreeAtFault, long nowNanos) {
    failingSinceNanos = OptionalLong.of(failingSinceNanos.orElse(nowNanos));
    Duration limit = isSubtreeAtFault ? MAX_SUBTREE_TIME : MAX_RETRY_TIME;
    return nowNanos - failingSinceNanos.getAsLong() < limit.toNanos()
        || (route instanceof Route.Anywhere
            && conflicts == attempts
            && conflicts <= RoutingDecision.CONFLICTS_TO_MARK_PARENT);
  }
}
