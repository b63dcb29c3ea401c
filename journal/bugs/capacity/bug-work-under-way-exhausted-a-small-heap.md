# Work under way exhausted a small heap

2027-01-09 · current

**Found by** a model, reading the guide's list of what lies outside the heap's shares. We then tried it on a real server with two loops and `-Xmx128m`, on three crowded cores.

| Load | Before | After |
|---|---|---|
| 400 sessions die with 30 ephemerals of 16 kB each | Gone at T + 1.6 s | Not run again |
| 300 die with 30 paths of 8 kB each | `OutOfMemoryError` | Gone at T + 8.0 s |
| 100 die with 30 different ACLs of 60 kB each | `OutOfMemoryError` | Gone at T + 2.8 s |
| 2,000 sessions each check ten nodes of 16 kB in a multi, three times | `OutOfMemoryError` | Answered in 5 s |

Dead sessions stay in the store, so each next server would have met the same ones.

**Cause.** A loop's budget of 128 MB, and its rooms for sessions' batches, were the same for every heap. And a step of a cleanup reserved nothing for ACLs or for its nodes' parents, [on purpose](../../decisions/sessions/cleanup-budget.md), so it could read several times what it had reserved.

**Options.** To reserve for the longest ACL makes every large step run alone. To make steps shorter on a small heap splits the end of an ordinary session, which is one transaction for up to 2,000 ephemerals. We built neither.

**Fix.** A loop's part of the heap is the heap divided by the serving loops, and at most half. The loops for cleanup and for large requests count half each. The budget is at most an eighth of that part, and the rooms shrink in proportion below 512 MB.
A step of a cleanup weighs its nodes against what it has reserved, and takes half as many until they fit.

**Cost.** None from 2 GB of heap and 1 GB for each loop, but a further trip for a step whose nodes have over about 4 kB on average. A smaller server has about one short write under way for each megabyte of heap, which bounds its rate on slow disks.

**What is left.** Each room is sized by itself. If all of a loop's rooms are full of batches that each read their 170 kB, they still add up to more than its part. To bound the sum, a batch would have to be charged for what it has read, as a lane's work is. We did not build that.

**Tests.** `CleanupMemoryTest.ephemeralsWithLongAclsAreReadAFewAtATime` and `aSmallHeapMakesTheBudgetSmall`.
