# A quota was set on a glimpse of its subtree, which could freeze a loop

2027-01-09 · current, and [what was left is mended](../requests/bug-a-long-count-missed-writes.md)

**Found by** models: one testing the servers' guards on 0.4, one following the runbooks, and one reading [an earlier fix](../security/bug-a-stranger-limited-a-protected-subtree.md).

| How it showed | Why |
|---|---|
| A stranger's refused multi of 2,040 hard limits froze a serving loop, and live clients lost their locks. | Each step walked 2,000 nodes in each round of reads, before any right was checked. |
| While `/` was open, a stranger's limit stopped a protected subtree behind thousands of open nodes. | The walk gave up there, and trusted whoever administers `/`. |
| A new quota on a large subtree counted 178 MB of 233. | Its transaction counted some 500 nodes, and left the rest to the background. |

**Cause.** All three tried to read a subtree of any size inside one transaction.

**Fix.** No client's transaction walks a subtree any more. A call that changes a quota goes alone, to a loop that serves nobody. It is first rehearsed. Only if nothing else refuses it is the whole subtree surveyed, for its size and for a node that the author may not change.
The call is then decided with that result. A new quota is counted again before the reply, for what was written meanwhile. A loop takes one step of one walk at a time, and a survey ends with its session.

| Option | Verdict |
|---|---|
| Remember each walk within a read view. | It mends only the freeze, and not for 2,000 different subtrees. |
| Only a super user may limit a large subtree. | By default there is none. |
| Trust the administrator of a closed `/`. | A stranger closes an open one with one `setACL`. |
| Hold writes until a new quota is counted. | Locks would wait for seconds. |

**Cost.** The reply to a new quota takes two walks, at 128 nodes a round trip. An administrator of `/` who has no right on some node below must now be a super user, as for a small subtree.

**What is left.** A subtree that cannot be read within a version's 5 s, and is written meanwhile, is off by some of those writes until it is once quiet for a recount. An exact count would need each writer to know how far the walk has come.

**Tests.** `StrangersTest.aRefusedMultiOfHardLimitsWalksTheirSubtreeOnce`. In `QuotaTest`: `noSubtreeIsReadForARequestThatFailsAnyway`, `aHardLimitDoesNotStopAProtectedSubtreeBehindThousandsOfOpenNodes`, `toTakeAnOpenRootGivesNoRightToLimitALargeSubtree` and `aNewQuotaOnThousandsOfBusyNodesIsExactFromItsReplyOn`.
