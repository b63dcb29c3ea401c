package io.signalbox.server.txn;

/**
 * Keeps one commit queue's work from losing for ever to work that does not queue with it. A cleanup
 * holds ACLs against requests ({@link AclHolder}), and a request holds children against cleanups
 * ({@link ChildHolder}). Whoever holds ACLs gives way to nobody, so the two cannot wait in a ring.
 */
final class Holds {
  private final AclHolder acls;
  private final ChildHolder children;
  private boolean hasGivenWay;

  /** At which the last attempt read, if a conflict has just aborted it. Otherwise zero. */
  private long abortedVersion;

  Holds(GroupCommit.Context context, ChildHolder children) {
    this.acls = new AclHolder(context);
    this.children = children;
  }

  /** Whether the attempt is given up for a client's request. If so, the task runs later. */
  boolean givesWay(GroupCommit group, Runnable retry) {
    if (group.heldParents().isEmpty() || hasGivenWay || !acls.holdsNothing()) {
      return false;
    }
    hasGivenWay = true;
    group.works().forEach(UnitOfWork::putOff);
    children.giveWay(group.heldParents(), group::mayGiveWay, retry);
    return true;
  }

  /** Places those that an attempt needs which is about to be sent. */
  void place(GroupCommit group) {
    if (abortedVersion != 0) {
      children.onRetry(group.txn(), abortedVersion);
      abortedVersion = 0;
    }
    // Work that needs other paths at each run is being disturbed, and must count that.
    if (acls.holdsNothing() && !group.txn().aclsToHold().isEmpty()) {
      group.works().forEach(UnitOfWork::putOff);
    }
    acls.hold(group.txn().aclsToHold());
  }

  /** Tells whether children are held for the group, which should then try again whole. */
  boolean onConflict(GroupCommit group) {
    abortedVersion = group.version();
    acls.onConflict();
    return children.holdsFor(group.txn());
  }

  void release() {
    abortedVersion = 0;
    acls.release();
  }
}
