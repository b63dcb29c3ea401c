# A cleanup in many small steps is late on slow disks

2027-01-06 · current

**How it showed.** The simulator's seed 10, once other fixes had shifted its timing. With syncs of 131 ms and then 325 ms, the last of a dead session's 155 or so ephemerals went 8 s after its timeout. Four more sessions that died in that second were late beside it.

A bisection led to `af6429a3`, which is about tallies and only shifted the timing.

**There were two causes.**

1. That seed shrinks a step to 21 nodes, and every seed shrinks the budget for reads to 1 MB. A step might need nearly all of that, so it waited until nothing at all was taken. That meant waiting for every other cleanup's commit, though each held only a few kB.
   Eight steps ran one after another, at 0.4 s and more each. A real server's largest step is 50 MB of 128, so it never waited so.
2. The resolver aborted every reader of a bucket that was full of newer writes, whatever had been pushed out of it. Other clients made some 500 writes during one slow commit, in a table with room for 1,024. One bucket in twenty was then full, and a step looks into over sixty.
   A real table on a small heap [overflows so too](../store/bug-a-large-cleanup-overflows-a-small-resolver.md), once it is over half full.

**Two failed attempts** mended only the first. All steps then overlapped, nearly all were aborted again and again, and the cleanup ended later still. Logging each verdict showed that all of those conflicts were false.

**The fix.** Work waits for half of the `ReadBudget` at most, and overdraws it while it reads if it needs more. And the `Resolver` notes the round of each write that it pushes out, under that write's tag, unless it is older than any read version.
A full bucket now aborts a reader only if a write with a like tag has been pushed out since it read. The seed runs as before until its disks slow down, and the last node then goes 2.8 s after the cleanup began. Its limits and its table are unchanged.

**The cost.** Up to 2 MB on each node of the order log. A write that pushes out one of the last five seconds touches one more cache line, which the largest table sees from about half a million writes a second. We have not measured that.

**The tests.** `CleanupDeadlineTest.cleanupsThatOutgrowTheBudgetDoNotWaitForEachOthersCommits`, `ResolverTest.aFewFullBucketsSeldomAbortATransactionThatReadsManyKeys`, and the heap of 64 MB in `theCleanupsOfALostRackDoNotConflictWithEachOther`. `SeedsTest` excuses no seed any more.
`TrapsTest.aNodeThatRestartsFromACheckpointHasTheSameDataAsOneThatNeverStopped` needs at least 50 false conflicts to prove anything, and now met 48. It makes up to ten writes between a read and its commit, in place of six, and its bounds and checks are as before.
