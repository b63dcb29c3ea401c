# A stranger could stop all creates in a protected subtree

2027-01-06 · replaced by [A quota was set on a glimpse of its subtree](../capacity/bug-a-quota-was-set-on-a-glimpse-of-its-subtree.md)

**How it showed.** `/` and `/locks` were closed. A stranger gave `/locks` a quota with `countHardLimit=0`, under an ACL of its own. Nobody could take a lock, and the owner could not delete the quota.

**The cause.** `/zookeeper/quota` is open, as in ZooKeeper. But ZooKeeper enforces no limit unless it is told to, and Signalbox always does.

**The fix.** To set or change a hard limit takes ADMIN on the limited node, or CREATE on its nearest ancestor if it does not exist yet. Anybody may still set a soft one. We first let through also those to whom
`/zookeeper/quota` had been reserved, but a stranger can reserve an open node for itself.

Everybody administers an open node, such as the parents that Curator creates, and a limit on it stopped a protected subtree below. So to set or lower a hard limit also takes ADMIN, CREATE or WRITE on each node that it covers.
One transaction can look at some 2,000 nodes, 4 MB or 8 levels. A larger subtree takes ADMIN on `/` as well.

**The cost.** An operator who has no rights on a part of a tenant's subtree must now be a super user to limit it. Setting a hard limit takes up to 17 more rounds of reads.

**The tests.** `QuotaTest.onlyAnAdministratorOfASubtreeCanPutAHardLimitOnIt`, `aHardLimitOnAnOpenNodeDoesNotStopAProtectedSubtreeBelowIt` and the two after it.

**Slow reads.** The look could outlast its version, and the limit then got `BADARGUMENTS`. `QuotaTest.aSubtreeThatOutlastsItsVersionIsStillCounted` showed that at a change of timing. For an administrator of `/` it now stops half way (`aHardLimitIsSetThoughReadsAreTooSlow...`).

**Still open.** While `/` is open too, a stranger can hide the protected subtree behind thousands of nodes (`QuotaTest.aHardLimitDoesNotStopAProtectedSubtreeBehindThousandsOfOpenNodes`, expected to fail). Reading the fix found that.

Take a large open subtree with one private node in it, under an open `/`. In one run its operator sets a hard limit, which must hold in the private node too, or any tenant escapes. In the other a stranger sends the same requests, and the private node must be spared.
Nothing tells them apart. Nor does an ACL that names the author on `/` or on the subtree's top, since a stranger gets that with one `setACL`.

What is left is to refuse both, as for a small subtree. That takes a walk of any length before the reply, or an index of the nodes that are not open, and was not tried: with one private ephemeral
in a large subtree, only a super user could limit it, and by default there is none.

**A fix that was undone.** We accepted such a limit, kept its author's ids with it, and let it hold only where they had rights, until a recount found that they had them throughout.
A tester of that fix showed that limits which had been answered with OK then did not hold, with no sign of it: of 300 creates in a private directory all were let in, instead of 38. One read-only leaf was enough, or a node that was closed just after the reply.
A super user who raised the limit did not mend it. That is worse than the bug, since plain use meets it and no ACL on `/` prevents it.
`aLimitThatWasAcceptedHoldsInAPrivateNodeBehindThousandsAndWhenItsOwnerRaisesIt` and the test after it fail with that fix.

**Attempts to break it.** The look through the subtree [escaped the budget for reads](../capacity/bug-a-hard-limit-read-outside-the-budget.md).
