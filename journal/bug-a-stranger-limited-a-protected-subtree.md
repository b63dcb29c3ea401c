# A stranger could stop all creates in a protected subtree

2027-01-05 · current

**How it showed.** `/` and `/locks` were closed. A stranger gave `/locks` a quota with `countHardLimit=0`, under an ACL of its own. Nobody could take a lock, and the owner could not delete the quota.

**The cause.** `/zookeeper/quota` is open, as in ZooKeeper. But ZooKeeper enforces no limit unless it is told to, and Signalbox always does.

**The fix.** To set or change a hard limit takes ADMIN on the limited node, or CREATE on its nearest ancestor if it does not exist yet. Anybody may still set a soft one. We first let through also those to whom
`/zookeeper/quota` had been reserved, but a stranger can reserve an open node for itself.

**The cost.** An operator who has no rights on a tenant's subtree must now be a super user to limit it. A limit covers all that lies below its node, so that node's ADMIN still reaches further than its other rights do.

**The test.** `QuotaTest.onlyAnAdministratorOfASubtreeCanPutAHardLimitOnIt`.

**Attempts to break it.** One is still open. Everybody administers an open node, such as the parents that Curator creates, and a limit on it stops a protected subtree below. To exempt such subtrees would let any tenant escape its quota by closing a child,
and to refuse limits on open nodes would not help, since a stranger can first close the node for itself. `QuotaTest.aHardLimitOnAnOpenNodeDoesNotStopAProtectedSubtreeBelowIt` is expected to fail.
