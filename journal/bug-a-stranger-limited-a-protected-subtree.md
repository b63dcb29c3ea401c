# A stranger could stop all creates in a protected subtree

2027-01-05 · current

**How it showed.** `/` and `/locks` were closed. A stranger gave `/locks` a quota with `countHardLimit=0`, under an ACL of its own. Nobody could take a lock, and the owner could not delete the quota.

**The cause.** `/zookeeper/quota` is open, as in ZooKeeper. But ZooKeeper enforces no limit unless it is told to, and Signalbox always does.

**The fix.** To set or change a hard limit takes ADMIN on the limited node, or CREATE on its nearest ancestor if it does not exist yet. Anybody may still set a soft one. We first let through also those to whom
`/zookeeper/quota` had been reserved, but a stranger can reserve an open node for itself.

Everybody administers an open node, such as the parents that Curator creates, and a limit on it stopped a protected subtree below. So to set or lower a hard limit also takes ADMIN, CREATE or WRITE on each node that it covers.
One transaction can look at some 2,000 nodes, 4 MB or 8 levels. A larger subtree takes ADMIN on `/` as well.

**The cost.** An operator who has no rights on a part of a tenant's subtree must now be a super user to limit it. Setting a hard limit takes up to 17 more rounds of reads.

**The tests.** `QuotaTest.onlyAnAdministratorOfASubtreeCanPutAHardLimitOnIt`, `aHardLimitOnAnOpenNodeDoesNotStopAProtectedSubtreeBelowIt` and the two after it.

**Still open.** While `/` is open too, a stranger can hide the protected subtree behind thousands of nodes (`QuotaTest.aHardLimitDoesNotStopAProtectedSubtreeBehindThousandsOfOpenNodes`, expected to fail).
To refuse every large subtree would take quotas from all who use no ACLs. To accept the limit and exempt protected nodes would let any tenant escape by closing a child: an operator who has not logged in sends the very requests of a stranger.
An index of the nodes that are not open would close it, at the price of a new table that every such create writes.

**Attempts to break it.** The look through the subtree [escaped the budget for reads](bug-a-hard-limit-read-outside-the-budget.md).
