# A stranger could stop all creates in a protected subtree

2027-01-06 · current

**How it showed.** `/` and `/locks` were closed. A stranger gave `/locks` a quota with `countHardLimit=0`, under an ACL of its own. Nobody could take a lock, and the owner could not delete the quota.

**The cause.** `/zookeeper/quota` is open, as in ZooKeeper. But ZooKeeper enforces no limit unless it is told to, and Signalbox always does.

**The fix.** To set or change a hard limit takes ADMIN on the limited node, or CREATE on its nearest ancestor if it does not exist yet. Anybody may still set a soft one. We first let through also those to whom
`/zookeeper/quota` had been reserved, but a stranger can reserve an open node for itself.

Everybody administers an open node, such as the parents that Curator creates, and a limit on it stopped a protected subtree below. So to set or lower a hard limit also takes ADMIN, CREATE or WRITE on each node that it covers.
One transaction can look at some 2,000 nodes, 4 MB or 8 levels. A larger subtree takes ADMIN on `/` as well.

**The cost.** An operator who has no rights on a part of a tenant's subtree must now be a super user to limit it. Setting a hard limit takes up to 17 more rounds of reads.

**The tests.** `QuotaTest.onlyAnAdministratorOfASubtreeCanPutAHardLimitOnIt`, `aHardLimitOnAnOpenNodeDoesNotStopAProtectedSubtreeBelowIt` and the two after it.

**Behind thousands of nodes.** While `/` was open too, a stranger could hide the protected subtree behind them. Reading the fix found that. To refuse every large subtree would take quotas from all who use no ACLs,
and to exempt all protected nodes would let any tenant escape by closing a child.

So whoever tightens a limit on a large subtree now leaves a *claim*, with their ids and the earlier limits (`QuotaClaim`). A write that the limit would refuse is held only to those earlier limits if its node, or a create's parent, is closed to that author.
The background recount removes the claim once it has found no such node, and from then on closing a child does not help. That is the rule for a small subtree, applied a few seconds later.
It costs one more round of reads for a refusal at a protected node. An operator who has no rights on a part of a large subtree no longer limits that part, nor any that is closed later, unless they are a super user.

The look could outlast its version if reads were slow, and the limit then got `BADARGUMENTS`. `QuotaTest.aSubtreeThatOutlastsItsVersionIsStillCounted` showed that at a change of timing. It now stops half way, and leaves a claim (`aHardLimitIsSetThoughReadsAreTooSlow...`).

The tests are `QuotaTest.aHardLimitDoesNotStopAProtectedSubtreeBehindThousandsOfOpenNodes` and the three after it.

A backup keeps a claim with its node, in a new kind of item (`aStrangersLimitStopsNoProtectedSubtreeAfterARestore`). A limit that comes from ZooKeeper, or from before the upgrade was confirmed, has none and holds everywhere.

**Attempts to break it.** The look through the subtree [escaped the budget for reads](bug-a-hard-limit-read-outside-the-budget.md).
