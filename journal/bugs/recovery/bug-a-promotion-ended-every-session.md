# A planned promotion ended every session, and a forced one left places in queues

2027-01-09 · replaced in part by [A waiter took a lock with its old node](../sessions/bug-a-waiter-took-a-lock-with-its-old-node.md)

**Found by** models, reading the guides' limits.

**How it showed.** Every client lost its locks at a planned promotion, though nothing else was lost. And after either kind, a Curator waiter that had opened a new session could find its old node, and [take the lock with it](../sessions/bug-a-client-was-told-expired-before-its-nodes-were-gone.md).

**Cause.** The stream has no sessions, so each owner got one that nobody could resume, and kept its nodes for a timeout.

**Fix.** Once the primary is stopped for good, a planned promotion copies its sessions and seats, as a planned move does (`OldSessions`). A model found that listeners still expired, so it takes their persistent watches and events too. To put sessions into the stream would put their passwords into every archive.
A forced one deletes sequential ephemerals, as a restore does, and its embargo covers their holders. It also voids sessions that an interrupted planned one has copied.

**Cost.** Neither cluster serves while the sessions are copied. We have not timed that for 60,000.

**What stays.** After a `force-rejoin`, or any outage of over a timeout, a session that Curator has given up keeps its nodes for another timeout. Nothing links its next session to it. ZooKeeper's sessions also get a new timeout when it restarts.

**Tests.** `PromotionTest.afterAPlannedOneAClientThatComesKeepsItsLockAndAnyOtherLosesItOnTime`, and `afterAForcedOneNoWaiterFindsItsOldPlaceInAQueue`.
